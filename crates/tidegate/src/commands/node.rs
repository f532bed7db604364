//! `node`: one node, until it is told to stop.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    sync::{
        Arc,
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::{Duration, Instant},
};

use miette::IntoDiagnostic;
use sd_notify::NotifyState;
use signal_hook::{
    consts::{SIGHUP, SIGINT, SIGTERM},
    iterator::Signals,
};
use tidegate_node::{NodeHandle, NodeSetup};
use tidegate_proto::{Cluster, observe::Trouble};

use super::{ClusterOption, revocations::Revocations, say};
use crate::{
    App, Deployment, Error, millis,
    observe::{hindrances, serve_metrics},
    secs,
};

/// How often a node that cannot serve yet says why.
const REMINDER: Duration = secs(5);
const KEYS_STALE: Trouble = Trouble::condition("keys_stale", "mend the file; the node's log says how");
const FILES_NOT_IN_FORCE: Trouble = Trouble::condition(
    "files_not_in_force",
    "put the files back and reload again, or restart as the manual says for that change",
);

#[derive(Debug, clap::Args)]
pub struct Node {
    /// Its name in the cluster file
    name: String,
    #[command(flatten)]
    cluster: ClusterOption,
    /// Its data directory [default: NAME, under the cluster file's `data`]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// The local IP address to listen on, if others know the node by a different one
    #[arg(long, value_name = "IP")]
    listen: Option<IpAddr>,
    /// Where to serve /metrics and /ready, which ask for no key [default: loopback, at the TCP port with the
    /// number of the node's first UDP port]
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    /// The least severe events to log: error, warn, info, debug or trace
    #[arg(long, default_value = "info", value_name = "LEVEL")]
    log: tracing::Level,
    /// Stop when standard input closes, so that no node outlives `up`, however that ends
    #[arg(long, hide = true)]
    until_stdin_closes: bool,
}

impl Node {
    pub(super) fn run(self, app: &App) -> miette::Result<()> {
        // Taken first, so that a signal during start-up waits and does not kill.
        let signals = Signals::new([SIGTERM, SIGINT, SIGHUP]).into_diagnostic()?;
        let _log = tidegate_node::log_to_stderr(self.log);
        Ok(self.serve(app, signals)?)
    }

    fn serve(self, app: &App, signals: Signals) -> Result<(), Error> {
        let file = self.cluster.load()?;
        let id = file.layout.node(&self.name)?;
        let data = self.data.unwrap_or_else(|| file.data.join(&self.name));
        let mut deployment = Deployment::from_file(&file, app)?;
        let mut revocations = Revocations::read(&data)?;
        let setup = deployment.node_setup(id, revocations.load_keys(&file.keys)?, &data);
        if let Some(address) = self.metrics {
            // Tried first, so that a start that is refused for it has changed no file.
            std::net::TcpListener::bind(address).map_err(|cause| Error::Serve { address, cause })?;
        }
        let node = Arc::new(deployment.start(NodeSetup { listen: self.listen, ..setup })?);
        let serve = |address| serve_metrics(node.clone(), &file.layout, address);
        let _metrics = match self.metrics {
            Some(address) => Some(serve(address)?),
            // A port that nobody asked for is no reason to keep a node down.
            None => serve(on_loopback(file.layout.addresses()[id.0 as usize]))
                .inspect_err(|why| tracing::warn!(%why, "no metrics; give --metrics a free address"))
                .ok(),
        };
        let ((ask_for_keys, asked), keyed, key_file) = (mpsc::channel(), node.clone(), file.keys.clone());
        thread::spawn(move || reload_keys(&keyed, &key_file, revocations, &asked));
        // Looking names up can take many seconds, for which no revocation or stop may wait.
        let ((ask_for_files, asked), growing, app) = (mpsc::sync_channel(1), node.clone(), app.clone());
        thread::spawn(move || {
            reload_files(&growing, &asked, || deployment.reload(&growing, &data, &self.cluster.load()?, &app))
        });
        let signalled = node.clone();
        thread::spawn(move || {
            obey(signals, &signalled, || _ = (ask_for_keys.send(()), ask_for_files.try_send(())))
        });
        if self.until_stdin_closes {
            let orphan = node.clone();
            thread::spawn(move || {
                _ = io::copy(&mut io::stdin(), &mut io::sink());
                orphan.stop()
            });
        }
        if becomes_ready(&node, file.layout.cluster()) {
            tell_service_manager(&[NotifyState::Ready, NotifyState::Status("serving")]);
            // Its reader may be stuck, and this thread has yet to see the node end.
            thread::spawn(move || say!("{} is ready", self.name));
        }
        Ok(node.wait()?)
    }
}

/// Does nothing unless systemd, or another that sets `NOTIFY_SOCKET`, has started the node.
fn tell_service_manager(state: &[NotifyState<'_>]) {
    if let Err(why) = sd_notify::notify(state) {
        tracing::warn!(%why, "cannot tell the service manager how the node is");
    }
}

fn on_loopback(node: SocketAddr) -> SocketAddr {
    if node.ip().is_loopback() { node } else { (Ipv4Addr::LOCALHOST, node.port()).into() }
}

fn obey(mut signals: Signals, node: &NodeHandle, mut reload: impl FnMut()) {
    for signal in &mut signals {
        if signal != SIGHUP {
            tracing::info!("handing over, then stopping");
            tell_service_manager(&[NotifyState::Stopping]);
            // The main thread reports how the node ended.
            _ = node.shutdown();
            return;
        }
        reload();
    }
}

/// Reloads the keys whenever it is asked. After a failure a revoked key may still work, now or after a restart, so
/// it says so and tries again.
fn reload_keys(node: &NodeHandle, key_file: &Path, mut revocations: Revocations, asked: &mpsc::Receiver<()>) {
    let insist = |revocations: &mut Revocations| {
        let mut reload = || {
            node.set_keys(revocations.load_keys(key_file)?)?;
            Ok::<_, Error>(revocations.save()?)
        };
        let mut result = reload().inspect_err(|why| tracing::error!(%why, "keeping the old keys"));
        while result.is_err() {
            let detail = "its key file cannot be read, or its marks or revocations cannot be saved";
            node.report_trouble(KEYS_STALE, detail.into());
            thread::sleep(millis(500));
            result = reload();
        }
        tracing::info!("reloaded the keys");
    };
    if revocations.save().is_err() {
        insist(&mut revocations);
    }
    asked.iter().for_each(|()| insist(&mut revocations));
}

/// Reloads the cluster and rules files whenever it is asked. Whoever asked believes that they are now in force, so a
/// failure stands as a trouble until a reload succeeds.
fn reload_files(
    node: &NodeHandle,
    asked: &mpsc::Receiver<()>,
    mut reload: impl FnMut() -> Result<(), Error>,
) {
    let mut failure = None;
    loop {
        match asked.recv_timeout(if failure.is_some() { millis(500) } else { Duration::MAX }) {
            Ok(()) => {
                failure = reload()
                    .inspect_err(|why| tracing::error!(%why, "keeping the old cluster file and rules"))
                    .err();
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        if let Some(why) = &failure {
            // Any key may read a trouble, and an error in a file can quote that file.
            let is_plain = matches!(why, Error::NeedsRestart | Error::RulesEdited);
            let detail =
                if is_plain { why.to_string() } else { "its last reload failed; its log says why".into() };
            node.report_trouble(FILES_NOT_IN_FORCE, detail);
        }
    }
}

/// Waits until the node can serve. Returns false if it stops first.
fn becomes_ready(node: &NodeHandle, cluster: &Cluster) -> bool {
    let mut reminded = Instant::now();
    while let Some(status) = node.status() {
        let hindrances = hindrances(cluster, &(status.node, status.observation));
        if hindrances.is_empty() {
            return true;
        }
        if reminded.elapsed() > REMINDER {
            reminded = Instant::now();
            tell_service_manager(&[NotifyState::Status(&hindrances.join("; "))]);
            for why in hindrances {
                tracing::warn!(event = "not_ready", why, "not ready; `status` says what to do");
            }
        }
        thread::sleep(millis(20));
    }
    false
}

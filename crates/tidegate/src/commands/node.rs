//! `node`: one node, until it is told to stop.

use std::{
    fs, io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use miette::IntoDiagnostic;
use sd_notify::NotifyState;
use signal_hook::{
    consts::{SIGHUP, SIGINT, SIGTERM},
    iterator::Signals,
};
use tidegate_node::{NodeHandle, NodeSetup, OutsideFiles, link::NodeKeys};
use tidegate_proto::{Cluster, observe::Trouble};

use super::{ClusterOption, joining, own_files, revocations::Revocations, say};
use crate::{
    App, ClusterFile, Error,
    layout::{DATA, KEYS, check_plain_name, seeds_in},
    millis,
    observe::{Server, hindrances, serve_metrics},
    secs,
};

/// How often a node that cannot serve yet says why.
const REMINDER: Duration = secs(5);
const KEYS_STALE: Trouble = Trouble::condition("keys_stale", "mend the file; the node's log says how");

#[derive(Clone, Debug, clap::Args)]
pub struct Node {
    /// Its name in the cluster file
    name: String,
    #[command(flatten)]
    cluster: ClusterOption,
    /// Its data directory [default: NAME, under the cluster file's `data`, or else under data]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// The nodes' key file [default: the cluster file's `keys`, or else keys/cluster.key]
    #[arg(long, value_name = "FILE")]
    keys: Option<PathBuf>,
    /// Where it keeps what must outlive its data [default: layouts, beside the key file. If it cannot be made
    /// there, or would be in memory, beside the cluster file's `keys`, the cluster file or the data]
    #[arg(long, value_name = "DIR")]
    layouts: Option<PathBuf>,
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
        let take_signals = || Signals::new([SIGTERM, SIGINT, SIGHUP]).into_diagnostic();
        let mut signals = take_signals()?;
        let _log = tidegate_node::log_to_stderr(self.log);
        let file = seeds_in(&self.cluster.path).is_none().then(|| self.cluster.load()).transpose();
        let (file, mut has_been_ready) = (file.map_err(Error::from)?, false);
        loop {
            let mut next = take_signals()?;
            let is_over = !self.clone().serve(app, file.clone(), signals, &mut has_been_ready)?;
            if is_over || next.pending().any(|signal| signal != SIGHUP) {
                return Ok(());
            }
            tracing::warn!("starting again, on a version of the layout that it has missed");
            signals = next;
        }
    }

    /// True if the node has stopped because it must start again.
    fn serve(
        self,
        app: &App,
        file: Option<ClusterFile>,
        mut signals: Signals,
        has_been_ready: &mut bool,
    ) -> Result<bool, Error> {
        let seeds = seeds_in(&self.cluster.path);
        check_plain_name("name", &self.name)?;
        let (all_data, keys) = file.clone().map_or((DATA.into(), KEYS.into()), |file| (file.data, file.keys));
        let (data, key_file) =
            (self.data.unwrap_or(all_data.join(&self.name)), self.keys.unwrap_or(keys.clone()));
        let cluster_file = file.as_ref().map(|_| &*self.cluster.path);
        let layouts = self.layouts.unwrap_or_else(|| default_layouts(&key_file, &keys, cluster_file, &data));
        let former_tokens = carry_over(&[&key_file, &keys], &layouts, &data, &self.name)?;
        let mut revocations = Revocations::read(&data, &layouts, &self.name, &key_file)?;
        let mark = revocations.load_keys(&key_file)?.current()?.mark();
        let deployment = match &file {
            Some(file) => {
                let outside = OutsideFiles::new(&layouts, file.layout.name(), &mark, &self.name);
                joining::with_file(
                    file,
                    &self.name,
                    &data,
                    &outside,
                    &revocations.load_keys(&key_file)?,
                    app,
                )?
            }
            None => {
                let is_stopped = || signals.pending().any(|signal| signal != SIGHUP);
                let seeds = seeds.unwrap_or_default();
                let stored = joining::last_layout(seeds, &data, &layouts, &mark, &self.name)?;
                let joined =
                    joining::fetch(seeds, || revocations.load_keys(&key_file), stored, app, is_stopped)?;
                let Some(deployment) = joined else { return Ok(false) };
                deployment
            }
        };
        // The wait for a seed has used up any SIGHUP, so the keys are read after it.
        let keys = revocations.load_keys(&key_file)?;
        let outside =
            OutsideFiles::new(&layouts, deployment.layout().name(), &keys.current()?.mark(), &self.name);
        let (layout, id) = (deployment.layout(), deployment.layout().node(&self.name)?);
        let setup = deployment.node_setup(id, keys, &data);
        if let Some(address) = self.metrics {
            // Tried first, so that a start that is refused for it has changed no file.
            std::net::TcpListener::bind(address).map_err(|cause| Error::Serve { address, cause })?;
        }
        let node = Arc::new(deployment.start(NodeSetup {
            listen: self.listen,
            outside: outside.clone(),
            awaits_call: true,
            awaits_founding: true,
            ..setup
        })?);
        // One that stays, on a read-only mount, counts only if the new token is lost too.
        former_tokens.iter().for_each(|token| _ = fs::remove_file(token));
        let serve = |address| serve_metrics(node.clone(), layout, address);
        let metrics = match self.metrics {
            Some(address) => Some(serve(address)?),
            // A port that nobody asked for is no reason to keep a node down.
            None => serve(on_loopback(layout.addresses()[id.0 as usize]))
                .inspect_err(|why| tracing::warn!(%why, "no metrics; give --metrics a free address"))
                .ok(),
        };
        let ((ask_for_keys, asked), keyed) = (mpsc::channel(), node.clone());
        thread::spawn(move || reload_keys(&keyed, &key_file, revocations, &outside, &asked));
        // Looking names up can take many seconds, for which no revocation or stop may wait.
        let ((ask_for_files, asked), watched) = (mpsc::sync_channel(1), node.clone());
        if let Some(file) = file {
            thread::spawn(move || own_files::watch(&watched, &self.cluster.path, file, &asked));
        }
        let (signalled, listening) = (node.clone(), signals.handle());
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
        let behind = node.clone();
        let restart =
            thread::spawn(move || behind.layout_view().await_missed_restart() && behind.shutdown().is_ok());
        if becomes_ready(&node, layout.cluster()) {
            tell_service_manager(&[NotifyState::Ready, NotifyState::Status("serving")]);
            if !std::mem::replace(has_been_ready, true) {
                // Its reader may be stuck, and this thread has yet to see the node end.
                thread::spawn(move || say!("{} is ready", self.name));
            }
        }
        node.wait()?;
        let starts_again = restart.join().unwrap_or(false);
        if starts_again {
            listening.close();
            metrics.into_iter().for_each(Server::stop);
        }
        Ok(starts_again)
    }
}

pub(super) fn default_layouts(
    key_file: &Path,
    usual_key_file: &Path,
    cluster_file: Option<&Path>,
    data: &Path,
) -> PathBuf {
    let usual = tidegate_node::default_layouts([usual_key_file].into_iter().chain(cluster_file), data);
    let own = OutsideFiles::layouts_beside(key_file);
    // A key that is handed over as a credential or a secret is in a directory that the node cannot write to.
    let is_fit =
        || tidegate_node::default_layouts([key_file], data) == own && fs::create_dir_all(&own).is_ok();
    if own != usual && is_fit() { own } else { usual }
}

/// Brings the node's files to `layouts` from beside either key file, where release 0.7.0 kept them. The first key file is
/// the node's own. Gives the tokens that are left there.
fn carry_over(
    key_files: &[&Path; 2],
    layouts: &Path,
    data: &Path,
    node: &str,
) -> Result<Vec<PathBuf>, Error> {
    let mark = NodeKeys::load(key_files[0])?.current()?.mark();
    let formers = key_files.map(OutsideFiles::layouts_beside);
    let carried = formers.iter().map(|former| tidegate_node::carry_over(former, layouts, data, &mark, node));
    Ok(carried.filter_map(Result::transpose).collect::<Result<_, _>>()?)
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
fn reload_keys(
    node: &NodeHandle,
    key_file: &Path,
    mut revocations: Revocations,
    outside: &OutsideFiles,
    asked: &mpsc::Receiver<()>,
) {
    let insist = |revocations: &mut Revocations| {
        let mut reload = || {
            node.set_keys(revocations.load_keys(key_file)?)?;
            Ok::<_, Error>(revocations.save(outside)?)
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
    if revocations.save(outside).is_err() {
        insist(&mut revocations);
    }
    asked.iter().for_each(|()| insist(&mut revocations));
}

/// Waits until the node can serve. Returns false if it stops first.
fn becomes_ready(node: &NodeHandle, cluster: &Cluster) -> bool {
    let mut reminded = Instant::now();
    while let Some(status) = node.status() {
        // With no layout, all else that it lacks follows from that.
        let remark = status.observation.layout_remark.clone().filter(|_| status.observation.layout == 0);
        let mut hindrances = hindrances(cluster, &(status.node, status.observation));
        if hindrances.is_empty() {
            return true;
        }
        hindrances.extend(remark.map(|remark| format!("it {remark}")));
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

//! `up`: a whole cluster on this machine.

use std::{
    io::{self, BufRead, BufReader},
    net::SocketAddr,
    os::unix::process::CommandExt,
    process::{Child, Command, Stdio},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use miette::{IntoDiagnostic, WrapErr, ensure};
use signal_hook::{
    consts::{SIGHUP, SIGINT, SIGTERM},
    iterator::Signals,
};
use tidegate_node::{layout::Version, link::NodeKeys, read_stored_layout};
use tidegate_proto::NodeId;

use super::{ClusterOption, check::not_in_force, remark, say};
use crate::{App, Deployment, Error, millis, secs};

/// How long nodes have to stop before they are killed.
const GRACE: Duration = secs(5);

#[derive(Debug, clap::Args)]
pub struct Up {
    #[command(flatten)]
    cluster: ClusterOption,
    /// The least severe events that nodes log: error, warn, info, debug or trace
    #[arg(long, default_value = "warn", value_name = "LEVEL")]
    log: tracing::Level,
}

enum Event {
    Ready(usize),
    Exited(usize),
    Interrupted,
}

impl Up {
    pub(super) fn run(self, app: &App) -> miette::Result<()> {
        // Whatever would stop every node is better said once.
        let file = self.cluster.load()?;
        let directories = file.layout.cluster().nodes.iter().map(|node| file.data.join(&node.name));
        let versions = directories.filter_map(|data| read_stored_layout(&data).ok()?.agreed);
        let agreed = versions.max_by_key(Version::id);
        Deployment::from_own_file(&file, app, agreed.as_ref())?;
        if let Some(note) = agreed.and_then(|agreed| not_in_force(&agreed, &file.draft().ok()?)) {
            remark(format_args!("note: {note}"));
        }
        NodeKeys::load(&file.keys).map_err(Error::from)?;

        let (report, events) = mpsc::channel();
        let mut signals = Signals::new([SIGINT, SIGTERM, SIGHUP]).into_diagnostic()?;
        let interrupt = report.clone();
        thread::spawn(move || signals.forever().next().map(|_| interrupt.send(Event::Interrupted)));

        let cluster = file.layout.cluster();
        let all = (0..).map(NodeId).zip(cluster.nodes.iter().zip(file.layout.addresses()));
        let (specs, addresses): (Vec<_>, Vec<&SocketAddr>) =
            all.filter(|(node, _)| !cluster.retired.contains(node)).map(|(_, it)| it).unzip();
        let mut nodes = Nodes(Vec::new());
        for (index, spec) in specs.iter().enumerate() {
            let child = self.spawn(&spec.name, index, report.clone());
            nodes.0.push(child.into_diagnostic().wrap_err_with(|| format!("cannot start {}", spec.name))?);
        }
        let (mut starting, mut running) = (specs.len(), specs.len());
        for event in events {
            match event {
                Event::Interrupted => break,
                Event::Ready(index) => {
                    let (name, address) = (&specs[index].name, addresses[index]);
                    say!("{name} is ready on {address} (process {})", nodes.0[index].id());
                    starting -= 1;
                    if starting == 0 {
                        say!("All {} nodes are ready. Ctrl-C stops them.", specs.len());
                    }
                }
                Event::Exited(index) => {
                    let (name, status) = (&specs[index].name, nodes.0[index].wait().into_diagnostic()?);
                    ensure!(starting == 0, "{name} could not start ({status})");
                    running -= 1;
                    ensure!(running > 0, "every node has ended");
                    say!("{name} has ended ({status}). `node {name}` starts it again.");
                }
            }
        }
        Ok(())
    }

    fn spawn(&self, name: &str, index: usize, report: mpsc::Sender<Event>) -> io::Result<Child> {
        let mut child = Command::new(std::env::current_exe()?)
            .args(["node", name, "--until-stdin-closes", "--log", self.log.as_str(), "--cluster"])
            .arg(&self.cluster.path)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            // Ctrl-C comes here alone. Nodes that all stop have nobody to hand over to.
            .process_group(0)
            .spawn()?;
        let output = BufReader::new(child.stdout.take().expect("it is piped"));
        let ready = format!("{name} is ready");
        thread::spawn(move || {
            for line in output.split(b'\n').map_while(Result::ok) {
                if line == ready.as_bytes() {
                    _ = report.send(Event::Ready(index));
                } else {
                    say!("{}", String::from_utf8_lossy(&line));
                }
            }
            report.send(Event::Exited(index))
        });
        Ok(child)
    }
}

/// Stops its nodes when dropped.
struct Nodes(Vec<Child>);

impl Drop for Nodes {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|node| drop(node.stdin.take()));
        let limit = Instant::now() + GRACE;
        for node in &mut self.0 {
            while matches!(node.try_wait(), Ok(None)) && Instant::now() < limit {
                thread::sleep(millis(10));
            }
            _ = node.kill();
            _ = node.wait();
        }
    }
}

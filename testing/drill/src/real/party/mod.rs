//! The inside of a drill's child process: one node, one zone's client, or a few gateways.
//!
//! It takes orders only from the pipe that it inherited, so nothing on the network can inject a fault.

pub(crate) mod client;
mod faults;
mod gateways;
mod node;

use std::{
    fs, io,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
        mpsc,
    },
    time::Duration,
};

use anyhow::{Context, Result, bail};
use keelhaven::Terminal;
use rustix::time::{ClockId, clock_gettime};
use tidegate_check::{Chain, Event, FileSink, Sink, nanos};
use tidegate_faults::Faults;
use tidegate_node::{IoCounters, link::Network};
use tidegate_proto::{Cluster, Span};
use tidegate_scenario::{InForce, Party};

use super::{
    host_now,
    orders::{Directions, Order, Reply, Sample},
    process::{die_with_parent, read_frame, write_frame},
    stalls,
};
use crate::report::{Counts, Reading};

/// The exit code of a node that stopped because its disk failed.
pub(super) const DISK_FAILED: i32 = 3;

trait Player {
    fn direct(&mut self, _: &Directions) {}

    /// For one that has other [`Faults`] than the process's.
    fn inject(&self, _: &InForce) {}

    /// What the runtime has counted, and what it is waiting for.
    fn observe(&self) -> Result<(Reading, Option<String>)>;
}

/// Plays the part that the drill sends on standard input, until the drill ends the process.
pub fn serve() -> Result<()> {
    die_with_parent()?;
    let _log = tidegate_node::log_to_stderr(tracing::Level::WARN);
    let Ok(Order::Start { stage, party, clock_offset, launched, mut directions }) =
        read_frame(&mut io::stdin())
    else {
        bail!("only `tidegate drill` can start this command");
    };
    // Orders are read even while the runtime hangs, so that the drill never blocks on this pipe.
    let (sender, orders) = mpsc::channel();
    stalls::spawn_bystander("orders", move || {
        while read_frame(&mut io::stdin()).is_ok_and(|order: Order| sender.send(order).is_ok()) {}
    })?;

    let true_offset = Arc::new(AtomicI64::new(directions.true_offset));
    let offset = true_offset.clone();
    let true_clock = Arc::new(move || host_now() + offset.load(Relaxed));
    let sink = Arc::new(FileSink::create(&stage.records)?);
    let terminal = Terminal::new(
        &stage.scenario,
        |node| stage.addresses[node as usize],
        true_clock.clone(),
        sink.clone(),
    )?;
    let faults = Faults::new(fastrand::u64(..), Span(clock_offset));
    faults::prepare(&faults, &stage, party)?;
    faults::inject(&faults, &stage.scenario, party, &directions.faults);
    faults.disk().time_calls(tell_if_slow);
    // The machine took this long to load the program, and the runtime has not started yet.
    let (mut chain, loaded) = (Chain::default(), true_clock());
    for author in stalls::authors_in(&stage.scenario, party) {
        sink.append(chain.append(
            author,
            loaded,
            Event::Stall { since: launched, lost: loaded - launched, is_outside: false },
        ));
    }
    let mut player: Box<dyn Player> = match party {
        Party::Node(id) => Box::new(node::start(&stage, &terminal, id, &directions, faults.clone())?),
        Party::Client(zone) => Box::new(client::start(&stage, &terminal, zone, faults.clone())?),
        Party::Gateways { .. } => Box::new(gateways::start(&stage, &terminal, party, &directions.faults)?),
    };
    player.direct(&directions);

    for order in orders {
        if let Order::Direct(new) = order {
            if new.faults != directions.faults {
                faults::inject(&faults, &stage.scenario, party, &new.faults);
                player.inject(&new.faults);
            }
            true_offset.store(new.true_offset, Relaxed);
            player.direct(&new);
            directions = new;
        } else {
            let (mut reading, waiting_for) = player.observe()?;
            reading.at = true_clock();
            observe_process(&mut reading)?;
            let sample = Sample { reading, waiting_for, collect: directions.collect };
            write_frame(&mut io::stdout(), &Reply::Sample(Box::new(sample)))?;
        }
    }
    Ok(())
}

fn tell_if_slow(call_took: Duration) {
    if nanos(call_took) >= stalls::LEAST {
        // It fails only if the drill has gone, and this process goes with it.
        let _ = write_frame(&mut io::stdout(), &Reply::SlowCall(nanos(call_took)));
    }
}

/// Leaves a process with the cluster file as it was before further nodes were added.
fn keep_nodes(count: u32, cluster: &mut Arc<Cluster>, network: &mut Network) {
    if (count as usize) < network.nodes.len() {
        Arc::make_mut(cluster).nodes.truncate(count as usize);
        network.nodes.truncate(count as usize);
    }
}

fn observe_process(reading: &mut Reading) -> Result<()> {
    let cpu = clock_gettime(ClockId::ProcessCPUTime);
    reading.counts.cpu_s = cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9;
    let status = fs::read_to_string("/proc/self/status")?;
    let megabytes = |key: &str| {
        let kibibytes = status.split_once(key).and_then(|(_, rest)| rest.split_whitespace().next());
        anyhow::Ok(
            kibibytes.with_context(|| format!("the kernel gives no {key}"))?.parse::<f32>()? * 1.024e-3,
        )
    };
    (reading.rss_mb, reading.peak_rss_mb) = (megabytes("VmRSS:")?, megabytes("VmHWM:")?);
    Ok(())
}

fn count_io(counts: &mut Counts, io: &IoCounters) {
    counts.datagrams = io.sent_datagrams as f64;
    let others = [
        ("sent_bytes", io.sent_bytes),
        ("io_cycles", io.cycles),
        ("io_system_calls", io.system_calls),
        ("unsent_datagrams", io.unsent_datagrams),
        ("overflowed_datagrams", io.overflowed_datagrams.iter().copied().map(u64::from).sum()),
    ];
    counts.others.extend(others.map(|(name, count)| (name.into(), count as f64)));
}

//! Injects the faults that act inside a process.

use std::{fs::File, io, sync::atomic::AtomicI64};

use memmap2::{MmapMut, MmapRaw};
use tidegate_faults::{Faults, Impairment, LinkFaults, Remote};
use tidegate_node::link::LANES;
use tidegate_proto::{Lane, Span};
use tidegate_scenario::{Effect, InForce, Link, Party, Reception, Scenario, Victims};

use crate::real::{host_now, orders::Stage};

/// A node that is going to lose power holds back what it has not synced, so that a kill loses it.
pub(super) fn prepare(faults: &Faults, stage: &Stage, me: Party) -> io::Result<()> {
    let scenario = &stage.scenario;
    let may_strike = |victims: &Victims| match victims {
        Victims::Nodes(nodes) => nodes.iter().any(|&node| Party::Node(node) == me),
        Victims::Busiest => true,
    };
    let loses_power =
        scenario.incidents().iter().any(|it| it.effect == Effect::PowerLoss && may_strike(&it.victims));
    faults.disk().set_write_through(!loses_power);
    if scenario.capacity.is_limited() && scenario.is_queued(me, None) {
        let memory = match scenario.shared_link(me) {
            Some(link) => {
                let path = stage.records.join(format!("link-{link}.queue"));
                let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
                file.set_len(size_of::<AtomicI64>() as u64)?;
                MmapRaw::map_raw(&file)?
            }
            None => MmapMut::map_anon(size_of::<AtomicI64>())?.into(),
        };
        let scenario = scenario.clone();
        faults.set_send_queue(move |now, to, bytes| {
            if !scenario.is_queued(me, if let Remote::Node(node) = to { Some(node.0) } else { None }) {
                return Some(Span::ZERO);
            }
            // SAFETY: the mapping begins a page and lives as long as this closure, and every process uses it only so.
            #[expect(unsafe_code)]
            let queue = unsafe { AtomicI64::from_ptr(memory.as_mut_ptr().cast()) };
            scenario.capacity.offer(queue, now.0, bytes).map(Span)
        });
    }
    Ok(())
}

/// Nothing in a node reads the wall clock, so a `clock-step` has nothing to act on.
pub(super) fn inject(faults: &Faults, scenario: &Scenario, me: Party, in_force: &InForce) {
    let mut drift_ppm = scenario.clock_error(me).drift_ppm;
    if let Party::Node(node) = me {
        drift_ppm += in_force.extra_drift_ppm(node);
        faults.set_handler_factor(in_force.handler_factor(node));
        faults.disk().set_sync_delay(in_force.sync_delay(node));
        faults.disk().set_bytes_per_s(in_force.disk_bytes_per_s(node).unwrap_or(0));
        faults.disk().set_full(in_force.has(node, Effect::FullDisk));
        faults.disk().set_syncs_fail(in_force.has(node, Effect::FailedSync));
    }
    faults.set_drift(drift_ppm);
    spoil_links(faults, scenario, me, None, in_force);
}

/// Each process does the faults' harm to what it receives. But a node cannot tell one client from another, so a
/// client also harms what it sends, and plays the whole network if some clients have radios.
///
/// Otherwise the network is played by whichever end needs fewer wake-ups for it, which depends on the lane.
pub(super) fn spoil_links(
    faults: &Faults,
    scenario: &Scenario,
    me: Party,
    radio: Option<Reception>,
    in_force: &InForce,
) {
    let (none, network, is_node) = (Link::default(), scenario.network, matches!(me, Party::Node(_)));
    let shared = |lane| if lane == Lane::Lazy { [network, none] } else { [none, network] };
    let with_node = |node| {
        let sent = if is_node { none } else { in_force.harm(scenario, me, node) };
        LANES.map(|lane| {
            let [incoming, outgoing] = match radio {
                Some(_) => [none; 2],
                None if !is_node && scenario.radio.is_some() => [network; 2],
                None => shared(lane),
            };
            [incoming.then(in_force.harm(scenario, node, me)), outgoing.then(sent)]
        })
    };
    let links: Vec<_> = (0..scenario.cluster.nodes).map(Party::Node).map(with_node).collect();
    let both = |[incoming, outgoing]: [Link; 2]| LinkFaults {
        incoming: impairment(incoming),
        outgoing: impairment(outgoing),
    };
    let clients = LANES.map(|lane| both(if scenario.radio.is_some() { [none; 2] } else { shared(lane) }));
    // Most links have no fault, and then share one table that stays in the cache.
    let is_even = links.iter().all(|link| *link == links[0]);
    faults.set_links(move |remote, lane| match remote {
        Remote::Node(node) => {
            let link = links[if is_even { 0 } else { node.0 as usize }][lane as usize];
            both(radio.map_or(link, |radio| link.map(|link| radio.at(host_now()).then(link))))
        }
        Remote::Client(_) => clients[lane as usize],
    });
}

fn impairment(Link { delay, jitter, loss, duplicate }: Link) -> Impairment {
    Impairment { delay: delay.into(), jitter: jitter.into(), loss, duplicate }
}

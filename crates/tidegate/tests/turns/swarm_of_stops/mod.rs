//! Random turns under random faults: every stop brakes, nothing older follows it, and a closing withdraws what it permitted.
//!
//! `SEEDS=0..3000` chooses the runs, and `THREADS=4` shares them out.

mod cases;
mod cast;
mod judge;
mod site;

use std::{collections::BTreeMap, ops::Range, sync::Mutex};

use tidegate::{NodeId, Span, prelude::*, proto::Peer};
use tidegate_sim::{Impairment, Rng, up_to};

use self::{
    cast::{CARTS, ENDPOINTS, Plan, Sort, Way},
    judge::{Bounds, Verdict, judge},
    site::Site,
};

const TRIP: &str = "trips = [{ message = 'halt', resume = 'go' }]";
const MESSAGES: usize = 60;

/// Each level has the faults of those before it too.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Faults {
    None,
    OfGateways,
    OfNodes,
}

impl Faults {
    /// The manual's 100 ms, with the time that confirmations take. That is a commit, or at most 400 ms.
    fn bounds(self) -> Bounds {
        let withdrawal = Span::millis(if self == Self::OfNodes { 500 } else { 110 });
        Bounds { brake: (self == Self::None).then_some(Span::millis(20)), withdrawal }
    }
}

/// A fault that lasts.
enum Fault {
    Busy(usize),
    Gone(usize),
    Cut(Impairment),
    Paused(Peer),
    Down(Vec<NodeId>),
}

impl Fault {
    /// `target` counts the endpoints, and then the two zones.
    fn begin(site: &mut Site, rng: &mut Rng, target: usize) -> Self {
        if let Some(&Some(gateway)) = site.gateways.get(target) {
            return match rng.u8(..6) {
                0 | 1 => {
                    site.set_busy(target, true);
                    Self::Busy(target)
                }
                2 => {
                    site.end_gateway(target, rng.bool());
                    Self::Gone(target)
                }
                _ => Self::isolate(site, rng, Peer::Client(gateway)),
            };
        }
        let first = (target - ENDPOINTS.len()) as u32 * 3;
        let nodes = Vec::from_iter((first..first + rng.u32(1..=3)).map(NodeId));
        match rng.u8(..4) {
            0 => nodes.iter().for_each(|&node| site.sim.world().kill(Peer::Node(node))),
            1 => nodes.iter().for_each(|&node| site.sim.world().cut_power(node)),
            _ => return Self::isolate(site, rng, Peer::Node(nodes[nodes.len() - 1])),
        }
        Self::Down(nodes)
    }

    fn isolate(site: &mut Site, rng: &mut Rng, peer: Peer) -> Self {
        if rng.u8(..3) > 0 {
            return Self::Cut(site.sim.world().partition([peer]));
        }
        site.sim.world().pause(peer);
        Self::Paused(peer)
    }

    fn end(self, site: &mut Site) {
        match self {
            Self::Busy(at) => site.set_busy(at, false),
            Self::Gone(at) => site.start_gateway(at),
            Self::Cut(cut) => site.sim.world().heal(cut),
            Self::Paused(peer) => site.sim.world().resume(peer),
            Self::Down(nodes) => nodes.into_iter().for_each(|node| site.sim.world().restart(node)),
        }
    }
}

fn draw_plan(rng: &mut Rng, cart: u32, sort: Sort) -> Plan {
    let longest_ms = if sort.has_safety_handler() { 10 } else { 250 };
    let spends_ms = if rng.u8(..6) == 0 { rng.u64(..longest_ms) } else { 0 };
    let sends = (0..rng.u8(..3)).map(|_| {
        let to = rng.choice([cart, cart, cart, cart ^ 1, CARTS, CARTS]).unwrap();
        let release = rng.u64(1..800);
        (to as usize, rng.choice([Way::Control, Way::Safety, Way::Held(release)]).unwrap())
    });
    Plan { note: None, spends_ms, sends: sends.collect() }
}

fn send_any(site: &mut Site, rng: &mut Rng) {
    use Sort::*;
    let (cart, sort) = (
        rng.u32(..CARTS),
        rng.choice([Work, Work, Lift, Lift, Park, Berth, Close, Beat, Halt, Go, Go]).unwrap(),
    );
    let other = (cart + rng.u32(1..CARTS)) % CARTS;
    let partner = (rng.u8(..6) == 0).then(|| (other, draw_plan(rng, other, Work)));
    site.send(cart, sort, draw_plan(rng, cart, sort), partner);
}

fn trial(seed: u64) -> Verdict {
    let rng = &mut Rng::with_seed(seed);
    let faults = rng.choice([Faults::None, Faults::OfGateways, Faults::OfNodes]).unwrap();
    let mut site = Site::new(seed, if rng.bool() { TRIP } else { "" });
    (0..ENDPOINTS.len()).for_each(|at| site.start_gateway(at));
    site.sim.run_for(secs(1));
    let mut lasting = BTreeMap::<usize, (Span, Fault)>::new();
    for _ in 0..MESSAGES {
        let (now, target) = (site.sim.world().now(), rng.usize(..ENDPOINTS.len() + 2));
        let needs = if target < ENDPOINTS.len() { Faults::OfGateways } else { Faults::OfNodes };
        if faults >= needs && rng.u8(..3) == 0 && !lasting.contains_key(&target) {
            let until = now + up_to(rng, Span::millis(700));
            lasting.insert(target, (until, Fault::begin(&mut site, rng, target)));
        }
        send_any(&mut site, rng);
        let longest_gap = Span::millis(rng.choice([2, 40, 200]).unwrap());
        site.sim.world().run_for(up_to(rng, longest_gap));
        let now = site.sim.world().now();
        lasting
            .extract_if(.., |_, (until, _)| *until <= now)
            .for_each(|(_, (_, fault))| fault.end(&mut site));
    }
    lasting.into_values().for_each(|(_, fault)| fault.end(&mut site));
    site.sim.run_for(secs(4));
    judge(&site.record(), faults.bounds())
}

fn seeds() -> Range<u64> {
    let Ok(seeds) = std::env::var("SEEDS") else { return 0..40 };
    let (first, end) = seeds.split_once("..").expect("SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn every_stop_brakes_and_nothing_older_follows() {
    let (seeds, checked, failed) =
        (Mutex::new(seeds()), Mutex::new(BTreeMap::new()), Mutex::new(BTreeMap::new()));
    let next = || seeds.lock().unwrap().next();
    let work = || {
        while let Some(seed) = next() {
            let verdict = trial(seed);
            for (promise, count) in verdict.checked {
                *checked.lock().unwrap().entry(promise).or_insert(0) += count;
            }
            for (promise, evidence) in BTreeMap::from_iter(verdict.broken) {
                println!("seed {seed} broke \"{promise}\" at {evidence}");
                failed.lock().unwrap().entry(promise).or_insert_with(Vec::new).push(seed);
            }
        }
    };
    let threads = std::env::var("THREADS").map_or(1, |it| it.parse().expect("THREADS is a number"));
    std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
    let (checked, failed) = (checked.into_inner().unwrap(), failed.into_inner().unwrap());
    println!("{checked:#?}");
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
    assert_eq!(checked.len(), 4, "some promise was never put to the test");
}

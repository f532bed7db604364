//! A client with a valid key, whose frames are made by hand, and one shard on three nodes.

use std::{cell::Cell, sync::Arc};

use super::*;
use crate::{
    net::frame::{Header, Path, Receipt, Stamp},
    rules::Rules,
    stream::{MESSAGE_OVERHEAD, Message},
    *,
};

const CLIENT: ClientId = ClientId(7);
const SHARD: ShardId = ShardId(0);
const MEMORY: usize = 1 << 20;
const OUTCOMES_MAX: u64 = (MEMORY / MESSAGE_OVERHEAD) as u64;
const STOP: Kind = Kind(1);

struct Idle;

impl Program for Idle {
    fn handler(&self, _: ActorType, kind: Kind) -> Option<HandlerSpec> {
        Some(HandlerSpec {
            part: if kind == STOP { Part::Latch } else { Part::Body },
            budget: Span::micros(5),
        })
    }

    fn field(&self, _: Kind, _: &str, _: &[u8]) -> Option<String> {
        None
    }

    fn load(&self, _: ActorId, _: ActorType, _: Part, _: &[u8]) -> Result<Box<dyn Live>, String> {
        Ok(Box::new(Idle))
    }
}

impl Live for Idle {
    fn run(&mut self, _: Input<'_>, _: &mut Turn<'_>) -> Result<(), String> {
        Ok(())
    }

    fn save(&self, out: &mut Vec<u8>) -> Result<(), String> {
        out.push(0);
        Ok(())
    }
}

struct SetClock(Cell<Instant>);

impl Clock for SetClock {
    fn now(&self) -> Instant {
        self.0.get()
    }

    fn spend(&self, _: Span) {}
}

struct Bench {
    nodes: [Node; 3],
    clock: SetClock,
    /// The client that speaks.
    client: ClientId,
}

impl Bench {
    fn new(priority: Priority) -> Self {
        Self::with_memory(priority, MEMORY)
    }

    fn with_memory(priority: Priority, shard_memory: usize) -> Self {
        let members = [0, 1, 2].map(NodeId);
        let node = |id: NodeId| NodeSpec { name: id.0.to_string(), zone: String::new(), domain: None };
        let actors = vec![ActorSpec { name: "idle".into(), actor_type: ActorType(1) }];
        let cluster = Arc::new(Cluster {
            nodes: members.map(node).into(),
            shards: vec![ShardSpec { pool: Pool::Equipment, members, actors }],
            settings: Settings { shard_memory, ..Settings::default() },
            ..Cluster::default()
        });
        let now = Instant(0);
        let nodes = members.map(|id| {
            let rules = Arc::new(Rules::default());
            let mut node = Node::new(now, id, cluster.clone(), rules, Arc::new(Idle), Vec::new()).unwrap();
            let others = members.into_iter().filter(|&other| other != id).map(Peer::Node);
            for peer in others.chain([Peer::Client(CLIENT)]) {
                node.handle_session(now, peer, 1, Grant { priority, ..Grant::everything() });
            }
            node
        });
        let mut bench = Self { nodes, clock: SetClock(Cell::new(now)), client: CLIENT };
        bench.run(1_000);
        assert_eq!(bench.nodes[0].status(now).shards[0].role, Role::Leader);
        bench
    }

    fn run(&mut self, millis: usize) {
        for at in (0..3).cycle().take(millis * 15) {
            let now = self.clock.0.get() + Span::millis(1) / 15;
            self.clock.0.set(now);
            self.nodes[at].advance(now);
            while let Some(output) = self.nodes[at].poll_output() {
                match output {
                    Output::Transmit(Transmit::Envelope { to: Peer::Node(to), bytes, .. }) => {
                        assert!(bytes.len() <= ENVELOPE_BYTES_MAX);
                        self.nodes[to.0 as usize].handle_envelope(
                            now,
                            Peer::Node(NodeId(at as u32)),
                            &bytes,
                            Span::ZERO,
                        );
                    }
                    Output::Write { shard, number, .. } => self.nodes[at].handle_synced(now, shard, number),
                    Output::Job(job) => self.nodes[at].handle_job(now, job.run(&self.clock)),
                    Output::Transmit(_) | Output::Compact { .. } | Output::Stash { .. } => {}
                }
            }
        }
    }

    fn switch_to(&mut self, client: u64) {
        self.client = ClientId(client);
        for node in &mut self.nodes {
            node.handle_session(self.clock.0.get(), Peer::Client(self.client), 1, Grant::everything());
        }
    }

    fn say_bytes(&mut self, node: usize, frames: &[u8]) {
        let now = self.clock.0.get();
        let header = Header {
            number: [0; 2],
            yours_waited: None,
            sent: now,
            yours_at_least: Some(now),
            marks: 0,
            contradicted: false,
            lane: crate::Lane::Lazy,
            era: Default::default(),
        };
        self.nodes[node].handle_envelope(
            now,
            Peer::Client(self.client),
            &[&encoded(&header), frames].concat(),
            Span::ZERO,
        );
    }

    fn say(&mut self, node: usize, submit: Submit) {
        self.say_bytes(node, &encoded(&Frame::Submit(submit)));
    }

    /// The first message of its stream, as a correct client sends it.
    fn submit(&self, priority: Priority) -> Submit {
        let (kind, deadline) = (if priority == Priority::Safety { STOP } else { Kind(2) }, Span::secs(1));
        let message =
            Message { sender: 0, target: 0, kind, sent: Moment::default(), deadline, ..Message::tombstone() };
        let track = Track::of(priority, deadline);
        Submit {
            is_urged: false,
            made_in: 0,
            stream: StreamId { from: Party::Client(self.client), to: Party::Shard(SHARD), track },
            leader: None,
            stamp: Stamp { at: self.clock.0.get(), moment: Moment::default() },
            floor: 0,
            closed: 0,
            skipped: 0,
            items: vec![Item { message, after: Vec::new(), large: 0 }],
            packed: None,
            tickets: Vec::new(),
            epoch: Default::default(),
            sieve: None,
            asks: Vec::new(),
            path: Path::Leader,
        }
    }

    fn receipt(&self, why: Reason) -> Vec<u8> {
        let Submit { stream, stamp, .. } = self.submit(Priority::Normal);
        let stream = StreamId { from: stream.to, to: stream.from, ..stream };
        let runs = [Run { first: 0, count: 1, status: Status::missed(why) }].into();
        encoded(&Frame::Receipt(Receipt {
            stream,
            leader: None,
            stamp,
            vouched: None,
            runs,
            seen: Default::default(),
            wanted: None,
            advice: None,
        }))
    }

    fn total(&self, count: impl Fn(&Counters) -> u64) -> u64 {
        self.nodes.iter().map(|node| count(&node.status(self.clock.0.get()).counters)).sum()
    }

    fn dropped(&self) -> u64 {
        self.total(|counters| counters.malformed_envelopes)
    }

    fn refused(&self) -> u64 {
        self.total(|counters| counters.refused.iter().sum())
    }

    fn delivered(&self) -> u64 {
        self.total(|counters| counters.delivered.iter().sum())
    }
}

fn encoded(value: &impl serde::Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    codec::append(value, &mut bytes);
    bytes
}

fn join(submit: &mut Submit, change: fn(&mut GroupMembership)) {
    let (ticket, deadline) = (Ticket(1), Span::secs(1));
    let mut membership = GroupMembership {
        ticket,
        coordinator: SHARD,
        index: 0,
        size: 1,
        ordered: false,
        next: None,
        deadline,
        formed: None,
    };
    change(&mut membership);
    submit.items[0].message.group = Some(Box::new(membership));
}

#[test]
fn frames_that_no_correct_client_sends_are_dropped() {
    let changes: [fn(&mut Submit); 9] = [
        |submit| submit.floor = u64::MAX - 1,
        |submit| submit.closed = u64::MAX,
        |submit| submit.stream.track = postcard::from_bytes(&[200]).unwrap(),
        |submit| submit.items[0].message.sender = 1,
        |submit| submit.items[0].after = (0..20_000).map(|seq| (submit.stream.track, seq)).collect(),
        |submit| join(submit, |group| group.formed = Some(Default::default())),
        |submit| join(submit, |group| group.coordinator = ShardId(1)),
        |submit| join(submit, |group| group.index = u16::MAX),
        |submit| join(submit, |group| group.deadline = Span(i64::MAX)),
    ];
    let mut bench = Bench::new(Priority::Safety);
    for (done, change) in (1..).zip(changes) {
        let mut submit = bench.submit(Priority::Normal);
        change(&mut submit);
        bench.say(0, submit);
        bench.run(100);
        assert_eq!((bench.dropped(), bench.delivered()), (done, 0));
    }
    let mut sound = bench.submit(Priority::Normal);
    join(&mut sound, |_| {});
    bench.say(0, sound);
    bench.run(200);
    assert_eq!((bench.dropped(), bench.delivered()), (9, 1));
}

#[test]
fn a_receipt_carries_no_text_and_no_endless_nest_of_reasons() {
    let mut bench = Bench::new(Priority::Normal);
    let plain = bench.receipt(Reason::Expired);
    bench.say_bytes(0, &plain);
    assert_eq!(bench.dropped(), 0);
    bench.say_bytes(0, &bench.receipt(Reason::HandlerFailed("x".repeat(120_000).into())));
    assert_eq!(bench.dropped(), 1);

    let level = encoded(&Reason::GroupAborted { member: None, why: Box::new(Reason::Expired) });
    let (head, tail) = plain.split_at(plain.len() - 2);
    bench.say_bytes(0, &[head, &level[..2].repeat(60_000), tail].concat());
    assert_eq!(bench.dropped(), 2);
}

#[test]
fn what_a_follower_passes_on_fits_an_envelope() {
    let mut bench = Bench::new(Priority::Normal);
    for (skipped, bytes) in (0..).zip([20_000, 120_000, ENVELOPE_BYTES_MAX - 60]) {
        let mut submit = Submit { skipped, ..bench.submit(Priority::Normal) };
        submit.items[0].message.payload = vec![0; bytes].into();
        bench.say(1, submit);
    }
    bench.run(300);
    assert_eq!((bench.dropped(), bench.delivered()), (1, 2));
}

#[test]
fn a_client_cannot_make_a_shard_keep_endless_outcomes() {
    let mut bench = Bench::new(Priority::Safety);
    bench.say(0, Submit { closed: 1 << 22, ..bench.submit(Priority::Safety) });
    bench.run(100);
    assert_eq!(bench.refused(), OUTCOMES_MAX);
}

#[test]
fn nor_can_many_and_higher_priorities_keep_their_room() {
    let mut bench = Bench::new(Priority::Safety);
    for client in 100..200 {
        bench.switch_to(client);
        bench.say(0, Submit { closed: 1 << 22, ..bench.submit(Priority::Normal) });
        bench.run(10);
        if client == 104 {
            bench.switch_to(1);
            bench.say(0, bench.submit(Priority::Normal));
        }
    }
    assert!((OUTCOMES_MAX..3 * OUTCOMES_MAX).contains(&bench.refused()), "{}", bench.refused());
    bench.switch_to(2);
    [Priority::Control, Priority::Safety].into_iter().for_each(|it| bench.say(0, bench.submit(it)));
    bench.run(100);
    assert_eq!(bench.delivered(), 3);
}

#[test]
fn one_step_turns_away_only_so_many() {
    let mut bench = Bench::with_memory(Priority::Safety, Settings::default().shard_memory);
    bench.say(0, Submit { closed: 500_000, ..bench.submit(Priority::Safety) });
    bench.nodes[0].advance(bench.clock.0.get());
    assert!((1..=100_000).contains(&bench.refused()), "{}", bench.refused());
    bench.run(20);
    assert_eq!(bench.refused(), 500_000);
}

#[test]
fn what_waits_behind_gaps_is_bounded_over_all_clients() {
    const BYTES: usize = 20_000;
    let (mut bench, payload) = (Bench::new(Priority::Normal), Blob::from(vec![0; BYTES]));
    for client in 100..130 {
        bench.switch_to(client);
        for skipped in 1..300 {
            let mut submit = Submit { skipped, ..bench.submit(Priority::Normal) };
            (submit.items[0].message.payload, submit.items[0].message.target) = (payload.clone(), 9);
            bench.say(0, submit);
        }
    }
    for client in 100..130 {
        bench.client = ClientId(client);
        bench.say(0, bench.submit(Priority::Normal));
    }
    bench.run(200);
    let kept_mib = (bench.refused() as usize * BYTES) >> 20;
    assert!((50..=80).contains(&kept_mib), "{kept_mib} of 171 MiB");
}

#[test]
fn a_client_cannot_make_a_shard_keep_endless_fences() {
    let mut bench = Bench::with_memory(Priority::Safety, Settings::default().shard_memory);
    let ordinary: Vec<_> = Track::all().filter(|track| !track.is_safety()).map(|track| (track, 5)).collect();
    for floor in (0..12_000).step_by(100) {
        let mut submit = Submit { floor, ..bench.submit(Priority::Safety) };
        let stop = Item { after: ordinary.clone(), ..submit.items[0].clone() };
        let from = |sender| Item { message: Message { sender, ..stop.message.clone() }, ..stop.clone() };
        submit.items = (floor..floor + 100).map(|seq| from(2 * seq as u32)).collect();
        bench.say(0, submit);
        bench.run(5);
    }
    let allowed = (1_u64 << 16).div_ceil(ordinary.len() as u64);
    assert_eq!((bench.delivered(), bench.refused()), (allowed, 12_000 - allowed));
    bench.say(0, Submit { floor: 12_000, ..bench.submit(Priority::Safety) });
    bench.run(20);
    assert_eq!(bench.delivered(), allowed + 1);
}

#[test]
fn a_stop_that_no_leader_could_log_causes_no_takeover() {
    let changes: [fn(&mut Submit); 4] = [
        |submit| submit.skipped = 1,
        |submit| (submit.closed, submit.skipped) = (1 << 22, 1 << 22),
        |submit| (submit.closed, submit.skipped) = (OUTCOMES_MAX, OUTCOMES_MAX),
        |submit| submit.items[0].large = 1 << 20,
    ];
    for change in changes {
        let mut bench = Bench::new(Priority::Safety);
        let mut submit = Submit { path: Path::All, ..bench.submit(Priority::Safety) };
        change(&mut submit);
        (0..3).for_each(|node| bench.say(node, submit.clone()));
        bench.run(100);
        assert_eq!(bench.total(|counters| counters.takeovers), 0, "{submit:?}");
    }
}

#[test]
fn a_client_that_speaks_only_to_followers_causes_no_takeover() {
    for (grant, delivered) in [(Priority::Safety, 1), (Priority::Control, 0)] {
        let mut bench = Bench::new(grant);
        bench.nodes[0].handle_session_end(Peer::Client(CLIENT));
        let submit = Submit { path: Path::All, ..bench.submit(Priority::Safety) };
        (1..3).for_each(|node| bench.say(node, submit.clone()));
        bench.run(100);
        // Only a key for safety messages is introduced to the leader, which ignores the other.
        assert_eq!((bench.delivered(), bench.refused()), (delivered, 0));
        assert_eq!(bench.total(|counters| counters.takeovers), 0);
    }
}

#[test]
fn a_floor_above_a_message_that_its_own_entry_decides_leaves_the_replicas_equal() {
    let mut bench = Bench::new(Priority::Safety);
    bench.nodes.iter_mut().for_each(|node| node.take_samples().for_each(drop));
    let mut two = bench.submit(Priority::Normal);
    two.items.push(two.items[0].clone());
    (two.items[0].message.target, two.items[1].message.release) = (5, Span::millis(400));
    // One entry refuses the first, accepts the second, raises the floor, and has the stop supersede the second.
    bench.run(3);
    bench.say(0, Submit { stamp: bench.submit(Priority::Normal).stamp, ..two });
    bench.nodes[0].advance(bench.clock.0.get());
    bench.say(0, Submit { floor: 7, items: Vec::new(), ..bench.submit(Priority::Normal) });
    bench.say(0, bench.submit(Priority::Safety));
    bench.run(300);
    let [leader, follower, _] = bench.nodes.each_mut().map(|node| node.take_samples().collect::<Vec<_>>());
    assert!(!leader.is_empty() && bench.delivered() == 1);
    assert_eq!(leader, follower);
}

#[test]
fn a_message_is_no_younger_than_its_arrival() {
    for (ahead, delivered) in [(0, 1), (300, 0)] {
        let mut bench = Bench::new(Priority::Control);
        let mut submit = bench.submit(Priority::Control);
        let message = &mut submit.items[0].message;
        message.sent = message.sent + Span::millis(ahead);
        (message.release, message.deadline) = (Span::millis(10), Span::millis(200));
        bench.say(0, submit);
        bench.run(600);
        assert_eq!((bench.delivered(), bench.refused()), (delivered, 1 - delivered));
    }
}

//! Three real nodes on loopback with one counting actor, and clients for them.

use std::{
    net::{Ipv4Addr, UdpSocket},
    sync::{Arc, mpsc},
    time::Duration,
};

use tempfile::TempDir;
use tidegate_faults::Faults;
use tidegate_node::{link::*, *};
use tidegate_proto::*;

pub(crate) const PATIENCE: Duration = Duration::from_secs(30);
pub(crate) const COUNTER: ActorId = ActorId { shard: ShardId(0), slot: 0 };
/// Counts, and tells the sender the new count.
pub(crate) const COUNT: Kind = Kind(1);
pub(crate) const STOP: Kind = Kind(2);
/// Declares next to no work, and never returns.
pub(crate) const HANG: Kind = Kind(3);
/// Its payload names a way to [misbehave](crate::crashes::misbehave).
pub(crate) const CRASH: Kind = Kind(4);
/// Sets a timer for a [`CRASH`] with the same payload.
pub(crate) const CRASH_LATER: Kind = Kind(5);
/// Counts, and fills the state with 3 MiB of the count.
pub(crate) const GROW: Kind = Kind(6);
/// A safety message whose handler never returns.
pub(crate) const HUNG_STOP: Kind = Kind(7);
pub(crate) const PLANNERS: [ActorId; 2] =
    [ActorId { shard: ShardId(1), slot: 0 }, ActorId { shard: ShardId(1), slot: 1 }];

pub(crate) fn terms(kind: Kind) -> Terms {
    let priority = if kind == STOP { Priority::Safety } else { Priority::Normal };
    Terms {
        priority,
        deadline: Span::secs(5),
        release: Span::ZERO,
        backdate: Span::ZERO,
        report_success: false,
        decided_before: Span::ZERO,
        unbatched: false,
    }
}

struct Counting {
    hangs: mpsc::Sender<()>,
}

struct Counter {
    count: u64,
    copies: usize,
    hangs: mpsc::Sender<()>,
}

impl Program for Counting {
    fn handler(&self, _: ActorType, kind: Kind) -> Option<HandlerSpec> {
        Some(HandlerSpec {
            part: if kind == STOP || kind == HUNG_STOP { Part::Latch } else { Part::Body },
            budget: Span::micros(10),
        })
    }

    fn field(&self, _: Kind, _: &str, _: &[u8]) -> Option<String> {
        None
    }

    fn load(&self, _: ActorId, _: ActorType, _: Part, saved: &[u8]) -> Result<Box<dyn Live>, String> {
        Ok(Box::new(Counter {
            count: saved.first_chunk().copied().map_or(0, u64::from_le_bytes),
            copies: (saved.len() / 8).max(1),
            hangs: self.hangs.clone(),
        }))
    }
}

impl Live for Counter {
    fn run(&mut self, input: Input<'_>, turn: &mut Turn<'_>) -> Result<(), String> {
        match input {
            Input::Message { from, kind: COUNT, .. } => {
                self.count += 1;
                let letter = Letter { to: from, kind: COUNT, payload: self.count.to_le_bytes()[..].into() };
                turn.send([letter], Together::Independent, terms(COUNT));
            }
            Input::Message { kind: GROW, .. } => (self.count, self.copies) = (self.count + 1, 3 << 17),
            Input::Message { kind: HANG | HUNG_STOP, .. } => {
                let _ = self.hangs.send(());
                loop {
                    std::thread::park();
                }
            }
            Input::Message { kind: CRASH, payload, .. } | Input::Timer { kind: CRASH, payload, .. } => {
                let _ = self.hangs.send(());
                crate::crashes::misbehave(payload);
            }
            Input::Message { kind: CRASH_LATER, payload, .. } => {
                turn.set_timer(1, Span::millis(20), Span::secs(1), CRASH, payload.into());
            }
            Input::Report(report) if report.kind == CRASH => self.count += 100,
            _ => {}
        }
        Ok(())
    }

    fn save(&self, out: &mut Vec<u8>) -> Result<(), String> {
        out.extend(self.count.to_le_bytes().repeat(self.copies));
        Ok(())
    }
}

pub(crate) struct Site {
    cluster: Arc<Cluster>,
    network: Network,
    program: Arc<Counting>,
    pub(crate) keys: NodeKeys,
    pub(crate) faults: [Faults; 3],
    pub(crate) hangs: mpsc::Receiver<()>,
    pub(crate) dir: TempDir,
}

impl Site {
    pub(crate) fn new() -> Self {
        Self::with(&[(Pool::Equipment, 1)])
    }

    pub(crate) fn with_planners() -> Self {
        Self::with(&[(Pool::Equipment, 1), (Pool::Planning, PLANNERS.len())])
    }

    /// With how many actors each shard has.
    pub(crate) fn with(shards: &[(Pool, usize)]) -> Self {
        Self::at_home(Vec::from_iter(shards.iter().map(|&(pool, count)| (pool, count, 0))))
    }

    /// And which node leads it.
    pub(crate) fn at_home(shards: Vec<(Pool, usize, u32)>) -> Self {
        let node = |at| NodeSpec { name: format!("node{at}"), zone: "quay".into(), domain: None };
        let actor = ActorSpec { name: "counter".into(), actor_type: ActorType(1) };
        let shard = |&(pool, count, home): &(Pool, usize, u32)| ShardSpec {
            pool,
            members: [0, 1, 2].map(|rank| NodeId((home + rank) % 3)),
            actors: vec![actor.clone(); count],
        };
        let shards = shards.iter().map(shard).collect();
        let cluster = Arc::new(Cluster { nodes: (0..3).map(node).collect(), shards, ..Cluster::default() });
        // An address of their own keeps these ports from any other program's.
        let ip = Ipv4Addr::new(127, fastrand::u8(1..), fastrand::u8(..), fastrand::u8(1..255));
        let nodes = (0..3).map(|at| (ip, 7300 + 3 * at).into()).collect();
        let network = Network {
            nodes,
            host_names: Default::default(),
            mtu: MTU_DEFAULT,
            cluster: Digest::of(&*cluster),
        };
        let faults = [0, 1, 2].map(|at| Faults::new(at, Span::secs(1000) * at as i64));
        let ((sender, hangs), dir) = (mpsc::channel(), tempfile::tempdir().unwrap());
        let program = Arc::new(Counting { hangs: sender });
        Self { cluster, network, program, keys: NodeKeys::generate(), faults, hangs, dir }
    }

    pub(crate) fn start(&self, at: usize) -> Result<NodeHandle, Error> {
        run_node(self.setup(at))
    }

    pub(crate) fn setup(&self, at: usize) -> NodeSetup {
        NodeSetup {
            compiler: None,
            outside: tidegate_node::OutsideFiles::new(
                &self.dir.path().join("layouts"),
                "test",
                &self.keys.secrets[0].mark(),
                &format!("node-{at}"),
            ),
            layout: tidegate_node::LayoutSource::Files(Default::default()),
            id: NodeId(at as u32),
            cluster_name: "test".into(),
            cluster: self.cluster.clone(),
            network: self.network.clone(),
            listen: None,
            awaits_call: false,
            awaits_founding: false,
            keys: self.keys.clone(),
            rules: Arc::default(),
            program: self.program.clone(),
            data_dir: self.dir.path().join(at.to_string()),
            faults: Some(self.faults[at].hooks()),
        }
    }

    pub(crate) fn start_all(&self) -> [NodeHandle; 3] {
        let nodes = [0, 1, 2].map(|at| self.start(at).unwrap());
        eventually("all have recovered and the home leads", || {
            nodes.each_ref().map(role) == [Role::Leader, Role::Follower, Role::Follower]
        });
        nodes
    }

    pub(crate) fn client(&self) -> Caller {
        let key = self.keys.issue("gate", Grant::everything()).unwrap();
        let setup =
            ClientSetup { cluster: self.cluster.clone(), network: self.network.clone(), key, faults: None };
        let handle = run_client(setup, Log::default()).unwrap();
        eventually("the client connects", || {
            handle.with(Lane::Lazy, |_, client, _| client.nodes_connected()) == 3
        });
        Caller { handle }
    }

    pub(crate) fn bare_client(&self) -> BareClient {
        let key = self.keys.issue("bare", Grant::everything()).unwrap();
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        socket.set_nonblocking(true).unwrap();
        BareClient { link: Link::client(self.network.clone(), key).unwrap(), socket, session: 0 }
    }
}

/// A client's link with no protocol above it, so it never speaks unless it is spoken to.
pub(crate) struct BareClient {
    link: Link,
    socket: UdpSocket,
    /// The last that it has confirmed.
    pub(crate) session: u32,
}

impl BareClient {
    pub(crate) fn call(&mut self) {
        self.link.transmit(host_now(), Transmit::Connect(NodeId(0)));
        self.flush();
    }

    /// Whether the next datagram has opened a session.
    pub(crate) fn answer(&mut self) -> bool {
        let mut datagram = [0; 2048];
        let Ok((bytes, from)) = self.socket.recv_from(&mut datagram) else { return false };
        let has_opened = self.link.receive(host_now(), from, &mut datagram[..bytes]).session.is_some();
        self.flush();
        has_opened
    }

    fn flush(&mut self) {
        for lane in LANES {
            for burst in self.link.outbox(lane).bursts() {
                self.socket.send_to(burst.bytes, burst.to).unwrap();
                self.session = claimed_session(burst.bytes).unwrap_or(self.session);
            }
            self.link.outbox(lane).clear();
        }
    }
}

#[derive(Default)]
pub(crate) struct Log {
    finals: Vec<Report>,
    counts: Vec<u64>,
}

impl ClientTask for Log {
    fn step(&mut self, client: &mut Client, now: Instant) -> Instant {
        for to in client.addresses_with_commands().collect::<Vec<_>>() {
            while let Some(tidegate_proto::Signal::Command(command)) = client.take_signal(now, to) {
                self.counts.push(u64::from_le_bytes(command.payload[..].try_into().unwrap()));
            }
        }
        while let Some(event) = client.poll_event() {
            if let ClientEvent::Report(report) = event
                && report.outcome.is_final()
            {
                self.finals.push(report);
            }
        }
        Instant::NEVER
    }
}

pub(crate) struct Caller {
    pub(crate) handle: ClientHandle<Log>,
}

impl Caller {
    pub(crate) fn send(&self, sender: u32, kind: Kind, bytes: usize) -> Ticket {
        self.send_payload(sender, kind, &vec![7; bytes])
    }

    pub(crate) fn send_payload(&self, sender: u32, kind: Kind, payload: &[u8]) -> Ticket {
        self.send_to(COUNTER, sender, kind, payload)
    }

    pub(crate) fn send_to(&self, to: ActorId, sender: u32, kind: Kind, payload: &[u8]) -> Ticket {
        self.send_on(terms(kind), to, sender, kind, payload)
    }

    pub(crate) fn send_on(
        &self,
        terms: Terms,
        to: ActorId,
        sender: u32,
        kind: Kind,
        payload: &[u8],
    ) -> Ticket {
        let letter = Letter { to: Address::Actor(to), kind, payload: payload.into() };
        let send = |_: &mut Log, client: &mut Client, now| {
            client.send(now, sender, [letter], Together::Independent, terms)
        };
        self.handle.with(Lane::Prompt, send)
    }

    pub(crate) fn assert_delivers(&self, kind: Kind, bytes: usize) {
        let outcome = self.outcome(self.send(0, kind, bytes));
        assert!(matches!(outcome, Outcome::Delivered(_)), "{outcome:?}");
    }

    pub(crate) fn outcome(&self, ticket: Ticket) -> Outcome {
        let mut outcome = None;
        eventually("a final report comes", || {
            let find = |log: &mut Log| log.finals.iter().find(|report| report.ticket == ticket).cloned();
            outcome = self.handle.with(Lane::Lazy, |log, _, _| find(log)).map(|report| report.outcome);
            outcome.is_some()
        });
        outcome.unwrap()
    }

    /// Counts once, and gives the actor's count.
    pub(crate) fn count(&self, bytes: usize) -> u64 {
        self.count_of(COUNTER, bytes)
    }

    pub(crate) fn count_of(&self, actor: ActorId, bytes: usize) -> u64 {
        let outcome = self.outcome(self.send_to(actor, 0, COUNT, &vec![7; bytes]));
        assert!(matches!(outcome, Outcome::Delivered(_)), "{outcome:?}");
        let mut count = None;
        eventually("the answer comes", || {
            count = self.handle.with(Lane::Lazy, |log, _, _| log.counts.pop());
            count.is_some()
        });
        count.unwrap()
    }
}

pub(crate) fn role(node: &NodeHandle) -> Role {
    node.status().expect("the node runs").node.shards[0].role
}

pub(crate) fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let began = std::time::Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE, "it never came about that {what}");
        std::thread::sleep(Duration::from_millis(2));
    }
}

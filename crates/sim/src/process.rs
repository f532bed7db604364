//! A machine and the node or client that runs on it.

use std::sync::Arc;

use tidegate_proto::{
    Client, Grant, Instant, Job, JobResult, Lane, Node, Output, Peer, Program, ShardId, Span,
};

use crate::{
    Driver, NEVER,
    clock::Oscillator,
    disk::Disk,
    link::{Links, Packet, Run},
    worker::Trap,
    world::IoThread,
};

/// Each lane's socket holds this much for a process that does not read it.
const SOCKET_BYTES: usize = 8 << 20;

pub(crate) enum Core {
    Node(Box<Node>),
    Client(Box<Client>, Box<dyn Driver>),
}

impl Core {
    pub(crate) fn handle_session(&mut self, now: Instant, peer: Peer, run: u64, grant: Grant) {
        match (self, peer) {
            (Self::Node(node), _) => node.handle_session(now, peer, run, grant),
            (Self::Client(client, _), Peer::Node(node)) => client.handle_session(now, node, run),
            (Self::Client(..), Peer::Client(_)) => unreachable!("clients connect to nodes alone"),
        }
    }

    pub(crate) fn handle_envelope(&mut self, now: Instant, from: Peer, bytes: &[u8], unread: Span) {
        match (self, from) {
            (Self::Node(node), _) => node.handle_envelope(now, from, bytes, unread),
            (Self::Client(client, _), Peer::Node(node)) => client.handle_envelope(now, node, bytes, unread),
            (Self::Client(..), Peer::Client(_)) => unreachable!("clients connect to nodes alone"),
        }
    }

    /// Returns when the driver wants to run.
    pub(crate) fn advance(&mut self, now: Instant) -> Instant {
        match self {
            Self::Node(node) => {
                node.advance(now);
                Instant::NEVER
            }
            Self::Client(client, driver) => {
                client.advance(now);
                driver.drive(client, now);
                // What the driver sent leaves now, and may be refused at once.
                client.advance(now);
                driver.drive(client, now)
            }
        }
    }

    pub(crate) fn poll_output(&mut self) -> Option<Output> {
        match self {
            Self::Node(node) => node.poll_output(),
            Self::Client(client, _) => client.poll_transmit().map(Output::Transmit),
        }
    }

    /// How long a lazy packet may lie unread.
    pub(crate) fn lazy_wait(&self, tick: Span) -> Span {
        if matches!(self, Self::Node(node) if node.is_resting()) { Span::ZERO } else { tick }
    }

    pub(crate) fn next_wake(&self) -> Instant {
        match self {
            Self::Node(node) => node.next_wake(),
            Self::Client(client, _) => client.next_wake(),
        }
    }
}

pub(crate) enum Input {
    Packet(Packet),
    /// With how long the sync took.
    Synced(ShardId, u64, Span),
    Compacted(ShardId, u64),
    Stashed(ShardId),
    JobDone(Box<JobResult>),
}

/// What has arrived and has not been read, by lane.
#[derive(Default)]
pub(crate) struct Inbox {
    pub(crate) lanes: [Vec<Input>; 3],
    bytes: [usize; 3],
    /// When the lazy lane was last empty.
    pub(crate) lazy_since: Span,
}

impl Inbox {
    pub(crate) fn push(&mut self, now: Span, lane: Lane, input: Input) {
        if lane == Lane::Lazy && self.lanes[lane as usize].is_empty() {
            self.lazy_since = now;
        }
        if let Input::Packet(packet) = &input {
            if self.bytes[lane as usize] > SOCKET_BYTES {
                return;
            }
            self.bytes[lane as usize] += packet.bytes();
        }
        self.lanes[lane as usize].push(input);
    }

    pub(crate) fn take(&mut self, lane: Lane, mut wanted: impl FnMut(&Input) -> bool) -> Vec<Input> {
        let taken: Vec<_> = self.lanes[lane as usize].extract_if(.., |input| wanted(input)).collect();
        for input in &taken {
            if let Input::Packet(packet) = input {
                self.bytes[lane as usize] -= packet.bytes();
            }
        }
        taken
    }

    /// Moves everything to `out`, the most urgent first.
    pub(crate) fn drain_into(&mut self, out: &mut Vec<Input>) {
        self.lanes.iter_mut().for_each(|lane| out.append(lane));
        self.bytes = [0; 3];
    }
}

/// All that dies with a process.
pub(crate) struct Process {
    pub(crate) core: Core,
    pub(crate) links: Links,
    pub(crate) layouts: crate::layouts::Layouts,
    pub(crate) inbox: Inbox,
    pub(crate) io: IoThread,
    pub(crate) wake_at: Span,
    pub(crate) paused: bool,
    /// Jobs that a pause kept from starting.
    pub(crate) held_jobs: Vec<Job>,
    /// Wakes in a row after which it wanted to wake at once.
    pub(crate) spins: u32,
    /// The work of its last step, and of the slices that it has done since it last slept.
    pub(crate) last_work: u64,
    pub(crate) sleepless_work: u64,
    /// How many messages it had dealt with at the last look, during those wakes.
    dealt_with: u64,
    pub(crate) swept_at: Span,
    pub(crate) datagrams: u64,
}

impl Process {
    pub(crate) fn new(core: Core) -> Self {
        Self {
            core,
            links: Links::default(),
            layouts: Default::default(),
            inbox: Inbox::default(),
            io: IoThread::default(),
            wake_at: NEVER,
            paused: false,
            held_jobs: Vec::new(),
            spins: 0,
            last_work: 0,
            sleepless_work: 0,
            dealt_with: 0,
            swept_at: Span::ZERO,
            datagrams: 0,
        }
    }

    /// A node that works off a flood never sleeps either, but each wake ends a message.
    pub(crate) fn excuse_busy_spins(&mut self, now: Instant) {
        const LOOK_EVERY: u32 = 50;
        let Core::Node(node) = &self.core else { return };
        if self.spins > 0 && self.spins.is_multiple_of(LOOK_EVERY) {
            let counters = node.status(now).counters;
            let dealt_with = [counters.refused, counters.delivered, counters.missed].iter().flatten().sum();
            let before = std::mem::replace(&mut self.dealt_with, dealt_with);
            if self.spins > LOOK_EVERY && dealt_with >= before + u64::from(LOOK_EVERY) {
                (self.spins, self.sleepless_work) = (0, 0);
            }
        }
    }
}

/// All that outlives a process.
pub(crate) struct Machine {
    pub(crate) peer: Peer,
    pub(crate) grant: Grant,
    /// A client with none has a key of its own.
    pub(crate) key_name: Option<String>,
    pub(crate) oscillator: Oscillator,
    /// The latest true time at which a job has read it, and the rate that it is to have from then.
    pub(crate) clock_read_until: Span,
    pub(crate) wanted_drift: Option<f64>,
    pub(crate) boots: u32,
    pub(crate) disk: Disk,
    /// What its next process runs, if not the world's.
    pub(crate) program: Option<Arc<dyn Program>>,
    pub(crate) files: Option<tidegate_layout::Version>,
    pub(crate) awaits_founding: bool,
    /// The boot and the saved layout of which the node was last sure. A real node notes that outside its data.
    pub(crate) vote_note: Option<(u32, tidegate_proto::Blob)>,
    pub(crate) handler_slowdown: f64,
    pub(crate) workers_starved_until: Span,
    pub(crate) trap: Option<Trap>,
    pub(crate) run: Run,
    /// The first run whose clients are on its disk. The list is never synced.
    pub(crate) lists_clients_since: u32,
    pub(crate) process: Option<Process>,
}

impl Machine {
    pub(crate) fn lose_client_list(&mut self) {
        self.lists_clients_since = self.run.count + 1;
    }

    pub(crate) fn new(peer: Peer, grant: Grant, oscillator: Oscillator) -> Self {
        Self {
            peer,
            grant,
            key_name: None,
            oscillator,
            boots: 0,
            disk: Disk::default(),
            program: None,
            files: None,
            awaits_founding: false,
            vote_note: None,
            clock_read_until: Span::ZERO,
            wanted_drift: None,
            handler_slowdown: 1.0,
            workers_starved_until: Span::ZERO,
            trap: None,
            run: Run::default(),
            lists_clients_since: 1,
            process: None,
        }
    }
}

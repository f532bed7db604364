//! Faulty clocks, links and disks, for drills and tests. They go behind a node's [`FaultHooks`].

mod disk;
mod links;

use std::{net::SocketAddr, sync::Arc};

use parking_lot::{Mutex, RwLock};
use tidegate_node::{FaultHooks, Shaper, host_now};
use tidegate_proto::{Instant, Lane, NodeId, Span};
use tidegate_store::Disk;
pub use tidegate_store::{copy_live, damage};

pub use self::disk::DiskFaults;

/// The other end of a datagram, as its address shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Remote {
    Node(NodeId),
    Client(SocketAddr),
}

/// What happens to each datagram in one direction.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Impairment {
    pub delay: Span,
    /// A uniformly drawn extra delay of up to this much.
    pub jitter: Span,
    /// The share that is lost. A partition is 1.0.
    pub loss: f64,
    /// The share that comes twice.
    pub duplicate: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LinkFaults {
    /// The cheap way to delay the lazy lane: it runs from the kernel's time of arrival, and needs no wake-up.
    pub incoming: Impairment,
    /// The cheap way to delay the others: one wake-up of the sender serves a whole burst.
    pub outgoing: Impairment,
}

type Links = dyn Fn(Remote, Lane) -> LinkFaults + Send + Sync;
pub(crate) type SendQueue = Box<dyn FnMut(Instant, Remote, usize) -> Option<Span> + Send>;

/// The faults of one node or client. Every clone controls the same ones, also while it runs.
#[derive(Clone)]
pub struct Faults(Arc<Controls>);

struct Controls {
    seed: u64,
    clock_offset: Span,
    oscillator: RwLock<Oscillator>,
    handler_factor: RwLock<f64>,
    links: RwLock<Box<Links>>,
    send_queue: Mutex<Option<SendQueue>>,
    disk: Arc<DiskFaults>,
}

struct Oscillator {
    host_anchor: Instant,
    anchor: Instant,
    rate: f64,
}

impl Oscillator {
    fn at(&self, host: Instant) -> Instant {
        self.anchor + Span(((host - self.host_anchor).0 as f64 * self.rate) as i64)
    }
}

impl Faults {
    /// The clock starts `clock_offset` ahead of the host's. Minus the host's reading gives a fresh
    /// origin, as after a loss of power.
    pub fn new(seed: u64, clock_offset: Span) -> Self {
        let host_anchor = host_now();
        Self(Arc::new(Controls {
            seed,
            clock_offset,
            oscillator: RwLock::new(Oscillator {
                host_anchor,
                anchor: host_anchor + clock_offset,
                rate: 1.0,
            }),
            handler_factor: RwLock::new(1.0),
            links: RwLock::new(Box::new(|_, _| LinkFaults::default())),
            send_queue: Mutex::default(),
            disk: Arc::default(),
        }))
    }

    /// For a node's or a client's setup.
    pub fn hooks(&self) -> Arc<dyn FaultHooks> {
        Arc::new(self.clone())
    }

    /// From now on the clock runs this much fast. It never jumps or runs backwards.
    pub fn set_drift(&self, ppm: impl Into<f64>) {
        let mut oscillator = self.0.oscillator.write();
        let (host_anchor, rate) = (host_now(), (1.0 + ppm.into() / 1e6).max(0.0));
        *oscillator = Oscillator { host_anchor, anchor: oscillator.at(host_anchor), rate };
    }

    /// Multiplies the work that handlers [spend](tidegate_proto::Clock::spend).
    pub fn set_handler_factor(&self, factor: f64) {
        *self.0.handler_factor.write() = factor;
    }

    /// Replaces the faults of every link. The function runs on the I/O thread for each datagram.
    pub fn set_links(&self, links: impl Fn(Remote, Lane) -> LinkFaults + Send + Sync + 'static) {
        *self.0.links.write() = Box::new(links);
    }

    /// Passes all that is sent through `queue`, which is given the host's time and a datagram's receiver and size, and
    /// says how long that waits, or `None` if it is lost. Set it before the node or client starts.
    pub fn set_send_queue(&self, queue: impl FnMut(Instant, Remote, usize) -> Option<Span> + Send + 'static) {
        *self.0.send_queue.lock() = Some(Box::new(queue));
    }

    pub(crate) fn take_send_queue(&self) -> Option<SendQueue> {
        self.0.send_queue.lock().take()
    }

    pub fn disk(&self) -> &Arc<DiskFaults> {
        &self.0.disk
    }

    /// What the faulty clock reads.
    pub fn now(&self) -> Instant {
        self.host_and_now().1
    }

    pub(crate) fn seed(&self) -> u64 {
        self.0.seed
    }

    pub(crate) fn link(&self, remote: Remote, lane: Lane) -> LinkFaults {
        self.0.links.read()(remote, lane)
    }
}

impl FaultHooks for Faults {
    /// The host's clock is read under the lock, so that a change of rate cannot turn time back.
    fn host_and_now(&self) -> (Instant, Instant) {
        let oscillator = self.0.oscillator.read();
        let host = host_now();
        (host, oscillator.at(host))
    }

    fn clock_offset(&self) -> Span {
        self.0.clock_offset
    }

    fn slowed(&self, work: Span) -> Span {
        Span((work.0 as f64 * *self.0.handler_factor.read()) as i64)
    }

    fn shaper(&self, nodes: &[SocketAddr]) -> Box<dyn Shaper> {
        Box::new(links::FaultyLinks::new(self.clone(), nodes))
    }

    fn open_disk(&self) -> Arc<dyn Disk> {
        self.0.disk.open()
    }
}

#[cfg(test)]
mod tests {
    use std::{thread::sleep, time::Duration};

    use super::*;

    #[test]
    fn drift_changes_the_rate_without_a_jump() {
        let began = host_now();
        let faults = Faults::new(1, Span(-began.0));
        assert!((0..=(host_now() - began).0 + Span::secs(1).0).contains(&faults.now().0));
        faults.set_drift(1_000_000);
        let (before, host_before) = (faults.now(), host_now());
        sleep(Duration::from_millis(20));
        let (host_after, after) = (host_now(), faults.now());
        assert!(after - before >= (host_after - host_before) * 2 - Span(2));
        faults.set_drift(-1_000_000);
        let stopped = faults.now();
        sleep(Duration::from_millis(1));
        assert!(stopped >= after && faults.now() == stopped);
    }
}

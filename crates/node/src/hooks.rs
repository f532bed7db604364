//! Where a drill can put a faulty clock, link or disk under a node or client. This crate has no faulty one, so a
//! user's program has none.

use std::{net::SocketAddr, ops::Range, sync::Arc};

use tidegate_proto::{Instant, Lane, Span};
use tidegate_store::Disk;

pub trait FaultHooks: Send + Sync {
    /// One reading, on the host's clock and on the one that the protocol is to see.
    fn host_and_now(&self) -> (Instant, Instant);
    /// How far ahead of the host's that clock began. Another offset stands for another boot.
    fn clock_offset(&self) -> Span;
    /// How long a handler takes to [spend](tidegate_proto::Clock::spend) this much.
    fn slowed(&self, work: Span) -> Span;
    fn shaper(&self, nodes: &[SocketAddr]) -> Box<dyn Shaper>;
    fn open_disk(&self) -> Arc<dyn Disk>;
}

/// Stands between the link and the sockets, and may hold datagrams back. All times here are the host's.
pub trait Shaper: Send {
    fn add_node(&mut self, address: SocketAddr);
    /// For a datagram that has waited over this stretch, up to now: when it got through its link. `None` if it has
    /// not, and the shaper has taken it, to release it later or never.
    fn pass(
        &mut self,
        direction: Direction,
        lane: Lane,
        remote: SocketAddr,
        datagram: &[u8],
        waited: Range<Instant>,
    ) -> Option<Instant>;
    fn next_due(&self, direction: Direction, lane: Lane) -> Instant;
    /// When to wake for what it holds. Incoming lazy datagrams count only `with_lazy`.
    fn next_wake(&self, with_lazy: bool) -> Instant;
    /// The next datagram that is due, after its remote address.
    fn release(&mut self, direction: Direction, lane: Lane, now: Instant) -> Option<(SocketAddr, Vec<u8>)>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Incoming,
    Outgoing,
}

/// This crate's unit tests cannot use the drill's hooks, which are built on it.
#[cfg(test)]
pub(crate) mod slow {
    use std::collections::VecDeque;

    use parking_lot::Mutex;

    use super::*;

    /// Handlers take ten times as long, and every datagram waits for this long in each direction.
    #[derive(Default)]
    pub(crate) struct Slow(pub Arc<Mutex<Span>>);

    struct Held(Arc<Mutex<Span>>, [[Queue; 3]; 2]);
    type Queue = VecDeque<(Instant, (SocketAddr, Vec<u8>))>;

    impl FaultHooks for Slow {
        fn host_and_now(&self) -> (Instant, Instant) {
            [crate::host_now(); 2].into()
        }

        fn clock_offset(&self) -> Span {
            Span::ZERO
        }

        fn slowed(&self, work: Span) -> Span {
            work * 10
        }

        fn shaper(&self, _: &[SocketAddr]) -> Box<dyn Shaper> {
            Box::new(Held(self.0.clone(), Default::default()))
        }

        fn open_disk(&self) -> Arc<dyn Disk> {
            Arc::new(tidegate_store::RealDisk)
        }
    }

    impl Shaper for Held {
        fn add_node(&mut self, _: SocketAddr) {}

        fn pass(
            &mut self,
            direction: Direction,
            lane: Lane,
            remote: SocketAddr,
            bytes: &[u8],
            Range { start: since, .. }: Range<Instant>,
        ) -> Option<Instant> {
            let delay = Some(*self.0.lock()).filter(|&delay| delay > Span::ZERO);
            self.1[direction as usize][lane as usize]
                .extend(delay.map(|delay| (since + delay, (remote, bytes.into()))));
            delay.is_none().then_some(since)
        }

        fn next_due(&self, direction: Direction, lane: Lane) -> Instant {
            self.1[direction as usize][lane as usize].front().map_or(Instant::NEVER, |held| held.0)
        }

        fn next_wake(&self, _: bool) -> Instant {
            self.1.iter().flatten().flatten().map(|held| held.0).min().unwrap_or(Instant::NEVER)
        }

        fn release(
            &mut self,
            direction: Direction,
            lane: Lane,
            now: Instant,
        ) -> Option<(SocketAddr, Vec<u8>)> {
            self.1[direction as usize][lane as usize].pop_front_if(|held| held.0 <= now).map(|held| held.1)
        }
    }
}

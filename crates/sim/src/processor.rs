//! A host's cores, and the fair scheduler that shares them among its threads.

use tidegate_proto::Span;

use crate::steal::{Freezes, Steal};

/// A thread that never sleeps gives up its core after this long.
pub(crate) const SLICE: Span = Span::millis(3);

/// The processors of a world in which work takes time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Processors {
    /// Of each host.
    pub cores: u32,
    /// Whether all processes share one host, as in a drill on one machine. Otherwise each has its own.
    pub shared: bool,
    /// Threads on each host that want a core all the time.
    pub busy_loops: u32,
    /// The runtime's own work takes this many times as long as on the machine that was measured.
    pub slowdown: f64,
    pub spells: Option<Spells>,
    pub steal: Option<Steal>,
    /// Whether an I/O thread goes ahead of the others for a while after a safety packet has come for it.
    pub real_time: bool,
}

impl Processors {
    /// One host with nothing else to do.
    pub fn shared(cores: u32) -> Self {
        Self {
            cores,
            shared: true,
            busy_loops: 0,
            slowdown: 1.0,
            spells: None,
            steal: None,
            real_time: false,
        }
    }
}

/// Times in which every sleeping thread wakes late, as on a virtual machine whose neighbours are busy.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Spells {
    pub every: Span,
    pub lasts: Span,
    /// Each wake-up is late by between this and twice this.
    pub late_by: Span,
}

/// What the runtime's own work costs. Handlers cost what they spend.
pub(crate) mod cost {
    use tidegate_proto::Span;

    /// To fall asleep and to wake, with cold caches.
    pub(crate) const WAKE_UP: Span = Span::micros(30);
    pub(crate) const STEP: Span = Span::micros(8);
    pub(crate) const SYNC: Span = Span::micros(15);
    pub(crate) const JOB: Span = Span::micros(4);

    /// To seal and send, or to receive and open, and to code or decode its frames.
    pub(crate) fn packet(datagrams: usize, bytes: usize) -> Span {
        Span(6_000 + 1_000 * datagrams as i64 + 2 * bytes as i64)
    }

    pub(crate) fn write(bytes: usize) -> Span {
        Span(3_000 + 2 * bytes as i64)
    }
}

/// A thread that wants a core, and how long it has run. The one that has run least goes first.
pub(crate) struct Runnable<T> {
    pub(crate) thread: T,
    pub(crate) ran: Span,
}

pub(crate) struct Host<T> {
    cores: u32,
    busy: u32,
    waiting: Vec<Runnable<T>>,
    /// How long the threads that compete have run. Sleeping earns at most a slice against it.
    pace: Span,
    /// Of all its cores, and until when that has been counted.
    idle: (Span, Span),
    pub(crate) freezes: Option<Freezes>,
    /// From each core, until then.
    stolen: Span,
}

impl<T> Host<T> {
    pub(crate) fn new(cores: u32) -> Self {
        let (pace, stolen) = (Span::ZERO, Span::ZERO);
        Self { cores, busy: 0, waiting: Vec::new(), pace, idle: Default::default(), freezes: None, stolen }
    }

    pub(crate) fn enqueue(&mut self, thread: T, ran: Span) {
        self.waiting.push(Runnable { thread, ran: ran.max(self.pace - SLICE) });
    }

    /// Gives a free core to the next thread, which holds it until [`release`](Self::release).
    pub(crate) fn dispatch(&mut self, is_raised: impl Fn(&T) -> bool) -> Option<Runnable<T>> {
        let first = (0..self.waiting.len())
            .min_by_key(|&at| (!is_raised(&self.waiting[at].thread), self.waiting[at].ran));
        let next = self.waiting.remove(first.filter(|_| self.busy < self.cores)?);
        (self.busy, self.pace) = (self.busy + 1, self.pace.max(next.ran));
        Some(next)
    }

    pub(crate) fn has_waiting(&self, wanted: impl Fn(&T) -> bool) -> bool {
        self.waiting.iter().any(|it| wanted(&it.thread))
    }

    /// The idle time of all its cores so far. Call it before any is taken or released.
    pub(crate) fn idle(&mut self, now: Span) -> Span {
        let stolen = self.stolen(now);
        let ran = now - self.idle.1 - (stolen - std::mem::replace(&mut self.stolen, stolen));
        self.idle = (self.idle.0 + ran * i64::from(self.cores.saturating_sub(self.busy)), now);
        self.idle.0
    }

    /// From each core so far. It counts neither as idle nor as work.
    pub(crate) fn stolen(&self, now: Span) -> Span {
        self.freezes.as_ref().map_or(Span::ZERO, |it| it.stolen(now))
    }

    /// A core that is taken away goes when its thread lets go.
    pub(crate) fn set_cores(&mut self, now: Span, cores: u32) {
        self.idle(now);
        self.cores = cores;
    }

    pub(crate) fn release(&mut self) {
        self.busy -= 1;
    }

    /// How many times longer than its own work a long task takes at present.
    pub(crate) fn stretch(&self) -> f64 {
        (f64::from(self.busy + self.waiting.len() as u32) / f64::from(self.cores)).max(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_share_a_core_equally_and_sleep_earns_one_slice() {
        let (mut host, mut slices) = (Host::new(1), [0; 3]);
        (0..2).for_each(|thread| host.enqueue(thread, Span::ZERO));
        for round in 0..400 {
            if round == 100 {
                host.enqueue(2, Span::ZERO);
            }
            let Runnable { thread, ran } = host.dispatch(|_| false).unwrap();
            assert!(host.dispatch(|_| false).is_none(), "there is one core");
            slices[thread] += 1;
            host.release();
            host.enqueue(thread, ran + SLICE);
        }
        assert_eq!(slices, [150, 149, 101]);
    }
}

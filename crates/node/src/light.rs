//! A client's thread goes ahead of all others for as long as it is mostly asleep.
//!
//! No packet announces a stop that begins there. And at a gateway, [raising it for each stop](crate::boost) would
//! cost more than the stop itself. A flood, of junk or of its own messages, makes it an ordinary thread until that is over.

use rustix::thread::gettid;
use tidegate_proto::Span;

use crate::sys::RealTime;

/// That of a node's I/O thread while a stop passes through.
pub(crate) const PRIORITY: u32 = 1;
/// The share of its time that it may be awake, as a divisor.
const AWAKE_DIVISOR: i64 = 2;

#[derive(Default)]
pub(crate) struct LightThread {
    raised: Option<RealTime>,
    is_forbidden: bool,
}

impl LightThread {
    pub(crate) fn is_raised(&self) -> bool {
        self.raised.is_some()
    }

    /// The calling thread has slept this long in that time.
    pub(crate) fn observe_rest(&mut self, slept: Span, during: Span) {
        if during - slept > during / AWAKE_DIVISOR {
            self.raised = None;
        } else if self.raised.is_none() && !self.is_forbidden {
            self.raised = RealTime::raise(gettid(), PRIORITY).ok();
            self.is_forbidden = self.raised.is_none();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sys::real_time_priority;

    #[test]
    fn it_is_raised_only_while_it_mostly_sleeps() {
        let mut thread = LightThread::default();
        thread.observe_rest(Span::millis(19), Span::millis(20));
        assert_eq!(real_time_priority(gettid()), if thread.is_forbidden { 0 } else { PRIORITY });
        thread.observe_rest(Span::millis(5), Span::millis(20));
        assert_eq!(real_time_priority(gettid()), 0);
    }
}

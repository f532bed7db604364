//! How long an endpoint has had no command.

use std::{future, time::Duration};

use async_io::Timer;
use tidegate_proto::{Instant, Span};

/// Timers stand still while the machine is suspended, so no one sleep is longer than this.
const SLEEP_MAX: Span = Span::millis(20);

pub(super) struct Quiet {
    /// It must count suspended time.
    clock: fn() -> Instant,
    limit: Option<Span>,
    /// When the quiet began, unless it has been told.
    since: Option<Instant>,
}

impl Quiet {
    pub(super) fn new(clock: fn() -> Instant) -> Self {
        Self { clock, limit: None, since: Some(clock()) }
    }

    pub(super) fn limit(&mut self, limit: Duration) {
        self.limit = Some(limit.into());
    }

    pub(super) fn restart(&mut self) {
        self.since = Some((self.clock)());
    }

    /// True once for each quiet that passes the limit, or that is sure to.
    pub(super) fn take_silence(&mut self, is_endless: bool) -> bool {
        let is_silent = self.left().is_some_and(|left| is_endless || left <= Span::ZERO);
        self.since.take_if(|_| is_silent).is_some()
    }

    /// Waits until there is a silence to take.
    pub(super) async fn passed(&self) {
        loop {
            match self.left() {
                None => future::pending().await,
                Some(left) if left <= Span::ZERO => return,
                Some(left) => _ = Timer::after(left.min(SLEEP_MAX).to_duration()).await,
            }
        }
    }

    fn left(&self) -> Option<Span> {
        Some(self.limit? - ((self.clock)() - self.since?))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicI64, Ordering::SeqCst};

    use futures_lite::{FutureExt, future::block_on};

    use super::*;

    #[test]
    fn a_wait_that_began_before_a_suspend_ends_after_it() {
        static NOW: AtomicI64 = AtomicI64::new(0);
        let mut quiet = Quiet::new(|| Instant(NOW.load(SeqCst)));
        quiet.limit(Duration::from_secs(3600));
        assert!(!quiet.take_silence(false));
        block_on(quiet.passed().or(async {
            NOW.store(Span::secs(3600).0, SeqCst);
            Timer::after(Duration::from_secs(60)).await;
            panic!("the wait went on");
        }));
        assert_eq!([quiet.take_silence(false), quiet.take_silence(true)], [true, false]);
    }
}

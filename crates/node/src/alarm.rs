//! How other threads wake the I/O thread, with a system call only when they must.

use std::{
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    sync::atomic::{AtomicU8, Ordering::SeqCst},
};

use rustix::event::{EventfdFlags, eventfd};
use tidegate_proto::Lane;

use crate::Error;

const RUNG_URGENT: u8 = 1;
const RUNG_LAZY: u8 = 2;
/// The sleeper's wishes are the `RUNG` bits that should wake it, shifted by this.
const WISHES: u8 = 2;

pub(crate) struct Alarm {
    state: AtomicU8,
    event: OwnedFd,
}

impl AsFd for Alarm {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.event.as_fd()
    }
}

impl Alarm {
    pub(crate) fn new() -> Result<Self, Error> {
        let event = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK);
        Ok(Self { state: AtomicU8::new(0), event: event.map_err(Error::system("create an eventfd"))? })
    }

    /// Call it after leaving work where the I/O thread looks in every cycle.
    pub(crate) fn ring(&self, lane: Lane) {
        let rung = if lane == Lane::Lazy { RUNG_LAZY } else { RUNG_URGENT };
        let before = self.state.fetch_or(rung, SeqCst);
        let wishes = before >> WISHES;
        if wishes & rung != 0 && wishes & before == 0 {
            self.sound();
        }
    }

    /// Ends the present sleep or the next, whatever the sleeper wishes.
    pub(crate) fn sound(&self) {
        // It fails only if the counter is full, and then the sleeper wakes anyway.
        let _ = rustix::io::write(&self.event, &1_u64.to_ne_bytes());
    }

    /// Announces a sleep. False if it has already been rung for.
    pub(crate) fn may_sleep(&self, wake_for_lazy: bool) -> bool {
        let wishes = if wake_for_lazy { RUNG_URGENT | RUNG_LAZY } else { RUNG_URGENT };
        self.state.fetch_or(wishes << WISHES, SeqCst) & wishes == 0
    }

    /// Call it before looking for work.
    pub(crate) fn awake(&self, is_readable: bool) {
        self.state.swap(0, SeqCst);
        if is_readable {
            let _ = rustix::io::read(&self.event, &mut [0; 8]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn writes(alarm: &Alarm) -> u64 {
        let mut count = [0; 8];
        let _ = rustix::io::read(alarm, &mut count);
        u64::from_ne_bytes(count)
    }

    #[test]
    fn only_the_first_ring_that_the_sleeper_wishes_for_is_a_system_call() {
        let alarm = Alarm::new().unwrap();
        alarm.ring(Lane::Lazy);
        assert!(alarm.may_sleep(false));
        alarm.ring(Lane::Lazy);
        assert_eq!(writes(&alarm), 0);
        alarm.ring(Lane::Safety);
        alarm.ring(Lane::Prompt);
        assert_eq!(writes(&alarm), 1);
        alarm.awake(false);
        assert!(alarm.may_sleep(true));
        alarm.ring(Lane::Lazy);
        assert_eq!(writes(&alarm), 1);
    }

    #[test]
    fn a_ring_during_a_cycle_forbids_the_sleep() {
        for (lane, wake_for_lazy) in [(Lane::Prompt, false), (Lane::Lazy, true)] {
            let alarm = Alarm::new().unwrap();
            alarm.ring(lane);
            assert!(!alarm.may_sleep(wake_for_lazy));
            assert_eq!(writes(&alarm), 0);
        }
    }
}

//! The times on which two processes must agree, and those that follow from the [`Settings`]. A wait that only its own
//! component depends on stands beside that component.

use crate::{Settings, Span};

/// How long after its deadline a stop's command may still be on its way. For this long replicas press a gateway to go
/// safe, and the gateway waits for that before it asks for the default stop.
pub const COMMAND_GRACE: Span = Span::millis(50);

/// The furthest that a deadline may lie ahead.
pub const HORIZON: Span = Span::secs(24 * 3600);

/// How far the upper clock jumps after an outage of unknown length.
pub const OUTAGE_JUMP: Span = Span(HORIZON.0 * 2);

/// A message with a longer deadline goes on a track of its own, so that it does not hold back the floor.
pub const SHORT_DEADLINE_MAX: Span = Span::secs(10);

/// Once on its way, a command expires within this time. It bounds what a replaced gateway can still be handed.
pub const COMMAND_LIFE_MAX: Span = Span::secs(10);

/// A gateway hands an ordinary command over only this soon after its turn began, or after its shard last said that it
/// still stands. That bounds how long one can outlive a stop or its rule, in a gateway that cannot hear of either.
pub const STANDS_FOR: Span = Span::millis(100);

/// A trip that is surely older is ignored, so that it need not be remembered for ever.
pub const TRIP_AGE_MAX: Span = Span::secs(10);

/// A gateway calls every second. After this long without a call it is said to be silent, and without an answer, deaf.
pub const GATEWAY_SILENT_AFTER: Span = Span::secs(3);

/// A gateway confirms trips only this soon after it asked a question that a quorum has answered.
pub const GATEWAY_LEASE: Span = Span::secs(10);

/// So long after a change has counted, no gateway that has missed it confirms a trip. The margin is for a replica that
/// takes itself to be in a quorum for a little too long.
pub const GATEWAY_LEASE_OVER: Span = Span(GATEWAY_LEASE.0 + Span::secs(2).0);

/// Of the stop that a gateway asks for when a trip has had no command.
pub const DEFAULT_STOP_DEADLINE: Span = Span::secs(1);

/// A witness tells its leader of this many late stops of one machine at a time. So many expired commands still close their
/// trips, and a fresh stop may have to wait for so many turns.
pub const LATE_STOPS_AT_ONCE: usize = 16;

/// It pauses for up to this long before it tells of more. A gateway allows for that before it asks for their turns.
pub const LATE_PAUSE_MAX: Span = Span::millis(100);

/// How long followers wait for a default stop's entry, since its machine has braked already. Its turn may have run, with
/// the entry only slow, so even the second in line must take over before that turn's command is overdue.
pub const DEFAULT_STOP_UNSEEN_MAX: Span = Span(COMMAND_GRACE.0 / 2);

/// How long a client may rely on a roll, on its own clock.
pub const LEASE: Span = Span::secs(1);

/// A node ends a client's session over which nothing has come for this long.
pub const CLIENT_IDLE_MAX: Span = Span::secs(60);

/// An idle leader is heard this often, so its followers wait longer for it.
pub const IDLE_HEARTBEAT: Span = Span::millis(50);

/// The same for one that rests. Each wakes its followers, and their answers wake it.
pub const RESTING_HEARTBEAT: Span = Span::millis(200);

impl Settings {
    /// When a sender that was refused as overloaded should try again.
    #[doc(hidden)]
    pub fn retry_after(&self) -> Span {
        self.tick * 2
    }

    /// How long after the deadline a sender asks for an outcome that has not come.
    #[doc(hidden)]
    pub fn ask_after(&self) -> Span {
        self.report_bound * 3 / 10
    }

    /// How long after the deadline it reports `Unconfirmed`. The rest of the bound is for logging that.
    #[doc(hidden)]
    pub fn give_up_after(&self) -> Span {
        self.report_bound * 6 / 10
    }
}

/// A gateway calls its fallback nodes this often. That is well within the 30 s for which firewalls usually remember a flow.
pub const FALLBACKS_CALLED_EVERY: Span = Span::secs(8);
/// Two processes may reckon a host's suspended time this differently.
pub const BOOT_DOUBT: Span = Span::micros(200);

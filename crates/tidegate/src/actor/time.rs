//! A handler's clock.

use std::ops::Sub;

use serde::{Deserialize, Serialize};
use tidegate_proto::{Age, LowerTime, Moment, UpperTime};

/// A moment in one actor's life. It can be kept in the actor's state, and means nothing to another actor.
///
/// No clock tells true time, so the time between two is an [`Age`] with two bounds. Use `most` to ask whether
/// something is still fresh, and `least` to ask whether a wait is over. They differ by the clocks' drift and by
/// the doubt of each takeover. After a power cut whose length nobody knows, `most` has grown by days.
///
/// The number is a count of nanoseconds that never goes backwards, and never overstates the time that has passed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Time(pub i64, i64);

impl Time {
    /// A count of nanoseconds that never understates the time that has passed.
    pub fn upper(self) -> i64 {
        self.1
    }

    pub(super) fn of(moment: Moment) -> Self {
        Self(moment.lower.0, moment.upper.0)
    }

    fn moment(self) -> Moment {
        Moment { lower: LowerTime(self.0), upper: UpperTime(self.1) }
    }
}

impl Sub for Time {
    type Output = Age;

    /// Bounds on the true time since an earlier moment.
    fn sub(self, earlier: Self) -> Age {
        self.moment().since(earlier.moment())
    }
}

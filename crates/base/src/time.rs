//! Each kind of time has its own type, and none of them is the wall clock.
//!
//! No clock tells true time, so a shard keeps two that enclose it. Its [`UpperTime`] clock never
//! understates how much time has passed, and judges deadlines and freshness. Its [`LowerTime`] clock never
//! overstates it, and judges releases and minimum waits. Every doubt (drift, a takeover, a full outage)
//! moves them further apart, which can cost time but cannot break a promise.

use std::{fmt, ops, time::Duration};

use serde::{Deserialize, Serialize};

/// A signed length of time in nanoseconds. Arithmetic saturates, so no input can overflow it.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Span(pub i64);

impl Span {
    pub const ZERO: Self = Self(0);

    pub const fn micros(n: i64) -> Self {
        Self(n * 1_000)
    }

    pub const fn millis(n: i64) -> Self {
        Self(n * 1_000_000)
    }

    pub const fn secs(n: i64) -> Self {
        Self(n * 1_000_000_000)
    }

    /// That many millionths of this span's magnitude, rounded up.
    pub const fn ppm(self, ppm: u32) -> Self {
        Self((self.0.saturating_abs() / 1_000_000 + 1).saturating_mul(ppm as i64))
    }

    /// Multiplies by a ratio of two small numbers, exactly and without a slow 128-bit division.
    #[inline]
    fn scaled(self, times: i64, over: i64) -> Self {
        self.0.checked_mul(times).map_or_else(|| self.scaled_in_parts(times, over), |it| Self(it / over))
    }

    #[inline(never)]
    fn scaled_in_parts(self, times: i64, over: i64) -> Self {
        Self(self.0 / over) * times + Self(self.0 % over * times / over)
    }

    /// At most a quarter more, and one of few values. For a positive span.
    #[doc(hidden)]
    pub fn rounded_up(self) -> Self {
        let step = 1000 << (self.0 / 4000).max(1).ilog2();
        Self(self.0.saturating_add(step - 1) / step * step)
    }

    /// Negative spans become zero.
    pub fn to_duration(self) -> Duration {
        Duration::from_nanos(self.0.max(0).unsigned_abs())
    }
}

impl From<Duration> for Span {
    fn from(duration: Duration) -> Self {
        Self(i64::try_from(duration.as_nanos()).unwrap_or(i64::MAX))
    }
}

impl fmt::Debug for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{:?}", if self.0 < 0 { "-" } else { "" }, Duration::from_nanos(self.0.unsigned_abs()))
    }
}

impl ops::Mul<i64> for Span {
    type Output = Self;
    fn mul(self, factor: i64) -> Self {
        Self(self.0.saturating_mul(factor))
    }
}

impl ops::Div<i64> for Span {
    type Output = Self;
    fn div(self, divisor: i64) -> Self {
        Self(self.0 / divisor)
    }
}

macro_rules! shifts_by_span {
    ($name:ident) => {
        impl ops::Add<Span> for $name {
            type Output = Self;
            fn add(self, span: Span) -> Self {
                Self(self.0.saturating_add(span.0))
            }
        }
        impl ops::AddAssign<Span> for $name {
            fn add_assign(&mut self, span: Span) {
                *self = *self + span;
            }
        }
        impl ops::Sub for $name {
            type Output = Span;
            fn sub(self, other: Self) -> Span {
                Span(self.0.saturating_sub(other.0))
            }
        }
    };
}
shifts_by_span!(Span);

macro_rules! clock {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
        pub struct $name(pub i64);
        impl $name {
            pub const NEVER: Self = Self(i64::MAX);
            pub const LONG_AGO: Self = Self(i64::MIN);
        }
        shifts_by_span!($name);
        impl ops::Sub<Span> for $name {
            type Output = Self;
            fn sub(self, span: Span) -> Self {
                Self(self.0.saturating_sub(span.0))
            }
        }
    };
}

clock!(
    /// Nanoseconds on this process's raw monotonic clock. Meaningless anywhere else.
    Instant
);
clock!(
    /// A reading of a timeline's clock that never understates the time that has passed.
    UpperTime
);
clock!(
    /// A reading of a timeline's clock that never overstates the time that has passed.
    LowerTime
);

/// One moment, on both clocks of a timeline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Moment {
    pub upper: UpperTime,
    pub lower: LowerTime,
}

impl Moment {
    /// With each clock moved away from the other by this much.
    pub fn parted(self, by: Span) -> Self {
        Self { upper: self.upper + by, lower: self.lower - by }
    }

    /// How long ago `earlier` truly was.
    pub fn since(self, earlier: Moment) -> Age {
        Age { least: self.lower - earlier.lower, most: self.upper - earlier.upper }
    }

    /// The moment that was `age` ago, such that [`since`](Self::since) stays a true bound.
    pub fn before(self, age: Age) -> Moment {
        Moment { upper: self.upper - age.most, lower: self.lower - age.least }
    }
}

impl ops::Add<Span> for Moment {
    type Output = Self;
    fn add(self, span: Span) -> Self {
        Moment { upper: self.upper + span, lower: self.lower + span }
    }
}

/// Hard bounds on the true time since something happened. Negative if it is still to come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Age {
    pub least: Span,
    pub most: Span,
}

impl Age {
    pub fn width(self) -> Span {
        self.most - self.least
    }
}

impl ops::Add for Age {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Age { least: self.least + other.least, most: self.most + other.most }
    }
}

/// How far a span that an oscillator measured can be out. One that runs slow misses a little more than its drift.
pub const fn error_ppm(drift_ppm: u32) -> u32 {
    let drift_ppm = drift_ppm as u64;
    (drift_ppm + drift_ppm * drift_ppm / (1_000_000 - drift_ppm) + 1) as u32
}

/// How much a timeline's upper clock gains on its lower one, while the lower one counts off `wait`.
pub fn parting(wait: Span, drift_ppm: u32) -> Span {
    if wait <= Span::ZERO {
        return Span::ZERO;
    }
    let ppm = i64::from(error_ppm(drift_ppm));
    wait.scaled(2 * ppm, 1_000_000 - ppm)
}

/// Reads a timeline from the local clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Timeline {
    anchor: Instant,
    at_anchor: Moment,
    drift_ppm: u32,
}

impl Timeline {
    pub fn new(anchor: Instant, at_anchor: Moment, drift_ppm: u32) -> Self {
        Self { anchor, at_anchor, drift_ppm: error_ppm(drift_ppm) }
    }

    #[inline]
    pub fn at(&self, now: Instant) -> Moment {
        self.at_unless_extreme(now).unwrap_or_else(|| self.at_saturating(now))
    }

    /// A message reads a timeline some twenty times, and arithmetic that saturates takes thrice the code.
    #[inline(always)]
    fn at_unless_extreme(&self, now: Instant) -> Option<Moment> {
        let elapsed = now.0.checked_sub(self.anchor.0)?;
        let doubt = elapsed.checked_mul(self.drift_ppm.into())? / 1_000_000;
        let upper = UpperTime(self.at_anchor.upper.0.checked_add(elapsed.checked_add(doubt)?)?);
        Some(Moment { upper, lower: LowerTime(self.at_anchor.lower.0.checked_add(elapsed - doubt)?) })
    }

    #[cold]
    fn at_saturating(&self, now: Instant) -> Moment {
        let elapsed = now - self.anchor;
        let doubt = elapsed.scaled(self.drift_ppm.into(), 1_000_000);
        Moment {
            upper: self.at_anchor.upper + (elapsed + doubt),
            lower: self.at_anchor.lower + (elapsed - doubt),
        }
    }

    /// The local clock has stood still for this long. Only deadlines come nearer, so nothing is released early.
    pub fn make_up(&mut self, lost: Span) {
        self.at_anchor.upper += lost;
    }

    /// A local time, just after the upper clock has reached `time`.
    pub fn when_upper(&self, time: UpperTime) -> Instant {
        self.local(time - self.at_anchor.upper, i64::from(self.drift_ppm))
    }

    /// A local time, just after the lower clock has reached `time`.
    pub fn when_lower(&self, time: LowerTime) -> Instant {
        self.local(time - self.at_anchor.lower, -i64::from(self.drift_ppm))
    }

    fn local(&self, elapsed: Span, ppm: i64) -> Instant {
        self.anchor + (elapsed.scaled(1_000_000, 1_000_000 + ppm) + Span(2))
    }
}

/// Microseconds since 1970 on the wall clock of whoever led then. No promise rests on it.
pub type WallTime = i64;

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_quick_reading_of_a_timeline_is_the_saturating_one(
            times in prop::array::uniform4((any::<i64>(), 0..40).prop_map(|(time, shift)| time >> shift)),
            drift_ppm in 0..100_000_u32,
        ) {
            let [anchor, upper, lower, now] = times;
            let at_anchor = Moment { upper: UpperTime(upper), lower: LowerTime(lower) };
            let timeline = Timeline::new(Instant(anchor), at_anchor, drift_ppm);
            prop_assert_eq!(timeline.at(Instant(now)), timeline.at_saturating(Instant(now)));
        }
    }
}

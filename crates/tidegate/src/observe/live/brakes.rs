//! How soon gateways had the commands of stops.

use std::time::Instant;

use serde::Serialize;
use tidegate_proto::{
    EndpointId, Reason, ShardId,
    history::{Ending, Happened, Occasion},
};

use super::history::PERIOD;
use crate::observe::words::ms;

const LIMIT_MS: f64 = 20.0;

/// One safety command that is no resume's.
pub(super) struct Brake {
    pub(super) shard: ShardId,
    pub(super) endpoint: EndpointId,
    pub(super) handing: Handing,
    /// No later record can take its place.
    pub(super) is_settled: bool,
}

/// A time is the most that can have passed from the stop's send until the gateway had it, its trip, or "go safe" for it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Handing {
    InTime(f64),
    Late(f64),
    /// No gateway was attached.
    Never,
    /// The gateway has said nothing of it.
    Unconfirmed,
    /// It was prompt, but its shard has had a new leader since, which does not know when the stop was sent.
    Untimed,
    /// Nobody has sent its stop, or its machine had braked before, at a time that no record has.
    DefaultStop,
}

impl Brake {
    pub(super) fn of(shard: ShardId, what: &Happened, is_go_safe: bool) -> Option<Self> {
        let &Happened::SafetyCommand { to, ref ending, took, occasion, .. } = what else { return None };
        // A "go safe" expires as its way of being handed over.
        let has_expired = *ending == Ending::Missed(Reason::Expired) && !is_go_safe;
        let took = ms(match occasion {
            Occasion::Stop { before } => before + took,
            Occasion::Tripped { after } => after,
            _ => took,
        });
        let handing = match (occasion, ending) {
            (Occasion::Resume, _) => return None,
            (Occasion::Tripped { .. }, _) if took <= LIMIT_MS => Handing::InTime(took),
            (Occasion::Tripped { .. }, _) => Handing::Late(took),
            (Occasion::DefaultStop, Ending::Delivered | Ending::Missed(_) | Ending::Refused(_)) => {
                Handing::DefaultStop
            }
            (_, Ending::Refused(_)) => Handing::Never,
            (_, Ending::Unconfirmed) => Handing::Unconfirmed,
            _ if took > LIMIT_MS || has_expired => Handing::Late(took),
            (Occasion::Unknown, _) => Handing::Untimed,
            _ => Handing::InTime(took),
        };
        Some(Self { shard, endpoint: to, handing, is_settled: *ending != Ending::Unconfirmed })
    }
}

/// Of one zone.
#[derive(Default, Serialize)]
pub(super) struct Brakes {
    in_time: u64,
    late: u64,
    not_handed: u64,
    untimed: u64,
    default_stops: u64,
    /// Of those that have a time, late ones too.
    max_ms: Option<f64>,
    /// Milliseconds ago, and the slowest then. That is infinite, and so null, if one was not handed over.
    points: Vec<(u64, f64)>,
}

impl Brakes {
    pub(super) fn add(&mut self, now: Instant, at: Instant, handing: Handing) {
        let (count, ms) = match handing {
            Handing::InTime(ms) => (&mut self.in_time, ms),
            Handing::Late(ms) => (&mut self.late, ms),
            Handing::Never | Handing::Unconfirmed => (&mut self.not_handed, f64::INFINITY),
            Handing::Untimed => return self.untimed += 1,
            Handing::DefaultStop => return self.default_stops += 1,
        };
        *count += 1;
        if ms.is_finite() {
            self.max_ms = Some(self.max_ms.map_or(ms, |max| max.max(ms)));
        }
        match (self.points.last_mut(), (now - at).as_millis() as u64) {
            (Some((ago, slowest)), same) if ago.abs_diff(same) < PERIOD.as_millis() as u64 => {
                *slowest = slowest.max(ms)
            }
            (_, ago) => self.points.push((ago, ms)),
        }
    }
}

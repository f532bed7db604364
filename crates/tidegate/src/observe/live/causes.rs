//! Which stop a safety command follows from. The history does not say, so in doubt it is the slowest that it can be.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, SystemTime},
};

use crate::{history::Event, secs};

/// Besides the command's own time, its outcome takes up to this long to be recorded, unless there is a fault.
const RECORDED_WITHIN: Duration = secs(1);
/// No command waits longer.
const KEPT_FOR: Duration = secs(15);

struct Cause {
    time: SystemTime,
    /// Infinite for a default stop: the stop that it stands for did not count, and was sent at some time before.
    took_ms: f64,
    /// The endpoints that have had a command for it.
    paired: Vec<Option<String>>,
}

/// Each actor's latest stops, the oldest first.
#[derive(Default)]
pub(super) struct Causes(BTreeMap<Option<String>, VecDeque<Cause>>);

impl Causes {
    pub(super) fn add(&mut self, stop: &Event) {
        let is_default = stop.from.as_ref().is_some_and(|from| from.starts_with("default stop of key"));
        let took_ms = if is_default { f64::INFINITY } else { stop.took_ms.unwrap_or(0.0) };
        let causes = self.0.entry(stop.actor.clone()).or_default();
        while causes.pop_front_if(|old| old.time + KEPT_FOR < stop.time).is_some() {}
        causes.push_back(Cause { time: stop.time, took_ms, paired: Vec::new() });
    }

    /// The most that can have passed from the stop's send until this command's turn.
    pub(super) fn pair(&mut self, command: &Event) -> f64 {
        let Some(causes) = self.0.get_mut(&command.actor) else { return 0.0 };
        let latest =
            causes.back().filter(|it| it.time + KEPT_FOR >= command.time).map_or(0.0, |it| it.took_ms);
        let took = Duration::try_from_secs_f64(command.took_ms.unwrap_or(0.0) / 1e3).unwrap_or_default();
        let recent =
            causes.iter_mut().rev().take_while(|it| it.time + took + RECORDED_WITHIN >= command.time);
        let unpaired = recent.filter(|it| !it.paired.contains(&command.endpoint));
        let Some(slowest) = unpaired.max_by(|a, b| a.took_ms.total_cmp(&b.took_ms)) else { return latest };
        slowest.paired.push(command.endpoint.clone());
        slowest.took_ms
    }
}

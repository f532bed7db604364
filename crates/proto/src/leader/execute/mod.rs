//! Runs turns: fills batches, watches the jobs that are out, and turns their results into changes.
//!
//! # Why it is safe
//!
//! Each part of an actor is in one job at most. A job has copies of what it needs, so one that hangs can be forgotten.
//! Its turns count only once they are logged, and they are logged only if the world still is as they assumed: no stop
//! began before them, their gate is open, and their group is in the same round. Otherwise they vanish, and their items
//! wait again. A live object is used only for the version of the state that it stands for.

mod actors;
mod batch;
mod compile;
mod crashes;
mod failing;
mod hangs;
mod jobs;
mod late_sends;
mod plain;
mod recall;
mod redo;
mod results;
mod runs;
mod spawns;

pub(super) use self::{
    batch::{BATCH_TURNS_MAX, Circumstances, Cleared, Draft},
    hangs::falls_in_pause,
    jobs::put_back_running,
    plain::{Plain, PlainMessage, PlainRun},
    results::{Lent, Returned, review_turn},
    runs::{RunDraft, Runner, Stretch, stretches},
};

use std::sync::{Arc, atomic::AtomicU32};

pub(super) use self::jobs::Running;
use self::{actors::Occupancy, crashes::Crashes};
use super::{
    group::{Participant, surroundings::group_of_item},
    owed::Again,
    schedule::{Schedule, Stage},
    staged::Staging,
};
use crate::{Instant, Reason, invariants::Check, state::State, tables::direct::DirectMap};

pub(super) struct Executor {
    jobs: Vec<Running>,
    jobs_started: u64,
    actors: DirectMap<u32, Occupancy>,
    crashes: Crashes,
    failing: failing::Failing,
    hangs: hangs::Hangs,
    spawns: spawns::Spawns,
    pub(super) late_sends: late_sends::LateSends,
    pub(super) plain: Plain,
    pub(super) runner: Runner,
    /// It is kept for its buffers.
    spare_unit: results::Unit,
    /// When work last came that could not wait for a tick.
    pressed_at: Instant,
    /// Until then no batch is long enough to need a worker.
    brief_until: Instant,
    /// For the actors that turns spawn.
    next_slot: Arc<AtomicU32>,
}

/// A turn that has failed, for the leader to report or to try again.
pub(super) struct Failed {
    pub item: u64,
    pub reason: Reason,
    pub again: Again,
}

impl Executor {
    pub(super) fn new(first_free_slot: u32) -> Self {
        let (jobs, jobs_started, actors, crashes) = Default::default();
        Self {
            jobs,
            jobs_started,
            actors,
            crashes,
            failing: Default::default(),
            hangs: Default::default(),
            spawns: Default::default(),
            late_sends: Default::default(),
            plain: Plain::default(),
            runner: Runner::default(),
            spare_unit: Default::default(),
            pressed_at: Instant::LONG_AGO,
            brief_until: Instant::LONG_AGO,
            next_slot: Arc::new(first_free_slot.into()),
        }
    }

    pub(super) fn check_invariants(
        &self,
        check: Check,
        state: &State,
        schedule: &Schedule,
        staging: &Staging,
    ) {
        self.check_plain(schedule);
        assert!(self.jobs.iter().is_sorted_by(|a, b| a.number < b.number));
        for job in self.jobs.iter().filter(|job| check.scans(job.items.len())) {
            let holder = |slot| self.actors.get(slot).map(|actor| actor.job[job.part() as usize]);
            for slot in job.slots.iter().filter(|slot| state.actors.contains_key(slot)) {
                assert_eq!(holder(slot), Some(Some(job.number)), "one job has a part of an actor");
            }
        }
        for (&slot, actor) in self.actors.iter().filter(|_| check.scans(self.actors.len())) {
            for number in actor.job.into_iter().flatten() {
                let is_out = self.jobs.iter().any(|job| job.number == number);
                assert!(is_out || staging.wants_actor(slot), "actor {slot} waits for a job that is over");
            }
            assert!(
                actor.stops.iter().take(8).all(|&stop| schedule.get(stop).is_some()),
                "a stop that has ended holds no turn"
            );
            let stage = actor.provisional.and_then(|member| schedule.get(member)).map(|member| member.stage);
            assert!(
                stage.is_none_or(|stage| stage == Stage::Provisional),
                "only a provisional turn holds an actor"
            );
        }
    }
}

/// The round that this item's group is in, if it is a member of one.
pub(super) fn round_of(participant: &Participant, schedule: &Schedule, number: u64) -> Option<u32> {
    participant.round(group_of_item(schedule.get(number)?)?.0)
}

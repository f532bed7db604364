//! Ends holds for an operator. Only those that stood when the order was given end, since the operator has checked the
//! yard for no other.

use std::{
    collections::BTreeMap,
    thread,
    time::{Duration, Instant},
};

use tidegate_proto::{Held, NodeId, Order, Role, ShardId};

use super::Client;
use crate::millis;

const ASK_EVERY: Duration = millis(100);
/// Answers are read this often, since each wait adds to the doubt about a hold's age.
const READ_EVERY: Duration = millis(2);
/// A slow answer makes a hold look later than it is, so it takes this many to show that.
const ANSWERS_FOR_LATER: u32 = 5;

/// Why a release has not ended every hold.
#[derive(Debug, thiserror::Error, miette::Diagnostic)]
#[non_exhaustive]
pub enum ReleaseError {
    /// The client's key was not issued with `--operator`.
    #[error("this is not an operator's key")]
    Forbidden,
    /// The cluster has no zone of this name.
    #[error("the cluster has no zone named {0:?}")]
    NoSuchZone(String),
    /// A newer layout did not come in time, so the shards that it adds may still be held.
    #[error("the cluster has a newer layout, which could not be fetched")]
    OldLayout,
    /// The other shards have been released.
    #[error("not every shard was released:{}{}", list(.silent, "does not answer"), list(.later, "has a hold that began after this order"))]
    #[diagnostic(help("`status` says what is still held. Check the yard, and give the order again"))]
    Incomplete {
        /// The shards of which no leader with a follower answered in time.
        silent: Vec<u32>,
        /// The shards whose hold began after the order was given.
        later: Vec<u32>,
    },
}

fn list(shards: &[u32], why: &str) -> String {
    shards.iter().map(|shard| format!("\nshard {shard} {why}")).collect()
}

/// How far a release has got in one shard.
#[derive(Default)]
struct Progress {
    /// Ends a hold that is known to be older than the order.
    order: Option<Order>,
    /// The answers that showed a hold which may be later.
    later: u32,
}

impl Client {
    /// Does what `tidegate release restart` does, for one zone or for all, and waits at most this long. Machines that
    /// were stopped stay stopped. Call it only on the word of somebody who has checked the yard.
    pub fn blocking_release_restart(&self, zone: Option<&str>, within: Duration) -> Result<(), ReleaseError> {
        let (given, mut released) = (Instant::now(), 0);
        let left = || within.saturating_sub(given.elapsed());
        // The answers may tell of shards that `apply` has added, which come after the others.
        while self.wait_for_layout(left()) {
            let shards = self.shards_of(zone)?;
            if shards.len() <= released {
                return Ok(());
            }
            self.release(&shards[released..], Held::RESTART, given, left())?;
            released = shards.len();
        }
        Err(ReleaseError::OldLayout)
    }

    /// A shard that only borrows a node of a zone is not among that zone's.
    pub(crate) fn shards_of(&self, zone: Option<&str>) -> Result<Vec<ShardId>, ReleaseError> {
        let layout = self.layout();
        let cluster = layout.cluster();
        if let Some(zone) =
            zone.filter(|&zone| (0..).map_while(|it| cluster.zone_name(NodeId(it))).all(|it| it != zone))
        {
            return Err(ReleaseError::NoSuchZone(zone.into()));
        }
        let shards = (0..).map(ShardId).zip(&cluster.shards);
        let own = shards.filter(|(_, spec)| zone.is_none() || cluster.zone_name(spec.members[0]) == zone);
        Ok(own.map(|(shard, _)| shard).collect())
    }

    /// Ends the hold of this name in each shard where it is older than the moment at which the order was `given`.
    pub(crate) fn release(
        &self,
        shards: &[ShardId],
        name: &str,
        given: Instant,
        within: Duration,
    ) -> Result<(), ReleaseError> {
        let mut open = BTreeMap::from_iter(shards.iter().map(|&shard| (shard, Progress::default())));
        let (began, mut ask_at, mut later) = (Instant::now(), Instant::now(), Vec::new());
        // An answer that was left unread says nothing of the present.
        self.seatings();
        while !open.is_empty() && began.elapsed() < within {
            if ask_at <= Instant::now() {
                ask_at = Instant::now() + ASK_EVERY;
                open.iter().for_each(|(&shard, it)| self.order(shard, &[it.order.unwrap_or(Order::Report)]));
            }
            thread::sleep(READ_EVERY);
            for (_, seating) in self.seatings() {
                if seating.forbidden {
                    return Err(ReleaseError::Forbidden);
                }
                let shard = seating.shard;
                let Some(progress) = open.get_mut(&shard).filter(|_| seating.role == Role::Leader) else {
                    continue;
                };
                match seating.holds.iter().find(|held| held.name == name) {
                    None if seating.in_step.len() >= 2 => _ = open.remove(&shard),
                    None => {}
                    Some(held) if progress.order == Some(held.release()) => {}
                    Some(held) if held.age.to_duration() >= given.elapsed() => {
                        progress.order = Some(held.release())
                    }
                    Some(_) if progress.later + 1 < ANSWERS_FOR_LATER => progress.later += 1,
                    Some(_) => later.extend(open.remove(&shard).map(|_| shard.0)),
                }
            }
        }
        if open.is_empty() && later.is_empty() {
            return Ok(());
        }
        later.sort_unstable();
        Err(ReleaseError::Incomplete { silent: open.keys().map(|shard| shard.0).collect(), later })
    }
}

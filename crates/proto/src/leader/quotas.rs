//! What clients may make a shard remember. A correct client limits itself, but a broken one does not.

use rustc_hash::FxHashMap;

use super::Leading;
use crate::{
    Priority, Reason, Settings,
    state::Window,
    stream::{MEMORY_SHARE, MESSAGE_OVERHEAD, Party, Slot, StreamKey},
};

/// What a stream takes beyond its outcomes, counted in outcomes.
const STREAM_OVERHEAD: u64 = 8;
/// A stream with no more outcomes than this goes on when larger ones must wait.
const MODEST_OUTCOMES: u64 = 1024;
/// A fence stands for a message that a stop overtook on the way, so a correct client has few.
const FENCES_MAX: u32 = 1 << 16;

/// It is counted at first use, and afresh after each sweep.
#[derive(Debug)]
pub(super) struct Usage {
    /// Of all clients' streams.
    outcomes: u64,
    fences: FxHashMap<Party, u32>,
}

impl Settings {
    /// A client has no memory for more unsettled messages than this.
    pub(crate) fn unsettled_max(&self) -> u64 {
        (self.shard_memory / MESSAGE_OVERHEAD) as u64
    }
}

fn weight(inbox: &Window<Slot>) -> u64 {
    inbox.len() as u64 + STREAM_OVERHEAD
}

impl Leading<'_> {
    /// Runs `work` on a stream, with the number of further messages that it may log.
    pub(super) fn within_quota(&mut self, stream: StreamKey, work: impl FnOnce(&mut Self, u64)) {
        let Party::Client(_) = stream.party else { return work(self, u64::MAX) };
        let claimed = stream.track.priority();
        let priority = if self.host.is_safety(stream) { claimed } else { claimed.max(Priority::Control) };
        let share =
            self.host.net.cluster.settings.unsettled_max() * MEMORY_SHARE[priority as usize] as u64 / 16;
        let (own, all) = (self.state.inbox.get(&stream).map_or(0, weight), self.usage().outcomes);
        // Each may hold as much as is still free. A lone one gets its whole share, and none gets it all.
        let large = (2 * share).saturating_sub(all + own) / 2;
        let modest = MODEST_OUTCOMES.saturating_sub(own).min((3 * share).saturating_sub(all));
        work(self, large.max(modest));
        self.usage().outcomes = (all + self.state.inbox.get(&stream).map_or(0, weight)).saturating_sub(own);
    }

    /// By how much clients' streams pass the smallest share, beyond which some may have to wait.
    pub(super) fn excess_outcomes(&mut self) -> u64 {
        let share = MEMORY_SHARE[Priority::Bulk as usize] as u64;
        self.usage().outcomes.saturating_sub(self.host.net.cluster.settings.unsettled_max() * share / 16)
    }

    /// Counts the fences that a safety message needs, or refuses it.
    pub(super) fn reserve_fences(&mut self, party: Party, count: usize) -> Result<(), Reason> {
        if count > 0 && matches!(party, Party::Client(_)) {
            let retry_after = super::upkeep::SWEEP_EVERY;
            let fences = self.usage().fences.entry(party).or_default();
            if *fences >= FENCES_MAX {
                return Err(Reason::Overloaded { retry_after });
            }
            *fences += count as u32;
        }
        Ok(())
    }

    fn usage(&mut self) -> &mut Usage {
        self.leader.upkeep.usage.get_or_insert_with(|| {
            let of_clients =
                self.state.inbox.iter().filter(|(stream, _)| matches!(stream.party, Party::Client(_)));
            let mut fences = FxHashMap::default();
            self.state
                .fences
                .keys()
                .for_each(|channel| *fences.entry(channel.stream.party).or_default() += 1);
            Usage { outcomes: of_clients.map(|(_, inbox)| weight(inbox)).sum(), fences }
        })
    }
}

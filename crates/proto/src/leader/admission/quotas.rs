//! What clients may make a shard remember. A correct client limits itself, but a broken one does not.

use rustc_hash::FxHashMap;

use crate::{
    Priority, Reason, Settings,
    invariants::Check,
    leader::{context::View, forgetting::SWEEP_EVERY},
    state::State,
    stream::{MEMORY_SHARE, MESSAGE_OVERHEAD, Party, StreamKey, within_limits},
};

/// What a stream takes beyond its outcomes, counted in outcomes.
const STREAM_OVERHEAD: u64 = 8;
/// A stream with no more outcomes than this goes on when larger ones must wait.
const MODEST_OUTCOMES: u64 = 1024;
/// A fence stands for a message that a stop overtook on the way, so a correct client has few.
const FENCES_MAX: u32 = 1 << 16;

/// It is counted at first use.
#[derive(Debug, Default)]
pub(super) struct Quotas(Option<Usage>);

#[derive(Debug)]
struct Usage {
    /// Of clients' streams, by priority.
    outcomes: [u64; 4],
    fences: FxHashMap<Party, u32>,
}

impl Usage {
    fn of(&mut self, stream: StreamKey) -> &mut u64 {
        &mut self.outcomes[stream.track.priority() as usize]
    }

    /// Of all streams, as far as the present setting would have let them in.
    fn counted(&self, view: View<'_>) -> u64 {
        let with_lower = std::array::from_fn(|level| self.outcomes[level..].iter().sum::<u64>() as usize);
        within_limits(with_lower, |level| 3 * share(view, Priority::ALL[level]) as usize)[0] as u64
    }
}

impl Settings {
    /// A client has no memory for more unsettled messages than this.
    pub(crate) fn unsettled_max(&self) -> u64 {
        (self.shard_memory / MESSAGE_OVERHEAD) as u64
    }
}

fn is_a_client_s(stream: StreamKey) -> bool {
    matches!(stream.party, Party::Client(_))
}

#[inline]
pub(in crate::leader) fn weight(state: &State, stream: StreamKey) -> u64 {
    is_a_client_s(stream)
        .then(|| state.inbox.get(&stream))
        .flatten()
        .map_or(0, |inbox| inbox.len() as u64 + STREAM_OVERHEAD)
}

fn outcomes(state: &State) -> [u64; 4] {
    let mut outcomes = [0; 4];
    for (stream, inbox) in state.inbox.iter().filter(|&(&stream, _)| is_a_client_s(stream)) {
        outcomes[stream.track.priority() as usize] += inbox.len() as u64 + STREAM_OVERHEAD;
    }
    outcomes
}

fn share(view: View<'_>, priority: Priority) -> u64 {
    view.host.net.cluster.settings.unsettled_max() * MEMORY_SHARE[priority as usize] as u64 / 16
}

impl Quotas {
    /// What a stream counts for now, and the number of further messages that it may log.
    #[inline]
    pub(super) fn room(&mut self, view: View<'_>, stream: StreamKey) -> (u64, u64) {
        if !is_a_client_s(stream) {
            return (0, u64::MAX);
        }
        let claimed = stream.track.priority();
        let share =
            share(view, if view.host.is_safety(stream) { claimed } else { claimed.max(Priority::Control) });
        let (own, all) = (weight(view.state, stream), self.usage(view.state).counted(view));
        // Each may hold as much as is still free. A lone one gets its whole share, and none gets it all.
        let large = (2 * share).saturating_sub(all + own) / 2;
        let modest = MODEST_OUTCOMES.saturating_sub(own).min((3 * share).saturating_sub(all));
        (own, large.max(modest))
    }

    /// A stream that counted for this much may have changed.
    #[inline]
    pub(super) fn recount(&mut self, state: &State, stream: StreamKey, before: u64) {
        if let Some(usage) = self.0.as_mut().filter(|_| is_a_client_s(stream)) {
            *usage.of(stream) = (*usage.of(stream) + weight(state, stream)).saturating_sub(before);
        }
    }

    /// Its stream may be new.
    pub(super) fn count_one(&mut self, stream: StreamKey) {
        if let Some(usage) = self.0.as_mut().filter(|_| is_a_client_s(stream)) {
            *usage.of(stream) += 1 + STREAM_OVERHEAD;
        }
    }

    pub(super) fn excess(&mut self, view: View<'_>) -> u64 {
        self.usage(view.state).outcomes.iter().sum::<u64>().saturating_sub(share(view, Priority::Bulk))
    }

    pub(super) fn reserve_fences(&mut self, state: &State, party: Party, count: usize) -> Result<(), Reason> {
        if matches!(party, Party::Client(_)) {
            let fences = self.usage(state).fences.entry(party).or_default();
            if *fences >= FENCES_MAX {
                return Err(Reason::Overloaded { retry_after: SWEEP_EVERY });
            }
            *fences += count as u32;
        }
        Ok(())
    }

    pub(super) fn check_invariants(&self, check: Check, state: &State) {
        if let Some(usage) = self.0.as_ref().filter(|_| check.scans(state.inbox.len())) {
            assert!(
                usage.outcomes.into_iter().zip(outcomes(state)).all(|(counted, held)| counted >= held),
                "clients hold more outcomes than their quotas have counted"
            );
        }
    }

    fn usage(&mut self, state: &State) -> &mut Usage {
        self.0.get_or_insert_with(|| {
            let mut fences = FxHashMap::default();
            state.fences.keys().for_each(|channel| *fences.entry(channel.stream.party).or_default() += 1);
            Usage { outcomes: outcomes(state), fences }
        })
    }
}

//! What clients may make a shard remember. A correct client limits itself, but a broken one does not.

use std::sync::Arc;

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
/// About this many are kept for each key's stops, unless the shard has very little memory.
const ASSURED_OUTCOMES: u64 = 2 * MODEST_OUTCOMES;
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
    /// It is counted only once room is short.
    by_key: Option<Box<KeyUsage>>,
}

/// The outcomes of each key's clients. Those whose keys are not known, since they have no session, count as one key.
#[derive(Debug, Default)]
struct KeyUsage {
    /// Each key's place in `held`.
    keys: FxHashMap<Option<Arc<str>>, usize>,
    clients: FxHashMap<Party, usize>,
    held: Vec<u64>,
}

impl KeyUsage {
    fn count(view: View<'_>) -> Box<Self> {
        let mut usage = Self::default();
        for (&stream, _) in view.state.inbox.iter().filter(|&(&stream, _)| is_a_client_s(stream)) {
            let key = usage.key_of(view, stream.party);
            usage.held[key] += weight(view.state, stream);
        }
        usage.into()
    }

    fn key_of(&mut self, view: View<'_>, party: Party) -> usize {
        *self.clients.entry(party).or_insert_with(|| {
            let permit = if let Party::Client(client) = party { view.host.permit(client) } else { None };
            *self.keys.entry(permit.map(|permit| permit.name.clone())).or_insert_with(|| {
                self.held.push(0);
                self.held.len() - 1
            })
        })
    }

    #[cold]
    fn recount(&mut self, party: Party, before: u64, after: u64) {
        if let Some(&key) = self.clients.get(&party) {
            self.held[key] = (self.held[key] + after).saturating_sub(before);
        }
    }
}

impl Usage {
    #[inline]
    fn recount(&mut self, stream: StreamKey, before: u64, after: u64) {
        let outcomes = &mut self.outcomes[stream.track.priority() as usize];
        *outcomes = (*outcomes + after).saturating_sub(before);
        if let Some(by_key) = &mut self.by_key {
            by_key.recount(stream.party, before, after);
        }
    }

    /// What a key may take of the last share, which large streams cannot use. It gets more only while it holds less
    /// than is free. No one key counts against that share, though at a higher priority it may hold that much.
    /// Enough keys can fill it, so each also has a little room of its own.
    #[cold]
    fn reserve_for(&mut self, view: View<'_>, party: Party, share: u64, all: u64) -> u64 {
        let by_key = self.by_key.get_or_insert_with(|| KeyUsage::count(view));
        let key = by_key.key_of(view, party);
        let fullest = by_key.held.iter().max().map_or(0, |&held| held.min(all));
        let free = (3 * share).saturating_sub(all - fullest.saturating_sub(2 * share));
        let (held, assured) = (by_key.held[key], outcomes_assured(&view.host.net.cluster.settings, share));
        (free.saturating_sub(held) / 2).max(assured.saturating_sub(held))
    }

    /// Of all streams, as far as the present setting would have let them in.
    fn counted(&self, view: View<'_>) -> u64 {
        let with_lower = std::array::from_fn(|level| self.outcomes[level..].iter().sum::<u64>() as usize);
        within_limits(with_lower, |level| 3 * share(view, Priority::ALL[level]) as usize)[0] as u64
    }
}

/// A client has no memory for more unsettled messages than this.
pub(crate) fn unsettled_max(settings: &Settings) -> u64 {
    (settings.shard_memory / MESSAGE_OVERHEAD) as u64
}

/// What each key may hold whatever the others do, at a priority that has this share.
pub(crate) fn outcomes_assured(settings: &Settings, share: u64) -> u64 {
    (share / (unsettled_max(settings) / ASSURED_OUTCOMES).max(256)).max(8 * STREAM_OVERHEAD)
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
    unsettled_max(&view.host.net.cluster.settings) * MEMORY_SHARE[priority as usize] as u64 / 16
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
        let modest = MODEST_OUTCOMES.saturating_sub(own);
        if large >= modest {
            return (own, large);
        }
        (own, large.max(modest.min(self.usage(view.state).reserve_for(view, stream.party, share, all))))
    }

    /// A stream that counted for this much may have changed.
    #[inline]
    pub(super) fn recount(&mut self, state: &State, stream: StreamKey, before: u64) {
        if let Some(usage) = self.0.as_mut().filter(|_| is_a_client_s(stream)) {
            usage.recount(stream, before, weight(state, stream));
        }
    }

    /// Its stream may be new.
    pub(super) fn count_one(&mut self, stream: StreamKey) {
        if let Some(usage) = self.0.as_mut().filter(|_| is_a_client_s(stream)) {
            usage.recount(stream, 0, 1 + STREAM_OVERHEAD);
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
            Usage { outcomes: outcomes(state), fences, by_key: None }
        })
    }
}

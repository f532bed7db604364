//! The keys whose clients leave so many outcomes unacknowledged that a sound leader may have no room for their stops.
//!
//! The next leader would have none either, so such stops cause no takeover.

use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::View;
use crate::{Instant, Span, stream::Party};

/// A count walks every stream, and hundreds of stops may be overdue at once.
const COUNT_EVERY: Span = Span::millis(20);

#[derive(Debug, Default)]
pub(super) struct Hoarders {
    keys: Vec<Arc<str>>,
    counted_at: Option<Instant>,
}

impl Hoarders {
    pub(super) fn include(&mut self, view: &View, sender: Party) -> bool {
        let key_of = |party| match party {
            Party::Client(client) => view.permits.of_sender(view.now(), client).map(|permit| &permit.name),
            Party::Shard(_) => None,
        };
        let Some(key) = key_of(sender) else { return false };
        if self.counted_at.is_none_or(|at| view.now() - at >= COUNT_EVERY) {
            let (inboxes, settings) = (&view.state.inbox, &view.net.cluster.settings);
            let (many, all) = (
                crate::leader::unsettled_max(settings) as usize,
                inboxes.iter().map(|(_, inbox)| inbox.len()).sum(),
            );
            // A leader lets a key hold as much as is free, or as is assured. It also counts the streams themselves.
            let allowed = (2 * many)
                .saturating_sub(all)
                .clamp(crate::leader::outcomes_assured(settings, many as u64) as usize, many);
            let mut held = FxHashMap::<_, usize>::default();
            if all > many {
                inboxes.iter().for_each(|(stream, inbox)| {
                    *held.entry(key_of(stream.party)).or_default() += inbox.len()
                });
            }
            self.keys = held
                .into_iter()
                .filter(|&(_, held)| held > allowed / 4)
                .filter_map(|(key, _)| key.cloned())
                .collect();
            self.counted_at = Some(view.now());
        }
        self.keys.contains(key)
    }
}

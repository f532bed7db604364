//! How a node's room for sessions is shared between client keys, so that no key can shut out another.
//!
//! Anyone may use the first [`SESSIONS_MAX`]. Of the room beyond them, a key gets more only while it holds fewer
//! sessions than are free, so it always leaves at least half. The last of that room is for keys that stops depend on.
//! Enough keys can still fill it, so each may have a few sessions whatever is free. Only the cluster's secret makes keys.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use tidegate_base::{Grant, Priority};

/// A node gives no key more than this many sessions.
pub const SESSIONS_MAX: usize = 16_384;
/// Each key gets this many, whatever the others hold.
pub const SESSIONS_ASSURED: usize = 64;
const ORDINARY_ROOM: usize = SESSIONS_MAX + 2_048;
const URGENT_ROOM: usize = SESSIONS_MAX + 8_192;
/// With more sessions than this, a key counts as the cause of a crowd.
const MANY: usize = SESSIONS_MAX / 8;

/// Each session holds one of its key's, so no count can go wrong as sessions end.
#[derive(Clone, Default)]
pub(crate) struct Share(Arc<()>);

impl Share {
    /// How many sessions its key has.
    fn sessions(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }

    /// No other key has it while this one has a session.
    pub(crate) fn number(&self) -> usize {
        Arc::as_ptr(&self.0).addr()
    }

    /// Whether its silent sessions should end early, at a node that has `sessions` in all.
    pub(crate) fn is_large(&self, sessions: usize) -> bool {
        self.sessions() > if sessions < SESSIONS_MAX { MANY } else { SESSIONS_ASSURED / 2 }
    }
}

#[derive(Default)]
pub(crate) struct Shares {
    by_name: FxHashMap<String, Share>,
}

impl Shares {
    /// Whether this key may have a further session, at a node that has `sessions` in all.
    pub(crate) fn has_room(&self, sessions: usize, name: &str, grant: &Grant) -> bool {
        let room = if is_urgent(grant) { URGENT_ROOM } else { ORDINARY_ROOM };
        let own = self.by_name.get(name).map_or(0, Share::sessions);
        sessions < SESSIONS_MAX || sessions + own < room || own < SESSIONS_ASSURED
    }

    pub(crate) fn take(&mut self, name: &str) -> Share {
        self.by_name.entry(name.into()).or_default().clone()
    }

    pub(crate) fn forget_unused(&mut self) {
        self.by_name.retain(|_, share| share.sessions() > 0);
    }
}

/// Whether it is the key of a stop button, a gateway or an operator.
pub(crate) fn is_urgent(grant: &Grant) -> bool {
    let attaches =
        !grant.endpoint_names.is_empty() || grant.endpoints.as_ref().is_none_or(|it| !it.is_empty());
    grant.priority == Priority::Safety || grant.operator || attaches
}

//! A warden's question to the shards that may know of a stop which it does not.
//!
//! # Why it is safe
//!
//! A canvass begins when a joiner first asks, and has a name that no other has had. An answer repeats that name, and
//! carries all that its shard still owes the warden, so it covers every stop which that shard had logged when the
//! joiner asked. The joiner is answered only once all shards have. Nothing is logged: a new leader starts afresh.

use std::collections::{BTreeMap, BTreeSet};

use super::CanvassId;
use crate::{ActorId, Moment, SetId, ShardId, Span, Term};

/// A joiner that has not asked for this long has called its join off, or will start another canvass.
const ABANDONED_AFTER: Span = Span::secs(10);

#[derive(Debug, Default)]
pub(crate) struct Canvasses {
    open: BTreeMap<(SetId, ActorId), Canvass>,
    begun: u64,
}

#[derive(Debug)]
pub(crate) struct Canvass {
    pub id: CanvassId,
    /// Of the joiner's place.
    pub version: u64,
    pub began: Moment,
    asked: Moment,
    pub unheard: BTreeSet<ShardId>,
}

impl Canvasses {
    /// The canvass for this join, which begins with `shards` if it is new.
    pub(crate) fn ask(
        &mut self,
        (set, actor, version): (SetId, ActorId, u64),
        (term, now): (Term, Moment),
        shards: BTreeSet<ShardId>,
    ) -> &Canvass {
        let is_current = |key: &_, it: &Canvass| *key != (set, actor) || it.version >= version;
        self.open.retain(|key, it| is_current(key, it) && now.since(it.asked).least < ABANDONED_AFTER);
        self.begun += 1;
        let id = CanvassId { set, actor, term, number: self.begun };
        let new = Canvass { id, version, began: now, asked: now, unheard: shards };
        let canvass = self.open.entry((set, actor)).or_insert(new);
        canvass.asked = now;
        canvass
    }

    /// Gives the canvass once this was its last answer.
    pub(crate) fn hear(&mut self, id: CanvassId, from: ShardId) -> Option<Canvass> {
        let canvass = self.open.get_mut(&(id.set, id.actor)).filter(|canvass| canvass.id == id)?;
        canvass.unheard.remove(&from);
        canvass.unheard.is_empty().then(|| self.open.remove(&(id.set, id.actor)))?
    }
}

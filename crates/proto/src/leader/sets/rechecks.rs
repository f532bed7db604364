//! An owner's new leader has the shards of all who may join [check](super::checks) their places again.
//!
//! It cannot tell whether its shard has lost turns, as after `go-on-without --accept-loss`. The others have then run on,
//! and would not ask by themselves.

use std::collections::VecDeque;

use super::{REPEAT, say};
use crate::{Instant, SetId, ShardId, Span, leader::context::Context, sets::SetWord};

/// A shard may be away for long.
const ASK_EVERY: Span = Span::secs(1);
const ASKED_AT_ONCE_MAX: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Rechecks {
    /// The shards that have yet to agree, by when each is to be asked.
    owed: VecDeque<(Instant, SetId, ShardId)>,
    look_at: Instant,
}

impl Rechecks {
    pub(super) fn begin(&mut self, cx: &Context) {
        // A takeover is often for a stop, which goes first.
        self.look_at = cx.host.net.now() + REPEAT;
        self.owed.clear();
        let sets = cx.host.net.cluster.dynamic_sets.iter();
        for (&set, spec) in sets.filter(|(_, spec)| spec.owners.contains(&cx.shard)) {
            let shards = super::lists::shards(&spec.candidates);
            self.owed.extend(shards.filter(|&it| it != cx.shard).map(|shard| (self.look_at, set, shard)));
        }
    }

    pub(super) fn ask(&mut self, cx: &mut Context) {
        let now = cx.host.net.now();
        if self.owed.is_empty() || now < self.look_at {
            return;
        }
        self.look_at = now + REPEAT;
        for _ in 0..ASKED_AT_ONCE_MAX {
            let Some((_, set, shard)) = self.owed.pop_front_if(|(at, ..)| *at <= now) else { return };
            say(cx, shard, SetWord::Recheck { set, owner: cx.shard });
            self.owed.push_back((now + ASK_EVERY, set, shard));
        }
    }

    pub(super) fn hear(&mut self, set: SetId, from: ShardId) {
        self.owed.retain(|&(_, of, shard)| (of, shard) != (set, from));
    }
}

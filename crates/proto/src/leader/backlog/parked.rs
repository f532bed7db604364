//! Messages that were waiting when the shard lost the time, while a member that was away may still have kept it.
//!
//! The shard serves meanwhile, and so do their senders' streams. They stay off the schedule, where they would expire.
//!
//! # Why it is safe
//!
//! A parked message can run only with a new time of sending. A later one of its sender to its actor is taken only once
//! it has been fenced off, and one that is fenced off gets no new time, under any leader.

use std::collections::BTreeSet;

use rustc_hash::FxHashSet;

use super::{Backlog, SLICE, Streams, timeless::convert_send_time, timeless::is_timeless};
use crate::{
    LowerTime,
    leader::{
        admission::stops,
        context::{Context, View},
    },
    net::frame::Stamp,
    state::Op,
    stream::{Message, MessageId, Party},
};

#[derive(Debug, Default)]
pub(super) struct Parked {
    /// Once the members have answered: the shard's clocks as they would have run on, if any could say.
    old_time: Option<Option<Stamp>>,
    /// With when each has expired, however short the blackout was.
    messages: BTreeSet<(LowerTime, MessageId)>,
    parties: BTreeSet<Party>,
    /// Their parties, senders and targets, unless fenced off since.
    channels: FxHashSet<(Party, u32, u32)>,
}

impl Backlog {
    pub(in crate::leader) fn awaits_old_time(&self) -> bool {
        self.parked.old_time.is_none() && !(self.parked.messages.is_empty() && self.timeless.is_empty())
    }

    /// Gives an inherited message that only seems to have expired its time back, or parks it. False if it is parked.
    pub(in crate::leader) fn restore_time(
        &mut self,
        cx: &mut Context,
        id: MessageId,
        message: &Message,
        arrival: u64,
    ) -> bool {
        if id.stream.track.is_safety() || cx.now.upper < message.expires() {
            self.pass_parked(cx, id.stream.party, message, arrival);
            return true;
        } else if !is_timeless(cx.view(), message)
            || message.group.is_some()
            || cx.state().provisionals.contains_key(&id)
            || stops::is_fenced(cx.state(), id, message)
        {
            return true;
        }
        let Some(old_time) = self.parked.old_time else {
            self.parked.messages.insert((message.expired(), id));
            self.parked.parties.insert(id.stream.party);
            self.parked.channels.insert((id.stream.party, message.sender, message.target));
            return false;
        };
        if let Some(sent) = old_time.and_then(|it| convert_send_time(cx.view(), message, message.sent, it)) {
            cx.log.record(Op::Retime { first: id, times: vec![Some(sent)] });
        }
        true
    }

    /// Gives up the parked messages that this one must follow.
    pub(in crate::leader) fn pass_parked(
        &mut self,
        cx: &mut Context,
        party: Party,
        message: &Message,
        arrival: u64,
    ) {
        let channels = &mut self.parked.channels;
        if !channels.is_empty() && channels.remove(&(party, message.sender, message.target)) {
            stops::fence_earlier(cx, party, message, arrival);
        }
    }

    /// The members have answered, so all that is parked is given out again.
    pub(in crate::leader) fn take_old_time(&mut self, view: View, old_time: Option<Stamp>) {
        let mut parties = std::mem::take(&mut self.parked).parties;
        self.parked.old_time = Some(old_time);
        if old_time.is_some() {
            parties.extend(std::mem::take(&mut self.timeless).into_keys());
        }
        for party in parties {
            let own = view.state.inbox.iter().filter(|(it, _)| it.party == party && !it.track.is_safety());
            let backlog: Streams = own.map(|(&stream, inbox)| (stream, inbox.first()..inbox.end())).collect();
            self.unresumed.remove(&party);
            self.take_backlog(party, backlog);
        }
    }

    /// A slice of the parked messages that have expired in any case.
    pub(in crate::leader) fn take_expired(&mut self, now: LowerTime) -> Vec<MessageId> {
        let messages = &mut self.parked.messages;
        let next = || messages.first().is_some_and(|first| first.0 <= now).then(|| messages.pop_first())?;
        std::iter::from_fn(next).take(SLICE).map(|(_, id)| id).collect()
    }
}

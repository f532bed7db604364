//! A group's coordinator notices a lost member long before its sender would, whose receipts wait for company.
//!
//! After a restore a member can be lost for good: its number was taken, or the sender has settled it since its shard's
//! backup. The others would hold up their sender until the deadline, so the coordinator gives such a group up.

use rustc_hash::FxHashMap;

use super::Outbound;
use crate::{
    Lane, ShardId, Ticket,
    net::{Net, frame::Path},
    stream::{Message, Party},
    wire::{GroupId, local_part},
};

/// Of each stream, only so many of the latest messages are looked at.
const LOOKED_AT_MAX: u64 = 64;

/// The groups of which no member has ended, by sender and ticket, with how many members are not yet pushed.
#[derive(Debug, Default)]
pub(super) struct OpenGroups(FxHashMap<(u32, Ticket), u16>);

impl OpenGroups {
    #[inline]
    pub(super) fn note_sent(&mut self, message: &Message) {
        if let Some(group) = &message.group {
            let unsent = self.0.entry((message.sender, group.ticket)).or_insert(group.size);
            *unsent = unsent.saturating_sub(1);
        }
    }

    #[inline]
    pub(super) fn note_ended(&mut self, message: &Message) {
        if let Some(group) = &message.group {
            self.0.remove(&(message.sender, group.ticket));
        }
    }
}

impl Outbound {
    /// Whether some member of this group is not under way.
    pub(crate) fn has_forsaken(&self, group: GroupId) -> bool {
        self.open_groups.0.get(&(local_part(group.from), group.ticket)) != Some(&0)
    }

    /// What a group's members carry as its ticket. A restored shard gives its tickets out again, but in another epoch.
    pub(crate) fn name_group(&self, ticket: Ticket) -> Ticket {
        Ticket(ticket.0 ^ u64::from(self.epoch.0) << u32::BITS)
    }

    /// Sends a group's members again, apart from those for the shards in `heard`, which is sorted.
    pub(crate) fn repeat_members(&mut self, net: &mut Net, ticket: Ticket, heard: &[ShardId]) {
        let mut lost = Vec::new();
        for (&stream, flow) in self.flows.iter() {
            if matches!(stream.party, Party::Shard(shard) if heard.binary_search(&shard).is_err()) {
                let is_member = |&seq: &u64| {
                    flow.flight(seq)
                        .is_some_and(|it| it.message.group.as_ref().is_some_and(|it| it.ticket == ticket))
                };
                let mut members = (flow.unanswered.max(flow.sent.saturating_sub(LOOKED_AT_MAX))..flow.sent)
                    .filter(is_member);
                lost.extend(
                    members.next().map(|first| (stream, first..members.next_back().unwrap_or(first) + 1)),
                );
            }
        }
        for (stream, range) in lost {
            net.retransmissions += 1;
            self.submit(net, stream, range, net.step.at_once(Lane::Prompt), Path::Leader, Vec::new());
        }
    }
}

//! A wide broadcast's message is logged once, with a list of its recipients.
//!
//! A follower applies a turn in one step. With a copy for each recipient, that took longer than a stop can wait.
//! Only the encoding differs: the leader applies the plain changes, and a follower makes the same from these.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use super::{Author, Events, Op, Outgoing, PendingReport, State};
use crate::{
    Address, Ticket,
    stream::{Message, StreamKey},
};

/// Fewer are logged as they are.
pub(crate) const ALIKE_FROM: usize = 4;

/// Neighbours that differ only in their recipients and tickets.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Alike {
    /// Of an ordinary turn, and in no group.
    Sends { saw: u64, first: Outgoing, each: Vec<(StreamKey, u32, Ticket)> },
    /// Of sends that were refused before they left.
    Notices { slot: u32, first: PendingReport, each: Vec<(Address, Ticket)> },
}

/// Changes that do the same as these.
pub(crate) fn pack_alike(ops: &[Op]) -> Vec<Cow<'_, Op>> {
    let mut packed = Vec::new();
    for run in ops.chunk_by(are_notices_alike) {
        match *run {
            [Op::Notify { slot, ref notice }, ..] if run.len() >= ALIKE_FROM => {
                let each = run.iter().filter_map(|op| match op {
                    Op::Notify { notice, .. } => Some((notice.to, notice.ticket)),
                    _ => None,
                });
                let notices = Alike::Notices { slot, first: notice.clone(), each: each.collect() };
                packed.push(Cow::Owned(Op::Alike(Box::new(notices))));
            }
            [Op::Send { author: Author::Body { saw }, whole: false, ref posts }]
                if posts.chunk_by(are_posts_alike).any(|run| run.len() >= ALIKE_FROM) =>
            {
                packed.extend(pack_posts(saw, posts).into_iter().map(Cow::Owned))
            }
            _ => packed.extend(run.iter().map(Cow::Borrowed)),
        }
    }
    packed
}

fn pack_posts(saw: u64, posts: &[(StreamKey, Outgoing)]) -> Vec<Op> {
    let mut ops = Vec::new();
    for run in posts.chunk_by(are_posts_alike) {
        if run.len() >= ALIKE_FROM {
            let each = run.iter().map(|(stream, it)| (*stream, it.message.target, it.ticket)).collect();
            ops.push(Op::Alike(Box::new(Alike::Sends { saw, first: run[0].1.clone(), each })));
        } else if let Some(Op::Send { posts, .. }) = ops.last_mut() {
            posts.extend_from_slice(run);
        } else {
            ops.push(Op::Send { author: Author::Body { saw }, whole: false, posts: run.to_vec() });
        }
    }
    ops
}

fn are_posts_alike((_, a): &(StreamKey, Outgoing), (_, b): &(StreamKey, Outgoing)) -> bool {
    let Outgoing { message, ticket: _, reports } = a;
    let Message { sender, target: _, kind, payload, sent, deadline, release, given_after, group, send_id } =
        message;
    let (is_told_alike, b) = (*reports == b.reports, &b.message);
    is_told_alike
        && (sender, kind, sent, deadline, release) == (&b.sender, &b.kind, &b.sent, &b.deadline, &b.release)
        && (given_after, group, send_id, payload) == (&b.given_after, &b.group, &b.send_id, &b.payload)
}

fn are_notices_alike(a: &Op, b: &Op) -> bool {
    let (Op::Notify { slot, notice }, Op::Notify { slot: other, notice: b }) = (a, b) else { return false };
    let PendingReport { ticket: _, to: _, kind, status, payload, logged: _ } = notice;
    (slot, kind, status, payload) == (other, &b.kind, &b.status, &b.payload)
}

impl State {
    pub(super) fn apply_alike(&mut self, index: u64, alike: &Alike, events: &mut Events<'_>) {
        match *alike {
            Alike::Sends { saw, ref first, ref each } => {
                for &(stream, target, ticket) in each {
                    let mut outgoing = Outgoing { ticket, ..first.clone() };
                    outgoing.message.target = target;
                    self.post(index, Author::Body { saw }, false, stream, outgoing, events);
                }
            }
            Alike::Notices { slot, ref first, ref each } => {
                for &(to, ticket) in each {
                    self.notify(index, slot, PendingReport { to, ticket, ..first.clone() }, events);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        ActorId, Priority, Reason, ShardId, Span, codec,
        state::{Actor, Reports},
        stream::{Party, Status, Track},
    };

    #[test]
    fn packed_changes_leave_the_same_state() {
        // The payload changes after 300, 301 and 310, and the kind of report after 700.
        let payload = |at: u32| vec![[300, 301, 310].partition_point(|&it| it < at) as u8; 100].into();
        let post = |at: u32| {
            let (party, track) = (Party::Shard(ShardId(at % 3)), Track::of(Priority::Bulk, Span::ZERO));
            let message = Message { sender: 0, target: at, payload: payload(at), ..Message::tombstone() };
            let reports = if at > 700 { Reports::All } else { Reports::Failures };
            (StreamKey { party, track }, Outgoing { message, ticket: Ticket((at / 7).into()), reports })
        };
        let notify = |at: u32| {
            let (stream, outgoing) = post(at);
            let reason = if at > 700 { Reason::Expired } else { Reason::NoSuchTarget };
            let to = Address::Actor(ActorId { shard: ShardId(1), slot: at });
            Op::Notify {
                slot: 0,
                notice: PendingReport { to, ..outgoing.notice(stream, Status::refused(reason)) },
            }
        };
        let posts = (0..720).map(post).collect();
        let mut ops = vec![Op::Send { author: Author::Body { saw: 0 }, whole: false, posts }];
        ops.extend((0..720).map(notify));
        let bytes = codec::exactly(&pack_alike(&ops));
        assert!(bytes.len() < codec::exactly(&ops).len() / 5);

        let [plain, packed] = [ops, postcard::from_bytes(&bytes).unwrap()].map(|ops: Vec<Op>| {
            let mut state = State::default();
            state.actors.set(0, 0, Some(Actor::default()));
            ops.iter().for_each(|op| state.apply(1, op, &mut Events(None)).unwrap());
            state.encode()
        });
        assert_eq!(plain, packed);
    }
}

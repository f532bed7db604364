//! What a client may say. Nodes trust each other, but a client with a valid key may still be broken.
//!
//! A frame that no correct client could have sent is dropped here, before a node logs it or passes it on.

use crate::{
    Address, Cluster, ENVELOPE_BYTES_MAX, GROUP_MEMBERS_MAX, HORIZON, Peer, Reason,
    brake::FromGateway,
    group::{GroupMembership, GroupMessage},
    net::{
        fan::Fan,
        frame::{Download, Frame, Item, Run, StreamId, Submit},
    },
    operations::Operation,
    stream::{Packed, Party, Record, SEQ_MAX, Sieve, Status, Track},
};

/// A frame that is passed on gets a new header and stamp, which may be longer.
const FORWARDING_ROOM: usize = 256;

pub(crate) fn allows_size(from: Peer, envelope: &[u8]) -> bool {
    matches!(from, Peer::Node(_)) || envelope.len() + FORWARDING_ROOM <= ENVELOPE_BYTES_MAX
}

pub(crate) fn allows(from: Peer, frame: &Frame, cluster: &Cluster) -> bool {
    let Peer::Client(client) = from else { return true };
    let sends = |stream: &StreamId| stream.from == Party::Client(client);
    let receives = |stream: &StreamId| stream.to == Party::Client(client);
    match frame {
        Frame::Submit(submit) => sends(&submit.stream) && is_sound(submit, cluster),
        Frame::Chunk { what: Download::Payload { stream, .. }, .. } => sends(stream),
        Frame::SendTimes(answer) => sends(&answer.stream),
        Frame::Receipt(receipt) => receives(&receipt.stream) && receipt.runs.iter().all(is_hand_over),
        Frame::Fetch { what: Download::Payload { stream, .. }, .. } => receives(stream),
        Frame::FromGateway(said) => {
            let spec = cluster.endpoints.get(said.endpoint.0 as usize);
            let outcomes =
                if let FromGateway::Received { outcomes, .. } = &said.word { &outcomes[..] } else { &[] };
            said.client == client
                && spec.is_some_and(|spec| spec.shards.contains(&said.shard))
                && outcomes.iter().all(|it| it.run.status.is_final() && is_hand_over(&it.run))
        }
        Frame::Group { message: GroupMessage::Forsaken(group), .. } => {
            matches!(group.from, Address::Client { client: sender, .. } if sender == client)
        }
        Frame::Where(_) | Frame::AskRoll { .. } | Frame::Question(_) | Frame::Layout(_) => true,
        Frame::Operation { what, .. } => {
            matches!(**what, Operation::Order(_) | Operation::Inquiry(_) | Operation::CutRequest { .. })
        }
        Frame::ForFallback(submit) => {
            sends(&submit.stream) && submit.stream.track.is_safety() && is_sound(submit, cluster)
        }
        Frame::Fan(fan) => {
            let Fan::Out { pass, stops } = &**fan else { return false };
            pass.relays.iter().all(|relay| (relay.0 as usize) < cluster.nodes.len())
                && stops.is_well_formed()
                && stops
                    .clone()
                    .into_submits()
                    .iter()
                    .all(|(_, it)| sends(&it.stream) && is_sound(it, cluster))
        }
        // What it carries is screened where it arrives.
        Frame::Detour(detour) => {
            detour.from == from
                && matches!(detour.to, Peer::Node(to) if (to.0 as usize) < cluster.nodes.len())
        }
        _ => false,
    }
}

fn is_sound(submit: &Submit, cluster: &Cluster) -> bool {
    let is_sound_item = |Item { message, after, large }: &Item| {
        matches!(submit.stream.from.address(message.sender), Address::Client { .. })
            && (*large == 0 || !submit.stream.track.is_safety())
            && after.len() < Track::all().count()
            && after.iter().all(|(track, _)| track.exists())
            && message.group.as_deref().is_none_or(|membership| is_own_group(membership, cluster))
            && message.send_id.as_deref().is_none_or(|id| {
                message.group.is_none()
                    && submit.stream.track.is_safety()
                        == [crate::SendId::OF_OTHER_RUNS, crate::SendId::OF_OTHER_SENDERS].contains(id)
            })
    };
    let is_sound_packed = |packed: &Packed| {
        let is_own = |it: Record| matches!(submit.stream.from.address(it.sender), Address::Client { .. });
        submit.items.is_empty() && !submit.stream.track.is_safety() && packed.records().all(is_own)
    };
    submit.stream.track.exists()
        && (!submit.is_late() || submit.stream.track.is_safety() && submit.lasted() >= crate::Span::ZERO)
        && submit.packed.as_deref().is_none_or(is_sound_packed)
        && submit.sieve.as_ref().is_none_or(|sieve| sieve.kept.len() <= Sieve::KEPT_MAX)
        && submit.range().end.max(submit.floor.saturating_add(submit.closed)) < SEQ_MAX
        && submit.items.iter().all(is_sound_item)
}

/// Only a rule gathers a group of several senders. A member of one with no coordinator would hold its actor for good.
fn is_own_group(membership: &GroupMembership, cluster: &Cluster) -> bool {
    membership.formed.is_none()
        && cluster.shard(membership.coordinator).is_some()
        && membership.index < membership.size
        && usize::from(membership.size) <= GROUP_MEMBERS_MAX
        && membership.deadline <= HORIZON
}

/// Whether a command can end this way. The status is logged, so it must carry no text.
fn is_hand_over(run: &Run) -> bool {
    match &run.status {
        Status::Accepted | Status::Delivered { .. } | Status::Unconfirmed { last: true } => true,
        Status::Refused(why) | Status::Missed(why) => {
            matches!(**why, Reason::Expired | Reason::Superseded | Reason::NotAttached)
        }
        Status::Unconfirmed { last: false } | Status::BestEffort => false,
    }
}

#[cfg(test)]
mod tests;

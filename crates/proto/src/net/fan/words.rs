//! What a wide stop's sender, its relays and the replicas say to each other.

use serde::{Deserialize, Serialize};

use crate::{
    NodeId, Peer, ShardId, Ticket,
    net::{
        copies::differ_only_in_target,
        frame::{Frame, Item, Path, Receipt, Stamp, StreamId, Submit},
    },
    wire::{Message, Party},
};

/// These bound what a few bytes from a client can make a relay send.
const SHARDS_MAX: usize = 32;
const SUBMIT_BYTES_MAX: usize = 32 << 10;
/// More than an item takes on the wire, beside its payload.
const ITEM_BYTES: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Fan {
    /// From a sender to a relay.
    Out { pass: Pass, stops: Stops },
    /// From a relay to a replica.
    On { sender: Peer, pass: Pass, submit: Submit },
    /// From a replica to a relay.
    Back { sender: Peer, answer: Answer },
}

impl Fan {
    /// The first of the frames that it takes towards the replicas.
    pub(in crate::net) fn submit(&self) -> Option<&Submit> {
        match self {
            Self::Out { stops: Stops { first: submit, .. }, .. } | Self::On { submit, .. } => Some(submit),
            Self::Back { .. } => None,
        }
    }

    pub(in crate::net) fn stamp_mut(&mut self) -> Option<&mut Stamp> {
        match self {
            Self::Out { stops: Stops { first: submit, .. }, .. } | Self::On { submit, .. } => {
                Some(&mut submit.stamp)
            }
            Self::Back { answer: Answer::Receipt(receipt), .. } => Some(&mut receipt.stamp),
            Self::Back { answer: Answer::Braked { .. }, .. } => None,
        }
    }
}

/// Names the two copies of one frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pass {
    pub number: u32,
    pub relays: [NodeId; 2],
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    Receipt(Receipt),
    Braked { shard: ShardId, ticket: Ticket, slot: u32 },
}

impl Answer {
    pub(super) fn into_frame(self) -> Frame {
        match self {
            Self::Receipt(receipt) => Frame::Receipt(receipt),
            Self::Braked { shard, ticket, slot } => Frame::Braked { shard, ticket, slot },
        }
    }
}

/// Frames to several shards. A broadcast's differ so little that a zone's fit one datagram.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Stops {
    first: Submit,
    others: Vec<Difference>,
}

/// Of a frame whose items are all copies of the first frame's first.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Difference {
    shard: ShardId,
    floor: u64,
    closed: u64,
    skipped: u64,
    targets: Vec<u32>,
}

impl Stops {
    pub(super) fn can_hold(submit: &Submit) -> bool {
        submit.items.iter().map(weight).sum::<usize>() <= SUBMIT_BYTES_MAX
    }

    pub(super) fn add(all: &mut Vec<Self>, submit: Submit) {
        let last = all.last_mut().filter(|it| it.others.len() < SHARDS_MAX);
        match last.and_then(|last| Some((last.difference(&submit)?, last))) {
            Some((difference, last)) => last.others.push(difference),
            None => all.push(Self { first: submit, others: Vec::new() }),
        }
    }

    fn difference(&self, other: &Submit) -> Option<Difference> {
        // One sender made both in one step, so they have one leader and one stamp.
        let &Submit {
            stream,
            leader: _,
            stamp: _,
            floor,
            closed,
            skipped,
            ref items,
            packed: _,
            ref tickets,
            epoch,
            ref sieve,
            ref asks,
            path,
            is_urged,
            made_in,
        } = other;
        let (first, Party::Shard(shard)) = (&self.first, stream.to) else { return None };
        let (item, ticket) = (first.items.first()?, first.tickets.first()?);
        let is_alike = (stream.track, epoch, path, is_urged, made_in)
            == (first.stream.track, first.epoch, first.path, first.is_urged, first.made_in)
            && sieve.is_none()
            && asks.is_empty()
            && tickets.iter().all(|it| it == ticket)
            && items.iter().all(|it| differ_only_in_target(item, it));
        let targets = items.iter().map(|it| it.message.target);
        is_alike.then(|| Difference { shard, floor, closed, skipped, targets: targets.collect() })
    }

    /// Whether a correct sender could have made it, apart from what its frames say.
    pub(crate) fn is_well_formed(&self) -> bool {
        let Self { first, others } = self;
        let fits = |it: &Difference| {
            first.items.first().is_some_and(|item| weight(item) * it.targets.len() <= SUBMIT_BYTES_MAX)
        };
        first.path == Path::All
            && first.stream.track.is_safety()
            && first.tickets.len() == first.items.len()
            && Self::can_hold(first)
            && others.len() <= SHARDS_MAX
            && others.iter().all(fits)
    }

    pub(crate) fn into_submits(self) -> Vec<(ShardId, Submit)> {
        let Self { first, others } = self;
        let Party::Shard(first_shard) = first.stream.to else { return Vec::new() };
        let copy = |target| {
            let item = first.items[0].clone();
            Item { message: Message { target, ..item.message }, ..item }
        };
        let whole = |Difference { shard, floor, closed, skipped, targets }| {
            let (stream, tickets) =
                (StreamId { to: Party::Shard(shard), ..first.stream }, vec![first.tickets[0]; targets.len()]);
            let (items, sieve, asks) = (targets.into_iter().map(copy).collect(), None, Vec::new());
            (
                shard,
                Submit { stream, floor, closed, skipped, items, packed: None, tickets, sieve, asks, ..first },
            )
        };
        let mut submits: Vec<_> = others.into_iter().map(whole).collect();
        submits.insert(0, (first_shard, first));
        submits
    }
}

fn weight(item: &Item) -> usize {
    item.message.payload.len() + ITEM_BYTES * (1 + item.after.len())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        ClientId, Cluster, Instant, Moment, NodeSpec, Priority, Span, codec::exactly, screen, wire::Track,
    };

    const CLIENT: ClientId = ClientId(u64::MAX);

    /// Of one stop of 32 bytes, to seven actors on each of ten shards.
    fn frames() -> Vec<Submit> {
        let (from, track) = (Party::Client(CLIENT), Track::of(Priority::Safety, Span::millis(20)));
        let stop = Message { sender: 0, payload: vec![7; 32].into(), ..Message::tombstone() };
        let item = |target| Item { message: Message { target, ..stop.clone() }, after: Vec::new(), large: 0 };
        Vec::from_iter((0..10).map(|shard| Submit {
            stream: StreamId { from, to: Party::Shard(ShardId(shard)), track },
            leader: None,
            stamp: Stamp { at: Instant(1), moment: Moment::default() },
            floor: 1_000 * u64::from(shard),
            closed: (shard % 2).into(),
            skipped: (shard % 3).into(),
            items: (shard..shard + 7).map(item).collect(),
            packed: None,
            tickets: vec![Ticket(5); 7],
            epoch: Default::default(),
            sieve: None,
            asks: Vec::new(),
            path: Path::All,
            is_urged: false,
            made_in: 0,
        }))
    }

    fn packed(frames: &[Submit]) -> Vec<Stops> {
        let mut all = Vec::new();
        frames.iter().for_each(|submit| Stops::add(&mut all, submit.clone()));
        let unpacked = Vec::from_iter(all.iter().cloned().flat_map(Stops::into_submits).map(|(_, it)| it));
        assert_eq!(format!("{unpacked:?}"), format!("{frames:?}"));
        all
    }

    #[test]
    fn a_zone_s_frames_are_packed_small_and_come_back_the_same() {
        let mut frames = frames();
        assert!(exactly(&packed(&frames)).len() < 300);
        frames[4].tickets[0] = Ticket(4);
        frames[8].items[6].message.deadline = Span::millis(1);
        assert!(packed(&frames).len() > 2);
    }

    #[test]
    fn a_relay_takes_only_what_a_correct_client_sends() {
        let node = NodeSpec { name: String::new(), zone: String::new(), domain: None };
        let cluster = Cluster { nodes: vec![node; 2], ..Cluster::default() };
        let allows = |spoil: fn(&mut Pass, &mut Stops)| {
            let (mut pass, mut stops) =
                (Pass { number: 1, relays: [0, 1].map(NodeId) }, packed(&frames()).remove(0));
            spoil(&mut pass, &mut stops);
            screen::allows(Peer::Client(CLIENT), &Frame::Fan(Box::new(Fan::Out { pass, stops })), &cluster)
        };
        assert!(allows(|_, _| {}));
        assert!(!allows(|pass, _| pass.relays[1] = NodeId(2)));
        assert!(!allows(|_, it| it.first.stream.from = Party::Client(ClientId(1))));
        assert!(!allows(|_, it| it.first.stream.track = Track::of(Priority::Bulk, Span::secs(1))));
        assert!(!allows(|_, it| it.first.tickets.clear()));
        assert!(!allows(|_, it| (it.first.items, it.first.tickets) = Default::default()));
        assert!(!allows(|_, it| it.others[0].targets = vec![0; 1_000]));
        assert!(!allows(|_, it| it.others[0].floor = u64::MAX));
    }
}

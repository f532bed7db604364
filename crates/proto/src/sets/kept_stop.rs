//! A stop as it was sent, so that it can be given to another actor.
//!
//! One holder's stops are kept as one. An edit of the rules may pair them by a field in which they differ, so the
//! fields of the earlier ones are kept too.

use std::{fmt, sync::Arc};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};
use smallvec::SmallVec;

use crate::{
    Blob, Kind,
    history::WallTime,
    wire::stop::{Stop, Stopper},
};

/// What the stops of one actor or one set may take. Several such lists must fit a frame.
const STOPS_BYTES_MAX: usize = 20 << 10;
/// What the fields of one holder's earlier stops may take of that.
const EARLIER_BYTES_MAX: usize = 512;
/// In the place of `since`, it says that more follows. 0.8.0 wrote nothing after that field.
const HAS_EARLIER: WallTime = WallTime::MIN;

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct KeptStop {
    pub kind: Kind,
    pub from: Stopper,
    pub payload: Blob,
    /// When its holder first stopped, since its last resume.
    pub since: WallTime,
    pub earlier: Earlier,
}

/// The other fields with which its holder has stopped since then.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Earlier {
    /// No two are the same, and none is the stop's own. Each stop copies its row, so the copies share them.
    payloads: Arc<[Blob]>,
    /// Some found no room.
    pub is_cut: bool,
}

impl Earlier {
    pub(crate) fn is_empty(&self) -> bool {
        self.payloads.is_empty() && !self.is_cut
    }

    fn bytes(&self) -> usize {
        self.payloads.iter().map(Self::bytes_of).sum()
    }

    fn bytes_of(payload: &Blob) -> usize {
        4 + payload.len()
    }
}

impl Stop {
    pub(crate) fn kept(&self, since: WallTime) -> KeptStop {
        KeptStop::new(self.kind, self.from.clone(), self.payload.clone(), since)
    }
}

impl KeptStop {
    pub(crate) fn new(kind: Kind, from: Stopper, payload: Blob, since: WallTime) -> Self {
        Self { kind, from, payload, since, earlier: Earlier::default() }
    }

    /// With what is kept beside it.
    pub(crate) fn bytes(&self) -> usize {
        64 + self.payload.len() + self.earlier.bytes() + self.from.key_name().map_or(0, |name| name.len())
    }

    pub(crate) fn all_fit<'a>(stops: impl Iterator<Item = &'a Self>) -> bool {
        Self::room_beside(stops).is_some()
    }

    /// What these leave of a list's room.
    pub(crate) fn room_beside<'a>(stops: impl Iterator<Item = &'a Self>) -> Option<usize> {
        STOPS_BYTES_MAX.checked_sub(stops.map(Self::bytes).sum())
    }

    /// One stop for each of its payloads, its own last.
    pub(crate) fn copies(&self) -> impl Iterator<Item = Self> {
        let copy = |payload: &Blob| Self::new(self.kind, self.from.clone(), payload.clone(), self.since);
        let earlier = Earlier { payloads: Arc::default(), ..self.earlier };
        self.earlier.payloads.iter().map(copy).chain([Self { earlier, ..copy(&self.payload) }])
    }

    /// Adds a later stop of the same holder, within `room`. If that one's fields do not fit, its own stay, which pair
    /// with the same resume.
    pub(crate) fn merged(&self, later: &Self, room: usize) -> Self {
        let since = self.since.min(later.since);
        let bare = |it: &Self| Self::new(it.kind, it.from.clone(), it.payload.clone(), since);
        let mut all = Some(bare(later)).filter(|it| it.bytes() <= room).unwrap_or_else(|| bare(self));
        let room = room.saturating_sub(all.bytes()).min(EARLIER_BYTES_MAX);
        let (known, mut bytes) = (&self.earlier.payloads, self.earlier.bytes());
        // Usually those all stay, and need not be held against each other.
        let do_stay = bytes <= room && !known.contains(&all.payload);
        let (kept, unsifted) = if do_stay { (&known[..], &[][..]) } else { (&[][..], &known[..]) };
        bytes *= usize::from(do_stay);
        let mut is_cut = self.earlier.is_cut || later.earlier.is_cut;
        let mut added = SmallVec::<[&Blob; 2]>::new();
        let laters = later.earlier.payloads.iter().chain([&later.payload]);
        let own = unsifted.iter().chain([&self.payload]).map(|it| (it, false));
        for (payload, may_be_known) in own.chain(laters.map(|it| (it, true))) {
            if *payload == all.payload || may_be_known && (kept.contains(payload) || added.contains(&payload))
            {
                continue;
            }
            if bytes + Earlier::bytes_of(payload) <= room {
                bytes += Earlier::bytes_of(payload);
                added.push(payload);
            } else {
                is_cut = true;
            }
        }
        let payloads = match do_stay && added.is_empty() {
            true => known.clone(),
            false => kept.iter().chain(added.iter().copied()).cloned().collect(),
        };
        all.earlier = Earlier { payloads, is_cut };
        all
    }
}

impl Serialize for KeptStop {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { kind, from, payload, since, earlier } = self;
        if earlier.is_empty() {
            (kind, from, payload, since).serialize(serializer)
        } else {
            (kind, from, payload, HAS_EARLIER, since, earlier).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for KeptStop {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, Reader)
    }
}

struct Reader;

impl<'de> Visitor<'de> for Reader {
    type Value = KeptStop;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a stop")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<KeptStop, A::Error> {
        let (kind, from, payload, since) =
            parts.next_element()?.ok_or_else(|| Error::invalid_length(0, &self))?;
        let (since, earlier) = match since {
            HAS_EARLIER => parts.next_element()?.ok_or_else(|| Error::invalid_length(1, &self))?,
            _ => (since, Earlier::default()),
        };
        Ok(KeptStop { kind, from, payload, since, earlier })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stop(payload: &[u8], since: WallTime) -> KeptStop {
        KeptStop::new(Kind(7), Stopper::Key("button".into()), payload.to_vec().into(), since)
    }

    #[test]
    fn a_stop_of_0_8_0_reads_as_it_did_and_a_merged_one_reads_whole() {
        let (old, merged) = (stop(b"a", 5), stop(b"a", 5).merged(&stop(b"b", 9), STOPS_BYTES_MAX));
        let bytes =
            postcard::to_stdvec(&((old.kind, &old.from, &old.payload, old.since), &merged, 3_u8)).unwrap();
        assert_eq!(postcard::from_bytes(&bytes), Ok((old, merged, 3_u8)));
    }

    #[test]
    fn a_holders_stops_keep_each_payload_once_or_say_that_some_are_missing() {
        let merge = |all: &[&[u8]]| {
            all.iter().map(|it| stop(it, 0)).reduce(|old, new| old.merged(&new, STOPS_BYTES_MAX)).unwrap()
        };
        let some = merge(&[b"a", b"b", b"a", b"c", b"b"]);
        assert_eq!(Vec::from_iter(some.copies()), [stop(b"a", 0), stop(b"c", 0), stop(b"b", 0)]);
        let many = merge(&[&[1; 300], &[2; 300], &[3; 300]]);
        assert!(many.earlier.is_cut && many.copies().count() == 2);
    }
}

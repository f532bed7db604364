//! How a frame's messages are coded: a broadcast's letters differ only in their target, so only that is repeated.

use std::fmt;

use serde::{
    Deserializer, Serializer,
    de::{Error, SeqAccess, Visitor},
    ser::SerializeSeq,
};

use super::frame::Item;
use crate::wire::Message;

/// Bounds how much memory a few bytes from the wire can claim.
const COPIES_MAX: usize = 15;

pub(super) fn differ_only_in_target(first: &Item, other: &Item) -> bool {
    let Item { message, after, large } = first;
    let Message { sender, target: _, kind, payload, sent, deadline, release, given_after, group, send_id } =
        message;
    let theirs = &other.message;
    payload.is(&theirs.payload)
        && (sender, kind, sent, deadline, release, group)
            == (&theirs.sender, &theirs.kind, &theirs.sent, &theirs.deadline, &theirs.release, &theirs.group)
        && (given_after, send_id, after, large)
            == (&theirs.given_after, &theirs.send_id, &other.after, &other.large)
}

/// Each original, with the targets of the copies that follow it.
pub(super) fn serialize<S: Serializer>(items: &[Item], serializer: S) -> Result<S::Ok, S::Error> {
    let runs = || items.chunk_by(differ_only_in_target).flat_map(|run| run.chunks(1 + COPIES_MAX));
    let mut list = serializer.serialize_seq(Some(runs().count()))?;
    runs().try_for_each(|run| list.serialize_element(&(&run[0], Targets(&run[1..]))))?;
    list.end()
}

struct Targets<'a>(&'a [Item]);

impl serde::Serialize for Targets<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter().map(|item| item.message.target))
    }
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Item>, D::Error> {
    deserializer.deserialize_seq(Expander)
}

struct Expander;

impl<'de> Visitor<'de> for Expander {
    type Value = Vec<Item>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "messages with up to {COPIES_MAX} copies each")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut runs: A) -> Result<Vec<Item>, A::Error> {
        let mut items = Vec::with_capacity(runs.size_hint().unwrap_or(0).min(512));
        while let Some((original, targets)) = runs.next_element::<(Item, Vec<u32>)>()? {
            if targets.len() > COPIES_MAX {
                return Err(A::Error::invalid_length(targets.len(), &self));
            }
            items.reserve(1 + targets.len());
            items.push(original);
            for target in targets {
                let mut copy = items[items.len() - 1].clone();
                copy.message.target = target;
                items.push(copy);
            }
        }
        Ok(items)
    }
}

#[cfg(test)]
mod tests {
    use serde::{Deserialize, Serialize};

    use super::*;
    use crate::{Blob, Span, stream::Track};

    #[derive(Debug, Serialize, Deserialize)]
    struct Items(#[serde(with = "super")] Vec<Item>);

    fn broadcast(recipients: u32) -> Vec<Item> {
        let payload = Blob::from(vec![7; 100]);
        let message = |target| Message { target, payload: payload.clone(), ..Message::tombstone() };
        (0..recipients).map(|target| Item { message: message(target), after: Vec::new(), large: 0 }).collect()
    }

    fn coded(items: Vec<Item>) -> Vec<u8> {
        let items = Items(items);
        let bytes = postcard::to_stdvec(&items).unwrap();
        let decoded: Items = postcard::from_bytes(&bytes).unwrap();
        assert!(items.0.iter().map(parts).eq(decoded.0.iter().map(parts)), "{decoded:?}");
        bytes
    }

    fn parts(item: &Item) -> (&Message, &[(Track, u64)], u32) {
        (&item.message, &item.after, item.large)
    }

    #[test]
    fn a_further_recipient_costs_a_byte() {
        assert_eq!(coded(broadcast(7)).len(), coded(broadcast(1)).len() + 6);
    }

    #[test]
    fn letters_that_differ_in_more_keep_their_differences() {
        let mut items = broadcast(60);
        items[3].after.push((Track::all().next().unwrap(), 9));
        items[5].message.deadline = Span::millis(1);
        items[7].message.payload = vec![8; 100].into();
        items[9].large = 1;
        coded(items);
    }

    #[test]
    fn too_many_copies_are_malformed() {
        let bytes = postcard::to_stdvec(&vec![(&broadcast(1)[0], vec![0u32; COPIES_MAX + 1])]).unwrap();
        assert!(postcard::from_bytes::<Items>(&bytes).is_err());
    }
}

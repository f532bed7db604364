//! A reader's place in the history or the topics of every shard.

use std::{collections::BTreeMap, fmt, ops::Range, str::FromStr};

use tidegate_proto::{
    ShardId,
    history::{RingMark, Seam},
    topics::{Bookmark, Branch},
};

use crate::ReadError;

const PREFIX: &str = "tidegate-1";
/// The history's two, and that of the topics.
const RINGS: u8 = 3;

/// How far a reader has come. As text it is one line, with up to 60 bytes for each shard, and 110 after a restore. The default, like an
/// empty text, is before everything.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Cursor {
    /// A hash of its name.
    cluster: Option<u32>,
    marks: BTreeMap<(ShardId, u8), Bookmark>,
}

impl Cursor {
    /// Moves it to just after the event with this [`id`](super::Event::id). So a reader that stores events can make
    /// its cursor from the latest of them.
    pub fn pass(&mut self, id: &str) -> Result<(), ReadError> {
        let read = || {
            let [shard, ring, next, at, ref rest @ ..] =
                *id.split('~').next()?.split('.').collect::<Vec<_>>()
            else {
                return None;
            };
            let place = (ShardId(shard.parse().ok()?), ring.parse().ok().filter(|&ring| ring < RINGS)?);
            let branch = match rest {
                [] => Branch::default(),
                [tag, parent, shared] => Branch {
                    tag: tag.parse().ok()?,
                    parent: parent.parse().ok()?,
                    shared: shared.parse().ok()?,
                },
                _ => return None,
            };
            let seam = match id.split('~').find_map(|part| part.strip_prefix('@')) {
                Some(seam) => {
                    let (next, at) = seam.split_once('.')?;
                    Some(Seam { next: next.parse().ok()?, at: at.parse().ok()? })
                }
                None => None,
            };
            let mark = RingMark { next: next.parse().ok()?, at: at.parse().ok()?, seam };
            Some((place, Bookmark { mark, branch }))
        };
        let (place, mark) =
            read().ok_or_else(|| ReadError::Cursor(format!("{id:.60?} is not an event's id")))?;
        self.marks.insert(place, mark);
        Ok(())
    }

    /// Like [`pass`](Self::pass), for the ids of a file in their order. Where `saved` lies further on, past events that
    /// a filter left out, it goes there. A `rewritten` gap takes from `saved` a place that may have been lost.
    pub(crate) fn pass_towards(&mut self, id: &str, saved: &mut Self) -> Result<(), ReadError> {
        let mut passed = Self::default();
        passed.pass(id)?;
        let had = id.split('~').skip(1).find_map(|part| part.split_once('.')?.0.parse::<u64>().ok());
        for (place, own) in passed.marks {
            if saved.marks.get(&place).is_some_and(|saved| Some(saved.mark.next) <= had) {
                saved.marks.remove(&place);
            }
            self.marks.insert(
                place,
                *saved.marks.get(&place).filter(|it| it.mark.next > own.mark.next).unwrap_or(&own),
            );
        }
        Ok(())
    }

    pub(super) fn bind(mut self, cluster: u32, rings: Range<u8>) -> Result<Self, ReadError> {
        match self.cluster.replace(cluster) {
            Some(other) if other != cluster => {
                Err(ReadError::Cursor("the cursor is another cluster's".into()))
            }
            _ if self.marks.keys().any(|(_, ring)| !rings.contains(ring)) => {
                Err(ReadError::Cursor("the history and topics cannot share a cursor".into()))
            }
            _ => Ok(self),
        }
    }

    pub(super) fn marks(&self, shard: ShardId, first: u8) -> [Bookmark; 2] {
        [first, first + 1].map(|ring| self.marks.get(&(shard, ring)).copied().unwrap_or_default())
    }

    pub(super) fn set(&mut self, shard: ShardId, ring: u8, mark: Bookmark) {
        if mark == Bookmark::default() {
            self.marks.remove(&(shard, ring));
        } else {
            self.marks.insert((shard, ring), mark);
        }
    }
}

pub(crate) fn id(shard: ShardId, ring: u8, Bookmark { mark, branch }: Bookmark) -> String {
    let seam = mark.seam.map(|Seam { next, at }| format!("~@{next}.{at}")).unwrap_or_default();
    let Branch { tag, parent, shared } = branch;
    let branch =
        if branch == Branch::default() { String::new() } else { format!(".{tag}.{parent}.{shared}") };
    format!("{}.{ring}.{}.{}{branch}{seam}", shard.0, mark.next, mark.at)
}

/// It ends in a word, so that one which is cut short cannot be read.
impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{PREFIX},{}", self.cluster.map(|it| format!("{it:x}")).unwrap_or_default())?;
        self.marks.iter().try_for_each(|(&(shard, ring), &mark)| write!(f, ",{}", id(shard, ring, mark)))?;
        f.write_str(",end")
    }
}

impl FromStr for Cursor {
    type Err = ReadError;

    fn from_str(text: &str) -> Result<Self, ReadError> {
        let invalid = || ReadError::Cursor("that is not a cursor, or it is cut short".into());
        let (cluster, ids) =
            match &text.trim_start_matches('\u{feff}').trim().split(',').collect::<Vec<_>>()[..] {
                [""] => return Ok(Self::default()),
                [PREFIX, "", ids @ .., "end"] => (None, ids.to_vec()),
                [PREFIX, cluster, ids @ .., "end"] => {
                    (Some(u32::from_str_radix(cluster, 16).map_err(|_| invalid())?), ids.to_vec())
                }
                _ => return Err(invalid()),
            };
        let mut cursor = Self { cluster, ..Self::default() };
        ids.into_iter().try_for_each(|id| cursor.pass(id)).map(|()| cursor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_moves_a_saved_cursor_back_only_after_a_restore() {
        let after = |ids: &[&str]| {
            let mut saved: Cursor = "tidegate-1,,0.0.9.90~@2.20,end".parse().unwrap();
            let mut cursor = saved.clone();
            ids.iter().for_each(|id| cursor.pass_towards(id, &mut saved).unwrap());
            id(ShardId(0), 0, cursor.marks(ShardId(0), 0)[0])
        };
        assert_eq!(after(&["0.0.5.50~@2.20"]), "0.0.9.90~@2.20");
        assert_eq!(after(&["0.0.10.99~@2.20"]), "0.0.10.99~@2.20");
        assert_eq!(after(&["0.0.5.50~@2.20", "0.0.3.30~@2.20~9.90", "0.0.5.7~@3.6"]), "0.0.5.7~@3.6");
    }

    #[test]
    fn a_cursor_reads_back_whole_or_not_at_all() {
        let mut cursor = Cursor::default().bind(0xabc, 0..2).unwrap();
        ["3.0.17.1700000000000000", "3.1.2.-5.77.0.1", "3.0.18.1700000000000001"]
            .into_iter()
            .for_each(|id| cursor.pass(id).unwrap());
        assert_eq!(cursor.marks(ShardId(3), 0).map(|it| it.mark.next), [18, 2]);
        let text = cursor.to_string();
        assert_eq!(format!("{text}\r\n").parse(), Ok(cursor.clone()));
        assert!((1..text.len()).all(|length| text[..length].parse::<Cursor>().is_err()));
        assert!(cursor.clone().bind(0xabd, 0..2).is_err() && cursor.bind(0xabc, 2..3).is_err());
    }
}

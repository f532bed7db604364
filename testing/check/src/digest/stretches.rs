//! Which turns counted, when no host has a whole chain.
//!
//! A host holds stretches of a chain, from the times when it led the actor. Each may end in turns that
//! were lost with the leadership. So an actor's last answer also says where its chain stood whenever it
//! moved, and every host asks for that answer. Walking back from those points finds what counted here.

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::{Author, Chain, Event, Moves, Packed, Part, chains::by_author};

/// What one host learned from the actors' last answers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Answers {
    /// Each actor that answered, and whether its state was whole.
    pub(super) actors: Vec<(u32, bool)>,
    /// Chains with records here that could not be sorted out.
    pub(super) doubtful: u64,
}

/// Returns the records that count, and then those that do not. Each list of the former is a client's, or a stretch of a
/// chain with no gap.
pub(super) fn sort_out(records: &[&[Packed]]) -> (Answers, Vec<Vec<Packed>>, Vec<Packed>) {
    let (mut answers, mut counted, mut undone) = (Answers::default(), Vec::new(), Vec::new());
    let mut heads = FxHashMap::<Author, Vec<Chain>>::default();
    let mut moves = FxHashMap::<Author, FxHashSet<Chain>>::default();
    // Clients sort after actors, so this has their records first.
    for (author, pieces) in by_author(records).into_iter().rev() {
        let records = pieces.concat();
        if let Author::Actor(..) = author {
            let mut ends = moves.remove(&author).unwrap_or_default();
            match heads.remove(&author).filter(|_| ends.len() < Moves::MAX) {
                Some(heads) => {
                    ends.extend(heads);
                    counted.extend(stretches(records, &ends, &mut undone));
                }
                None => answers.doubtful += 1,
            }
            continue;
        }
        for record in records.iter().filter_map(Packed::unpack) {
            match record.event {
                Event::Head { actor, body, latch, intact } => {
                    answers.actors.push((actor, intact));
                    heads.entry(Author::Actor(actor, Part::Body)).or_default().push(body);
                    heads.entry(Author::Actor(actor, Part::Latch)).or_default().push(latch);
                }
                Event::Moved { actor, part, chain } => {
                    moves.entry(Author::Actor(actor, part)).or_default().insert(chain);
                }
                _ => {}
            }
        }
        counted.push(records);
    }
    (answers, counted, undone)
}

fn stretches(
    mut records: Vec<Packed>,
    ends: &FxHashSet<Chain>,
    undone: &mut Vec<Packed>,
) -> Vec<Vec<Packed>> {
    records.sort_by_key(|record| record.after().length);
    let mut stretches: Vec<Vec<Packed>> = Vec::new();
    for rivals in records.chunk_by(|a, b| a.after().length == b.after().length).rev() {
        let wanted = stretches.last().and_then(|stretch| stretch.last()).map(Packed::after);
        if let Some(&record) = rivals.iter().find(|record| Some(record.chain()) == wanted) {
            stretches.last_mut().expect("it wanted this record").push(record);
        } else if let Some(&record) = rivals.iter().find(|record| ends.contains(&record.chain())) {
            stretches.push(vec![record]);
        }
        let latest = stretches.last().and_then(|stretch| stretch.last());
        undone.extend(rivals.iter().filter(|&record| Some(record) != latest));
    }
    stretches.iter_mut().for_each(|stretch| stretch.reverse());
    stretches
}

//! What an observer who sees everything knows, and the properties that it checks.

use std::sync::Arc;

use tidegate_proto::{Position, Role, Term, replication::Log};

use super::world::Node;
use crate::{Stop, ensure};

#[derive(Clone, Default, Hash)]
pub(super) struct Ledger {
    /// Each with the term in which anyone could first know that it is committed.
    committed: Vec<(Position, Term)>,
    /// The acknowledgements that a client may have, by any run of a node, and that could still count.
    vouches: Vec<(Position, usize)>,
    led_terms: Vec<Term>,
    /// Those from before the last restore.
    earlier_terms: Vec<Term>,
}

impl Ledger {
    pub(super) fn note_leader(&mut self, term: Term) -> Result<(), Stop> {
        let place = self.led_terms.binary_search(&term);
        ensure(place.is_err(), "a term has had two leaders")?;
        self.led_terms.insert(place.unwrap_err(), term);
        Ok(())
    }

    /// After a restore. No term may have a leader again.
    pub(super) fn taken_back_to(&self, earlier: &Self) -> Self {
        Self { led_terms: self.led_terms.clone(), earlier_terms: self.led_terms.clone(), ..earlier.clone() }
    }

    pub(super) fn is_abandoned(&self, entry: Position) -> bool {
        self.earlier_terms.contains(&entry.term) && !self.is_committed(entry)
    }

    /// Whether this log has all that is committed.
    pub(super) fn is_whole(&self, log: &Log) -> bool {
        let base = log.base();
        self.committed.last().is_none_or(|&(last, _)| log.holds(last))
            && (base.index == 0 || self.is_committed(base))
    }

    /// Whether all that this log has in memory, up to `index`, is committed.
    pub(super) fn is_of_this_history(&self, log: &Log, index: u64) -> bool {
        (log.base().index.max(1)..=index)
            .all(|index| log.position(index).is_some_and(|it| self.is_committed(it)))
    }

    /// Takes in all that a node could now tell anyone.
    pub(super) fn observe(ledger: &mut Arc<Self>, id: usize, node: &Node) -> Result<(), Stop> {
        let (replica, log) = (&node.replica, node.replica.log());
        Self::commit(ledger, log, replica.committed(), replica.term())?;
        let vouched = match replica.role() {
            Role::Leader if !replica.is_changing_seats() => {
                Some(node.disk.synced.last()).filter(|last| last.term == replica.term())
            }
            _ => replica.vouched().and_then(|index| log.position(index)),
        };
        let Some(vouched) = vouched.filter(|&vouched| !ledger.is_committed(vouched)) else { return Ok(()) };
        let peers = ledger.vouches.iter().filter(|&&(other, by)| other.term == vouched.term && by != id);
        if let Some(index) = peers.map(|(other, _)| other.index.min(vouched.index)).max() {
            Self::commit(ledger, log, index, vouched.term)?;
        }
        if !ledger.is_committed(vouched)
            && let Err(at) = ledger.vouches.binary_search(&(vouched, id))
        {
            let vouches = &mut Arc::make_mut(ledger).vouches;
            vouches.insert(at, (vouched, id));
            vouches.retain(|&(other, by)| by != id || other.term != vouched.term || other >= vouched);
        }
        Ok(())
    }

    /// `log` is said to be committed up to `index`.
    fn commit(ledger: &mut Arc<Self>, log: &Log, index: u64, term: Term) -> Result<(), Stop> {
        let base = log.base();
        ensure(base.index == 0 || ledger.is_committed(base), "a snapshot holds an uncommitted entry")?;
        for index in base.index + 1..=index {
            match (ledger.committed.get(index as usize - 1), log.position(index)) {
                (None, Some(entry)) => {
                    let ledger = Arc::make_mut(ledger);
                    ledger.committed.push((entry, term));
                    ledger.vouches.retain(|&(vouched, _)| vouched != entry);
                }
                (known, entry) => {
                    let same = known.zip(entry).is_some_and(|((known, _), entry)| *known == entry);
                    ensure(same, "a committed entry has changed")?;
                }
            }
        }
        Ok(())
    }

    pub(super) fn committed_count(&self) -> usize {
        self.committed.len()
    }

    pub(super) fn is_committed(&self, position: Position) -> bool {
        self.committed.get(position.index as usize - 1).is_some_and(|(entry, _)| *entry == position)
    }

    pub(super) fn check(&self, nodes: &[Arc<Node>], copies_needed: usize) -> Result<(), Stop> {
        for &(entry, term) in &self.committed {
            let index = entry.index;
            for replica in nodes.iter().map(|node| &node.replica) {
                let holds = index <= replica.log().base().index || replica.log().holds(entry);
                let must = replica.role() == Role::Leader && replica.term() >= term;
                ensure(holds || !must, "a leader lacks a committed entry")?;
            }
            let counts =
                |node: &&Arc<Node>| node.bad_disk || !node.has_learned && node.disk.synced.holds(entry);
            let copies = nodes.iter().filter(counts).count();
            ensure(copies >= copies_needed, "a committed entry would not survive one bad disk")?;
        }
        Ok(())
    }
}

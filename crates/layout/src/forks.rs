//! A cluster that goes back to release 0.6.0 leaves its later versions behind, in the nodes' copies.
//!
//! If 0.6.0 then agrees on further versions, two histories use the same numbers. The one that 0.6.0 made is the later,
//! whatever its numbers are. So a head records where its history left 0.6.0's, and the next upgrade carries on from
//! 0.6.0's newest version under a number that outranks all the abandoned ones. If 0.6.0 agreed on none, the nodes
//! first vote on whether they all went back.

use crate::{Head, NodeEntry, Version, past::Past};

/// Numbers go on from the next multiple of this, so that nodes whose copies lag behind choose the same ones.
const STRIDE: u32 = 1000;

impl Head {
    /// Notes that 0.6.0 made no version of this history from this number on, unless that is known already.
    pub(crate) fn note_upgrade(&mut self, number: u32) {
        if !self.is_upgraded() {
            self.remember(&Past::Upgraded);
            self.remember(&Past::UpgradedAt(number));
        }
    }

    /// Whether it is a later version than the first, and 0.6.0 did not make it.
    pub(crate) fn is_upgraded(&self) -> bool {
        self.remembers(&Past::Upgraded)
    }

    /// A history that leaves this version behind has higher numbers than this.
    pub fn end_of_history(&self) -> u32 {
        (self.number / STRIDE + 1).saturating_mul(STRIDE)
    }

    /// Whether 0.6.0 agreed on this after the cluster had left `other` behind.
    fn has_abandoned(&self, other: &Self) -> bool {
        !self.is_upgraded() && (2..=self.number).any(|number| other.remembers(&Past::UpgradedAt(number)))
    }
}

impl Version {
    /// This version under a higher number than `other`, if the cluster has abandoned that one for it.
    pub(crate) fn outranking(&self, other: &Self) -> Option<Self> {
        self.head().has_abandoned(other.head()).then(|| {
            self.edited(|head| {
                head.inherit_past(self.head());
                head.number = head.number.saturating_add(other.head().end_of_history());
            })
        })
    }

    /// The next version, which says the same as this one and outranks `abandoned`. If it `retires_added` nodes, those
    /// of the abandoned version are told to stop serving.
    pub(crate) fn replacing(&self, abandoned: &Self, retires_added: bool) -> Self {
        let mut head = Head::clone(self.head());
        let added = abandoned.head().nodes.iter().skip(head.nodes.len());
        let next = if retires_added && added.len() > 0 {
            head.nodes.extend(added.map(|it| NodeEntry {
                is_retired: true,
                stays_retired: true,
                ..it.clone()
            }));
            abandoned.saying(head, self)
        } else {
            self.clone()
        };
        next.after(self)
            .edited(|head| head.number = head.number.saturating_add(abandoned.head().end_of_history()))
    }
}

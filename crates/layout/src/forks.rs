//! A cluster that goes back to release 0.6.0 leaves its later versions behind, in the nodes' copies.
//!
//! If 0.6.0 then agrees on further versions, two histories use the same numbers. The one that 0.6.0 made is the later,
//! whatever its numbers are. So a head records where its history left 0.6.0's, and the next upgrade carries on from
//! 0.6.0's newest version under a number that outranks all the abandoned ones.

use crate::{Head, Version, past::Past};

/// Numbers go on from the next multiple of this, so that nodes whose copies lag behind choose the same ones.
const STRIDE: u32 = 1000;

impl Head {
    /// Notes that 0.6.0 made no version of this history from this number on, unless that is known already.
    pub(crate) fn note_upgrade(&mut self, number: u32) {
        if !self.remembers(&Past::Upgraded) {
            self.remember(&Past::Upgraded);
            self.remember(&Past::UpgradedAt(number));
        }
    }

    /// Whether 0.6.0 agreed on this after the cluster had left `other` behind.
    fn has_abandoned(&self, other: &Self) -> bool {
        !self.remembers(&Past::Upgraded)
            && (2..=self.number).any(|number| other.remembers(&Past::UpgradedAt(number)))
    }
}

impl Version {
    /// This version under a higher number than `other`, if the cluster has abandoned that one for it.
    pub(crate) fn outranking(&self, other: &Self) -> Option<Self> {
        let base = (other.head().number / STRIDE + 1).saturating_mul(STRIDE);
        self.head().has_abandoned(other.head()).then(|| {
            self.edited(|head| {
                head.inherit_past(self.head());
                head.number = head.number.saturating_add(base);
            })
        })
    }
}

//! Bulk for an actor's state. It changes a little in every turn, so a change that is applied to the wrong
//! version of the state, or undone by halves, shows in the checksum.

use serde::{Deserialize, Serialize};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

const MOST_BYTES: usize = 3_000;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Ballast {
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    checksum: Option<u64>,
}

impl Ballast {
    fn checksum(&self) -> Option<u64> {
        (!self.bytes.is_empty()).then(|| BuildHasherDefault::<DefaultHasher>::default().hash_one(&self.bytes))
    }

    pub(crate) fn is_damaged(&self) -> bool {
        self.checksum != self.checksum()
    }

    pub(crate) fn stir(&mut self) {
        if self.bytes.is_empty() || fastrand::u8(..20) == 0 {
            self.bytes.resize_with(fastrand::usize(1..MOST_BYTES), || fastrand::u8(..));
        }
        for _ in 0..fastrand::u8(1..4) {
            let at = fastrand::usize(..self.bytes.len());
            self.bytes[at] = fastrand::u8(..);
        }
        self.checksum = self.checksum();
    }
}

#[test]
fn one_wrong_byte_is_damage() {
    let mut ballast = Ballast::default();
    ballast.stir();
    assert!(!ballast.is_damaged());
    ballast.bytes[0] ^= 1;
    assert!(ballast.is_damaged());
}

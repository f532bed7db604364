//! The tables that came after state version 3. In a snapshot each follows the older ones behind its tag, so
//! one that an earlier release did not write is simply empty.

use serde::Serialize;

use super::{
    State, Unreadable,
    digest::{self, Digest},
    journal::Journaled,
};
use crate::{Blob, codec};

/// A tag is part of the disk format, and is never reused.
macro_rules! added {
    ($($(#[$doc:meta])* $tag:literal => $name:ident: $table:ty,)*) => {
        #[derive(Clone, Debug, Default)]
        pub(crate) struct Added {
            $($(#[$doc])* pub $name: $table,)*
        }

        impl Journaled for Added {
            fn undo(&mut self, _index: u64) {
                $(self.$name.undo(_index);)*
            }

            fn commit(&mut self, _index: u64) {
                $(self.$name.commit(_index);)*
            }
        }

        impl Added {
            fn tagged(&self) -> impl Serialize {
                ((), $(($tag as u32, &self.$name),)*)
            }

            pub(super) fn digests(&self) -> Vec<(&'static str, Digest)> {
                vec![$((stringify!($name), digest::of(&self.$name)),)*]
            }

            /// Gives the bytes after the table.
            fn read<'a>(&mut self, tag: u32, _bytes: &'a [u8]) -> Result<&'a [u8], Unreadable> {
                $(if tag == $tag {
                    let rest;
                    (self.$name, rest) = postcard::take_from_bytes(_bytes)?;
                    return Ok(rest);
                })*
                Err(Unreadable(format!("the snapshot has a table with the unknown tag {tag}")))
            }
        }
    };
}

added! {
    1 => outages: super::Table<(), super::Outages>,
    20 => timer_terms: super::journal::Table<super::TimerId, super::TimerTerms>,
    21 => alarms: super::journal::Table<u64, super::alarms::OwedAlarm>,
    22 => guards: super::journal::Table<super::guards::Guarded, super::guards::Guard>,
    /// Each with the entry that put it here.
    40 => gateways: super::Table<crate::EndpointId, (u64, super::Gateway)>,
    41 => commands: super::Windows<crate::brake::Line, super::Issued>,
    /// The lines with commands that their gateway lacks or has not reported on, and the last that it is known to have.
    42 => open_lines: super::Table<crate::brake::Line, u64>,
    /// When each actor's latest turn for a declared stop ended.
    43 => stopped: super::Table<u32, crate::Moment>,
}

impl State {
    pub(crate) fn encode(&self) -> Blob {
        codec::exactly(&(self, self.added.tagged()))
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, Unreadable> {
        let (mut state, mut rest): (Self, _) = postcard::take_from_bytes(bytes)?;
        while !rest.is_empty() {
            let (tag, bytes) = postcard::take_from_bytes(rest)?;
            rest = state.added.read(tag, bytes)?;
        }
        Ok(state)
    }
}

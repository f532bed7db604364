//! What a version remembers of earlier ones.

use serde::Serialize;
use tidegate_link::Digest;

use crate::Head;

/// Heads are stored with digests of these, so variants may only be appended. Earlier releases used the nameless ones.
#[derive(Serialize)]
#[expect(dead_code)]
pub(crate) enum Past<'a> {
    /// An earlier version had this [intent](Head::intent).
    Intent(Digest),
    Unused1,
    Unused2,
    /// These two rules files are a command's first step, and the second is to follow.
    Halfway(&'a [Digest]),
    Unused4,
    Unused5,
    Unused6,
    Unused7,
    /// The file with this [mark](crate::Seen) has said the same in every version.
    AsFounded(u64),
}

impl Head {
    pub(crate) fn remembers(&self, past: &Past<'_>) -> bool {
        self.past.contains(&Digest::of(past))
    }

    pub(crate) fn remember(&mut self, past: &Past<'_>) {
        self.past.insert(Digest::of(past));
    }

    pub(crate) fn inherit_past(&mut self, parent: &Self) {
        self.past.extend(&parent.past);
        if self.intent() != parent.intent() {
            self.remember(&Past::Intent(parent.intent()));
        }
        if self.rules != parent.rules {
            self.past.remove(&Digest::of(&Past::Halfway(&parent.rules)));
        }
        for (old, new) in parent.marks().into_iter().zip(self.marks()) {
            self.past.remove(&Digest::of(&Past::AsFounded(old)));
            if old == new && parent.is_as_founded(old) {
                self.remember(&Past::AsFounded(old));
            }
        }
    }

    /// Of one of its own marks.
    pub(crate) fn is_as_founded(&self, mark: u64) -> bool {
        self.parent.is_none() || self.remembers(&Past::AsFounded(mark))
    }

    /// Whether an earlier version said what these files do, but for their addresses and MTU.
    pub fn has_replaced(&self, files: &Self) -> bool {
        self.remembers(&Past::Intent(files.intent()))
    }

    /// Whether a command has begun to replace the rules, and the nodes are to finish that if it does not.
    pub fn is_halfway(&self) -> bool {
        self.remembers(&Past::Halfway(&self.rules))
    }
}

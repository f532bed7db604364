//! Rules whose scope is a dynamic set.
//!
//! An actor's place in a set is in the same log as its turns, so the leader that runs a turn knows which
//! rules hold for it, after any fault. A rule on one actor remembers the history of everyone who may join,
//! and so judges a newcomer on all of it. A rule across actors sees only what happens to members.

use std::fmt::Debug;

use super::{Form, Key, Role, Rule};
use tidegate_base::{ClientId, SetId};

/// What an actor is to a set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tie {
    /// From when it takes the set's broadcasts, which is before its join is confirmed.
    Member,
    Former,
    Stranger,
}

/// Where a shard's actors stand, and who its clients are.
pub trait Ties: Debug {
    /// `None` for an actor that has never joined or left this set.
    fn tie(&self, slot: u32, set: SetId) -> Option<Tie>;

    /// The name of the key that a client connected with.
    fn key_name(&self, _: ClientId) -> Option<&str> {
        None
    }
}

/// As if every actor were in every set that it may join.
#[derive(Debug)]
pub(super) struct Everywhere;

impl Ties for Everywhere {
    fn tie(&self, _: u32, _: SetId) -> Option<Tie> {
        Some(Tie::Member)
    }
}

/// What a matching message does to a rule, given its target's tie.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reach {
    /// The rule holds for it.
    Binds,
    /// The rule only remembers it.
    Notes,
}

impl Rule {
    pub(super) fn reach(&self, role: Role, tie: Tie) -> Option<Reach> {
        match (&self.form, role, tie) {
            (_, _, Tie::Member) => Some(Reach::Binds),
            // It can free no place but its own, which would otherwise stay taken for good.
            (Form::Interlock { paired_by: Key::Target, .. }, Role::Ends, Tie::Former) if self.is_shared() => {
                Some(Reach::Binds)
            }
            _ if self.is_shared() => None,
            (Form::Terms(_), ..) | (Form::Demand { .. }, Role::Starts, _) => None,
            _ => Some(Reach::Notes),
        }
    }
}

//! A restore founds the cluster again, so the versions of a layout form a tree, in which numbers repeat.
//!
//! `restore` writes its identity into the version that it gives a node, and each later version inherits that.
//!
//! # Why it is safe
//!
//! Versions are ordered by their [`Line`] before their number. Whatever a late node has kept is from an earlier restore,
//! or is one that `restore` wrote, so it is below every version that the restored nodes have agreed on. A trial of a
//! backup is a later restore than its original's, and no node takes a version from a later restore than its own.

use serde::{Deserialize, Serialize};
use tidegate_link::{Digest, RestoreId};

use crate::{Head, Version};

/// Where a version stands in that tree. The newer of two is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Line {
    pub restore: RestoreId,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Stage {
    /// `restore` took it from the cluster of this earlier restore. Other hosts may have been given others.
    Inherited(RestoreId),
    Agreed,
}

/// The restores and losses that a version has come through. Heads without any have the bytes of 0.8.0.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Forks {
    /// Oldest first, each with the number of the version that it inherited.
    restores: Vec<(RestoreId, u32)>,
    /// No version has been agreed since the last.
    is_inherited: bool,
    /// The number of each version after which lost nodes were given up. They may have agreed on the following numbers.
    losses: Vec<u32>,
}

impl Line {
    pub fn is_inherited(self) -> bool {
        self.stage != Stage::Agreed
    }

    /// For [`Edition::line`](tidegate_proto::Edition::line).
    pub(crate) fn brief(self) -> u64 {
        self.restore.number.saturating_mul(2).saturating_sub(self.is_inherited().into())
    }
}

impl Head {
    pub fn line(&self) -> Line {
        let mut restores = self.forks.restores.iter().rev().map(|fork| fork.0);
        let [restore, before] = [(); 2].map(|()| restores.next().unwrap_or_default());
        Line {
            restore,
            stage: if self.forks.is_inherited { Stage::Inherited(before) } else { Stage::Agreed },
        }
    }

    /// For [`Edition::branch`](tidegate_proto::Edition::branch). That of a cluster's first version takes one byte.
    pub(crate) fn branch(&self) -> u32 {
        let is_first = self.forks == Forks::default() && self.full_stop == 0;
        if is_first { 1 } else { Digest::of(&(&self.forks, self.full_stop)).brief() as u32 | 2 }
    }

    /// For the version that the nodes are to agree on after `parent`.
    pub(crate) fn inherit_forks(&mut self, parent: &Self) {
        self.forks = Forks { is_inherited: false, ..parent.forks.clone() };
    }

    /// For the version that gives up lost nodes after `parent`.
    pub(crate) fn note_loss(&mut self, parent: &Self) {
        self.forks.losses.push(parent.number);
    }

    /// Whether it is `earlier`, or has come from that by changes, losses and restores.
    pub(crate) fn descends_from(&self, earlier: &Self) -> bool {
        let mut own = self.forks.restores.iter();
        let later_losses = self.forks.losses.strip_prefix(&earlier.forks.losses[..]);
        later_losses.is_some_and(|later| later.iter().all(|&parent| parent >= earlier.number))
            && earlier.forks.restores.iter().all(|fork| own.next().is_some_and(|it| it.0 == fork.0))
            && own.next().map_or(self.number, |fork| fork.1) >= earlier.number
    }
}

impl Version {
    /// What this restore makes of it. One that `is_changed` gets the next number, and so outranks one that is not.
    pub(crate) fn inherited_by(&self, restore: RestoreId, is_changed: bool) -> Self {
        self.edited(|head| {
            head.forks.restores.push((restore, head.number));
            head.forks.is_inherited = true;
            head.number = head.number.saturating_add(is_changed.into());
        })
    }

    /// Back in the line that agreed on it. So a restore after which nothing was agreed leaves no fork.
    pub(crate) fn disinherited(&self) -> Self {
        self.edited(|head| {
            if std::mem::take(&mut head.forks.is_inherited) {
                head.number = head.forks.restores.pop().map_or(head.number, |fork| fork.1);
            }
        })
    }
}

//! What a gateway knows of one actor's line of safety commands.

use std::collections::VecDeque;

use super::{CommandId, Commands};
use crate::{Blob, Kind, Moment, NodeId, Term, sets::sent_before};

/// A replica that is further behind than this, and warns of its last command, costs one needless "go safe".
const NAMES_MAX: usize = 1024;
/// Each of three replicas repeats only its latest warning.
const WARNINGS_MAX: usize = 8;

pub(super) type Said = (Kind, Blob);

/// How another actor's command stands to the commands of a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(super) enum Precedence {
    /// Its turn surely began after all of theirs had ended.
    Later,
    /// All that may be later say the same as it does, as at a zone's stop, so their order does not matter.
    Same,
    Overtaken,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Progress {
    /// The latest that it has received, in order.
    received: VecDeque<CommandId>,
    /// When the turn of the last one ended that it has received, or that was before its time.
    ended: Option<Moment>,
    /// What that one said, unless the machine was told to go safe instead.
    said: Option<Said>,
    /// By then the turns had ended of all earlier ones that may have said something else.
    differed: Option<Moment>,
    /// The latest that it has gone safe for without receiving them.
    warnings: VecDeque<CommandId>,
    /// The highest number among those, and a time by which their turns had ended.
    warned: Option<(u64, Moment)>,
    /// One replica has synced the commands below this number.
    voucher: Option<(Term, NodeId, u64)>,
}

impl Progress {
    pub(super) fn last(&self) -> Option<CommandId> {
        self.received.back().copied()
    }

    pub(super) fn received(&self) -> u64 {
        self.last().map_or(0, |last| last.number)
    }

    /// The command that it received under this number, if it did and still knows.
    pub(super) fn under(&self, number: u64) -> Option<CommandId> {
        self.received.binary_search_by_key(&number, |it| it.number).ok().map(|at| self.received[at])
    }

    /// The numbers of the next attachment have nothing to do with these.
    pub(super) fn forget_numbers(&mut self) {
        self.received.clear();
        self.voucher = None;
    }

    /// The line's last command, whose turn ended then, was for an earlier gateway.
    pub(super) fn note_welcome(&mut self, ended: Moment) {
        (self.ended, self.said) = (Some(ended), None);
    }

    pub(super) fn note_command(&mut self, id: CommandId, ended: Moment, said: Said, follows_lost: bool) {
        if follows_lost {
            self.differed = Some(ended);
        } else if self.said.as_ref() != Some(&said) {
            self.differed = self.ended;
        }
        (self.ended, self.said) = (Some(ended), Some(said));
        push_bounded(&mut self.received, id, NAMES_MAX);
    }

    pub(super) fn note_gone_safe(&mut self) {
        self.said = None;
    }

    /// True if the machine has yet to go safe for this command, whose turn had ended by then.
    pub(super) fn note_warning(&mut self, id: CommandId, ended: Moment) -> bool {
        if self.under(id.number) == Some(id) || self.warnings.contains(&id) {
            return false;
        }
        push_bounded(&mut self.warnings, id, WARNINGS_MAX);
        let (number, at) = self.warned.unwrap_or((id.number, ended));
        self.warned = Some((number.max(id.number), if at.lower < ended.lower { ended } else { at }));
        true
    }

    /// Notes a voucher. Gives the number below which this word's commands are known to be committed.
    pub(super) fn committed_until(&mut self, node: NodeId, word: &Commands) -> u64 {
        let end = word.first + word.commands.len() as u64;
        let Some(term) = word.vouched else { return end };
        match self.voucher.replace((term, node, end)) {
            Some((same, other, also)) if same == term && other != node => end.min(also),
            _ => word.first,
        }
    }

    /// Whether it has gone safe for a command with a higher number than this, which may be from after that time. If
    /// that command was overruled, later turns use the numbers below it again.
    pub(super) fn is_warned_after(&self, number: u64, time: Moment, now: Moment) -> bool {
        self.warned.is_some_and(|(warned, at)| number < warned && sent_before(time, at, now))
    }

    /// For another actor's command, whose turn began no earlier than `began`. An ordinary one is never the same.
    pub(super) fn precedence(&self, said: Option<&Said>, began: Moment, now: Moment) -> Precedence {
        let may_follow = |ended: Option<Moment>| ended.is_some_and(|ended| sent_before(began, ended, now));
        if self.is_warned_after(0, began, now) {
            Precedence::Overtaken
        } else if !may_follow(self.ended) {
            Precedence::Later
        } else if said.is_some() && said == self.said.as_ref() && !may_follow(self.differed) {
            Precedence::Same
        } else {
            Precedence::Overtaken
        }
    }
}

fn push_bounded(ids: &mut VecDeque<CommandId>, id: CommandId, most: usize) {
    if ids.len() == most {
        ids.pop_front();
    }
    ids.push_back(id);
}

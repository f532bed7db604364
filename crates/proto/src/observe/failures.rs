//! Every failure is counted, and the latest few of each sort are kept whole.

use std::{borrow::Cow, cmp::Reverse, collections::VecDeque};

use serde::{Deserialize, Serialize};

use crate::{
    ActorType, Address, Cluster, Instant, Kind, Priority, Reason, SetId, ShardId, Span, codec,
    permits::Permit,
};

/// For each priority, fate and reason, and again for commands and replies, so that a flood pushes out no other sort.
const KEPT_MAX: usize = 16;
/// An answer ends with the failure that passes this size.
const ANSWER_BYTES: usize = 6 << 10;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum Fate {
    Refused,
    Missed,
    /// A safety message that ran in time, but was on two nodes only after its deadline.
    Late,
    /// The actor that sent it had no outcome in time.
    Unconfirmed,
}

/// One message that failed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failure {
    /// Where that was decided.
    pub shard: ShardId,
    pub priority: Priority,
    pub fate: Fate,
    pub reason: Option<Reason>,
    /// `None` if the message itself never arrived.
    pub route: Option<Route>,
    /// What its payload calls its kind. No program lists the kind of a command that only gateways take.
    pub kind_name: Option<Box<str>>,
    /// `None` if it was not decided at its target.
    pub trace: Option<Trace>,
    /// A resume that was not surely sent after the latest stop. It was right to miss it, and no stop has failed.
    pub is_stale_resume: bool,
    /// A gateway sent it for a stop that has been counted already. Only the node needs it.
    #[serde(skip)]
    pub is_default_stop: bool,
    /// It was a command or a reply, and the client that it was for decided it.
    pub is_at_client: bool,
    /// Whether its target was in each set that it had ever joined or left. Only the node needs it.
    #[serde(skip)]
    pub memberships: Vec<(SetId, bool)>,
    /// How many of its sort it stands for, itself included.
    pub count: u64,
    /// How long before the answer that was.
    pub ago: Span,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Route {
    pub from: Address,
    pub to: Address,
    pub actor_type: Option<ActorType>,
    pub kind: Kind,
    pub deadline: Span,
    pub release: Span,
}

/// Where its time went. Times count from the send, and are the most that the clocks allow.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Trace {
    /// By how much the times may be overstated.
    pub doubt: Span,
    /// When this leader took office. Negative if that was before the send.
    pub led_from: Span,
    /// `None` if it was refused, accepted by an earlier leader, or accepted too long ago.
    pub accepted: Option<Span>,
    /// When its turn started and ended.
    pub ran: Option<(Span, Span)>,
    pub decided: Span,
    /// When the decision was on two nodes.
    pub committed: Span,
    pub hold: Option<Hold>,
    /// The time planned for its handler: the declared budget, or what it has been taking if that is more.
    pub cost: Span,
    /// The messages that were waiting at the shard, and the time booked for those of its workers.
    pub backlog: u64,
    pub booked: Span,
}

/// What stood in a message's way when it was decided.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Hold {
    /// Its priority may book this many thousandths of the workers' time.
    WorkerShare(i64),
    /// Its priority may fill this many bytes.
    MemoryShare(u64),
    /// It could run, but the workers had earlier deadlines.
    Worker,
    /// An earlier message of its sender.
    Predecessor,
    Release,
    Rule,
    /// Its actor was in another turn, or waited for a group's verdict.
    Actor,
    Handler,
    Group,
    /// A replica's disk was short of room or behind, or a replica had to catch up.
    Log,
    /// The node was short of processor time.
    Processor,
    /// The node's packets were queueing on its link.
    Link,
}

/// Which failures to give. `None` allows all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Filter {
    /// As sender or as target.
    pub party: Option<Address>,
    pub kind: Option<Kind>,
    pub priority: Option<Priority>,
    /// A [`Failure::reason_name`].
    pub reason: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FailureCount {
    pub priority: Priority,
    pub fate: Fate,
    /// A [`Failure::reason_name`].
    pub reason: Cow<'static, str>,
    pub count: u64,
}

type Sort = (Priority, Fate, &'static str);

impl FailureCount {
    /// A broadcast to a dynamic set also goes to those who may have joined it. Its sender is not told of
    /// those who have not, and nothing has failed.
    pub fn is_harmless(&self) -> bool {
        self.reason == <&str>::from(Reason::NotAMember)
    }
}

impl Failure {
    /// One of a fixed few words, with nothing of the user's in it.
    pub fn reason_name(&self) -> &'static str {
        self.reason.as_ref().map_or("none", Into::into)
    }

    pub(crate) fn sort(&self) -> Sort {
        (self.priority, self.fate, self.reason_name())
    }

    fn passes(&self, filter: &Filter) -> bool {
        let route = self.route.as_ref();
        filter.party.is_none_or(|party| route.is_some_and(|route| [route.from, route.to].contains(&party)))
            && filter.kind.is_none_or(|kind| route.is_some_and(|route| route.kind == kind))
            && filter.priority.is_none_or(|priority| priority == self.priority)
            && filter.reason.as_ref().is_none_or(|reason| reason == self.reason_name())
    }

    /// A reason can quote a message's key or a handler's error.
    fn is_open_to(&self, permit: &Permit, cluster: &Cluster) -> bool {
        let was_in = |to, set| match self.memberships.iter().find(|(of, _)| *of == set) {
            Some(&(_, was_in)) => was_in,
            None => cluster.dynamic_sets.get(&set).is_some_and(|spec| spec.is_founder(to)),
        };
        permit.grant.operator
            || matches!(self.route, Some(Route { to: Address::Actor(to), actor_type: Some(actor_type), kind, .. })
                if permit.may_send(self.priority, kind, to, actor_type, |set| was_in(to, set)))
    }

    /// An aborted group's reason is that of the member which failed, and the key may have no right to that one.
    fn as_shown_to(&self, permit: &Permit) -> Self {
        let mut shown = self.clone();
        if let Some(Reason::GroupAborted { member, why }) = &mut shown.reason
            && !permit.grant.operator
            && member.map(Address::Actor) != self.route.map(|route| route.to)
        {
            withhold_text(why);
        }
        shown
    }
}

fn withhold_text(reason: &mut Reason) {
    match reason {
        Reason::HandlerFailed(text) | Reason::Constraint { waited_for: text, .. } => {
            *text = "(not shown to this key)".into();
        }
        Reason::GroupAborted { why, .. } => withhold_text(why),
        _ => {}
    }
}

#[derive(Debug)]
struct Tally {
    sort: Sort,
    count: u64,
    kept: VecDeque<(Instant, Failure)>,
}

#[derive(Debug, Default)]
pub(crate) struct Failures {
    tallies: Vec<Tally>,
    /// The sort of the latest failed stop that is yet to be reported as a trouble.
    failed_stop: Option<Sort>,
    /// They are in the tallies too.
    pub stale_resumes: u64,
    /// So are these further failures of stops that have been counted.
    pub repeats: u64,
}

impl Failures {
    pub(crate) fn record(&mut self, now: Instant, failure: Failure) {
        let sort = failure.sort();
        // A safety turn's reply that nobody takes is no failed stop, and alerts go by the counts of that priority.
        let is_counted = !(failure.is_at_client && failure.priority == Priority::Safety);
        if failure.is_stale_resume {
            // They are taken off the failed stops, among which no ordinary resume is.
            self.stale_resumes += if failure.priority == Priority::Safety { failure.count } else { 0 };
        } else if is_counted
            && failure.priority == Priority::Safety
            && failure.reason != Some(Reason::NotAMember)
        {
            self.failed_stop = Some(sort);
        }
        let at = self.tallies.iter().position(|tally| tally.sort == sort).unwrap_or_else(|| {
            self.tallies.push(Tally { sort, count: 0, kept: VecDeque::new() });
            self.tallies.len() - 1
        });
        let tally = &mut self.tallies[at];
        tally.count += if is_counted { failure.count } else { 0 };
        let mut alike =
            tally.kept.iter().enumerate().filter(|(_, (_, it))| it.is_at_client == failure.is_at_client);
        if let Some((oldest, _)) = alike.nth_back(KEPT_MAX - 1) {
            tally.kept.remove(oldest);
        }
        tally.kept.push_back((now, failure));
    }

    pub(crate) fn take_failed_stop(&mut self) -> Option<(Fate, &'static str)> {
        self.failed_stop.take().map(|(_, fate, reason)| (fate, reason))
    }

    pub(crate) fn counts(&self) -> Vec<FailureCount> {
        let count = |&Tally { sort: (priority, fate, reason), count, .. }: &Tally| FailureCount {
            priority,
            fate,
            reason: reason.into(),
            count,
        };
        self.tallies.iter().map(count).collect()
    }

    /// If not all fit, each sort gives its newest in turn.
    pub(crate) fn latest(
        &self,
        now: Instant,
        filter: &Filter,
        permit: &Permit,
        cluster: &Cluster,
    ) -> Vec<Failure> {
        let wanted = |(_, failure): &&(Instant, Failure)| {
            failure.passes(filter) && failure.is_open_to(permit, cluster)
        };
        let mut found: Vec<_> = self
            .tallies
            .iter()
            .flat_map(|tally| tally.kept.iter().rev().filter(wanted).enumerate())
            .collect();
        found.sort_unstable_by_key(|(turn, (at, _))| (*turn, Reverse(*at)));
        let mut encoded = Vec::new();
        let fitting = found.into_iter().map_while(|(_, (at, failure))| {
            let has_room = encoded.len() < ANSWER_BYTES;
            codec::append(failure, &mut encoded);
            has_room.then(|| Failure { ago: now - *at, ..failure.as_shown_to(permit) })
        });
        let mut answer: Vec<_> = fitting.collect();
        answer.sort_by_key(|failure| failure.ago);
        answer
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn missed(priority: Priority, reason: Reason) -> Failure {
        Failure {
            shard: ShardId(0),
            priority,
            fate: Fate::Missed,
            reason: Some(reason),
            route: None,
            kind_name: None,
            trace: None,
            is_stale_resume: false,
            is_default_stop: false,
            is_at_client: false,
            memberships: Vec::new(),
            count: 1,
            ago: Span::ZERO,
        }
    }

    #[test]
    fn an_ordinary_resume_hides_no_failed_stop() {
        let mut failures = Failures::default();
        for priority in [Priority::Control, Priority::Safety] {
            failures.record(
                Instant(0),
                Failure { is_stale_resume: true, ..missed(priority, Reason::Superseded) },
            );
        }
        assert_eq!(failures.stale_resumes, 1);
    }

    #[test]
    fn missed_replies_push_out_no_failed_stop() {
        let mut failures = Failures::default();
        for number in 0..KEPT_MAX * 3 {
            let failure = Failure { is_at_client: number > 0, ..missed(Priority::Safety, Reason::Expired) };
            failures.record(Instant(0), failure);
        }
        let kept = &failures.tallies[0].kept;
        assert_eq!((kept[0].1.is_at_client, kept.len()), (false, KEPT_MAX + 1));
    }
}

//! Records takeovers and outages in the [history](crate::history), so that it can say why work was late.
//!
//! Nothing can be committed during an outage, so whoever leads at its end records it. Every replica therefore keeps the
//! time at which it last saw the shard serve. A leader that was only cut off or paused may take that for an outage, but
//! its record counts only if no other node has led meanwhile.

use super::Shard;
use crate::{
    Instant, Moment, NodeId, Span,
    history::{Happened, Ring},
    host::Host,
    leader::recorder::{self, SafetyRation},
    observe::TakeoverCause,
    state::{Op, Outages},
};

/// A takeover is over by then.
const OUTAGE_MIN: Span = Span::secs(1);

#[derive(Clone, Copy, Debug)]
struct Sighting {
    leader: NodeId,
    heard_at: Instant,
    committed: u64,
    /// When the leader last committed an entry, or had none waiting.
    served_at: Instant,
}

#[derive(Debug, Default)]
pub(super) struct Interruptions {
    /// `None` until this run of the node has known a leader.
    last: Option<Sighting>,
    ration: SafetyRation,
    /// The uncommitted entry that records an outage. On a very slow disk the wait for that must not make another.
    awaited_record: Option<u64>,
}

impl Interruptions {
    /// The leader has committed so much of a log that ends at `tip`. Gives the length of the wait that this ends.
    #[inline]
    pub(super) fn note_leader(&mut self, now: Instant, leader: NodeId, committed: u64, tip: u64) -> Span {
        let (before, has_advanced) =
            self.last.map_or((now, true), |it| (it.served_at, committed > it.committed));
        let served_at = if has_advanced || committed == tip { now.max(before) } else { before };
        self.last = Some(Sighting { leader, heard_at: now, committed, served_at });
        served_at - before
    }

    fn outage_record(&mut self, host: &Host, what: &Happened) -> Op {
        recorder::of_interruption(host, self.ration.ring(host.net.now()), what)
    }
}

impl Shard {
    /// The records for the first entry of a term that begins at `moment`.
    pub(super) fn records_of_succession(
        &mut self,
        host: &Host,
        (moment, outages): (Moment, Option<Outages>),
        cause: Option<TakeoverCause>,
    ) -> Vec<Op> {
        let (now, to, logged) = (host.net.now(), host.id(), self.state.time());
        let own = Sighting { leader: to, heard_at: now, committed: self.replica.committed(), served_at: now };
        let is_time_lost = outages.is_some_and(|it| it.time_lost == Some(logged));
        let since_last_entry = (!is_time_lost).then(|| moment.since(logged).most);
        let Some(last) = self.interruptions.last.replace(own) else {
            let restart =
                (self.replica.log().last().index > 0).then_some(Happened::Restart { since_last_entry });
            return restart.iter().map(|it| self.interruptions.outage_record(host, it)).collect();
        };
        // The others may have served on while this replica was cut off.
        let unheard_entry = since_last_entry.filter(|&age| age < now - last.heard_at);
        let lasted = unheard_entry.unwrap_or(now - last.served_at);
        let outage = (lasted >= OUTAGE_MIN).then_some(Happened::Outage { lasted });
        let takeover = cause.map(|cause| Happened::Takeover { from: last.leader, to, cause, lasted });
        let outage = outage.map(|it| self.interruptions.outage_record(host, &it));
        outage
            .into_iter()
            .chain(takeover.map(|it| recorder::of_interruption(host, Ring::Other, &it)))
            .collect()
    }

    /// Records an outage that its leader has outlasted. Call it in each step of a leader.
    #[inline]
    pub(super) fn note_service(&mut self, host: &mut Host) {
        let (committed, tip) = (self.replica.committed(), self.replica.log().last().index);
        let lasted = self.interruptions.note_leader(host.net.now(), host.id(), committed, tip);
        if lasted >= OUTAGE_MIN && self.interruptions.awaited_record != Some(committed) {
            let record = self.interruptions.outage_record(host, &Happened::Outage { lasted });
            if let Some((router, ref mut cx)) = self.lead(host) {
                router.record_now(cx, record);
            }
            self.interruptions.awaited_record = Some(self.replica.log().last().index);
        } else {
            self.interruptions.awaited_record.take_if(|index| *index <= committed);
        }
    }
}

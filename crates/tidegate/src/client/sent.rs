//! Tickets that can be awaited.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use async_io::Timer;
use futures_lite::{FutureExt, future::block_on};
use rustc_hash::FxHashSet;
use tidegate_proto::{ActorId, Address, Instant, Lane, Outcome, Ticket};

use super::Connection;
use crate::{Report, tally::Ledger};

/// One send's reports so far, and whoever waits for more.
pub(super) struct Progress {
    known: Mutex<Known>,
    changed: event_listener::Event,
}

struct Known {
    ledger: Ledger,
    last_words: Option<Box<LastWords>>,
    brakes: Option<Box<Brakes>>,
}

/// Whose gateways are known by its deadline to have been handed a safety send's trip.
struct Brakes {
    handed: FxHashSet<Address>,
    deadline: std::time::Instant,
    /// When the latest of those became known.
    last: Option<std::time::Instant>,
}

/// Reports that a connection left behind as it ended. They become true at the send's deadline.
struct LastWords {
    due: Instant,
    /// The same time, on the clock of timers.
    wake: std::time::Instant,
    reports: Vec<Report>,
}

impl Progress {
    pub(super) fn new(ledger: Ledger) -> Arc<Self> {
        Arc::new(Self {
            known: Mutex::new(Known { ledger, last_words: None, brakes: None }),
            changed: event_listener::Event::new(),
        })
    }

    /// Returns whether the send has settled.
    pub(super) fn record(&self, now: Instant, report: Report) -> bool {
        let mut known = self.known();
        let advanced = known.ledger.record(now, report);
        let settled = known.ledger.all_settled();
        drop(known);
        if advanced {
            self.wake();
        }
        settled
    }

    /// Has the report recorded at `due` by whoever waits, once they are [woken](Self::wake).
    pub(super) fn record_later(&self, now: Instant, due: Instant, report: Report) {
        let wake = std::time::Instant::now() + (due.max(now) - now).to_duration();
        let mut known = self.known();
        let words =
            known.last_words.get_or_insert_with(|| Box::new(LastWords { due, wake, reports: Vec::new() }));
        words.reports.push(report);
    }

    /// For a safety send, with this much time left.
    pub(super) fn expect_brakes(&self, within: Duration) {
        let deadline = std::time::Instant::now() + within;
        self.known().brakes = Some(Box::new(Brakes { handed: FxHashSet::default(), deadline, last: None }));
    }

    pub(super) fn record_brake(&self, actor: ActorId) {
        let Known { ledger, brakes, .. } = &mut *self.known();
        // Later word would change the answer for whoever asks late.
        if let Some(brakes) = brakes
            && std::time::Instant::now() < brakes.deadline
            && brakes.handed.insert(Address::Actor(actor))
        {
            brakes.last = Some(std::time::Instant::now());
            if ledger.is_covered_by(&brakes.handed) {
                self.wake();
            }
        }
    }

    async fn not_braked(&self) -> Vec<Address> {
        loop {
            let (changed, deadline) = {
                let Known { ledger, brakes, .. } = &*self.known();
                match brakes {
                    Some(brakes) if ledger.is_covered_by(&brakes.handed) => return Vec::new(),
                    Some(brakes) if std::time::Instant::now() < brakes.deadline => {
                        (self.changed.listen(), brakes.deadline)
                    }
                    _ => break,
                }
            };
            changed.or(async { _ = Timer::at(deadline).await }).await;
        }
        // Only the outcomes say who was a member.
        let reports = self.reports_once(Ledger::all_reported).await;
        let known = self.known();
        let is_braked = |to: &Address| known.brakes.as_ref().is_some_and(|brakes| brakes.handed.contains(to));
        reports.iter().map(|report| report.to).filter(|to| !is_braked(to)).collect()
    }

    pub(super) fn wake(&self) {
        self.changed.notify(usize::MAX);
    }

    pub(super) async fn first_words(&self) -> Vec<Report> {
        self.reports_once(Ledger::all_heard).await
    }

    async fn reports_once(&self, ready: fn(&Ledger) -> bool) -> Vec<Report> {
        loop {
            let (changed, wake) = {
                let Known { ledger, last_words, .. } = &mut *self.known();
                if let Some(words) = last_words.take_if(|words| words.wake <= std::time::Instant::now()) {
                    words.reports.into_iter().for_each(|report| _ = ledger.record(words.due, report));
                }
                if ready(ledger) {
                    return ledger.reports();
                }
                (self.changed.listen(), last_words.as_ref().map(|words| words.wake))
            };
            match wake {
                Some(wake) => changed.or(async { _ = Timer::at(wake).await }).await,
                None => changed.await,
            }
        }
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("a ledger does not panic")
    }
}

/// A broadcast on its way. Dropping it does not cancel it.
pub struct Broadcast {
    pub(super) ticket: Ticket,
    pub(super) progress: Arc<Progress>,
    /// The reports come only while the connection lives.
    pub(super) connection: Arc<Connection>,
}

impl Broadcast {
    /// Names this send among the client's.
    pub fn ticket(&self) -> Ticket {
        self.ticket
    }

    async fn await_reports(&self, ready: fn(&Ledger) -> bool) -> Vec<Report> {
        let (handle, is_ready) = (&self.connection.handle, ready(&self.progress.known().ledger));
        if !is_ready
            && !handle.is_forked()
            && handle.with(Lane::Lazy, |_, client, _| client.note_awaited(self.ticket))
        {
            handle.wake(Lane::Prompt);
        }
        self.progress.reports_once(ready).await
    }

    /// The first word on every recipient, or a later one: `Accepted`, or what stands in its place.
    pub async fn acceptances(&self) -> Vec<Report> {
        self.await_reports(Ledger::all_heard).await
    }

    /// An outcome for every recipient, by the deadline plus the report bound.
    pub async fn outcomes(&self) -> Vec<Report> {
        self.await_reports(Ledger::all_reported).await
    }

    /// Like [`outcomes`](Self::outcomes), but waits for each `Unconfirmed` to settle.
    pub async fn settled(&self) -> Vec<Report> {
        self.await_reports(Ledger::all_settled).await
    }

    /// Waits until every recipient's gateway has been handed this stop as a trip, and gives the recipients of which
    /// that is not known by the deadline. That is all of them, unless the rules file declares the trip.
    pub async fn not_braked(&self) -> Vec<Address> {
        self.progress.not_braked().await
    }

    /// When the latest gateway was known to have braked.
    #[cfg(feature = "cli")]
    pub(crate) fn last_braked(&self) -> Option<std::time::Instant> {
        self.progress.known().brakes.as_ref()?.last
    }

    /// Blocks for [`not_braked`](Self::not_braked).
    pub fn blocking_not_braked(&self) -> Vec<Address> {
        block_on(self.not_braked())
    }

    /// Blocks for [`acceptances`](Self::acceptances).
    pub fn blocking_acceptances(&self) -> Vec<Report> {
        block_on(self.acceptances())
    }

    /// Blocks for [`outcomes`](Self::outcomes).
    pub fn blocking_outcomes(&self) -> Vec<Report> {
        block_on(self.outcomes())
    }

    /// Blocks for [`settled`](Self::settled).
    pub fn blocking_settled(&self) -> Vec<Report> {
        block_on(self.settled())
    }
}

/// A message or a group on its way. Dropping it does not cancel it.
pub struct Sent(pub(super) Broadcast);

/// Gives a list of one report wherever a [`Sent`] gives one.
impl From<Sent> for Broadcast {
    fn from(sent: Sent) -> Self {
        sent.0
    }
}

impl Sent {
    /// Names this send among the client's.
    pub fn ticket(&self) -> Ticket {
        self.0.ticket
    }

    /// Succeeds once time is reserved for it and it is on two disks; or gives the report that says
    /// otherwise, if that is there first.
    pub async fn accepted(&self) -> Result<(), Report> {
        let report = self.0.acceptances().await.remove(0);
        if matches!(report.outcome, Outcome::Accepted | Outcome::Delivered(_)) { Ok(()) } else { Err(report) }
    }

    /// `Delivered`, `Refused`, `Missed` or `Unconfirmed`, by the deadline plus the report bound.
    pub async fn outcome(&self) -> Report {
        self.0.outcomes().await.remove(0)
    }

    /// Like [`outcome`](Self::outcome), but waits for `Unconfirmed` to settle.
    pub async fn settled(&self) -> Report {
        self.0.settled().await.remove(0)
    }

    /// Whether the recipient's gateway is known by the deadline to have been handed this stop as a trip.
    pub async fn braked(&self) -> bool {
        self.0.not_braked().await.is_empty()
    }

    /// Blocks for [`braked`](Self::braked).
    pub fn blocking_braked(&self) -> bool {
        block_on(self.braked())
    }

    /// Blocks for [`accepted`](Self::accepted).
    #[expect(clippy::result_large_err, reason = "moving a report costs nothing beside the wait for it")]
    pub fn blocking_accepted(&self) -> Result<(), Report> {
        block_on(self.accepted())
    }

    /// Blocks for [`outcome`](Self::outcome).
    pub fn blocking_outcome(&self) -> Report {
        block_on(self.outcome())
    }

    /// Blocks for [`settled`](Self::settled).
    pub fn blocking_settled(&self) -> Report {
        block_on(self.settled())
    }
}

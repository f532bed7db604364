//! The side of a shard that keeps the cells of rules across actors.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    Action, GroupPlace, Loan, Permitted, Present, RENEW, REPEAT, RuleMessage, Serial, ToClaimant, ToOwner,
};
use crate::engine::{
    CellKey, Cells, ClosingTurn, Decided, Forgotten, Form, Gate, Role, Rule, RuleId, Rules, Stale, Timing,
    Touch, date_opening, edit_dates::without_overtaken_openings, openings::FormerCells,
};
use tidegate_base::{ActorId, LowerTime, Moment, Reason, ShardId, Span, Term, UpperTime};

/// A message with less time left than this would only abort the group that it was put in.
const MARGIN: Span = Span::millis(2);

/// The claims of one queue that a step judges, and the silent claims that a sweep forgets.
const SLICE: usize = 256;
/// Many claims are renewed in turns, so each that waits lets the others be silent this much longer.
const TURN: Span = Span::micros(500);
/// A new leader hears every claim that waits within this, if its shard has a leader.
const RENEWALS_WITHIN: Span = Span(RENEW.0 * 3);
/// Tickets begin after this.
const FRONT: u64 = 0;

/// The logged passes that are out.
pub(crate) type Loans = FxHashMap<Serial, Box<Loan>>;

/// Whether a claim of this shard must wait although its cells are free, and what it is to be told meanwhile.
type Bar<'a> = dyn Fn(ShardId, &[Touch]) -> Option<Option<Reason>> + 'a;

/// What an owner has in its log, and the rules that it keeps.
#[derive(Clone, Copy)]
pub struct Kept<'a> {
    pub rules: &'a Rules,
    pub cells: &'a Cells,
    pub loans: &'a Loans,
    /// Of the loans, by pass.
    pub pairs: &'a FxHashMap<Serial, u64>,
    pub permitted: &'a Permitted,
    pub forgotten: Forgotten,
    pub former: &'a FormerCells,
}

/// One leadership's queues. Claimants renew their places, so none of this is logged.
pub struct Owner {
    serial: Serial,
    waiters: FxHashMap<Serial, Waiter>,
    queues: FxHashMap<CellKey, Queue>,
    tickets: u64,
    /// When each leadership last made or renewed a claim.
    claimants: FxHashMap<(ShardId, Term), UpperTime>,
    /// The cells that a pass is out for, and the claims that have one.
    lent: FxHashSet<CellKey>,
    borrowers: FxHashSet<Serial>,
    /// Cells whose queues may be able to move, and the first ticket in each that is still to be judged.
    stirred: BTreeMap<CellKey, u64>,
    /// Until then, a claim that an earlier leader knew may still be on its way.
    has_heard_all: LowerTime,
    has_served: bool,
}

struct Queue {
    /// By ticket.
    claims: BTreeMap<u64, Serial>,
    /// When time alone may open the gate for one that has been judged.
    retry: LowerTime,
}

struct Waiter {
    ticket: u64,
    /// Orders the members of groups. Unlike its ticket, it is the same under a new leader.
    arrived: UpperTime,
    actor: ActorId,
    touches: Vec<Touch>,
    deadline: UpperTime,
    stale_at: UpperTime,
    decided: Decided,
    heard: UpperTime,
    /// What it was told, to say again if it asks again.
    held: Option<Reason>,
    place: Option<GroupPlace>,
}

fn tell(shard: ShardId, word: ToClaimant) -> Action {
    Action::Say(shard, RuleMessage::ToClaimant(word))
}

impl Loan {
    pub fn borrower(&self) -> ShardId {
        self.claim.shard
    }

    pub fn cells(&self) -> impl Iterator<Item = &CellKey> {
        cells_of(&self.touches)
    }

    /// The same loan once one of its rules has a new id.
    pub fn renamed(&self, old: RuleId, new: RuleId) -> Self {
        let mut loan = self.clone();
        loan.touches.iter_mut().filter(|it| it.cell.rule == old).for_each(|it| it.cell.rule = new);
        loan.touches.sort();
        loan
    }

    fn offer(&self, pass: Serial) -> Action {
        let word = ToClaimant::Pass { claim: self.claim, pass, until: self.until };
        Action::Vouch(self.claim.shard, RuleMessage::ToClaimant(word))
    }

    /// Offers the pass, unless commands have to be withdrawn first.
    fn advance(
        &self,
        pass: Serial,
        kept: Kept<'_>,
        now: Moment,
        say: fn(ShardId, RuleMessage) -> Action,
    ) -> Vec<Action> {
        let recalls = self.recalls(pass, kept, now);
        if recalls.is_empty() {
            return vec![self.offer(pass)];
        }
        recalls.into_iter().map(|(shard, recall)| say(shard, RuleMessage::Recall(recall))).collect()
    }

    /// The turn's times on the owner's timeline. It lay between the loan and now.
    fn timing(&self, theirs: Timing, Present { ours, theirs: now }: Present, cells: &Cells) -> Timing {
        let since_end = now.since(theirs.ended).least.max(Span::ZERO);
        // Across a full stop, the two shards' clocks may both have lost the time.
        let started = match Some(self.since.upper) <= cells.stopped_at() {
            true => self.since.upper,
            false => ours.before(now.since(theirs.started)).upper.max(self.since.upper),
        };
        Timing {
            sent: ours.before(now.since(theirs.sent)),
            started: Moment { upper: started, lower: self.since.lower },
            ended: Moment {
                upper: (ours.upper - since_end).min(self.until),
                lower: (ours.lower - since_end).max(self.since.lower),
            },
        }
    }
}

impl Owner {
    pub fn new(shard: ShardId, term: Term) -> Self {
        Self {
            serial: Serial { shard, term, number: 0 },
            waiters: FxHashMap::default(),
            queues: FxHashMap::default(),
            tickets: FRONT,
            claimants: FxHashMap::default(),
            lent: FxHashSet::default(),
            borrowers: FxHashSet::default(),
            stirred: BTreeMap::new(),
            has_heard_all: LowerTime::LONG_AGO,
            has_served: false,
        }
    }

    pub fn resume(&mut self, loans: &Loans, now: LowerTime) {
        self.has_heard_all = now + RENEWALS_WITHIN;
        self.borrowers.extend(loans.values().map(|loan| loan.claim));
    }

    /// The rules have changed, so any queue may be able to move.
    pub fn stir(&mut self) {
        self.stirred.extend(self.queues.keys().map(|cell| (cell.clone(), FRONT)));
    }

    fn note(&mut self, loan: &Loan) {
        self.lent.extend(cells_of(&loan.touches).cloned());
        self.borrowers.insert(loan.claim);
    }

    pub fn is_empty(&self) -> bool {
        self.waiters.is_empty() && self.borrowers.is_empty()
    }

    /// Whether [`serve`](Self::serve) has more to do.
    pub fn is_stirred(&self) -> bool {
        !self.stirred.is_empty()
    }

    pub fn hear(&mut self, word: ToOwner, kept: Kept<'_>, present: Present, out: &mut Vec<Action>) {
        let Kept { rules, cells, loans, .. } = kept;
        if let ToOwner::PassClaim { claim, .. } = word {
            self.claimants.insert((claim.shard, claim.term), present.ours.upper);
        }
        match word {
            ToOwner::PassClaim { claim, .. } if self.borrowers.contains(&claim) => {}
            ToOwner::PassClaim { claim, actor, touches, deadline, stale_at, waited, decided } => {
                let (heard, arrived) = (present.ours.upper, present.ours.upper - waited);
                if let Some(waiter) = self.waiters.get_mut(&claim) {
                    waiter.heard = heard;
                    // A takeover may have held up the first copy.
                    if present.ours.lower < self.has_heard_all {
                        waiter.arrived = arrived.min(waiter.arrived);
                    }
                    let place = waiter.place.map(|place| ToClaimant::Join { claim, place });
                    let held = waiter.held.clone().map(|reason| ToClaimant::Held { claim, reason });
                    return out
                        .push(tell(claim.shard, place.or(held).unwrap_or(ToClaimant::Queued { claim })));
                }
                self.tickets += 1;
                let ticket = self.tickets;
                for cell in cells_of(&touches) {
                    let empty = Queue { claims: BTreeMap::new(), retry: LowerTime::NEVER };
                    self.queues.entry(cell.clone()).or_insert(empty).claims.insert(ticket, claim);
                    // It changes nothing for those ahead.
                    self.stirred.entry(cell.clone()).or_insert(ticket);
                }
                let [deadline, stale_at] = [deadline, stale_at].map(|it| present.limit(it));
                let decided = Decided { earliest: present.limit(decided.earliest), ..*decided };
                self.waiters.insert(
                    claim,
                    Waiter {
                        ticket,
                        arrived,
                        actor,
                        touches,
                        deadline,
                        stale_at,
                        decided,
                        heard,
                        held: None,
                        place: None,
                    },
                );
            }
            // Its pass will come back unused, so it need not wait for a recall.
            ToOwner::Withdraw { claim } if self.borrowers.contains(&claim) => {
                out.extend(loans.iter().find(|(_, it)| it.claim == claim).map(|(&pass, it)| it.offer(pass)));
            }
            ToOwner::Withdraw { claim } => drop(self.remove(claim)),
            ToOwner::Recalled { recall, from } => {
                let cleared = recall.note_answer(from, kept, present.ours, out);
                out.extend(cleared.map(|(pass, loan)| loan.offer(pass)));
            }
            ToOwner::Return { pass, from, used, commands_last } => {
                if let Some(loan) = loans.get(&pass) {
                    if commands_last > Span::ZERO {
                        loan.note_commands(commands_last, kept, present.ours, out);
                    }
                    self.borrowers.remove(&loan.claim);
                    let (pair, mut changes) = (kept.pairs.get(&pass).copied(), Vec::new());
                    if let Some(theirs) = used {
                        let (timing, started) = (loan.timing(theirs, present, cells), theirs.started.upper);
                        let is_old = pass.term < self.serial.term;
                        let heeded = is_old
                            .then(|| without_overtaken_openings(cells, &loan.touches, loan.since.upper));
                        let touches = heeded.as_ref().unwrap_or(&loan.touches);
                        changes = rules.record(cells, touches, &timing, is_old);
                        let turn =
                            ClosingTurn { shard: from, started, ended: timing.ended, is_safety: false };
                        rules.add_dates(cells, touches, (turn, pair), LowerTime::LONG_AGO, &mut changes);
                        let opened = rules.may_open(cells, touches, present.ours);
                        changes.extend(opened.map(|cell| date_opening(cell, timing.ended)));
                    }
                    out.push(Action::TakeBack(pass, used.map(|_| from), changes));
                    for cell in cells_of(&loan.touches) {
                        self.lent.remove(cell);
                        self.stirred.insert(cell.clone(), FRONT);
                    }
                }
                if used.is_some() {
                    // A later leader may have lent it. If this one can still commit, a restore has undone that term.
                    out.extend((pass.term > self.serial.term).then_some(Action::RecordNothing));
                    out.push(Action::Vouch(from, RuleMessage::ToClaimant(ToClaimant::Returned { pass })));
                }
            }
        }
    }

    fn remove(&mut self, claim: Serial) -> Option<Waiter> {
        let waiter = self.waiters.remove(&claim)?;
        for cell in cells_of(&waiter.touches) {
            let Some(queue) = self.queues.get_mut(cell) else { continue };
            queue.claims.remove(&waiter.ticket);
            if queue.claims.is_empty() {
                self.queues.remove(cell);
            }
        }
        Some(waiter)
    }

    /// Moves the queues that can move, each by a slice. Every earlier action must have been applied to `cells`.
    pub fn serve(&mut self, kept: Kept<'_>, bar: &Bar<'_>, now: Moment, out: &mut Vec<Action>) {
        if !std::mem::replace(&mut self.has_served, true) {
            // Only now do the inherited loans have the ids of this leader's rules.
            self.lent.extend(kept.loans.values().flat_map(|loan| loan.cells()).cloned());
        }
        let mut stirred: Vec<_> = std::mem::take(&mut self.stirred).into_iter().collect();
        // A claim that has waited for several cells goes before a newcomer to one of them.
        stirred.sort_by_key(|&(_, from)| from);
        for (cell, mut from) in stirred {
            let Some(queue) = self.queues.get_mut(&cell) else { continue };
            if from == FRONT || queue.retry <= now.lower {
                (from, queue.retry) = (FRONT, LowerTime::NEVER);
            }
            let mut unjudged = queue.claims.range(from..);
            let slice: Vec<_> = unjudged.by_ref().take(SLICE).map(|(_, &claim)| claim).collect();
            let next = unjudged.next().map(|(&ticket, _)| ticket);
            match kept.rules.rule(cell.rule) {
                Some(rule) if matches!(rule.form, Form::Atomic { .. }) => {
                    let waits = self.awaits_renewals(rule, &cell, now);
                    while !waits && self.gather(rule, &cell, now, out) {}
                    let retry = if waits { self.has_heard_all } else { LowerTime::NEVER };
                    let reason = rule.reason(&cell.key);
                    slice.into_iter().for_each(|claim| self.hold(claim, retry, &reason, out));
                }
                // The return of the pass stirs it again.
                _ if self.lent.contains(&cell) => continue,
                _ => _ = slice.into_iter().any(|claim| self.lend(claim, kept, bar, now, out)),
            }
            self.stirred.extend(next.map(|ticket| (cell, ticket)));
        }
    }

    fn lend(
        &mut self,
        claim: Serial,
        kept: Kept<'_>,
        bar: &Bar<'_>,
        now: Moment,
        out: &mut Vec<Action>,
    ) -> bool {
        let free = |waiter: &&Waiter| !cells_of(&waiter.touches).any(|cell| self.lent.contains(cell));
        let Some(waiter) = self.waiters.get(&claim).filter(free) else { return false };
        // This owner's file lacks the member's rule, or has another version. With a pass it would run alone.
        if matches!(waiter.touches[0].role, Role::Member(_)) {
            return false;
        }
        if let Some(reason) = bar(claim.shard, &waiter.touches) {
            reason.into_iter().for_each(|reason| self.hold(claim, LowerTime::NEVER, &reason, out));
            return false;
        }
        let (dates, pair) = ((kept.cells, kept.forgotten), waiter.decided.pair);
        if let Some(stale) = kept.rules.staleness(dates, &waiter.touches, &waiter.decided, now) {
            self.remove(claim);
            let word = match stale {
                Stale::Closed => ToClaimant::Stale { claim },
                Stale::Forgotten(rule) => ToClaimant::Forgotten { claim, rule },
            };
            out.push(tell(claim.shard, word));
            return false;
        }
        let gate = match kept.rules.opened_since(dates, kept.former, &waiter.touches, waiter.stale_at, now) {
            Some(reason) => Gate::Closed { retry: LowerTime::NEVER, reason },
            None => kept.rules.judge(kept.cells, &waiter.touches, now),
        };
        let until = match gate {
            Gate::Open { until } => until,
            Gate::Closed { retry, reason } => {
                self.hold(claim, retry, &reason, out);
                return false;
            }
        };
        let (pass, loan) =
            (self.serial.next(), Loan { claim, touches: waiter.touches.clone(), since: now, until });
        self.remove(claim);
        self.note(&loan);
        let next = loan.advance(pass, kept, now, Action::Say);
        out.push(Action::Lend(pass, Box::new(loan), pair));
        out.extend(next);
        true
    }

    fn hold(&mut self, claim: Serial, retry: LowerTime, reason: &Reason, out: &mut Vec<Action>) {
        let Some(waiter) = self.waiters.get_mut(&claim).filter(|waiter| waiter.place.is_none()) else {
            return;
        };
        for cell in cells_of(&waiter.touches) {
            if let Some(queue) = self.queues.get_mut(cell) {
                queue.retry = queue.retry.min(retry);
            }
        }
        if waiter.held.as_ref() != Some(reason) {
            waiter.held = Some(reason.clone());
            out.push(tell(claim.shard, ToClaimant::Held { claim, reason: reason.clone() }));
        }
    }

    /// Whether an older member may be yet to come, and all that are here have the time to wait for it.
    fn awaits_renewals(&self, rule: &Rule, cell: &CellKey, now: Moment) -> bool {
        let Form::Atomic { within, .. } = rule.form else { return false };
        let can_wait = |claim| {
            now.upper + (self.has_heard_all - now.lower) + RENEW + within <= self.waiters[claim].deadline
        };
        now.lower < self.has_heard_all && self.queues[cell].claims.values().all(can_wait)
    }

    /// Forms one group, if every place can be filled. A claim that has gone stale can only abort it.
    fn gather(&mut self, rule: &Rule, cell: &CellKey, now: Moment, out: &mut Vec<Action>) -> bool {
        let Form::Atomic { within, ordered } = rule.form else { return false };
        let (size, queue) = (rule.patterns.len(), &self.queues[cell].claims);
        if queue.len() < size {
            return false;
        }
        let (mut places, mut actors, mut until) =
            (vec![None; size], FxHashSet::default(), now.upper + within);
        let mut waiters: Vec<_> = queue.values().map(|claim| (*claim, &self.waiters[claim])).collect();
        waiters.sort_by_key(|(_, waiter)| waiter.arrived);
        for (claim, waiter) in waiters {
            let fits =
                |&place: &usize| places[place].is_none() && waiter.touches[0].role == rule.patterns[place].0;
            let able = waiter.place.is_none()
                && now.upper + MARGIN < waiter.deadline
                && !actors.contains(&waiter.actor);
            if let Some(place) = (0..size).find(fits).filter(|_| able) {
                places[place] = Some(claim);
                actors.insert(waiter.actor);
                until = until.min(waiter.deadline);
            }
        }
        let Some(claims) = places.into_iter().collect::<Option<Vec<Serial>>>() else { return false };
        let group = self.serial.next();
        for (index, &claim) in claims.iter().enumerate() {
            let next = claims.get(index + 1).filter(|_| ordered).map(|next| next.shard);
            let place = GroupPlace {
                group,
                formed: now,
                window: until - now.upper,
                index: index as u16,
                size: size as u16,
                ordered,
                next,
            };
            self.waiters.entry(claim).and_modify(|waiter| waiter.place = Some(place));
            out.push(tell(claim.shard, ToClaimant::Join { claim, place }));
        }
        true
    }

    /// Forgets claims that are not renewed, and says again what may have been lost.
    pub fn sweep(&mut self, kept: Kept<'_>, now: Moment, out: &mut Vec<Action>) {
        self.claimants.retain(|_, heard| now.upper <= *heard + RENEW * 3);
        let patience = RENEW * 3 + TURN * self.waiters.len() as i64;
        let silent = self.waiters.iter().filter(|(claim, waiter)| {
            waiter.heard + patience < now.upper || !self.claimants.contains_key(&(claim.shard, claim.term))
        });
        for claim in silent.map(|(&claim, _)| claim).take(SLICE).collect::<Vec<_>>() {
            self.remove(claim);
        }
        let due = self.queues.iter().filter(|(_, queue)| queue.retry <= now.lower);
        self.stirred.extend(due.map(|(cell, _)| (cell.clone(), FRONT)));
        let overdue = kept.loans.iter().filter(|(_, loan)| loan.since.upper + REPEAT <= now.upper);
        out.extend(overdue.flat_map(|(&pass, loan)| loan.advance(pass, kept, now, Action::Insist)));
    }
}

/// Each once, since touches are sorted.
fn cells_of(touches: &[Touch]) -> impl Iterator<Item = &CellKey> {
    touches.chunk_by(|a, b| a.cell == b.cell).map(|touches| &touches[0].cell)
}

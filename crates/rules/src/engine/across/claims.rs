//! The side of a shard whose messages need passes.

use std::collections::{BTreeSet, VecDeque};

use rustc_hash::FxHashMap;

use super::{Action, Present, RENEW, REPEAT, RuleMessage, Serial, ToClaimant, ToOwner};
use crate::engine::{Decided, Role, RuleId, Stale, Timing, Touch};
use tidegate_base::{ActorId, Moment, ShardId, Span, Term, UpperTime};

/// A claim holds passes no longer than this while it waits for another owner, which may be cut off.
const HOARD_MAX: Span = Span::millis(250);

/// The claims for one key that a sweep repeats. The others wait their turn.
const REPEATS_MAX: usize = 64;

/// The logged uses of passes that their owners have not yet confirmed.
pub(crate) type Uses = FxHashMap<Serial, Box<Timing>>;

/// One leadership's claims, by the number of their message.
pub struct Claims {
    serial: Serial,
    claims: FxHashMap<u64, PassClaim>,
    messages: FxHashMap<Serial, u64>,
    /// The cells of the passes that it has used, until their owners confirm that.
    spent: FxHashMap<Serial, Vec<u64>>,
    /// Claims that are due to be repeated, by cell. Those that have had no answer do not wait behind renewals.
    due: FxHashMap<(ShardId, u64, bool), VecDeque<Serial>>,
}

struct PassClaim {
    id: Serial,
    actor: ActorId,
    deadline: UpperTime,
    stale_at: UpperTime,
    arrived: UpperTime,
    decided: Decided,
    /// In the order of their shards. Passes are taken in this order, so claims cannot wait in a circle.
    owners: Vec<(ShardId, Vec<Touch>)>,
    passes: Vec<Serial>,
    /// An owner whose gate was closed. Its pass only tells that it is worth starting again, since
    /// holding others meanwhile could block the very message that would open it.
    watching: Option<usize>,
    /// When it was made or its last pass came, and the earliest of their limits.
    since: UpperTime,
    until: UpperTime,
    /// Never, while it waits its turn.
    repeat_at: UpperTime,
    /// Whether the owner has been heard since it was last asked.
    answered: bool,
    /// It is a member's that has been withdrawn. It stays, since its owner may have gathered it meanwhile.
    is_set_aside: bool,
}

pub enum PassState {
    /// It has no claim, or one whose passes have expired.
    Unclaimed,
    Waiting,
    Passed {
        until: UpperTime,
    },
}

impl PassClaim {
    fn asking(&self) -> Option<&(ShardId, Vec<Touch>)> {
        self.owners.get(self.watching.unwrap_or(self.passes.len())).filter(|_| !self.is_set_aside)
    }

    fn is_members(&self) -> bool {
        self.owners.iter().flat_map(|it| &it.1).all(|touch| matches!(touch.role, Role::Member(_)))
    }

    fn ask(&mut self, now: UpperTime, out: &mut Vec<Action>) {
        self.repeat_at = now + REPEAT;
        if let Some((owner, touches)) = self.asking().cloned() {
            let Self { id, actor, deadline, stale_at, arrived, decided, .. } = *self;
            let waited = (now - arrived).max(Span::ZERO);
            let word = ToOwner::PassClaim {
                claim: id,
                actor,
                touches,
                deadline,
                stale_at,
                waited,
                decided: Box::new(decided),
            };
            let action = if std::mem::take(&mut self.answered) { Action::Say } else { Action::Insist };
            out.push(action(owner, RuleMessage::ToOwner(word)));
        }
    }

    fn give_up(&mut self, out: &mut Vec<Action>) {
        if let Some(&(owner, _)) = self.asking() {
            out.push(Action::Say(owner, RuleMessage::ToOwner(ToOwner::Withdraw { claim: self.id })));
        }
        out.extend(self.passes.drain(..).map(|pass| Action::Return(pass, None, None)));
    }
}

impl Claims {
    pub fn new(shard: ShardId, term: Term) -> Self {
        Self {
            serial: Serial { shard, term, number: 0 },
            claims: FxHashMap::default(),
            messages: FxHashMap::default(),
            spent: FxHashMap::default(),
            due: FxHashMap::default(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.claims.is_empty()
    }

    /// Starts a claim. `touches` are sorted.
    pub fn open(
        &mut self,
        message: u64,
        (actor, decided): (ActorId, Decided),
        [arrived, stale_at, deadline]: [UpperTime; 3],
        touches: &[Touch],
        now: UpperTime,
        out: &mut Vec<Action>,
    ) {
        let by_owner = touches.chunk_by(|a, b| a.cell.shard == b.cell.shard);
        let owners = by_owner.map(|touches| (touches[0].cell.shard, touches.to_vec())).collect();
        let (id, passes, until) = (self.serial.next(), Vec::new(), UpperTime::NEVER);
        let mut claim = PassClaim {
            id,
            actor,
            deadline,
            stale_at,
            arrived,
            decided,
            owners,
            passes,
            watching: None,
            since: now,
            until,
            repeat_at: now,
            answered: true,
            is_set_aside: false,
        };
        claim.ask(now, out);
        self.messages.insert(id, message);
        self.claims.insert(message, claim);
    }

    pub fn standing(&self, message: u64, now: UpperTime) -> PassState {
        match self.claims.get(&message) {
            Some(claim) if claim.asking().is_some() => PassState::Waiting,
            Some(claim) if now < claim.until && !claim.is_set_aside => {
                PassState::Passed { until: claim.until }
            }
            _ => PassState::Unclaimed,
        }
    }

    /// Whether the message has a claim, and for just these.
    pub fn is_for(&self, message: u64, touches: &[Touch]) -> bool {
        let claim = self.claims.get(&message);
        claim.is_some_and(|claim| claim.owners.iter().flat_map(|(_, touches)| touches).eq(touches))
    }

    /// The messages that still wait for a pass, and whose claims touch this rule.
    pub fn under(&self, rule: RuleId) -> Vec<u64> {
        let touches =
            |claim: &PassClaim| claim.owners.iter().flat_map(|it| &it.1).any(|it| it.rule() == rule);
        self.claims
            .iter()
            .filter(|(_, claim)| claim.asking().is_some() && touches(claim))
            .map(|(&message, _)| message)
            .collect()
    }

    /// The messages that have had all their passes for a while.
    pub fn idle(&self, now: UpperTime) -> Vec<u64> {
        let idle = self.claims.iter().filter(|(_, claim)| {
            claim.asking().is_none() && !claim.is_set_aside && claim.since + REPEAT <= now
        });
        idle.map(|(&message, _)| message).collect()
    }

    /// The message will not run on its present claim, if it has one.
    pub fn close(&mut self, message: u64, out: &mut Vec<Action>) {
        if let Some(mut claim) = self.take(message) {
            claim.give_up(out);
        }
    }

    /// The messages that wait to be gathered.
    pub fn members(&self) -> Vec<u64> {
        let waiting = self.claims.iter().filter(|(_, claim)| claim.asking().is_some() && claim.is_members());
        waiting.map(|(&message, _)| message).collect()
    }

    /// The message cannot run for now, so its owners must not count on it.
    pub fn set_aside(&mut self, message: u64, out: &mut Vec<Action>) {
        let Some(claim) = self.claims.get_mut(&message).filter(|claim| claim.is_members()) else {
            return self.close(message, out);
        };
        claim.give_up(out);
        claim.is_set_aside = true;
    }

    /// When a member arrived that has been set aside. Its next claim keeps that place.
    pub fn arrived(&self, message: u64) -> Option<UpperTime> {
        self.claims.get(&message).filter(|claim| claim.is_set_aside).map(|claim| claim.arrived)
    }

    /// The message's turn is being logged.
    pub fn spend(&mut self, message: u64, timing: Timing, out: &mut Vec<Action>) {
        let Some(claim) = self.take(message) else { return };
        for pass in claim.passes {
            let touches = claim.owners.iter().filter(|(owner, _)| *owner == pass.shard).flat_map(|it| &it.1);
            let rules = BTreeSet::from_iter(touches.clone().map(Touch::rule));
            out.push(Action::Count(pass, rules.into_iter().collect()));
            self.spent.insert(pass, touches.map(|touch| touch.cell.fingerprint()).collect());
            out.extend([Action::Use(pass, Some(timing)), self.give_back(pass, Some(timing))]);
        }
    }

    fn give_back(&self, pass: Serial, used: Option<Timing>) -> Action {
        Action::Return(pass, used, self.spent.get(&pass).cloned())
    }

    fn take(&mut self, message: u64) -> Option<PassClaim> {
        self.claims.remove(&message).inspect(|claim| _ = self.messages.remove(&claim.id))
    }

    pub fn hear(&mut self, word: ToClaimant, uses: &Uses, present: Present, out: &mut Vec<Action>) {
        let (now, term) = (present.ours.upper, self.serial.term);
        match word {
            ToClaimant::Queued { claim } => {
                if let Some((_, claim)) = self.find(claim) {
                    (claim.answered, claim.repeat_at) = (true, now + RENEW);
                }
            }
            ToClaimant::Held { claim, reason } => {
                let Some((message, claim)) = self.find(claim).filter(|it| !it.1.is_set_aside) else { return };
                (claim.answered, claim.repeat_at) = (true, now + RENEW);
                out.push(Action::Held(message, reason));
                if !claim.passes.is_empty() && claim.asking().is_some() {
                    let closed = claim.passes.len();
                    self.restart(message, Some(closed), now, out);
                }
            }
            ToClaimant::Pass { claim: id, pass, until } => {
                match self.find(id).filter(|it| !it.1.is_set_aside) {
                    Some((_, claim)) if claim.passes.contains(&pass) => {}
                    Some((message, claim)) => {
                        claim.passes.push(pass);
                        claim.answered = true;
                        (claim.since, claim.until) = (now, claim.until.min(present.limit(until)));
                        if claim.watching.is_some() {
                            self.restart(message, None, now, out);
                        } else if claim.asking().is_some() {
                            claim.ask(now, out);
                        } else {
                            out.push(Action::Wake(message));
                        }
                    }
                    None => {
                        // A later leader may have made the claim. If this one can still commit, a restore has undone that term.
                        out.extend((id.term > term).then_some(Action::RecordNothing));
                        out.push(self.give_back(pass, uses.get(&pass).map(|timing| **timing)));
                    }
                }
            }
            ToClaimant::Stale { claim } => self.end_stale(claim, Stale::Closed, out),
            ToClaimant::Forgotten { claim, rule } => self.end_stale(claim, Stale::Forgotten(rule), out),
            ToClaimant::Returned { pass } if uses.contains_key(&pass) => {
                self.spent.remove(&pass);
                out.push(Action::Use(pass, None));
            }
            ToClaimant::Returned { .. } => {}
            ToClaimant::Join { claim, mut place } => {
                let Some((message, &mut PassClaim { since, .. })) = self.find(claim) else { return };
                self.take(message);
                place.formed = present.ours.before(present.theirs.since(place.formed));
                // A cold link leaves much doubt about its age, but the group cannot be older than this claim.
                place.formed.upper = place.formed.upper.max(since);
                out.push(Action::Join(message, place));
            }
        }
    }

    fn end_stale(&mut self, claim: Serial, stale: Stale, out: &mut Vec<Action>) {
        let Some((message, _)) = self.find(claim) else { return };
        self.close(message, out);
        out.push(Action::Stale(message, stale));
    }

    fn find(&mut self, id: Serial) -> Option<(u64, &mut PassClaim)> {
        let message = *self.messages.get(&id)?;
        Some((message, self.claims.get_mut(&message)?))
    }

    /// Takes a new name, so that no copy of a pass that was given back can be taken for a new one.
    fn restart(&mut self, message: u64, watching: Option<usize>, now: UpperTime, out: &mut Vec<Action>) {
        let Some(mut claim) = self.take(message) else { return };
        claim.give_up(out);
        (claim.id, claim.watching, claim.until) = (self.serial.next(), watching, UpperTime::NEVER);
        claim.ask(now, out);
        self.messages.insert(claim.id, message);
        self.claims.insert(message, claim);
    }

    fn repeat_claims(&mut self, now: UpperTime, out: &mut Vec<Action>) {
        for claim in self.claims.values_mut().filter(|claim| claim.repeat_at <= now) {
            let Some((owner, touches)) = claim.asking() else { continue };
            let line = (*owner, touches[0].cell.fingerprint(), claim.answered);
            self.due.entry(line).or_default().push_back(claim.id);
            claim.repeat_at = UpperTime::NEVER;
        }
        self.due.retain(|_, line| {
            let mut left = REPEATS_MAX;
            while left > 0
                && let Some(id) = line.pop_front()
            {
                let claim = self.messages.get(&id).and_then(|message| self.claims.get_mut(message));
                if let Some(claim) = claim.filter(|claim| claim.repeat_at == UpperTime::NEVER) {
                    claim.ask(now, out);
                    left -= 1;
                }
            }
            !line.is_empty()
        });
    }

    /// Says again what may have been lost.
    pub fn sweep(&mut self, uses: &Uses, now: Moment, out: &mut Vec<Action>) {
        let hoards = |claim: &PassClaim| {
            !claim.passes.is_empty() && claim.asking().is_some() && claim.since + HOARD_MAX < now.upper
        };
        let hoarding = self
            .claims
            .iter()
            .filter(|(_, claim)| hoards(claim))
            .map(|(&message, claim)| (message, claim.passes.len()));
        for (message, lower) in hoarding.collect::<Vec<_>>() {
            self.restart(message, Some(lower), now.upper, out);
        }
        self.repeat_claims(now.upper, out);
        let unconfirmed = uses.iter().filter(|(_, timing)| timing.ended.upper + REPEAT <= now.upper);
        out.extend(unconfirmed.map(|(&pass, timing)| self.give_back(pass, Some(**timing))));
    }
}

//! A gateway's tie to one shard of one endpoint: how far it has got, and what it says to the replicas, and when.

use smallvec::SmallVec;

use super::{fallbacks::FallbackCalls, succession::Succession, touch::Touch};
use crate::{
    ClientId, Instant, NodeId, ShardId, Span,
    brake::{AttachmentEpoch, Departure, FromGateway, gate::Gate},
    group::scatter,
    net::Net,
    timeouts::GATEWAY_SILENT_AFTER,
    wire::gateway::{Bars, Intake, Unheard},
};

/// In a round a gateway asks each replica, on the safety lane, whether it still counts. That keeps firewalls open and
/// clock bounds narrow, finds a node that has restarted, and makes up for lost word of a successor.
pub(super) const ROUND_EVERY: Span = Span::secs(1);
pub(super) const ASK_AGAIN_AFTER: Span = Span::millis(100);
/// A gateway that leaves says so this many times, unless it is answered.
const LEAVES_MAX: u32 = 10;

/// One shard's view of one attachment, as far as the gateway knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    Asking { attempt: u32, replaces: Option<AttachmentEpoch> },
    Attached(AttachmentEpoch),
    Leaving { tries: u32 },
}

/// The attempts of this client that a shard may have logged as attachments. It outlasts each of them.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Attempts {
    /// What ends them all.
    pub departure: Departure,
    /// The shard has yet to answer that they have ended.
    pub may_stand: bool,
    /// One ended in a crash, which the shard may not know yet. It is told as an open trip.
    pub has_crashed: bool,
}

#[derive(Debug)]
pub(super) struct GatewayConnection {
    pub stage: Stage,
    pub attempts: Attempts,
    /// Ends the attempts before this one. Without it the shard would take them for a crash, which costs a resume.
    earlier: Departure,
    /// The replicas that owe an answer to its word.
    pub silent: SmallVec<[NodeId; 3]>,
    /// Those that left the round before unanswered, while another replica answered it.
    absent: SmallVec<[NodeId; 3]>,
    pub touch: Touch,
    pub fallbacks: FallbackCalls,
    pub succession: Option<Succession>,
    bars: Bars,
    /// Its rounds fall on this time, and on each whole number of rounds from it.
    phase: Instant,
    round_began: Instant,
    round_at: Instant,
    pub again_at: Instant,
    /// What the attachment that has ended still had to say. It goes ahead of each word until one is answered.
    pub last_words: Vec<FromGateway>,
    /// Since when replicas have refused its key with none of them being heard, and which have.
    refused: Option<(Instant, SmallVec<[NodeId; 3]>)>,
    /// A replica that has refused its key while another took it, as one does that has missed a rotation.
    dissenter: Option<NodeId>,
}

impl GatewayConnection {
    pub(super) fn new(
        (me, now): (ClientId, Instant),
        attempt: u32,
        attempts: Attempts,
        last_words: Vec<FromGateway>,
    ) -> Self {
        Self {
            stage: Stage::Asking { attempt, replaces: None },
            attempts,
            earlier: attempts.departure,
            silent: SmallVec::new(),
            absent: SmallVec::new(),
            touch: Touch::new(now),
            fallbacks: FallbackCalls::NONE,
            succession: None,
            bars: Bars::default(),
            phase: Instant(scatter(me, ROUND_EVERY.0 as u64) as i64),
            round_began: now,
            round_at: now,
            again_at: Instant::NEVER,
            last_words,
            refused: None,
            dissenter: None,
        }
    }

    /// It first says so `at` this time.
    pub(super) fn enter(&mut self, stage: Stage, at: Instant) {
        match stage {
            // Only a request that names an epoch can be logged.
            Stage::Asking { attempt, replaces: Some(_) } => {
                (self.attempts.departure.attempt, self.attempts.may_stand) = (attempt, true)
            }
            Stage::Attached(_) => {
                self.attempts.departure.welcomed = self.attempts.departure.attempt;
                self.attempts.has_crashed = false;
                (self.earlier, self.last_words) = Default::default();
            }
            Stage::Asking { .. } | Stage::Leaving { .. } => {}
        }
        (self.stage, self.round_at, self.again_at) = (stage, at, Instant::NEVER);
        (self.silent, self.refused) = Default::default();
        (self.fallbacks, self.succession) = (FallbackCalls::NONE, None);
    }

    pub(super) fn hear(&mut self, node: NodeId) {
        self.silent.retain(|other| *other != node);
        self.dissenter.take_if(|dissenter| *dissenter == node);
    }

    /// Notes that a node has refused its key. True if all replicas have, or if those that have not are silent.
    pub(super) fn is_shut_out(&mut self, net: &Net, shard: ShardId, node: NodeId) -> bool {
        let (now, members) = (net.now(), net.replicas(shard));
        if !members.contains(&node) {
            return false;
        }
        let answered = self.refused.take_if(|(since, _)| members.iter().any(|&it| net.heard(it) > *since));
        if let Some((since, refusers)) = answered {
            self.dissenter = refusers.into_iter().find(|&it| net.heard(it) <= since);
        }
        let (since, refusers) = self.refused.get_or_insert((now, SmallVec::new()));
        if !refusers.contains(&node) {
            refusers.push(node);
        }
        let is_news = refusers.iter().any(|&it| Some(it) != self.dissenter);
        refusers.len() == members.len() || is_news && now - *since > ROUND_EVERY
    }

    pub(super) fn begin_round(&mut self, now: Instant) {
        self.round_at = self.round_at.min(now);
    }

    pub(super) fn tell_gate(&self, now: Instant, shard: ShardId, gate: &mut Gate) {
        gate.set_in_touch(shard, self.touch.holds(now));
        gate.set_answering(shard, self.touch.is_answered());
    }

    pub(super) fn has_noted(&self, bars: Bars) -> bool {
        self.bars == bars
    }

    pub(super) fn note_bars(&mut self, now: Instant, bars: Bars) {
        if std::mem::replace(&mut self.bars, bars) != bars && matches!(self.stage, Stage::Attached(_)) {
            self.begin_round(now);
        }
    }

    /// Gateways that have attached together, as after an outage, would otherwise all call at one moment for good, and hold
    /// up any stop of that moment. One that lacks proof gives the shard a whole round to answer.
    pub(super) fn next_round(&self, now: Instant) -> Instant {
        let is_proven = matches!(self.stage, Stage::Attached(_)) && !self.touch.wants_proof(now);
        now + ROUND_EVERY - Span((now - self.phase).0.rem_euclid(ROUND_EVERY.0)) * is_proven.into()
    }

    pub(super) fn has_given_up(&self) -> bool {
        self.stage == Stage::Leaving { tries: LEAVES_MAX }
    }

    pub(super) fn is_round_due(&self, now: Instant) -> bool {
        matches!(self.stage, Stage::Attached(_)) && self.round_at <= now
    }

    pub(super) fn next_wake(&self) -> Instant {
        let is_content = matches!(self.stage, Stage::Attached(_)) && self.silent.is_empty();
        if is_content { self.round_at } else { self.round_at.min(self.again_at) }
    }

    /// What goes ahead of its word.
    pub(super) fn words_ahead(&self, is_tripped: bool) -> impl Iterator<Item = FromGateway> {
        let leaves = matches!(self.stage, Stage::Asking { .. }) && self.earlier.attempt > 0;
        let is_tripped = is_tripped || self.attempts.has_crashed;
        let leave = leaves.then_some(FromGateway::Leave { departure: self.earlier, is_tripped });
        self.last_words.iter().cloned().chain(leave)
    }

    pub(super) fn word(&mut self, now: Instant, is_tripped: bool, intake: Intake) -> FromGateway {
        match &mut self.stage {
            &mut Stage::Asking { attempt, replaces } => FromGateway::Attach { attempt, replaces },
            &mut Stage::Attached(epoch) => FromGateway::Here {
                epoch,
                asked: now,
                wants_proof: self.touch.wants_proof(now),
                unheard: Unheard {
                    all_replicas: self.touch.unanswered() >= GATEWAY_SILENT_AFTER,
                    all_fallbacks: self.fallbacks.unanswered() >= GATEWAY_SILENT_AFTER,
                },
                intake,
            },
            Stage::Leaving { tries } => {
                *tries += 1;
                let is_tripped = is_tripped || self.attempts.has_crashed;
                FromGateway::Leave { departure: self.attempts.departure, is_tripped }
            }
        }
    }

    /// The nodes to speak to now.
    pub(super) fn hearers(&mut self, net: &mut Net, shard: ShardId) -> SmallVec<[NodeId; 3]> {
        let (now, members) = (net.now(), net.replicas(shard));
        self.silent.retain(|it| members.contains(it));
        if !self.silent.is_empty() {
            net.doubt_replicas(shard, crate::net::Need::Urgent);
        }
        if !matches!(self.stage, Stage::Attached(_)) || self.round_at <= now {
            let relays = SmallVec::<[_; 5]>::from_iter(members.iter().copied().chain(net.fallbacks(shard)));
            self.touch.note_laggards(now, net.laggards(&relays));
            let are_absent = self.silent.len() < members.len() && now - self.round_began >= ROUND_EVERY / 2;
            self.absent = if are_absent { self.silent.clone() } else { SmallVec::new() };
            (self.silent, self.round_began, self.round_at) = (members, now, self.next_round(now));
        }
        // It asks again after 100 and 400 ms, and once all have been silent for a round, about once in each.
        let asked_for = now - self.round_began;
        let back_off = match self.stage {
            Stage::Attached(_) => {
                asked_for * 2
                    + (self.touch.unanswered().clamp(ROUND_EVERY, ROUND_EVERY * 2) - ROUND_EVERY) / 2
            }
            _ => Span::ZERO,
        };
        self.again_at = now + ASK_AGAIN_AFTER + back_off;
        // An absent one is asked again only once.
        let is_asked = |node: &NodeId| asked_for < ASK_AGAIN_AFTER * 3 || !self.absent.contains(node);
        self.silent.iter().copied().filter(is_asked).collect()
    }
}

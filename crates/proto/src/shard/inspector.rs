//! Reads what an inquiry asks of one actor, from a copy of its shard's state.

use std::{collections::BTreeSet, sync::Arc};

use rustc_hash::FxHashMap;

use crate::{
    ActorId, ActorType, Address, ClientId, Cluster, EndpointId, Moment, Part, Priority, Program, SetId,
    ShardId, Shown,
    history::{Source, WallTime},
    inquiry::{Inspection, Membership, Pending, TimerView, Whereabouts},
    program::guarded,
    rules::{Gate, Rule, RuleId, RuleView, Rules, Subject, Ties},
    state::{Fact, Presence, State},
    stream::{Inbound, Slot},
};

/// Of timers, and of waiting messages: those that are due first.
pub(crate) const LISTED_MAX: usize = 100;

pub(crate) const STATE_TEXT_MAX: usize = 16 << 20;

/// The name of each client's key.
pub(crate) type Names = FxHashMap<ClientId, Arc<str>>;

/// Owns all that it reads, so that it can work on another thread.
pub(crate) struct Inspector {
    /// Only what is committed.
    pub state: State,
    pub shard: ShardId,
    pub now: Moment,
    pub wall_time: WallTime,
    /// Of the replica's term.
    pub epoch: u64,
    pub program: Arc<dyn Program>,
    /// With all that has outlived its file.
    pub rules: Arc<Rules>,
    pub file: Arc<Rules>,
    pub cluster: Arc<Cluster>,
    pub names: Names,
    /// The names of the revoked keys.
    pub revoked: BTreeSet<String>,
}

impl Inspector {
    pub(crate) fn inspect(&self, id: ActorId) -> Option<Inspection> {
        let actor = self.state.actors.get(&id.slot)?;
        let show = |part: Part| {
            let load = || self.program.load(id, actor.actor_type, part, &actor.saved[part as usize]);
            let text = guarded(|| load()?.show())?;
            if text.len() > STATE_TEXT_MAX { Err("as text it is over 16 MiB".into()) } else { Ok(text) }
        };
        let own = (0..).map(EndpointId).zip(&self.cluster.endpoints).filter(|(_, it)| it.actor == Some(id));
        let gateway = |endpoint| self.state.attached(endpoint).map(|(client, _)| self.key_name(client));
        let rules = self.rules.concerning(id, actor.actor_type, &self.state);
        Some(Inspection {
            parts: [Part::Body, Part::Latch].map(show),
            saved_bytes: actor.saved.each_ref().map(|saved| saved.len()),
            stops: self.actor_stops(Some(id.slot)).into_iter().map(|it| it.stop).collect(),
            timers: self.timers(id.slot),
            waiting: self.waiting(id, actor.actor_type),
            sets: self.sets(id),
            endpoints: own.map(|(endpoint, _)| (endpoint, gateway(endpoint))).collect(),
            rules: rules.map(|rule| self.view(&rule, id)).collect(),
        })
    }

    pub(crate) fn fleet(&self) -> Vec<Whereabouts> {
        let listed = self.cluster.shard(self.shard).map_or(0, |spec| spec.actors.len() as u32);
        let whereabouts = |slot| {
            let id = ActorId { shard: self.shard, slot };
            let is_held = self.state.added.set_facts.contains_key(&Fact::Held(id));
            let is_held_visitor = self.state.is_held_visitor(&self.cluster, id);
            Whereabouts {
                slot,
                sets: self.sets(id),
                is_held,
                is_held_visitor,
                parking: self.state.parking(slot),
            }
        };
        (0..listed).filter(|slot| self.state.actors.contains_key(slot)).map(whereabouts).collect()
    }

    pub(crate) fn shared_rules(&self, actor: ActorId, wanted: &[RuleId]) -> Vec<RuleView> {
        let rules = wanted.iter().filter_map(|&id| self.rules.rule(id)).filter(|rule| rule.is_shared());
        rules.map(|rule| self.view(rule, actor)).collect()
    }

    fn view(&self, rule: &Rule, actor: ActorId) -> RuleView {
        let is_kept = self.state.added.rulebook.pages().get(&rule.id).is_some_and(|page| page.live);
        let awaited = match self.state.added.trust.get(&rule.id).filter(|_| is_kept) {
            Some(trust) if trust.doubted_at.is_some() => Some(rule.ends_doubt()),
            Some(trust) if trust.compared_in != self.epoch => {
                Some("its owner shard to hear from every shard under it")
            }
            _ => self.rules.is_starting(rule.id).then_some("every shard to take up this new rule"),
        };
        let view = rule.view(&*self.program, &self.state.cells, actor, self.now);
        RuleView { holds_all_until: awaited.map(Into::into), ..view }
    }

    pub(crate) fn timers(&self, slot: u32) -> (Vec<TimerView>, usize) {
        let all = self.state.timers.iter();
        let mut own: Vec<_> = all.filter(|(id, _)| id.0 == slot).collect();
        own.sort_by_key(|(id, timer)| (timer.due, **id));
        let views = own.iter().take(LISTED_MAX).map(|(_, timer)| TimerView {
            shown: Shown::of(&*self.program, timer.kind, Some(&timer.payload)),
            due_in: timer.due - self.now.lower,
        });
        (views.collect(), own.len())
    }

    pub(crate) fn waiting(&self, to: ActorId, actor_type: ActorType) -> (Vec<Pending>, usize) {
        let mut own = Vec::new();
        for (stream, inbox) in self.state.inbox.iter() {
            for (_, slot) in inbox.iter() {
                if let Slot::Pending { inbound, arrival, .. } = slot
                    && inbound.message.target == to.slot
                {
                    let from = stream.party.address(inbound.message.sender);
                    own.push(((inbound.message.expires(), *arrival), from, inbound.clone()));
                }
            }
        }
        own.sort_by_key(|(order, ..)| *order);
        let first = own.iter().take(LISTED_MAX);
        (first.map(|(_, from, inbound)| self.pending(*from, to, actor_type, inbound)).collect(), own.len())
    }

    pub(crate) fn pending(
        &self,
        from: Address,
        to: ActorId,
        actor_type: ActorType,
        inbound: &Inbound,
    ) -> Pending {
        let (message, priority) = (&inbound.message, inbound.priority);
        let (kind, payload, sent, deadline) =
            (message.kind, &*message.payload, message.sent, message.deadline);
        let subject =
            Subject { from, to, actor_type, kind, payload, sent, deadline, ties: &self.state, fields: None };
        let footprint = self.rules.footprint(&*self.program, &subject);
        Pending {
            from: match from {
                Address::Actor(actor) => Source::Actor(actor),
                Address::Client { client, .. } => Source::Key(self.key_name(client)),
                Address::Endpoint(endpoint) => Source::Key(format!("endpoint {}", endpoint.0).into()),
            },
            shown: Shown::of(&*self.program, kind, Some(payload)),
            priority,
            released_in: message.opens().max(self.now.lower) - self.now.lower,
            expires_in: message.expires() - self.now.upper,
            held: match self.rules.gate(&self.state.cells, &subject, &footprint, self.now) {
                Gate::Closed { reason, .. } if priority != Priority::Safety => Some(reason),
                _ => None,
            },
        }
    }

    pub(crate) fn sets(&self, actor: ActorId) -> Vec<(SetId, Membership)> {
        let membership = |set, is_founder: bool| match self.state.place(actor.slot, set) {
            None => is_founder.then_some(Membership::Member),
            Some(place) if self.state.is_joining(actor.slot, &place) => Some(Membership::Joining),
            Some(place) if place.wanted => Some(Membership::Member),
            Some(place) => {
                matches!(place.standing, Presence::In | Presence::Entering).then_some(Membership::Leaving)
            }
        };
        let sets = self.cluster.dynamic_sets.iter();
        sets.filter_map(|(&set, spec)| Some((set, membership(set, spec.is_founder(actor))?))).collect()
    }

    pub(crate) fn key_name(&self, client: ClientId) -> Box<str> {
        let name = self.names.get(&client).map(|name| &**name).or_else(|| self.state.key_name(client));
        name.map_or_else(|| format!("{:x}", client.0).into(), Into::into)
    }
}

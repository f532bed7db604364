//! A replica holds its program against its shard's data, and acts on what [`Succession`] allows.

use super::{
    Shard,
    succession::{Build, Succession},
};
use crate::{
    ActorId, Blob, Instant, Kind, Misfit, NodeId, Part, Peer, ProgramStanding, Purpose, Span,
    history::Happened,
    host::Host,
    job::{Batch, Cause, TurnEnd, guarded},
    leader::recorder,
    manifest::Adopted,
    name_hash,
    observe::Trouble,
    operations::Operation,
    state::Op,
};

const NO_PROGRAM: Trouble = Trouble::condition(
    "no_fit_program",
    "give two of the shard's nodes the program that last ran it, or a newer one that can read its data",
);
const LONE_PROGRAM: Trouble = Trouble::condition(
    "lone_program",
    "give a second of the shard's nodes the program that runs it; until then one failure can halt the shard",
);
const UNREADABLE_STATE: Trouble = Trouble::condition(
    "unreadable_state",
    "run a program that can read this state; `explain` has the error of each turn that failed",
);
const UNHANDLED_TIMER: Trouble =
    Trouble::event("unhandled_timer", "run a program that takes this message; the timer is kept until then");
/// Replicas take a moment to learn each other's programs.
const TROUBLE_AFTER: Span = Span::secs(1);
/// Enough to keep the trouble standing while some are mended.
const UNREADABLE_MAX: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Programs {
    pub succession: Succession,
    troubled_since: Option<Instant>,
    /// States that failed to load. Each is forgotten once the shard has other bytes in its place.
    unreadable: Vec<(u32, Part, Blob)>,
    /// It leads, but runs nothing and only looks for a replica to hand over to.
    pub is_caretaker: bool,
}

impl Programs {
    fn note_unreadable(&mut self, slot: u32, part: Part, saved: &Blob) {
        let is_known = self.unreadable.iter().any(|known| (known.0, known.1) == (slot, part));
        if !is_known && self.unreadable.len() < UNREADABLE_MAX && !saved.is_empty() {
            self.unreadable.push((slot, part, saved.clone()));
        }
    }
}

impl Shard {
    /// Looks among failed turns for those that the program had no way to run.
    pub(super) fn review_batch(&mut self, host: &mut Host, batch: &Batch) {
        for turn in batch.turns.iter().filter(|turn| matches!(turn.end, TurnEnd::Failed(_))) {
            let seat = &batch.actors[turn.batch_actor];
            if !seat.ran && seat.live.is_none() {
                self.programs.note_unreadable(seat.actor.slot, batch.part, &seat.saved);
            } else if let Cause::Timer { kind, .. } = turn.cause
                && !host.program().takes_timer(seat.actor_type, kind)
            {
                host.report_trouble(UNHANDLED_TIMER, self.unknown_timer(host, seat.actor.slot, kind));
            }
        }
    }

    fn adopted(&self) -> Option<&Adopted> {
        self.state.added.adopted.get()
    }

    /// Whether the log has adopted this node's program. One with no manifest needs no adoption.
    pub(crate) fn has_adopted(&self, host: &Host) -> bool {
        self.adopted().map_or(0, |adopted| adopted.digest) == host.program().manifest().digest()
    }

    fn build(&self, host: &Host) -> Build {
        let manifest = host.program().manifest();
        let able = self.adopted().is_none_or(|adopted| adopted.misfit(manifest).is_none());
        Build { digest: manifest.digest(), able }
    }

    /// Whether this member's program may run the shard's turns, as far as this replica knows.
    fn may_run(&self, host: &Host, member: NodeId) -> bool {
        let (now, succession) = (host.net.now(), &self.programs.succession);
        let build =
            |node| if node == host.id() { Some(self.build(host)) } else { succession.build_of(now, node) };
        let mut others = self.replica.members().into_iter().filter(|&node| node != member).map(build);
        let (others, adopted) = ([others.next().flatten(), others.next().flatten()], self.adopted());
        build(member).is_some_and(|own| succession.allows(now, adopted.map(|it| it.digest), own, others))
    }

    /// Whether it would run turns if it led.
    pub(super) fn is_fit(&mut self, host: &Host) -> bool {
        if self.programs.succession.is_mixed(host.net.now()) {
            // An entry that waits to be applied may adopt another program.
            self.catch_up();
        }
        (self.has_adopted(host) || self.may_run(host, host.id())) && !self.lacks_growth(host)
    }

    pub(super) fn standing(&self, host: &Host) -> ProgramStanding {
        match self.has_adopted(host) {
            true => ProgramStanding::Adopted,
            false if self.build(host).able => ProgramStanding::Waiting,
            false => ProgramStanding::Unfit,
        }
    }

    pub(super) fn hear_build(&mut self, host: &mut Host, from: NodeId, build: Build, asks: bool) {
        self.programs.succession.hear(host.net.now(), from, build);
        if asks {
            let build = self.build(host);
            host.send_operation(Peer::Node(from), self.id, Operation::Build { build, asks: false });
        }
    }

    /// Comes before a leader's work, which a caretaker leaves undone.
    pub(super) fn tend_program(&mut self, host: &mut Host) {
        self.programs.is_caretaker = false;
        if self.has_adopted(host) {
            return;
        }
        if self.programs.succession.poll_question(host.net.now()) {
            let question = Operation::Build { build: self.build(host), asks: true };
            self.replica
                .others()
                .for_each(|node| host.send_operation(Peer::Node(node), self.id, question.clone()));
        }
        if self.leader.is_none() {
            return;
        }
        if self.may_run(host, host.id()) {
            let has_unrecorded_data = self.adopted().is_none()
                && self.state.actors.iter().any(|(&slot, _)| self.state.has_started(slot));
            let earlier = self.adopted().cloned().unwrap_or_default();
            let adopted = earlier.succeeded_by(host.program().manifest(), has_unrecorded_data);
            let record = recorder::of_shard(&host.services(), &Happened::Program { digest: adopted.digest });
            let (router, ref mut cx) = self.lead(host).expect("it leads");
            router.record(cx, record);
            return self.record(host, Op::Adopt(adopted.into()));
        }
        self.programs.is_caretaker = true;
        let synced = |node| Some((self.replica.progress(node)?.synced?, node));
        let heir = self.replica.others().filter(|&node| self.may_run(host, node)).filter_map(synced).max();
        if let Some((_, heir)) = heir.filter(|_| self.leader.is_some()) {
            self.tail.set_draining(true);
            self.seal(host);
            host.counters.hand_overs += u64::from(self.replica.hand_over(heir));
        }
    }

    pub(super) fn report_program(&mut self, host: &mut Host) {
        let (now, shard) = (host.net.now(), self.id.0);
        let is_caretaker = self.programs.is_caretaker;
        let is_troubled = self.leader.is_some() && (is_caretaker || self.barred(host).len() == 2);
        let since = &mut self.programs.troubled_since;
        *since = is_troubled.then(|| since.unwrap_or(now));
        match since.is_some_and(|since| now - since >= TROUBLE_AFTER) {
            true if is_caretaker => {
                host.report_trouble(NO_PROGRAM, format_args!("shard {shard} runs no turns"))
            }
            true => host.report_trouble(LONE_PROGRAM, format_args!("only this node can run shard {shard}")),
            false => {}
        }

        let actors = &self.state.actors;
        self.programs.unreadable.retain(|(slot, part, saved)| {
            // A state of megabytes is not worth comparing at every look.
            let ends = |saved: &Blob| (saved.len(), saved[..saved.len().min(1 << 10)].to_vec());
            actors.get(slot).is_some_and(|actor| ends(&actor.saved[*part as usize]) == ends(saved))
        });
        if let Some(&(slot, part, _)) = self.programs.unreadable.first() {
            let (actor, part) =
                (self.actor_name(host, slot), if part == Part::Latch { "latch" } else { "state" });
            host.report_trouble(UNREADABLE_STATE, format_args!("{actor} cannot read its {part}"));
        }
    }

    /// Tries the program on all that is stored. A state that fails to load is a trouble, if the node runs anyway.
    pub(crate) fn examine(&mut self, host: &Host) -> Option<Misfit> {
        if let Some(misfit) = self.adopted().and_then(|adopted| adopted.misfit(host.program().manifest())) {
            return Some(misfit);
        }
        let mut rejected = None;
        for (&slot, actor) in self.state.actors.iter() {
            let id = ActorId { shard: self.id, slot };
            for (part, saved) in [Part::Body, Part::Latch].into_iter().zip(&actor.saved) {
                let load = || host.program().load(id, actor.actor_type, part, saved).map(drop);
                if let Some(Err(why)) = (!saved.is_empty()).then(|| guarded(load)) {
                    self.programs.note_unreadable(slot, part, saved);
                    if rejected.is_none() && host.program().was_readable(part, saved) {
                        rejected = Some(Misfit::StateRejected { actor: self.actor_name(host, slot), why });
                    }
                }
            }
        }
        rejected.or_else(|| self.first_unknown_timer(host))
    }

    fn first_unknown_timer(&self, host: &Host) -> Option<Misfit> {
        self.state.timers.iter().find_map(|(&(slot, _), timer)| {
            let actor_type = self.state.actors.get(&slot)?.actor_type;
            (!host.program().takes_timer(actor_type, timer.kind))
                .then(|| self.unknown_timer(host, slot, timer.kind))
        })
    }

    fn unknown_timer(&self, host: &Host, slot: u32, kind: Kind) -> Misfit {
        let mut forms = self.adopted().into_iter().flat_map(|adopted| &adopted.forms);
        let form = forms.find(|form| form.purpose == Purpose::Message && name_hash(&form.name) == kind.0);
        let message = form.map_or_else(|| format!("a message of kind {:08x}", kind.0), ToString::to_string);
        Misfit::TimerUnknown { actor: self.actor_name(host, slot), message }
    }

    fn actor_name(&self, host: &Host, slot: u32) -> String {
        let listed = host.net.cluster.shard(self.id).and_then(|shard| shard.actors.get(slot as usize));
        listed.map_or_else(|| format!("a spawned actor of shard {}", self.id.0), |actor| actor.name.clone())
    }

    /// The members that a leader would not hand over to, for their programs.
    pub(super) fn barred(&self, host: &Host) -> Vec<NodeId> {
        self.replica.others().filter(|&node| self.is_barred(host, node)).collect()
    }

    pub(super) fn is_barred(&self, host: &Host, node: NodeId) -> bool {
        self.other_build(host, node).is_some() && !self.may_run(host, node)
    }

    /// Whether two members could still run the shard if a leader gave this seat to this node.
    pub(super) fn keeps_a_pair(&self, host: &Host, leaving: NodeId, joining: NodeId) -> bool {
        let staying = self.replica.others().find(|&node| node != leaving);
        match (staying.and_then(|node| self.other_build(host, node)), self.other_build(host, joining)) {
            (Some(staying), Some(joining)) => staying.able && staying.digest == joining.digest,
            _ => true,
        }
    }

    /// A node's program, if it is known not to be this one's.
    fn other_build(&self, host: &Host, node: NodeId) -> Option<Build> {
        let build = self.programs.succession.build_of(host.net.now(), node);
        build.filter(|build| build.digest != host.program().manifest().digest())
    }
}

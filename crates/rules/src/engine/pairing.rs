//! Which resume belongs to a stop, and what the rules pair the two by.
//!
//! Under a rule that pairs them by sender or by a field, several stops can stand at once, each in the name of its *holder*.

use super::{
    CellKey, Cells, Form, Key, Match, Pattern, Reach, Role, Rule, Rules, Subject, Target, Tie, Ties, Touch,
    UNREADABLE, keys::NOBODY,
};
use tidegate_base::{
    ActorId, ActorType, Address, Cluster, Kind, Program, SetId, name_hash,
    trips::{RESUME, STOP},
    wire::line::DEFAULT_STOP_SENDER,
};

/// The [name](Key::name) of the key that is a message's sender.
pub const BY_SENDER: &str = "@sender";
/// Both spellings of the usual two.
const USUAL_STOPS: [Kind; 2] = [STOP, Kind(name_hash("Stop"))];
const USUAL_RESUMES: [Kind; 2] = [RESUME, Kind(name_hash("Resume"))];

/// What a stop closes, or a resume opens, in one rule on its actor.
#[derive(Clone, Debug)]
pub struct Mark {
    cell: CellKey,
    holder: Box<str>,
    /// Otherwise the rule only remembers it, since the actor is outside the rule's set.
    pub binds: bool,
    /// The rule has no keys, so it holds all of the actor's messages that it names.
    pub is_whole: bool,
    /// The rule has `paired_by` a field or the sender.
    pub names_holder: bool,
    pub is_by_sender: bool,
    is_interlock: bool,
}

impl Mark {
    fn new(rule: &Rule, cell: CellKey, holder: Box<str>, binds: bool) -> Self {
        Self {
            cell,
            holder,
            binds,
            is_whole: !rule.has_keys(),
            names_holder: varies(rule.paired_by()),
            is_by_sender: *rule.paired_by() == Key::Sender,
            is_interlock: rule.is_interlock(),
        }
    }

    pub(super) fn place(&self) -> (&CellKey, &str) {
        (&self.cell, &self.holder)
    }

    pub fn is_same(&self, other: &Self) -> bool {
        self.place() == other.place()
    }

    /// Whether the two have the same rule and key, whoever holds them.
    pub fn shares_cell(&self, other: &Self) -> bool {
        self.cell == other.cell
    }

    /// A permit's cell does not show who has revoked it, so that counts as closed until its own resume.
    pub fn is_closed(&self, cells: &Cells) -> bool {
        let holders = cells.get(&self.cell).and_then(|cell| cell.holders());
        !self.is_interlock || holders.is_some_and(|it| it.is_held_by(&self.holder) || it.has_more())
    }

    pub fn holder(&self) -> &str {
        self.holder.trim_start_matches('\0')
    }

    /// When its holder last closed it, if the rule has dated that.
    pub fn closed_at(&self, cells: &Cells) -> Option<tidegate_base::Moment> {
        Some(cells.get(&self.cell.date(&self.holder))?.date()?.unknown_to(None)?.ended)
    }
}

/// How a resume's turn opens the rules otherwise than its own sender and fields would, so that they agree with the
/// stops that stand.
#[derive(Clone, Debug, Default)]
pub struct Reopening {
    /// Those of the stops that it leaves.
    pub kept: Vec<Mark>,
    /// Those of other holders' stops that it ends.
    pub freed: Vec<Mark>,
}

impl Reopening {
    pub fn apply(&self, rules: &Rules, touches: &mut Vec<Touch>) {
        let freed = self.freed.iter().filter(|it| it.is_interlock);
        touches.extend(freed.map(|it| Touch {
            cell: it.cell.clone(),
            role: Role::Ends,
            holder: it.holder.clone(),
        }));
        touches.retain(|touch| {
            rules.rule(touch.cell.rule).and_then(Rule::opener) != Some(touch.role)
                || self.kept.iter().all(|it| it.place() != (&touch.cell, &*touch.holder))
        });
        touches.sort_unstable();
        touches.dedup();
    }
}

fn varies(key: &Key) -> bool {
    matches!(key, Key::Field(_) | Key::Sender)
}

impl Rule {
    /// Whether one turn closes it for one actor, and one opens it again.
    fn is_latching(&self) -> bool {
        !self.is_shared()
            && self.opener().is_some()
            && !matches!(self.form, Form::Interlock { at_most: Some(_), .. })
    }

    /// Whether it tells the messages that close it apart.
    pub(super) fn has_holders(&self) -> bool {
        self.is_latching() && (varies(self.paired_by()) || self.has_keys())
    }

    pub(super) fn paired_by(&self) -> &Key {
        if let Form::Interlock { paired_by, .. } = &self.form { paired_by } else { &Key::Constant }
    }

    fn has_keys(&self) -> bool {
        self.patterns.iter().any(|(_, pattern)| varies(&pattern.key))
    }

    fn patterns_of(&self, role: Option<Role>, kind: Kind) -> impl Iterator<Item = &Pattern> {
        self.patterns.iter().filter(move |it| Some(it.0) == role && it.1.kind == kind).map(|it| &it.1)
    }

    pub(super) fn kinds(&self, role: Option<Role>) -> impl Iterator<Item = Kind> {
        self.patterns.iter().filter(move |it| Some(it.0) == role).map(|it| it.1.kind)
    }

    fn pairs(&self, (stop, resume): (Kind, Kind)) -> bool {
        self.has_holders()
            && self.patterns_of(self.closer(), stop).next().is_some()
            && self.patterns_of(self.opener(), resume).next().is_some()
    }

    /// Whether its permit runs out by itself, and so must be granted again and again while the machine works.
    fn needs_renewal(&self) -> bool {
        matches!(self.form, Form::Requires(it) if it.once || it.within.or(it.sent_within).is_some())
    }
}

impl Rules {
    /// Whether this kind closes or opens a rule that has holders. Asked for every safety turn.
    #[inline]
    pub fn has_holders(&self, kind: Kind) -> bool {
        self.with_holders.contains(&kind)
    }

    pub fn has_any_holders(&self) -> bool {
        !self.with_holders.is_empty()
    }

    /// Whether it is a stop only because it closes a rule.
    pub fn is_implied_stop(&self, kind: Kind) -> bool {
        self.implied_stops.contains(&kind)
    }

    /// The kinds that end this stop of an actor. `None` if it is no stop there, or one that nothing ends.
    ///
    /// Rules call all that may move a machine a resume. A heartbeat that renews a permit is one, but it ends no stop.
    pub fn resumes_of(
        &self,
        program: &dyn Program,
        (actor, actor_type): (ActorId, ActorType),
        stop: Kind,
    ) -> Option<Vec<Kind>> {
        let of_trips = Vec::from_iter(self.trips.of(actor).filter(|it| it.stop == stop).map(|it| it.resume));
        if !of_trips.is_empty() {
            return Some(of_trips);
        } else if !self.stops(actor, stop) && (stop != STOP || self.resumes(actor, stop)) {
            return None;
        }
        let takes = |kind: &Kind| program.handler(actor_type, *kind).is_some() && !self.stops(actor, *kind);
        let first = |kinds: &mut dyn Iterator<Item = Kind>| {
            Some(Vec::from_iter(kinds.filter(takes))).filter(|all| !all.is_empty())
        };
        let closed = || self.latched_by((actor, actor_type), stop).map(|it| it.0);
        let openers = |counts: fn(&Rule) -> bool| {
            let all = closed().filter(move |rule| counts(rule));
            all.flat_map(|rule| {
                rule.kinds(rule.opener()).filter(|&it| rule.is_interlock() || self.may_resume(it))
            })
        };
        let is_usual = USUAL_STOPS.contains(&stop);
        let own =
            first(&mut self.trips.resumes_of(stop).chain(USUAL_RESUMES.into_iter().filter(|_| is_usual)))
                .or_else(|| first(&mut openers(|rule| rule.has_holders() && !rule.needs_renewal())))
                .or_else(|| first(&mut openers(Rule::is_interlock)))
                .or_else(|| first(&mut openers(|rule| !rule.needs_renewal())));
        if own.is_some() || self.is_implied_stop(stop) {
            return own;
        }
        // Nothing says which is its own.
        let unruled = self.named_resumes().filter(|&it| !self.opens(it));
        let any = first(&mut self.trips.of(actor).map(|it| it.resume).chain(USUAL_RESUMES).chain(unruled));
        any.or_else(|| is_usual.then(|| vec![RESUME]))
    }

    /// The [latching](Rule::is_latching) rules that this kind can close at an actor, each with its pattern and target.
    fn latched_by(
        &self,
        (actor, actor_type): (ActorId, ActorType),
        stop: Kind,
    ) -> impl Iterator<Item = (&Rule, &Pattern, Target)> {
        let targets = [Target::Type(actor_type), Target::Actor(actor)].into_iter();
        targets.filter_map(move |it| self.local.get(&(stop, it))).flatten().filter_map(
            |&(at, place, target)| {
                let (rule, (role, pattern)) = (&self.rules[at], &self.rules[at].patterns[place]);
                (rule.is_latching() && rule.closer() == Some(*role)).then_some((rule, pattern, target))
            },
        )
    }

    /// What a stop closes in the rules that pair it with its own resume.
    pub fn pairing_marks(&self, program: &dyn Program, stop: &Subject<'_>) -> Vec<Mark> {
        marks(program, stop, self.pairing_matches(program, stop))
    }

    /// The fields by which those rules pair it, with their values.
    pub fn paired_fields(&self, program: &dyn Program, stop: &Subject<'_>) -> Vec<(String, String)> {
        let keys = self.pairing_matches(program, stop).flat_map(|it| [&it.pattern.key, it.rule.paired_by()]);
        keys.filter_map(|key| Some((key.name()?.into(), key.text(program, stop)?))).collect()
    }

    fn pairing_matches<'a>(
        &'a self,
        program: &dyn Program,
        stop: &Subject<'a>,
    ) -> impl Iterator<Item = Match<'a>> {
        let resumes = || self.resumes_of(program, (stop.to, stop.actor_type), stop.kind);
        let (kind, resumes) =
            (stop.kind, self.has_holders(stop.kind).then(resumes).flatten().unwrap_or_default());
        let is_default_stop = matches!(stop.from, Address::Client { sender: DEFAULT_STOP_SENDER, .. });
        self.matching(&self.local, stop).filter(move |&Match { rule, role, .. }| {
            rule.closer() == Some(role)
                && resumes.iter().any(|&resume| rule.pairs((kind, resume)))
                // Any resume ends a default stop, unless it is paired by one of its fields.
                && !(is_default_stop && (rule.has_keys() || *rule.paired_by() == Key::Sender))
        })
    }

    /// What a stop closes, in any rule that a resume can open again.
    pub fn closing_marks(&self, program: &dyn Program, stop: &Subject<'_>) -> Vec<Mark> {
        let all = self.matching(&self.local, stop);
        marks(program, stop, all.filter(|it| it.rule.is_latching() && it.rule.closer() == Some(it.role)))
    }

    /// What a resume opens of those.
    pub fn opening_marks(&self, program: &dyn Program, resume: &Subject<'_>) -> Vec<Mark> {
        let all = self.matching(&self.local, resume);
        marks(program, resume, all.filter(|it| it.rule.is_latching() && it.rule.opener() == Some(it.role)))
    }

    /// Whether this rule tells its holders apart, and only such kinds close it.
    pub fn is_held_only_by(&self, id: super::RuleId, is_stop: impl Fn(Kind) -> bool) -> bool {
        self.rule(id).is_some_and(|rule| rule.has_holders() && rule.kinds(rule.closer()).all(is_stop))
    }

    /// Whether a resume of this kind can open the mark's rule.
    pub fn can_open(&self, resume: Kind, mark: &Mark) -> bool {
        self.rule(mark.cell.rule).is_some_and(|rule| rule.patterns_of(rule.opener(), resume).next().is_some())
    }

    /// A mark for each holder of the interlocks with no keys that only stops close at this actor, and this one among them.
    pub fn whole_marks(
        &self,
        (actor, actor_type): (ActorId, ActorType),
        stop: Kind,
        (ties, cells): (&dyn Ties, &Cells),
    ) -> Vec<Mark> {
        let mut marks = Vec::new();
        for (rule, pattern, target) in self.latched_by((actor, actor_type), stop) {
            if !rule.has_holders()
                || rule.has_keys()
                || !rule.kinds(rule.closer()).all(|it| self.stops(actor, it))
            {
                continue;
            }
            let binds = match target {
                Target::While { set, founder, .. } => {
                    ties.tie(actor.slot, set).map_or(founder, |tie| tie == Tie::Member)
                }
                Target::Type(_) | Target::Actor(_) => true,
            };
            let key = if pattern.key == Key::Target { super::keys::text_of(actor) } else { String::new() };
            let cell = CellKey { shard: actor.shard, slot: actor.slot, rule: rule.id, key: key.into() };
            let is_default_stop = |name: &&str| *rule.paired_by() == Key::Sender && *name == NOBODY;
            let names = cells.get(&cell).into_iter().flat_map(|it| it.holder_names());
            let names = names.filter(|it| !is_default_stop(it));
            marks.extend(names.map(|name| Mark::new(rule, cell.clone(), name.into(), binds)));
        }
        marks
    }

    /// In whose name a set's stop or resume is sent, by the rules whose targets are `in_set`: each key that they read
    /// of it, with its value. Empty if none pairs the two. `None` if a key cannot be read, or a rule ignores the sender.
    pub fn holder_in_set(
        &self,
        program: &dyn Program,
        subject: &Subject<'_>,
        pair @ (stop, resume): (Kind, Kind),
        in_set: impl Fn(&Target) -> bool,
    ) -> Option<Vec<(&Key, String)>> {
        let mut holder = Vec::new();
        for rule in self.rules.iter().filter(|rule| rule.pairs(pair)) {
            let [Some(closing), Some(opening)] = [(rule.closer(), stop), (rule.opener(), resume)]
                .map(|(role, kind)| rule.patterns_of(role, kind).find(|it| it.to.iter().any(&in_set)))
            else {
                continue;
            };
            let own = if subject.kind == stop { closing } else { opening };
            if own.from.as_ref().is_some_and(|senders| !senders.include(subject.from)) {
                return None;
            }
            for key in [&own.key, rule.paired_by()].into_iter().filter(|key| varies(key)) {
                holder.push((key, key.text(program, subject)?));
            }
        }
        Some(holder)
    }

    /// Whether one of those rules pairs the two.
    pub fn pairs_in_set(&self, pair: (Kind, Kind), in_set: impl Fn(&Target) -> bool) -> bool {
        self.pairing_in_set(pair, in_set).next().is_some()
    }

    /// Whether one of them does so by `paired_by`, and not only by a key.
    pub fn names_holder_in_set(&self, pair: (Kind, Kind), in_set: impl Fn(&Target) -> bool) -> bool {
        self.pairing_in_set(pair, in_set).any(|rule| varies(rule.paired_by()))
    }

    fn pairing_in_set(
        &self,
        pair: (Kind, Kind),
        in_set: impl Fn(&Target) -> bool,
    ) -> impl Iterator<Item = &Rule> {
        let all = if self.has_holders(pair.0) { &self.rules[..] } else { &[] };
        all.iter().filter(move |rule| {
            rule.pairs(pair) && rule.patterns_of(rule.closer(), pair.0).any(|it| it.to.iter().any(&in_set))
        })
    }
}

/// Sorted, and each place once.
fn marks<'a>(
    program: &dyn Program,
    subject: &Subject<'_>,
    matches: impl Iterator<Item = Match<'a>>,
) -> Vec<Mark> {
    let mut all = Vec::from_iter(matches.map(|Match { rule, pattern, reach, .. }| {
        let key = pattern.key.read(program, subject).map_or_else(|| UNREADABLE.clone(), Into::into);
        let cell = CellKey { shard: subject.to.shard, slot: subject.to.slot, rule: rule.id, key };
        let holder = rule.paired_by().read(program, subject);
        let holder = holder.unwrap_or_else(|| rule.paired_by().stand_in(program, subject));
        Mark::new(rule, cell, holder, reach == Reach::Binds)
    }));
    all.sort_by(|a, b| a.place().cmp(&b.place()));
    all.dedup_by(|next, kept| {
        kept.binds |= next.binds && next.is_same(kept);
        next.is_same(kept)
    });
    all
}

impl Target {
    /// Whether it names members of this dynamic set: through that set, or outright.
    pub fn is_in_set(&self, cluster: &Cluster, set: SetId) -> bool {
        let candidates = cluster.dynamic_sets.get(&set).map_or(&[][..], |it| &it.candidates);
        match *self {
            Self::While { set: of, .. } => of == set,
            Self::Actor(actor) => candidates.binary_search(&actor).is_ok(),
            Self::Type(named) => {
                candidates.iter().any(|&it| cluster.actor(it).is_some_and(|it| it.actor_type == named))
            }
        }
    }
}

impl Key {
    /// As the file spells it, if it can differ between two messages to one actor.
    pub fn name(&self) -> Option<&str> {
        match self {
            Self::Field(name) => Some(name),
            Self::Sender => Some(BY_SENDER),
            Self::Constant | Self::Target => None,
        }
    }
}

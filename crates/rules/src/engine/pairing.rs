//! The rules that pair each stop with its own resume, by its sender or by a field.
//!
//! Under such a rule several stops can stand at once, each in the name of its *holder*.

use super::{
    CellKey, Cells, Form, Key, Pattern, Reach, Role, Rule, Rules, Subject, Target, Tie, Ties, UNREADABLE,
    digest, keys::NOBODY,
};
use tidegate_base::{
    ActorId, ActorType, Address, Cluster, Kind, Program, SetId,
    trips::{RESUME, STOP},
    wire::line::DEFAULT_STOP_SENDER,
};

/// What a stop closes, or a resume opens, in one such rule on its actor.
#[derive(Clone, Debug)]
pub struct Mark {
    cell: CellKey,
    holder: Box<str>,
    /// Otherwise the rule only remembers it, since the actor is outside the rule's set.
    pub binds: bool,
    /// The rule has no keys, so it holds all of the actor's messages that it names.
    pub is_whole: bool,
    is_interlock: bool,
}

impl Mark {
    pub fn place(&self) -> (&CellKey, &str) {
        (&self.cell, &self.holder)
    }

    pub fn is_same(&self, other: &Self) -> bool {
        self.place() == other.place()
    }

    /// A permit's cell does not show who has revoked it, so that counts as closed until its own resume.
    pub fn is_closed(&self, cells: &Cells) -> bool {
        let holders = cells.get(&self.cell).and_then(|cell| cell.holders());
        !self.is_interlock || holders.is_some_and(|it| it.is_held_by(&self.holder) || it.has_more())
    }

    pub fn holder(&self) -> &str {
        self.holder.trim_start_matches('\0')
    }

    /// What its rule pairs by, as the file spells it.
    pub fn paired_by<'a>(&self, rules: &'a Rules) -> &'a str {
        rules.rule(self.cell.rule).and_then(|rule| rule.paired_by().name()).unwrap_or_default()
    }

    /// When its holder last closed it, if the rule has dated that.
    pub fn closed_at(&self, cells: &Cells) -> Option<tidegate_base::Moment> {
        Some(cells.get(&self.cell.date(&self.holder))?.date()?.unknown_to(None)?.ended)
    }

    /// A stop and a resume that pair in every rule have the same one.
    pub fn digest(all: &[Self]) -> u64 {
        digest(&Vec::from_iter(all.iter().map(|it| (it.cell.rule, &*it.cell.key, &it.holder))))
    }
}

fn varies(key: &Key) -> bool {
    matches!(key, Key::Field(_) | Key::Sender)
}

impl Rule {
    /// Whether it tells the safety messages that close it apart.
    pub(super) fn has_holders(&self) -> bool {
        self.sees_safety
            && !self.is_shared()
            && self.opener().is_some()
            && (varies(self.paired_by()) || self.has_keys())
    }

    fn paired_by(&self) -> &Key {
        if let Form::Interlock { paired_by, .. } = &self.form { paired_by } else { &Key::Constant }
    }

    fn has_keys(&self) -> bool {
        self.patterns.iter().any(|(_, pattern)| varies(&pattern.key))
    }

    fn patterns_of(&self, role: Option<Role>, kind: Kind) -> impl Iterator<Item = &Pattern> {
        self.patterns.iter().filter(move |it| Some(it.0) == role && it.1.kind == kind).map(|it| &it.1)
    }

    fn pairs(&self, (stop, resume): (Kind, Kind)) -> bool {
        self.has_holders()
            && self.patterns_of(self.closer(), stop).next().is_some()
            && self.patterns_of(self.opener(), resume).next().is_some()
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

    /// An actor's stops, each with its resume: those of its trips, or else the usual two.
    pub fn stops_and_resumes(&self, actor: ActorId) -> impl Iterator<Item = (Kind, Kind)> {
        let usual = self.trips.of(actor).next().is_none().then_some((STOP, RESUME));
        self.trips.of(actor).map(|it| (it.stop, it.resume)).chain(usual)
    }

    /// Empty for a message that is no stop or resume of its actor, or that no rule pairs.
    pub fn marks(&self, program: &dyn Program, subject: &Subject<'_>) -> Vec<Mark> {
        let is_default_stop = matches!(subject.from, Address::Client { sender: DEFAULT_STOP_SENDER, .. });
        let mut marks = Vec::new();
        for found in self.matching(&self.local, subject) {
            let (rule, role) = (found.rule, Some(found.role));
            let is_paired = self.stops_and_resumes(subject.to).any(|pair @ (stop, resume)| {
                [(stop, rule.closer()), (resume, rule.opener())].contains(&(subject.kind, role))
                    && rule.pairs(pair)
            });
            // Any resume ends a default stop, unless it is paired by one of its fields.
            if !is_paired || is_default_stop && (rule.has_keys() || *rule.paired_by() == Key::Sender) {
                continue;
            }
            let key = found.pattern.key.read(program, subject).map_or_else(|| UNREADABLE.clone(), Into::into);
            let holder = rule.paired_by().read(program, subject);
            marks.push(Mark {
                cell: CellKey { shard: subject.to.shard, slot: subject.to.slot, rule: rule.id, key },
                holder: holder.unwrap_or_else(|| rule.paired_by().stand_in(program, subject)),
                binds: found.reach == Reach::Binds,
                is_whole: !rule.has_keys(),
                is_interlock: rule.is_interlock(),
            });
        }
        marks.sort_by(|a, b| a.place().cmp(&b.place()));
        marks.dedup_by(|next, kept| {
            kept.binds |= next.binds && next.is_same(kept);
            next.is_same(kept)
        });
        marks
    }

    /// A mark for each holder of this actor's interlocks that have no keys, and that only its stops close.
    pub fn whole_marks(
        &self,
        (actor, actor_type): (ActorId, ActorType),
        ties: &dyn Ties,
        cells: &Cells,
    ) -> Vec<(Kind, Mark)> {
        let mut marks = Vec::new();
        for pair @ (stop, _) in self.stops_and_resumes(actor).filter(|it| self.has_holders(it.0)) {
            let targets = [Target::Type(actor_type), Target::Actor(actor)];
            for &(at, place, target) in targets.iter().filter_map(|&it| self.local.get(&(stop, it))).flatten()
            {
                let rule = &self.rules[at];
                let mut closers = rule.patterns.iter().filter(|it| it.0 == Role::Starts);
                if rule.patterns[place].0 != Role::Starts
                    || !rule.pairs(pair)
                    || rule.has_keys()
                    || !closers.all(|it| self.stops_and_resumes(actor).any(|own| own.0 == it.1.kind))
                {
                    continue;
                }
                let binds = match target {
                    Target::While { set, founder, .. } => {
                        ties.tie(actor.slot, set).map_or(founder, |tie| tie == Tie::Member)
                    }
                    Target::Type(_) | Target::Actor(_) => true,
                };
                let key = match rule.patterns[place].1.key {
                    Key::Target => super::keys::text_of(actor),
                    _ => String::new(),
                };
                let cell = CellKey { shard: actor.shard, slot: actor.slot, rule: rule.id, key: key.into() };
                let is_default_stop = |name: &&str| *rule.paired_by() == Key::Sender && *name == NOBODY;
                let names = cells.get(&cell).into_iter().flat_map(|it| it.holder_names());
                marks.extend(names.filter(|it| !is_default_stop(it)).map(|name| {
                    let (cell, holder) = (cell.clone(), name.into());
                    (stop, Mark { cell, holder, binds, is_whole: true, is_interlock: true })
                }));
            }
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
        let names_set =
            |rule: &Rule| rule.patterns_of(rule.closer(), pair.0).any(|it| it.to.iter().any(&in_set));
        self.has_holders(pair.0) && self.rules.iter().any(|rule| rule.pairs(pair) && names_set(rule))
    }

    /// The fields by which rules pair this stop at its actor, with their values.
    pub fn paired_fields(&self, program: &dyn Program, stop: &Subject<'_>) -> Vec<(String, String)> {
        let is_paired =
            |rule: &Rule| self.stops_and_resumes(stop.to).any(|it| it.0 == stop.kind && rule.pairs(it));
        let closed = self.matching(&self.local, stop).filter(|it| it.rule.closer() == Some(it.role));
        let keys = closed.filter(|it| it.reach == Reach::Binds && is_paired(it.rule));
        let keys = keys.flat_map(|it| [&it.pattern.key, it.rule.paired_by()]);
        keys.filter_map(|key| Some((key.name()?.into(), key.text(program, stop)?))).collect()
    }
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
            Self::Sender => Some("@sender"),
            Self::Constant | Self::Target => None,
        }
    }
}

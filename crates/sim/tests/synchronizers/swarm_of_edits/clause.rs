//! Random rules in which every part can be edited, and random edits of them.

use std::fmt::Write;

use tidegate_proto::{Span, rules::Rules};
use tidegate_sim::Rng;

use crate::{
    record::{ALARM_NOTES, Run},
    stage::*,
};

/// The actors that rules name. They are in four shards of both zones.
pub(super) const CAST: [u32; 4] = [0, 1, 3, 4];

/// The messages that play one role in a rule.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Side {
    pub(super) kinds: Vec<&'static str>,
    pub(super) actors: Vec<u32>,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Form {
    Interlock {
        at_most: Option<usize>,
        anyone: bool,
    },
    Requires {
        at_least: Span,
        within: Option<Span>,
        once: bool,
    },
    Separation(Span),
    Demand(Span),
    /// The actors that can fill each place.
    Gathered {
        members: Vec<Vec<u32>>,
        within: Span,
        ordered: bool,
    },
}

/// One rule. Each form uses the sides that it has, and `until` is also a `revoked_by` or an `expect`.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Clause {
    name: u32,
    pub(super) form: Form,
    pub(super) message: Side,
    pub(super) after: Side,
    pub(super) until: Side,
    pub(super) keyed: bool,
    pub(super) shared: bool,
    owner: u32,
}

impl Side {
    pub(super) fn has(&self, run: &Run) -> bool {
        self.actors.contains(&run.actor) && self.kinds.iter().any(|kind| run.is(kind))
    }

    fn text(&self) -> String {
        let patterns = self.kinds.iter().map(|kind| pattern(kind, &self.actors));
        format!("[{}]", Vec::from_iter(patterns).join(", "))
    }
}

fn pattern(kind: &str, actors: &[u32]) -> String {
    format!("{{ kind = '{kind}', to = {:?} }}", Vec::from_iter(actors.iter().map(|n| format!("a{n}"))))
}

/// Two parts, of which the first is never empty, and the second only if there is a single item.
fn divide<T: Copy + Ord>(rng: &mut Rng, all: &[T]) -> [Vec<T>; 2] {
    let mut first = all.to_vec();
    rng.shuffle(&mut first);
    let second = first.split_off(rng.usize(1..all.len().max(2)));
    [first, second].map(|mut part| {
        part.sort_unstable();
        part
    })
}

impl Form {
    fn draw(rng: &mut Rng) -> Self {
        let like = match rng.u8(..10) {
            0..4 => Self::Interlock { at_most: None, anyone: rng.bool() },
            4..7 => Self::Requires { at_least: Span::ZERO, within: None, once: rng.bool() },
            7 => Self::Separation(Span::ZERO),
            8 => Self::Demand(Span::ZERO),
            _ => {
                Self::Gathered { members: divide(rng, &CAST).into(), within: Span::ZERO, ordered: rng.bool() }
            }
        };
        like.with_other_limits(rng)
    }

    fn with_other_limits(self, rng: &mut Rng) -> Self {
        let [short, long] = [20..80, 100..1500].map(|range| Span::millis(rng.i64(range)));
        match self {
            Self::Interlock { anyone, .. } => {
                Self::Interlock { at_most: rng.bool().then(|| rng.usize(1..=3)), anyone }
            }
            Self::Requires { once, .. } => {
                Self::Requires { at_least: short * rng.i64(0..2), within: rng.bool().then_some(long), once }
            }
            Self::Separation(_) => Self::Separation(long),
            Self::Demand(_) => Self::Demand(long),
            Self::Gathered { members, ordered, .. } => Self::Gathered { members, within: short, ordered },
        }
    }
}

impl Clause {
    fn draw(rng: &mut Rng) -> Self {
        let actors = if rng.bool() { CAST.to_vec() } else { divide(rng, &CAST)[0].clone() };
        let side = |kind| Side { kinds: vec![kind], actors: actors.clone() };
        let [message, after, until] = [0, 1, 2].map(|at| side(ORDINARY[at]));
        let (keyed, shared, owner) = (rng.u8(..6) > 0, rng.bool(), rng.u32(..ACTORS));
        Self { name: rng.u32(..), form: Form::draw(rng), message, after, until, keyed, shared, owner }
    }

    fn sides(&mut self) -> [&mut Side; 3] {
        [&mut self.message, &mut self.after, &mut self.until]
    }

    fn set_scope(&mut self, actors: &[u32]) {
        self.sides().into_iter().for_each(|side| side.actors = actors.to_vec());
    }

    /// Changes one thing. A split gives the rule that is split off.
    fn edit(&mut self, rng: &mut Rng) -> Option<Self> {
        let (role, [some, others]) = (rng.usize(..3), divide(rng, &CAST));
        let mut twin = Self { name: rng.u32(..), owner: rng.u32(..ACTORS), ..self.clone() };
        match (rng.u8(..16), &mut self.form) {
            (0..4, _) => self.form = self.form.clone().with_other_limits(rng),
            (4, _) => self.name = twin.name,
            (5..10, Form::Gathered { members, .. }) => members.reverse(),
            (_, Form::Gathered { members, .. }) => *members = vec![some, others],
            (5, _) => self.keyed ^= true,
            (6 | 7, _) => self.shared ^= true,
            (8 | 9, _) => self.set_scope(if rng.u8(..4) == 0 { &CAST } else { &some }),
            (10, _) => self.sides()[role].actors = some,
            (11, _) => {
                let [kinds, _] = divide(rng, &[ORDINARY[role], ORDINARY[3], ORDINARY[4]]);
                self.sides()[role].kinds = kinds;
            }
            (12, _) => return Some(twin),
            (_, _) => {
                let [kept, given] = divide(rng, &self.after.actors);
                self.set_scope(&kept);
                twin.set_scope(if given.is_empty() { &others } else { &given });
                return Some(twin);
            }
        }
        None
    }

    fn text(&self) -> String {
        let [message, after, until] = [&self.message, &self.after, &self.until].map(Side::text);
        let pair = format!("message = {message}\nafter = {after}\n");
        let (form, mut body) = match &self.form {
            Form::Interlock { at_most, anyone } => {
                let count = at_most.map_or(String::new(), |places| format!("at_most = {places}\n"));
                let paired = if *anyone { "paired_by = '@anyone'\n" } else { "" };
                ("interlock", format!("{pair}until = {until}\n{count}{paired}"))
            }
            Form::Requires { at_least, within, once } => {
                let limits = [("at_least", Some(*at_least).filter(|it| it.0 > 0)), ("within", *within)];
                let limits =
                    limits.iter().filter_map(|(key, span)| Some(format!("{key} = '{:?}'\n", (*span)?)));
                let limits = String::from_iter(limits);
                ("requires", format!("{pair}revoked_by = {until}\nonce = {once}\n{limits}"))
            }
            Form::Separation(least) => ("separation", format!("{pair}at_least = '{least:?}'\n")),
            Form::Demand(within) => {
                let alarm = format!(
                    "send = '{ALARM}', with = {{ note = {ALARM_NOTES} }}, to = 'a2', deadline = '20ms'"
                );
                let pair = format!("after = {after}\nexpect = {until}\n");
                ("demand", format!("{pair}within = '{within:?}'\notherwise = {{ {alarm} }}\n"))
            }
            Form::Gathered { members, within, ordered } => {
                let members = Vec::from_iter(members.iter().map(|actors| pattern(MEMBER, actors))).join(", ");
                let body = format!("members = [{members}]\nwithin = '{within:?}'\nkey = 'key'\n");
                (if *ordered { "ordered" } else { "atomic" }, body)
            }
        };
        if !matches!(self.form, Form::Gathered { .. }) {
            body += if self.keyed { "key = 'key'\n" } else { "" };
            if self.shared {
                writeln!(body, "shared = true\nkept_by = 'a{}'", self.owner).unwrap();
            }
        }
        format!(
            "[[synchronizer]]\nname = 'r{}'\nscope = 'Actor'\n[[synchronizer.{form}]]\n{body}\n",
            self.name
        )
    }
}

pub(super) fn text(file: &[Clause]) -> String {
    file.iter().map(Clause::text).collect()
}

pub(super) fn compile(file: &[Clause]) -> Option<Rules> {
    Some(tidegate_rules::compile(&text(file), &cluster(), &catalogue()).ok()?.rules)
}

fn edited(rng: &mut Rng, file: &[Clause], edits: u8) -> Vec<Clause> {
    let mut file = file.to_vec();
    for _ in 0..edits {
        let at = rng.usize(..file.len());
        let split_off = file[at].edit(rng);
        file.extend(split_off);
    }
    file
}

/// Two files that pass the checks, of which the second is an edit of the first.
pub(super) fn draw_files(rng: &mut Rng) -> [Vec<Clause>; 2] {
    let first = [Clause::draw(rng)];
    loop {
        let [before, between] = [rng.u8(..2), rng.u8(1..4)];
        let old = edited(rng, &first, before);
        let new = edited(rng, &old, between);
        if old != new && compile(&old).is_some() && compile(&new).is_some() {
            return [old, new];
        }
    }
}

//! Random rules, in this test's own terms, and their text.

use std::fmt::Write;

use tidegate_proto::{Span, rules::Rules};
use tidegate_sim::Rng;

use crate::stage::*;

#[derive(Clone, Debug)]
pub(crate) struct Spec {
    pub(crate) number: u32,
    pub(crate) scope: Vec<u32>,
    /// The actors in `scope` are meant only while they are in this changing set.
    pub(crate) zone: Option<u32>,
    pub(crate) shared: bool,
    pub(crate) keyed: bool,
    /// The constrained kind, the one that comes first, and the one that undoes that.
    pub(crate) b: &'static str,
    pub(crate) a: &'static str,
    pub(crate) c: &'static str,
    pub(crate) shape: Shape,
}

pub(crate) const SHAPES: usize = 8;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Shape {
    Deadline(Span),
    NotBefore(Span),
    Window {
        every: Span,
        open_for: Span,
    },
    Requires {
        least: Span,
        most: Option<Span>,
        sent: Option<Span>,
        once: bool,
        revocable: bool,
    },
    Separation(Span),
    Demand(Span),
    Interlock {
        at_most: Option<usize>,
        anyone: bool,
    },
    /// One member at each actor in scope.
    Gathered {
        within: Span,
        ordered: bool,
    },
}

impl Spec {
    fn draw(rng: &mut Rng, number: u32) -> Self {
        let mut scope: Vec<u32> = (0..ACTORS).collect();
        rng.shuffle(&mut scope);
        scope.truncate(rng.usize(2..=5));
        let mut trigger =
            || if rng.u8(..4) == 0 { rng.choice(SAFETY) } else { rng.choice(ORDINARY) }.unwrap();
        let (a, c) = (trigger(), trigger());
        let b = if rng.u8(..8) == 0 { MEMBER } else { rng.choice(ORDINARY).unwrap() };
        let [short, long, other] = [1..40, 30..400, 30..400].map(|range| Span::millis(rng.i64(range)));
        let shape = match rng.u8(..14) {
            0 => Shape::Deadline(long),
            1 => Shape::NotBefore(short),
            2 => Shape::Window { every: long + other, open_for: long },
            3..=5 => Shape::Requires {
                least: if rng.bool() { short } else { Span::ZERO },
                most: (rng.u8(..4) > 0).then_some(long),
                sent: (rng.u8(..4) == 0).then_some(other),
                once: rng.bool(),
                revocable: rng.bool(),
            },
            6 | 7 => Shape::Separation(short),
            8 => Shape::Demand(long),
            9..=11 => Shape::Interlock { at_most: rng.bool().then(|| rng.usize(1..=3)), anyone: rng.bool() },
            _ => Shape::Gathered { within: short + Span::millis(20), ordered: rng.bool() },
        };
        let spec = Self { number, scope, zone: None, shared: rng.bool(), keyed: rng.bool(), b, a, c, shape };
        match shape {
            Shape::Deadline(_) | Shape::NotBefore(_) => Self { shared: false, keyed: false, ..spec },
            Shape::Gathered { .. } => Self { shared: true, keyed: true, b: MEMBER, ..spec },
            Shape::Interlock { at_most: Some(_), .. } if rng.bool() => Self { a: b, ..spec },
            _ => spec,
        }
    }

    /// The same rule, over a changing set.
    fn roaming(self, rng: &mut Rng) -> Self {
        match self.shape {
            Shape::Gathered { .. } => {
                Self { zone: Some(rng.u32(..2)), scope: self.scope[..2].to_vec(), ..self }
            }
            _ => Self { zone: Some(rng.u32(..2)), scope: (0..ACTORS).collect(), ..self },
        }
    }

    fn text(&self) -> String {
        let Self { number, b, a, c, .. } = self;
        let time = |key: &str, span: Option<Span>| {
            span.filter(|span| span.0 > 0).map_or(String::new(), |span| format!("{key} = '{span:?}'\n"))
        };
        let pair = format!("message = '{b}'\nafter = '{a}'\nshared = {}\n", self.shared);
        let (form, mut body) = match self.shape {
            Shape::Deadline(most) => ("deadline", format!("message = '{b}'\nwithin = '{most:?}'\n")),
            Shape::NotBefore(least) => ("window", format!("message = '{b}'\nnot_before = '{least:?}'\n")),
            Shape::Window { every, open_for } => {
                ("window", format!("{pair}every = '{every:?}'\nopen_for = '{open_for:?}'\n"))
            }
            Shape::Requires { least, most, sent, once, revocable } => {
                let times =
                    time("at_least", Some(least)) + &time("within", most) + &time("sent_within", sent);
                let revoked = if revocable { format!("revoked_by = '{c}'\n") } else { String::new() };
                ("requires", format!("{pair}{times}{revoked}once = {once}\n"))
            }
            Shape::Separation(least) => ("separation", format!("{pair}at_least = '{least:?}'\n")),
            Shape::Demand(most) => (
                "demand",
                format!(
                    "after = '{a}'\nexpect = '{c}'\nshared = {}\nwithin = '{most:?}'\notherwise = {{ send = \
                     '{ALARM}', with = {{ note = {number} }}, to = 'a0', deadline = '60s' }}\n",
                    self.shared
                ),
            ),
            Shape::Interlock { at_most, anyone } => {
                let count = at_most.map_or(String::new(), |places| format!("at_most = {places}\n"));
                let paired = if anyone { "paired_by = '@anyone'\n" } else { "" };
                ("interlock", format!("{pair}until = '{c}'\n{count}{paired}"))
            }
            Shape::Gathered { within, ordered } => {
                let member = |n| format!("{{ kind = '{MEMBER}', to = 'a{n}' }}");
                let members = self.scope.iter().map(member).collect::<Vec<_>>().join(", ");
                (
                    if ordered { "ordered" } else { "atomic" },
                    format!("members = [{members}]\nwithin = '{within:?}'\n"),
                )
            }
        };
        if self.keyed {
            writeln!(body, "key = 'key'").unwrap();
        }
        let scope: Vec<_> = match self.zone {
            Some(zone) => vec![ZONES[zone as usize].into()],
            None => self.scope.iter().map(|n| format!("a{n}")).collect(),
        };
        format!("[[synchronizer]]\nname = 'r{number}'\nscope = {scope:?}\n[[synchronizer.{form}]]\n{body}\n")
    }
}

pub(crate) fn text(specs: &[Spec]) -> String {
    specs.iter().map(Spec::text).collect()
}

/// Draws rules until the checks have accepted a few together.
pub(crate) fn draw(rng: &mut Rng, first_number: u32, roaming: bool) -> (Vec<Spec>, Rules) {
    let (mut specs, wanted) = (Vec::new(), rng.usize(1..=6));
    loop {
        let spec = Spec::draw(rng, first_number + specs.len() as u32);
        specs.push(if roaming && rng.u8(..4) > 0 { spec.roaming(rng) } else { spec });
        match tidegate_rules::compile(&text(&specs), &cluster(), &catalogue()) {
            Ok(compiled) if specs.len() == wanted => return (specs, compiled.rules),
            Ok(_) => {}
            Err(_) => drop(specs.pop()),
        }
    }
}

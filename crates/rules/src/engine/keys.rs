//! Reads from a message the keys under which rules judge and remember it.

use std::sync::{Arc, LazyLock};

use super::{
    CellKey, Form, KEY_BYTES_MAX, Key, Match, Reach, Role, Rule, RuleId, Rules, Subject, Touch, digest,
};
use tidegate_base::{ActorId, Address, Blob, Kind, Program, Reason, wire::line::DEFAULT_STOP_SENDER};

/// The keys of a larger payload are not read on the node's own thread, unless it is a safety message.
pub const READ_AT_ONCE_MAX: usize = 4 << 10;

/// A safety message runs even if its key cannot be read. It is then remembered under this one, which every
/// message that it might have been meant for looks at too.
pub(super) static UNREADABLE: LazyLock<Arc<str>> = LazyLock::new(|| "\0unreadable".into());

/// The sender of a default stop. That stands for a stop whose sender is unknown, so anyone's `until` undoes it.
pub(super) const NOBODY: &str = "nobody";

/// What rules read of one kind of message, besides its target.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Keys {
    pub fields: Vec<String>,
}

impl Keys {
    pub(super) fn add(&mut self, key: &Key) {
        if let Key::Field(name) = key
            && !self.fields.contains(name)
        {
            self.fields.push(name.clone());
        }
    }
}

impl Rules {
    pub fn keys_of(&self, kind: Kind) -> Option<&Keys> {
        self.may_name(kind).then(|| self.keys.get(&kind))?
    }

    /// The kinds that close an interlock or revoke a permit at some actor.
    pub fn closers(&self) -> impl Iterator<Item = Kind> {
        self.closers.iter().copied()
    }

    /// Whether this kind is the `until` of an interlock that a stop closes.
    pub fn opens_after_a_stop(&self, kind: Kind) -> bool {
        self.rules.iter().filter(|rule| rule.is_interlock()).any(|rule| {
            let kinds = |role| rule.patterns.iter().filter(move |it| it.0 == role).map(|it| it.1.kind);
            kinds(Role::Ends).any(|it| it == kind) && kinds(Role::Starts).any(|it| self.is_stop(it))
        })
    }

    /// The rules on its actor that a stop closes, and that [judge](Self::judges_openings) what may undo it.
    pub fn judges_closed_by<'a>(&'a self, stop: &Subject<'a>) -> impl Iterator<Item = RuleId> {
        // A rule that is coming or going may not record the closing.
        let closed = self.matching(&self.local, stop).filter(|it| it.rule.closer() == Some(it.role));
        closed
            .filter(|it| !self.phases.contains_key(&it.rule.id) && self.judges_openings(it))
            .map(|it| it.rule.id)
    }

    /// Likewise those that a resume opens.
    pub fn judges_opened_by<'a>(&'a self, resume: &Subject<'a>) -> impl Iterator<Item = RuleId> {
        let opened = self.matching(&self.local, resume).filter(|it| it.rule.opener() == Some(it.role));
        opened.filter(|it| self.judges_openings(it)).map(|it| it.rule.id)
    }

    /// Whether a rule knows better than its actor which resumes may follow a closing: it goes in turn order, or it has a
    /// date for each key or holder.
    fn judges_openings(&self, Match { rule, pattern, .. }: &Match<'_>) -> bool {
        let varies = |key: &Key| matches!(key, Key::Field(_) | Key::Sender);
        let has_dates = match &rule.form {
            // An interlock drops a date when it opens, though another kind of `until` may leave the latch set.
            Form::Interlock { paired_by, .. } => {
                let untils = || rule.patterns.iter().filter(|it| it.0 == Role::Ends).map(|it| it.1.kind);
                (varies(&pattern.key) || varies(paired_by)) && untils().min() == untils().max()
            }
            _ => varies(&pattern.key),
        };
        has_dates || self.in_turn_order.contains(&rule.id)
    }

    /// The cells of shared rules that only this actor's turns touch. An interlock's are left out, since only its `until` opens it.
    pub fn own_shared_cells(&self, actor: ActorId, actor_type: tidegate_base::ActorType) -> Vec<CellKey> {
        let names = [super::Target::Type(actor_type), super::Target::Actor(actor)];
        let is_own = |rule: &&Rule| {
            let patterns = || rule.patterns.iter().map(|(_, pattern)| pattern);
            rule.is_shared()
                && !matches!(rule.form, Form::Interlock { .. } | Form::Atomic { .. })
                && patterns().all(|it| it.key == Key::Target)
                && patterns().any(|it| {
                    names.iter().any(|name| it.to.binary_search(name).is_ok()) || it.names_in_a_set(names[1])
                })
        };
        let cell = |rule: &Rule| {
            let key = text_of(actor);
            let ActorId { shard, slot } = rule.owner(&key, actor);
            CellKey { shard, slot, rule: rule.id, key: key.into() }
        };
        self.rules.iter().filter(is_own).map(cell).collect()
    }

    /// Why the message can never be delivered, if one of its keys cannot be read.
    pub fn lacks_key(&self, program: &dyn Program, subject: &Subject<'_>) -> Option<Reason> {
        let matches = self.matching(&self.local, subject).chain(self.matching(&self.shared, subject));
        touches(matches.filter(|found| found.reach == Reach::Binds), program, subject).1
    }
}

/// Some fields of one payload.
#[derive(Debug)]
pub struct Fields {
    pub kind: Kind,
    pub payload: Blob,
    values: Vec<(String, Option<String>)>,
}

impl Fields {
    pub fn unread(kind: Kind, payload: Blob, names: &[String]) -> Self {
        Self { kind, payload, values: names.iter().map(|name| (name.clone(), None)).collect() }
    }

    pub fn read(&mut self, program: &dyn Program) {
        for (name, value) in &mut self.values {
            *value = program.field(self.kind, name, &self.payload).filter(|text| text.len() <= KEY_BYTES_MAX);
        }
    }
}

impl Key {
    /// `None` if the message does not have it, or it is too long.
    pub(super) fn read(&self, program: &dyn Program, subject: &Subject<'_>) -> Option<Box<str>> {
        self.text(program, subject).filter(|text| text.len() <= KEY_BYTES_MAX).map(Into::into)
    }

    /// In whose name a safety message closes or opens an interlock, if its own cannot be [read](Self::read).
    pub(super) fn stand_in(&self, program: &dyn Program, subject: &Subject<'_>) -> Box<str> {
        self.text(program, subject)
            .map_or_else(Box::default, |long| format!("\0long {}", digest(&long)).into())
    }

    /// The texts are part of the disk format.
    pub(super) fn text(&self, program: &dyn Program, subject: &Subject<'_>) -> Option<String> {
        Some(match (self, subject.from) {
            (Self::Constant, _) => String::new(),
            (Self::Field(field), _) => {
                match subject.fields.and_then(|read| read.values.iter().find(|(name, _)| name == field)) {
                    Some((_, value)) => value.clone()?,
                    None => program.field(subject.kind, field, subject.payload)?,
                }
            }
            (Self::Target, _) => text_of(subject.to),
            (Self::Sender, Address::Actor(sender)) => text_of(sender),
            (Self::Sender, Address::Endpoint(endpoint)) => format!("endpoint {}", endpoint.0),
            (Self::Sender, Address::Client { sender: DEFAULT_STOP_SENDER, .. }) => NOBODY.into(),
            (Self::Sender, Address::Client { client, .. }) => {
                format!("client {}", subject.ties.key_name(client)?)
            }
        })
    }
}

/// Part of the disk format.
pub(super) fn text_of(actor: ActorId) -> String {
    format!("actor {}.{}", actor.shard.0, actor.slot)
}

/// Sorted. With a reason, the message lacks a key, and must not be delivered unless it is a safety message.
pub(super) fn touches<'a>(
    matches: impl Iterator<Item = Match<'a>>,
    program: &dyn Program,
    subject: &Subject<'_>,
) -> (Vec<Touch>, Option<Reason>) {
    let (mut touches, mut keyless) = (Vec::new(), None);
    for Match { rule, role, pattern, .. } in matches {
        let paired_by = match &rule.form {
            Form::Interlock { paired_by, .. } if role != Role::Gated => paired_by,
            _ => &Key::Constant,
        };
        let holder = paired_by.read(program, subject);
        let key = pattern.key.read(program, subject);
        if key.is_none() || holder.is_none() {
            keyless = Some(rule.unmet(format!("a key that can be read, of at most {KEY_BYTES_MAX} bytes")));
        }
        let unreadable =
            rule.sees_safety && pattern.key != Key::Constant && rule.heeds_unreadable(role, key.is_some());
        let holder = holder.unwrap_or_else(|| paired_by.stand_in(program, subject));
        for key in key.map(Arc::from).into_iter().chain(unreadable.then(|| UNREADABLE.clone())) {
            let ActorId { shard, slot } = rule.owner(&key, subject.to);
            touches.push(Touch {
                cell: CellKey { shard, slot, rule: rule.id, key },
                role,
                holder: holder.clone(),
            });
        }
        if rule.sees_safety
            && let Some(holder) = rule.holder_for_default_stop(role, subject.from)
            && rule.patterns.iter().any(|(_, it)| matches!(it.key, Key::Field(_) | Key::Sender))
        {
            let ActorId { shard, slot } = rule.owner(&UNREADABLE, subject.to);
            let cell = CellKey { shard, slot, rule: rule.id, key: UNREADABLE.clone() };
            touches.push(Touch { cell, role, holder: holder.into() });
        }
    }
    touches.sort_unstable();
    touches.dedup();
    (touches, keyless)
}

impl Rule {
    /// A default stop stands for a stop whose key is unknown, so it also closes the cell of [`UNREADABLE`], and any `until`
    /// undoes that. Gives the name in which a message does either.
    fn holder_for_default_stop(&self, role: Role, from: Address) -> Option<&'static str> {
        let is_default_stop = matches!(from, Address::Client { sender: DEFAULT_STOP_SENDER, .. });
        match (&self.form, role) {
            (Form::Interlock { .. }, Role::Ends) => Some(NOBODY),
            (Form::Interlock { .. }, Role::Starts) if is_default_stop => Some(NOBODY),
            (Form::Requires(_), Role::Ends) | (Form::Separation { .. }, Role::Starts) if is_default_stop => {
                Some("")
            }
            _ => None,
        }
    }

    /// Whether a message in this role touches the cell of [`UNREADABLE`].
    fn heeds_unreadable(&self, role: Role, has_key: bool) -> bool {
        match (&self.form, role) {
            (Form::Interlock { .. } | Form::Separation { .. }, Role::Gated) => true,
            // It must not permit anything. What it revokes is left out when a permit is looked up.
            (Form::Requires(_) | Form::Recurring(_), Role::Starts) => false,
            _ => !has_key,
        }
    }
}

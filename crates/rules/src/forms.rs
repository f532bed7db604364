//! Reads each form of constraint from its table.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroU32,
};

use crate::engine::{Alarm, Form, Key, Recurring, Requires, Role, Tightened};
use tidegate_base::{
    ActorId, Address, EndpointId, GROUP_MEMBERS_MAX, HORIZON, Kind, Part, Priority, SetId, Span, name_hash,
};

use crate::{
    Error,
    names::{Names, Selection},
    pattern::{Matcher, PatternReader, read_key},
    source::{Table, Value},
    words::time,
};

pub(crate) const FORMS: [&str; 8] =
    ["deadline", "window", "requires", "separation", "demand", "interlock", "atomic", "ordered"];

const A_KIND: &str = "\"Lift\"";
const A_SPAN: &str = "\"150ms\"";
const PRIORITIES: &str = "\"safety\", \"control\", \"normal\" or \"bulk\"";

/// A rule as the file states it, before it is checked.
pub(crate) struct Draft<'a> {
    pub name: String,
    pub line: usize,
    pub scope: String,
    pub shared: bool,
    /// For a shared rule, the actors in whose shards its keys are kept.
    pub owners: Vec<ActorId>,
    pub form: Form,
    pub matchers: Vec<Matcher<'a>>,
    /// For a demand, its alarm and who gets it.
    pub alarm_words: String,
    pub alarm_kind: String,
    /// Whatever runs after a closing opens it, however long before that it was decided.
    pub in_turn_order: bool,
    /// The file says `turn_order`, so nothing implies it.
    pub states_its_order: bool,
}

impl<'a> Draft<'a> {
    pub(crate) fn read(
        names: &Names<'a>,
        synchronizer: &str,
        scope: &Selection,
        form: &str,
        table: Table<'_>,
    ) -> Result<Self, Error> {
        let patterns = PatternReader { names, scope, key: table.get("key") };
        let mut reader = Reader {
            patterns,
            table,
            matchers: Vec::new(),
            alarm_words: String::new(),
            alarm_kind: String::new(),
        };
        let name = format!("{synchronizer}/{}", table.get("name").map_or(Ok(form), Value::text)?);
        let form = match form {
            "deadline" => reader.deadline(),
            "window" if table.get("not_before").is_some() => reader.not_before(),
            "window" => reader.recurring(),
            "requires" => reader.requires(),
            "separation" => reader.separation(),
            "demand" => reader.demand(),
            "interlock" => reader.interlock(),
            _ => reader.gathered(form == "ordered"),
        }?;
        let shared = table.flag("shared")? || matches!(form, Form::Atomic { .. });
        let Reader { matchers, alarm_words, alarm_kind, .. } = reader;
        let mut owners = names.select(&table.items("kept_by")?)?.actors;
        match table.get("kept_by") {
            Some(value) if !shared || owners.is_empty() => {
                return Err(value.error("`kept_by` needs a shared rule and at least one actor", "remove it"));
            }
            // A group's owners remember nothing, so no record would refuse a program whose handlers moved them.
            None if matches!(form, Form::Atomic { .. }) => {
                owners.extend(matchers.iter().flat_map(|matcher| &matcher.named_at_first))
            }
            None if shared => owners.extend(matchers.iter().flat_map(|matcher| names.at_first(&matcher.to))),
            _ => {}
        }
        Ok(Self {
            name,
            line: table.line,
            scope: scope.written.join(" or "),
            shared,
            owners: owners.into_iter().collect(),
            form,
            matchers,
            alarm_words,
            alarm_kind,
            in_turn_order: table.flag("turn_order")?,
            states_its_order: table.get("turn_order").is_some(),
        })
    }

    pub(crate) fn with_role(&self, role: Role) -> impl Iterator<Item = &Matcher<'a>> + Clone {
        self.matchers.iter().filter(move |matcher| matcher.role == role)
    }

    /// The actors at which some message plays this role.
    pub(crate) fn actors(&self, role: Role) -> BTreeSet<ActorId> {
        self.with_role(role).flat_map(|matcher| &matcher.to.actors).copied().collect()
    }
}

struct Reader<'a, 's> {
    patterns: PatternReader<'a, 's>,
    table: Table<'s>,
    matchers: Vec<Matcher<'a>>,
    alarm_words: String,
    alarm_kind: String,
}

impl<'s> Reader<'_, 's> {
    /// Reads the patterns under each key, and rejects unknown keys. The first two roles are required.
    fn roles(&mut self, roles: &[(&'s str, Role)], others: &[&str]) -> Result<(), Error> {
        let keys: Vec<&str> = roles.iter().map(|&(key, _)| key).collect();
        let stateful: &[&str] = if roles.len() > 1 { &["key", "shared", "kept_by"] } else { &[] };
        self.table.allow(&[&["name"], &keys, stateful, others])?;
        for (at, &(key, role)) in roles.iter().enumerate() {
            if at < 2 {
                self.table.need(key, A_KIND)?;
            }
            for item in self.table.items(key)? {
                self.matchers.push(self.patterns.read(role, item)?);
            }
        }
        Ok(())
    }

    fn span(&self, key: &'s str) -> Result<Span, Error> {
        self.table.need(key, A_SPAN)?.span()
    }

    fn deadline(&mut self) -> Result<Form, Error> {
        self.roles(&[("message", Role::Gated)], &["within", "priority"])?;
        let priority = self.table.get("priority");
        if priority.is_none() {
            self.table.need("within", A_SPAN)?;
        }
        let deadline = self.table.get("within").map(within_horizon).transpose()?;
        let priority = priority.map(|value| value.decode(PRIORITIES)).transpose()?;
        Ok(Form::Terms(Tightened { deadline, priority, release: None }))
    }

    fn not_before(&mut self) -> Result<Form, Error> {
        self.roles(&[("message", Role::Gated)], &["not_before"])?;
        let release = Some(within_horizon(self.table.need("not_before", A_SPAN)?)?);
        Ok(Form::Terms(Tightened { release, ..Tightened::default() }))
    }

    fn recurring(&mut self) -> Result<Form, Error> {
        let others = ["every", "open_for", "offset", "not_before"];
        self.roles(&[("message", Role::Gated), ("after", Role::Starts)], &others)?;
        let (every, open_for) = (self.span("every")?, self.span("open_for")?);
        if open_for >= every {
            let problem = format!("a window of {} every {} never closes", time(open_for), time(every));
            return Err(self.table.error(problem, "make `open_for` shorter than `every`"));
        }
        Ok(Form::Recurring(Recurring {
            offset: self.table.span("offset")?.unwrap_or_default(),
            every,
            open_for,
        }))
    }

    fn requires(&mut self) -> Result<Form, Error> {
        let roles = [("message", Role::Gated), ("after", Role::Starts), ("revoked_by", Role::Ends)];
        self.roles(&roles, &["at_least", "within", "sent_within", "once", "turn_order"])?;
        let limits = Requires {
            at_least: self.table.span("at_least")?.unwrap_or_default(),
            within: self.table.span("within")?,
            sent_within: self.table.span("sent_within")?,
            once: self.table.flag("once")?,
        };
        match limits.within.into_iter().chain(limits.sent_within).min() {
            Some(most) if most <= limits.at_least => Err(self.table.error(
                format!("no time is at least {} and within {}", time(limits.at_least), time(most)),
                "make `at_least` shorter than `within` and `sent_within`",
            )),
            _ => Ok(Form::Requires(limits)),
        }
    }

    fn separation(&mut self) -> Result<Form, Error> {
        self.roles(&[("message", Role::Gated), ("after", Role::Starts)], &["at_least"])?;
        Ok(Form::Separation { at_least: self.span("at_least")? })
    }

    fn demand(&mut self) -> Result<Form, Error> {
        let roles = [("after", Role::Starts), ("expect", Role::Ends), ("cancelled_by", Role::Ends)];
        self.roles(&roles, &["within", "otherwise"])?;
        let otherwise = self.table.need("otherwise", "{ send = \"Stop\", deadline = \"20ms\" }")?;
        Ok(Form::Demand {
            within: self.span("within")?,
            otherwise: self.alarm(otherwise.table("`otherwise`")?)?,
        })
    }

    fn alarm(&mut self, table: Table<'_>) -> Result<Alarm, Error> {
        table.allow(&[&["send", "with", "to", "priority", "deadline"]])?;
        let names = self.patterns.names;
        let kind = names.kind(table.need("send", "\"Stop\"")?)?;
        let fields = table.get("with").map(|value| value.decode("a table of fields")).transpose()?;
        let payload = kind.make(fields.unwrap_or_default()).map_err(|why| {
            let fix = format!("give its fields in `with = {{ .. }}`: {}", kind.fields.join(", "));
            table.error(format!("a {} cannot be made: {why}", kind.name), fix)
        })?;

        let owners = names.select(&self.table.items("kept_by")?)?.actors;
        let senders = || self.matchers.iter().flat_map(|matcher| &matcher.to.actors).chain(&owners).copied();
        let (mut to, mut actors, mut written) = (Vec::new(), BTreeSet::new(), Vec::new());
        let (mut sets, mut in_fixed_sets) = (BTreeMap::new(), BTreeSet::new());
        for item in table.items("to")? {
            let name = item.text()?;
            written.push(name);
            if let Some((set, spec)) = names.dynamic_set(name) {
                sets.insert(set, &spec.candidates);
                continue;
            }
            match (0..).zip(&names.cluster.endpoints).find(|(_, endpoint)| endpoint.name == name) {
                Some(_) if names.select(&[item]).is_ok() => {
                    let problem = format!("`{name}` names both an endpoint and actors");
                    return Err(
                        item.error(problem, "name the actors by a set, or give the endpoint another name")
                    );
                }
                Some((id, endpoint)) => {
                    if let Some(actor) = senders().find(|actor| !endpoint.shards.contains(&actor.shard)) {
                        let problem = format!("`{}` may not send to `{name}`", names.spec(actor).name);
                        return Err(item.error(problem, "allow it in the cluster file"));
                    }
                    to.push(Address::Endpoint(EndpointId(id)));
                }
                None => {
                    actors.extend(names.select_listed(&[item])?.actors);
                    let members = names.cluster.sets.get(name).into_iter().flatten();
                    in_fixed_sets.extend(members.map(|&actor| (actor, SetId(name_hash(name)))));
                }
            }
        }
        to.extend(actors.iter().copied().map(Address::Actor));
        actors.extend(sets.values().copied().flatten());
        let sets: Vec<_> = sets.into_iter().map(|(set, candidates)| (set, candidates.len())).collect();
        let is_own = written.is_empty() && !self.table.flag("shared")?;
        if is_own {
            actors.extend(senders());
            written.push("that actor");
        } else if to.is_empty() && sets.is_empty() {
            return Err(table.error("nobody would get this message", "name an actor or an endpoint in `to`"));
        }

        // A type that is only ever spawned has no actor to list.
        let mut types: BTreeSet<_> = actors.iter().map(|&actor| names.spec(actor).actor_type).collect();
        types.extend(self.matchers.iter().filter(|_| is_own).flat_map(|matcher| &matcher.to.types));
        let handler = |&actor_type| names.handler(actor_type, &kind.name);
        let is_safety = types.first().and_then(handler) == Some(Part::Latch);
        let usual = if is_safety { Priority::Safety } else { Priority::Control };
        let priority = table.get("priority").map_or(Ok(usual), |value| value.decode(PRIORITIES))?;
        let part = if priority == Priority::Safety { Part::Latch } else { Part::Body };
        if let Some(&unfit) = types.iter().find(|actor_type| handler(actor_type) != Some(part)) {
            let listed = actors.iter().map(|&actor| names.spec(actor)).find(|spec| spec.actor_type == unfit);
            let name = listed.map_or(names.type_name(unfit), |spec| &spec.name);
            let problem = format!("`{name}` does not take {} at this priority", kind.name);
            return Err(table.error(problem, "change `send`, `to` or `priority`"));
        }
        let deadline = within_horizon(table.need("deadline", "\"20ms\"")?)?;
        self.alarm_kind.clone_from(&kind.name);
        self.alarm_words = format!("{} is sent to {}", kind.name, written.join(" and "));
        let alarm = Alarm {
            to,
            sets,
            in_fixed_sets: Vec::from_iter(in_fixed_sets),
            kind: Kind(name_hash(&kind.name)),
            payload: payload.into(),
            priority,
            deadline,
        };
        let too_large = alarm.bytes() > Alarm::BYTES_MAX || alarm.payload.len() > Alarm::PAYLOAD_BYTES_MAX;
        if too_large {
            let fix = "send a small message to at most a few thousand, or to an actor that passes it on";
            return Err(table.error("this alarm is too large, or has too many recipients", fix));
        }
        Ok(alarm)
    }

    fn interlock(&mut self) -> Result<Form, Error> {
        let roles = [("message", Role::Gated), ("after", Role::Starts), ("until", Role::Ends)];
        self.roles(&roles, &["at_most", "paired_by", "turn_order"])?;
        self.table.need("until", "\"Resume\"")?;
        let at_most = self.table.get("at_most").map(|value| value.decode("a whole number from 1 up"));
        let at_most = at_most.transpose()?.map(NonZeroU32::get);
        let mut paired_by = if self.table.flag("shared")? { Key::Target } else { Key::Constant };
        if let Some(value) = self.table.get("paired_by") {
            for matcher in self.matchers.iter().filter(|matcher| matcher.role != Role::Gated) {
                paired_by =
                    if value.text()? == "@anyone" { Key::Constant } else { read_key(value, matcher.kind)? };
            }
        }
        Ok(Form::Interlock { at_most, paired_by })
    }

    fn gathered(&mut self, ordered: bool) -> Result<Form, Error> {
        self.table.allow(&[&["name", "members", "key", "within"]])?;
        let members = self.table.need("members", "[\"Hoist\", \"Hoist\"]")?;
        let items = members.items()?;
        if !(2..=GROUP_MEMBERS_MAX).contains(&items.len()) {
            let fix = format!("list from 2 to {GROUP_MEMBERS_MAX} patterns, one for each member");
            return Err(members.error(format!("a group cannot have {} member(s)", items.len()), fix));
        }
        for (place, item) in (0..).zip(items) {
            let member = self.patterns.read(Role::Member(place), item)?;
            let alike = self.matchers.iter().find(|earlier| earlier.pattern == member.pattern);
            self.matchers.push(Matcher { role: alike.map_or(member.role, |earlier| earlier.role), ..member });
        }
        Ok(Form::Atomic { within: within_horizon(self.table.need("within", A_SPAN)?)?, ordered })
    }
}

fn within_horizon(value: Value<'_>) -> Result<Span, Error> {
    let span = value.span()?;
    if span > HORIZON {
        return Err(value.error("no message lives that long", format!("write at most {}", time(HORIZON))));
    }
    Ok(span)
}

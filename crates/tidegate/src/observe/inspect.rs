//! One actor, as its shard has it.

use std::{collections::BTreeMap, fmt};

use futures_lite::future::block_on;
use serde::Serialize;
use serde_json::value::RawValue;
use tidegate_proto::{
    ActorId, Address, Priority, ShardId, Span,
    inquiry::{self, Finding, Freshness, Query, Reply, Shown},
    rules::{self, RuleId},
};

use super::{
    JSON_VERSION,
    words::{ms, node_name, printable, time},
};
use crate::{
    Client, Directory, ReadError, Unknown,
    client::Inquiries,
    history::{Event, name_of_actor, name_of_source, raw_json},
    plain::priority_name,
};

/// An actor at one moment. It shows only turns that count.
#[derive(Clone, Debug, Serialize)]
#[non_exhaustive]
pub struct Inspection {
    /// Of this format.
    pub version: u32,
    /// Its name.
    pub actor: String,
    /// Its shard.
    pub shard: u32,
    /// The node that answered.
    pub node: String,
    /// Whether a leader confirmed that no later turn had counted when it was asked.
    pub is_current: bool,
    /// What ordinary turns change.
    pub state: PartView,
    /// What safety turns change.
    pub latch: PartView,
    /// The stops that have had no resume: each holder's where rules pair them, and otherwise the first since the last resume.
    pub stops: Vec<Event>,
    /// Its sets, each with `member`, `joining` or `leaving`.
    pub sets: BTreeMap<String, &'static str>,
    /// Its own endpoints, each with the key of the gateway that has attached and not left. That one may have died.
    pub endpoints: BTreeMap<String, Option<String>>,
    /// The 100 that are due first.
    pub timers: Vec<TimerView>,
    /// How many there are.
    pub timer_count: usize,
    /// Of the messages that have had no turn, the 100 that are due first.
    pub waiting: Vec<WaitingView>,
    /// How many there are.
    pub waiting_count: usize,
    /// Those that can hold back a message to it, or raise an alarm for it.
    pub rules: Vec<RuleView>,
}

/// A state or a latch.
#[derive(Clone, Debug, Serialize)]
#[non_exhaustive]
pub struct PartView {
    /// A value that JSON cannot hold, such as a map with tuples as keys, is a string in Rusty Object Notation.
    pub value: Option<Box<RawValue>>,
    /// Why there is no value.
    pub error: Option<String>,
    /// As it is saved. 0 until a turn has counted.
    pub bytes: usize,
}

/// A timer that is set.
#[derive(Clone, Debug, Serialize)]
#[non_exhaustive]
pub struct TimerView {
    /// Of its message.
    pub kind: String,
    /// Its fields, if they take at most 4 KiB.
    pub message: Option<Box<RawValue>>,
    /// Negative if it is overdue.
    pub due_in_ms: f64,
}

/// A message that has been accepted and has had no turn.
#[derive(Clone, Debug, Serialize)]
#[non_exhaustive]
pub struct WaitingView {
    /// An actor, or `key NAME`.
    pub from: String,
    /// Its kind.
    pub kind: String,
    /// Its fields, if they take at most 4 KiB.
    pub message: Option<Box<RawValue>>,
    /// Its priority.
    pub priority: Priority,
    /// 0 once its release has come.
    pub released_in_ms: f64,
    /// Until its deadline.
    pub expires_in_ms: f64,
    /// Why a rule on this actor holds it back.
    pub held: Option<String>,
}

/// How one rule stands.
#[derive(Clone, Debug, Serialize)]
#[non_exhaustive]
pub struct RuleView {
    /// Its name.
    pub rule: String,
    /// The kinds that it can hold back here.
    pub gates: Vec<String>,
    /// What such a message waits for.
    pub waits_for: String,
    /// Whether it holds back a message whose key is not listed.
    pub holds_other_keys: bool,
    /// What all of its messages wait for, whatever its keys say, as while its owner is in doubt.
    pub holds_all_until: Option<String>,
    /// Up to 20 for each shard that keeps some. Those that hold come first.
    pub keys: Vec<KeyView>,
    /// How many there are.
    pub key_count: usize,
    /// Shards that keep some of its keys, and whose leaders did not answer.
    pub unreached: Vec<u32>,
}

/// What a rule remembers about one key.
#[derive(Clone, Debug, Serialize)]
#[non_exhaustive]
pub struct KeyView {
    /// Empty if the rule has only one.
    pub key: String,
    /// Whether it holds back a message with this key now.
    pub holds: bool,
    /// When time alone changes that. For a demand, when its alarm is due.
    pub changes_in_ms: Option<f64>,
    /// In whose names an interlock is closed.
    pub closed_by: Vec<String>,
}

impl Client {
    /// Reads an actor such as `carrier/7`, or a spawned one such as `@3.1048576`, without giving it a turn. The key
    /// must be an operator's, or have been issued with `--read`.
    pub async fn inspect(&self, actor: &str) -> Result<Inspection, ReadError> {
        let (id, inquiries) = (self.look_up(|names| names.any_actor(actor)).await?, Inquiries::new(self));
        inquiries.ask(id.shard, Query::Actor(id.slot), Freshness::Current);
        let Reply { from, freshness, finding } = inquiries.next().await.1?;
        let names = self.directory();
        let Finding::Actor(Some(mut found)) = finding else {
            // A replica that is behind has not seen the latest spawns.
            if freshness != Freshness::Current {
                return Err(ReadError::Silent(id.shard.0));
            }
            return Err(Unknown::new("living actor", actor).into());
        };
        let mut kept = BTreeMap::<ShardId, Vec<RuleId>>::new();
        for rule in &found.rules {
            let others = rule.kept_by.iter().filter(|&&shard| shard != id.shard);
            others.for_each(|&shard| kept.entry(shard).or_default().push(rule.id));
        }
        kept.iter().for_each(|(&shard, ids)| {
            inquiries.ask(shard, Query::Rules(id, ids.clone()), Freshness::Current)
        });
        for _ in 0..kept.len() {
            let (shard, Ok(Reply { freshness, finding: Finding::Rules(parts), .. })) = inquiries.next().await
            else {
                continue;
            };
            if freshness == Freshness::Current {
                kept.remove(&shard);
            }
            for rules::RuleView { id, keys: (keys, count), holds_all_until, .. } in parts {
                if let Some(rule) = found.rules.iter_mut().find(|rule| rule.id == id) {
                    rule.keys.0.extend(keys);
                    rule.keys.1 += count;
                    rule.holds_all_until = rule.holds_all_until.take().or(holds_all_until);
                }
            }
        }
        let node = node_name(names.cluster(), from);
        Ok(Inspection::new(names, id, (node, freshness == Freshness::Current), *found, &kept))
    }

    /// Blocks for [`inspect`](Self::inspect).
    pub fn blocking_inspect(&self, actor: &str) -> Result<Inspection, ReadError> {
        block_on(self.inspect(actor))
    }
}

impl Inspection {
    fn new(
        names: &Directory,
        id: ActorId,
        (node, is_current): (String, bool),
        found: inquiry::Inspection,
        unreached: &BTreeMap<ShardId, Vec<RuleId>>,
    ) -> Self {
        let cluster = names.cluster();
        let mut bytes = found.saved_bytes.into_iter();
        let [state, latch] = found.parts.map(|part| PartView {
            error: part.as_ref().err().map(ToString::to_string),
            value: part.ok().and_then(raw_json),
            bytes: bytes.next().unwrap_or_default(),
        });
        let fixed = cluster.sets.iter().filter(|(_, members)| members.contains(&id));
        let changing =
            found.sets.iter().filter_map(|(set, is)| Some((&cluster.dynamic_sets.get(set)?.name, is.into())));
        let endpoint = |(endpoint, key): (_, Option<Box<str>>)| {
            Some((names.name(Address::Endpoint(endpoint))?.into(), key.map(Into::into)))
        };
        let timer = |inquiry::TimerView { shown: Shown { kind, json }, due_in }| TimerView {
            kind,
            message: json.and_then(raw_json),
            due_in_ms: ms(due_in),
        };
        let waiting = |pending: inquiry::Pending| WaitingView {
            from: name_of_source(names, &pending.from),
            kind: pending.shown.kind,
            message: pending.shown.json.and_then(raw_json),
            priority: pending.priority,
            released_in_ms: ms(pending.released_in.max(Span::ZERO)),
            expires_in_ms: ms(pending.expires_in),
            held: pending.held.map(|why| why.to_string()),
        };
        Self {
            version: JSON_VERSION,
            actor: name_of_actor(names, id),
            shard: id.shard.0,
            node,
            is_current,
            state,
            latch,
            stops: found.stops.into_iter().map(|stop| Event::of_stop(names, id.shard, stop)).collect(),
            sets: fixed
                .map(|(name, _)| (name, "member"))
                .chain(changing)
                .map(|(name, is)| (name.clone(), is))
                .collect(),
            endpoints: found.endpoints.into_iter().filter_map(endpoint).collect(),
            timers: found.timers.0.into_iter().map(timer).collect(),
            timer_count: found.timers.1,
            waiting: found.waiting.0.into_iter().map(waiting).collect(),
            waiting_count: found.waiting.1,
            rules: joined(found.rules.into_iter().map(|rule| RuleView::new(names, rule, unreached))),
        }
    }

    /// With `clock` to spell a stop's time.
    pub(crate) fn text(&self, clock: impl Fn(&Event) -> String) -> String {
        let mut lines =
            vec![format!("{} is in shard {}, and was read from {}.", self.actor, self.shard, self.node)];
        if !self.is_current {
            lines.push("No leader answered, so this may be OUT OF DATE.".into());
        }
        let mut list = |head: &str, items: Vec<String>, count: usize| {
            let more = (count > items.len()).then(|| format!("and {} more", count - items.len()));
            let heads = std::iter::once(head).chain(std::iter::repeat(""));
            lines.extend(
                heads
                    .zip(items.into_iter().chain(more))
                    .map(|(head, it)| format!("{head:<9}{}", printable(&it))),
            );
        };
        list(
            "STOPPED",
            self.stops.iter().map(|stop| format!("since {}: {}", clock(stop), stop.text)).collect(),
            0,
        );
        list("state", vec![self.state.to_string()], 0);
        list("latch", vec![self.latch.to_string()], 0);
        let set =
            |(name, &is): (&String, _)| if is == "member" { name.clone() } else { format!("{name} ({is})") };
        list("sets", self.sets.iter().map(set).collect(), 0);
        let gateway = |(name, key): (_, &Option<String>)| match key {
            Some(key) => format!("{name} is attached, with key {key}"),
            None => format!("{name} has no gateway"),
        };
        list("machine", self.endpoints.iter().map(gateway).collect(), 0);
        list("timers", self.timers.iter().map(ToString::to_string).collect(), self.timer_count);
        list("waiting", self.waiting.iter().map(ToString::to_string).collect(), self.waiting_count);
        list("rules", self.rules.iter().flat_map(RuleView::lines).collect(), 0);
        lines.join("\n")
    }
}

/// Rules remember actors by number, and clients by their keys.
pub(super) fn sender_named(names: &Directory, text: String) -> String {
    match text.split_once(' ') {
        Some(("actor", at)) if let Ok(actor) = names.any_actor(&format!("@{at}")) => {
            name_of_actor(names, actor)
        }
        Some(("client", key)) => format!("key {key}"),
        _ => text,
    }
}

impl RuleView {
    fn new(names: &Directory, rule: rules::RuleView, unreached: &BTreeMap<ShardId, Vec<RuleId>>) -> Self {
        let named = |text| sender_named(names, text);
        let holds_all = rule.holds_all_until.is_some() && !rule.gates.is_empty();
        let key = |view: rules::KeyView| KeyView {
            key: named(view.key),
            holds: view.holds || holds_all,
            changes_in_ms: view.changes_in.filter(|_| !holds_all).map(ms),
            closed_by: view.holders.into_iter().filter(|holder| !holder.is_empty()).map(named).collect(),
        };
        let mut keys: Vec<_> = rule.keys.0.into_iter().map(key).collect();
        keys.sort_by(|a, b| (!a.holds, &a.key).cmp(&(!b.holds, &b.key)));
        Self {
            rule: rule.name,
            gates: rule.gates,
            waits_for: rule.waits_for,
            holds_other_keys: rule.holds_unknown_keys || holds_all,
            holds_all_until: rule.holds_all_until,
            keys,
            key_count: rule.keys.1,
            unreached: unreached
                .iter()
                .filter(|(_, ids)| ids.contains(&rule.id))
                .map(|(shard, _)| shard.0)
                .collect(),
        }
    }

    fn lines(&self) -> Vec<String> {
        let (rule, gates, waits_for) = (&self.rule, self.gates.join(" and "), &self.waits_for);
        let head = match (&*gates, self.holds_other_keys, self.keys.iter().any(|key| key.holds)) {
            ("", ..) if self.keys.is_empty() => format!("{rule} demands nothing now"),
            ("", ..) => format!("{rule} waits for an answer"),
            _ if let Some(awaited) = &self.holds_all_until => {
                format!("{rule} HOLDS {gates} now, and waits for {awaited}")
            }
            (_, true, _) => format!("{rule} holds {gates} until {waits_for}"),
            (_, _, true) => format!("{rule} HOLDS {gates} now, until {waits_for}"),
            _ if self.unreached.is_empty() => format!("{rule} lets {gates} pass now"),
            _ => format!("{rule} may hold {gates}"),
        };
        let keys = self.keys.iter().map(|KeyView { key, holds, changes_in_ms, closed_by }| {
            let verb =
                if gates.is_empty() { "the alarm is due" } else { ["open", "held"][usize::from(*holds)] };
            let word = if gates.is_empty() { "in" } else { "for" };
            let key = if key.is_empty() { String::new() } else { format!("key {key}: ") };
            let lasts = changes_in_ms.map(|ms| format!(" {word} {}", time(ms))).unwrap_or_default();
            let by = if closed_by.is_empty() {
                String::new()
            } else {
                format!(", closed by {}", closed_by.join(", "))
            };
            format!("  {key}{verb}{lasts}{by}")
        });
        let more = self.key_count.checked_sub(self.keys.len()).filter(|more| *more > 0);
        let unreached =
            self.unreached.iter().map(|shard| format!("  shard {shard} keeps some keys, and did not answer"));
        std::iter::once(head)
            .chain(keys)
            .chain(more.map(|n| format!("  and {n} more keys")))
            .chain(unreached)
            .collect()
    }
}

/// After an edit a rule can have several versions. One that is open must not seem to let pass what another holds.
fn joined(versions: impl Iterator<Item = RuleView>) -> Vec<RuleView> {
    let mut all = Vec::from_iter(versions);
    let is_idle = |it: &RuleView| !it.holds_other_keys && it.keys.is_empty() && it.unreached.is_empty();
    let busy = Vec::from_iter(all.iter().filter(|it| !is_idle(it)).map(|it| it.rule.clone()));
    all.retain(|it| !is_idle(it) || !busy.contains(&it.rule));
    all
}

fn letter(kind: &str, message: Option<&RawValue>) -> String {
    message
        .map(RawValue::get)
        .filter(|json| *json != "null")
        .map_or(kind.into(), |json| format!("{kind} {json}"))
}

impl fmt::Display for PartView {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.value {
            Some(value) => f.write_str(value.get()),
            None => write!(
                f,
                "{} bytes that cannot be shown: {}",
                self.bytes,
                self.error.as_deref().unwrap_or("")
            ),
        }
    }
}

impl fmt::Display for TimerView {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let when = if self.due_in_ms < 0.0 { "overdue by" } else { "due in" };
        write!(f, "{}, {when} {}", letter(&self.kind, self.message.as_deref()), time(self.due_in_ms.abs()))
    }
}

impl fmt::Display for WaitingView {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (letter, priority) = (letter(&self.kind, self.message.as_deref()), priority_name(self.priority));
        write!(f, "{letter} from {} ({priority}, {} left)", self.from, time(self.expires_in_ms.max(0.0)))?;
        match &self.held {
            _ if self.released_in_ms > 0.0 => write!(f, ": released in {}", time(self.released_in_ms)),
            Some(why) => write!(f, ": {why}"),
            None => Ok(()),
        }
    }
}

impl fmt::Display for Inspection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(
            &self.text(|stop| humantime_serde::re::humantime::format_rfc3339_millis(stop.time).to_string()),
        )
    }
}

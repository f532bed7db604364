//! Who holds what stopped, and since when.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    time::{Duration, SystemTime},
};

use futures_lite::future::block_on;
use serde::Serialize;
use serde_json::value::RawValue;
use tidegate_proto::{
    ShardId,
    inquiry::{Finding, Freshness, Query, Reply, Standing},
};

use super::{JSON_VERSION, table::table, words::printable};
use crate::{
    Client, Directory, ReadError,
    client::Inquiries,
    directory::{index_in, type_in},
    history::{Event, rfc3339},
};

/// The text names so many of a stop's actors.
const ACTORS_NAMED: usize = 6;
/// Stops of single actors share a line if they came within this long of its first.
const TOGETHER: Duration = Duration::from_secs(1);

/// Every stop that has had no resume of its own.
#[derive(Clone, Debug, Serialize)]
#[non_exhaustive]
pub struct Stops {
    /// Of this format.
    pub version: u32,
    /// The oldest come first.
    pub stops: Vec<StopView>,
    /// Shards whose leaders did not answer. Their actors and sets may have other stops than those listed.
    pub unreached: Vec<u32>,
}

/// One holder's stop.
#[derive(Clone, Debug, Serialize)]
#[non_exhaustive]
pub struct StopView {
    /// The set whose resume ends it. The joiners of a dynamic one get it too.
    pub set: Option<String>,
    /// The kind of message.
    pub kind: String,
    /// Who sent it: an actor, `key NAME`, `default stop` or `an unknown sender`.
    pub from: String,
    /// What its resume must have too: each field or `@sender`, with its value.
    pub holder: BTreeMap<String, String>,
    /// An operator's resume can do without that sender. With neither this nor a holder, any resume ends the stop.
    pub operator_may_end: bool,
    /// The interlock that it has closed, if that has left the rules file. Only that rule's `until` or `forget` ends it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub former_rule: Option<String>,
    /// Its fields, if they are kept.
    pub message: Option<Box<RawValue>>,
    /// On the wall clock of the node that first had it. In JSON, RFC 3339.
    #[serde(serialize_with = "rfc3339")]
    pub since: SystemTime,
    /// The actors that it holds.
    pub actors: Vec<String>,
}

impl Client {
    /// Asks every shard which stops stand. The key must be an operator's, or have been issued with `--read`.
    pub async fn stops(&self) -> Result<Stops, ReadError> {
        let results = Inquiries::new(self).ask_all(Query::Holders).await;
        let (names, mut unreached) = (self.directory(), BTreeSet::from_iter(0..results.len() as u32));
        let (mut found, mut has_answer) = (Vec::new(), false);
        for result in results {
            match result {
                (shard, Ok(Reply { freshness, finding: Finding::Holders(own), .. })) => {
                    if freshness == Freshness::Current {
                        unreached.remove(&shard.0);
                    }
                    found.extend(own.into_iter().map(|it| (shard, it)));
                    has_answer = true;
                }
                (_, Ok(_) | Err(ReadError::Silent(_))) => {}
                (_, Err(why)) => return Err(why),
            }
        }
        match unreached.first() {
            Some(&shard) if !has_answer => Err(ReadError::Silent(shard)),
            _ => Ok(Stops {
                version: JSON_VERSION,
                stops: grouped(names, found),
                unreached: unreached.into_iter().collect(),
            }),
        }
    }

    /// Blocks for [`stops`](Self::stops).
    pub fn blocking_stops(&self) -> Result<Stops, ReadError> {
        block_on(self.stops())
    }
}

/// Makes one view of what a set's primary owner and each actor's shard say of the same stop.
fn grouped(names: &Directory, mut found: Vec<(ShardId, Standing)>) -> Vec<StopView> {
    let mut all = BTreeMap::<_, Vec<StopView>>::new();
    found.sort_by_key(|it| it.1.stop.at);
    for (shard, Standing { set, holder, operator_may_end, stop, former_rule }) in found {
        let set = set.and_then(|set| {
            let fixed = || names.cluster().fixed_set(set).map(|(name, _)| name);
            names.cluster().dynamic_sets.get(&set).map(|it| &it.name).or_else(fixed).cloned()
        });
        let value =
            |key: &str, text| if key == "@sender" { super::inspect::sender_named(names, text) } else { text };
        let holder =
            BTreeMap::from_iter(holder.into_iter().map(|(key, text)| (key.clone(), value(&key, text))));
        let Event { time, actor, from, kind, message, .. } = Event::of_stop(names, shard, stop);
        let (kind, from) = (kind.unwrap_or_default(), from.unwrap_or_default());
        let sender = holder.is_empty().then(|| from.clone());
        let key = (set.clone(), kind.clone(), holder.clone(), sender, operator_may_end, former_rule.clone());
        let lines = all.entry(key).or_default();
        if lines
            .last()
            .is_none_or(|last| set.is_none() && former_rule.is_none() && last.since + TOGETHER < time)
        {
            let actors = Vec::new();
            lines.push(StopView {
                set,
                kind,
                from,
                holder,
                operator_may_end,
                former_rule,
                message,
                since: time,
                actors,
            });
        }
        lines.last_mut().expect("it has one by now").actors.extend(actor);
    }
    let mut all = Vec::from_iter(all.into_values().flatten());
    // A primary owner knows no sender of a stop that has no holder, but its members do.
    let named = all.iter().filter(|it| it.holder.is_empty() && !it.actors.is_empty());
    let named = BTreeSet::from_iter(named.map(|it| (it.set.clone(), it.kind.clone())));
    all.retain(|it| {
        !(it.holder.is_empty() && it.actors.is_empty() && named.contains(&(it.set.clone(), it.kind.clone())))
    });
    for view in &mut all {
        view.actors.sort_by(|a, b| (type_in(a), index_in(a), a).cmp(&(type_in(b), index_in(b), b)));
        view.actors.dedup();
    }
    all.sort_by_key(|it| it.since);
    all
}

impl Stops {
    /// With `clock` to spell a stop's time.
    pub(crate) fn text(&self, clock: impl Fn(SystemTime) -> String) -> String {
        let row = |it: &StopView| {
            let holder = Vec::from_iter(it.holder.iter().map(|(key, value)| format!("{key} = {value}")));
            let resume = match (holder.join(", "), it.operator_may_end) {
                (_, true) if holder.is_empty() => "an operator".into(),
                (_, false) if holder.is_empty() => "any".into(),
                (holder, true) => format!("{holder} or an operator"),
                (holder, false) => holder,
            };
            let resume = match &it.former_rule {
                Some(rule) if holder.is_empty() => format!("{rule}, which has left the rules file"),
                Some(rule) => format!("{resume}, for {rule}, which has left the rules file"),
                None => resume,
            };
            let (named, rest) = it.actors.split_at(it.actors.len().min(ACTORS_NAMED));
            let actors = match rest.len() {
                _ if named.is_empty() => "-".into(),
                0 => named.join(" "),
                more => format!("{} and {more} more", named.join(" ")),
            };
            let set = it.set.as_deref().unwrap_or("-");
            [&clock(it.since), set, &it.kind, &it.from, &resume, &actors].map(printable).join("\t")
        };
        let rows = || std::iter::once("SINCE\tSET\tSTOP\tFROM\tENDS WITH A RESUME OF\tACTORS".into());
        match (self.stops.is_empty(), self.unreached.is_empty()) {
            (true, true) => "No stop stands.".into(),
            (true, false) => "No stop stands in the shards that answered.".into(),
            _ => fmt::from_fn(|f| table(f, rows().chain(self.stops.iter().map(row))))
                .to_string()
                .trim_end()
                .into(),
        }
    }
}

//! What waits for an operator's release, and the command that ends it.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tidegate_proto::{Cluster, Held, NodeId, Role, ShardId, ShardStatus, Span};

use super::{
    overview::{zone_of, zones},
    words::printable,
};

/// After a restart each shared rule is closed for a moment, and opens by itself.
const RULE_SHOWN_AFTER: Span = Span::secs(2);

/// One sort of hold in one zone.
#[derive(Clone, Debug, Serialize)]
#[non_exhaustive]
pub struct HoldView {
    /// `restart`, `machines`, `places`, `shards`, `stops`, or the name of a shared rule.
    pub name: String,
    /// Where.
    pub zone: String,
    /// The shards that have it.
    pub shards: Vec<u32>,
    /// What is held, and why.
    pub what: String,
    /// What ends it in this zone.
    pub command: String,
}

/// Whether it takes an operator to end this hold.
pub(super) fn needs_operator(held: &Held) -> bool {
    !held.name.contains('/') || held.age >= RULE_SHOWN_AFTER
}

/// `replicas` has the answers for each shard.
pub(super) fn hold_views(cluster: &Cluster, replicas: &[Vec<(NodeId, &ShardStatus)>]) -> Vec<HoldView> {
    let mut all = BTreeMap::<_, BTreeSet<u32>>::new();
    for (shard, replicas) in (0..).zip(replicas) {
        let leader =
            replicas.iter().filter(|(_, it)| it.role == Role::Leader).max_by_key(|(_, it)| it.committed);
        for held in leader.into_iter().flat_map(|(_, it)| &it.holds).filter(|it| needs_operator(it)) {
            // The restart comes first, since no other release lets a machine move while it stands.
            let key = (held.name != Held::RESTART, &*held.name, zone_of(cluster, ShardId(shard)));
            all.entry(key).or_default().insert(shard);
        }
    }
    let has_zones = zones(cluster).len() > 1;
    let view = |((_, name, zone), shards): ((_, &str, &str), BTreeSet<u32>)| {
        let what = match name {
            Held::RESTART => "machines take no move, since their shard has restarted or lost turns",
            Held::MACHINES => "machines that may have missed a stop take no move, or wait to join their set",
            Held::STOPS => "nobody joins a set that has had more stops at once than it can remember",
            Held::SHARDS => "shards may have gone back to different moments",
            Held::PLACES => {
                "a retired actor or a revoked key has a place in an interlock; check that the place is empty"
            }
            _ => "the rule lets nobody by, since its owner shard may have lost a turn",
        };
        let place = if has_zones { format!(" --zone {}", shell_word(zone)) } else { String::new() };
        let command = format!("tidegate release {}{place}", shell_word(name));
        let shards = shards.into_iter().collect();
        HoldView { name: printable(name), zone: zone.into(), shards, what: what.into(), command }
    };
    all.into_iter().map(view).collect()
}

fn shell_word(text: &str) -> String {
    match text.chars().all(|it| it.is_ascii_alphanumeric() || "/-_.".contains(it)) {
        true => text.into(),
        false => format!("'{}'", printable(text).replace('\'', r"'\''")),
    }
}

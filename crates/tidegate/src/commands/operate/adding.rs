//! What `apply` waits for when it adds actors.

use std::{collections::BTreeSet, time::Instant};

use miette::ensure;
use tidegate_node::layout::{Version, in_brief};
use tidegate_proto::{Cluster, Role, ShardId};

use super::operator::Operator;
use crate::commands::say;

/// The present shards that get new actors, or share a set with one.
pub(super) fn touched_shards(old: &Cluster, new: &Cluster) -> Vec<ShardId> {
    let mut touched = BTreeSet::new();
    for (shard, spec) in (0..).map(ShardId).zip(&new.shards) {
        let had = old.shard(shard).map_or(0, |it| it.actors.len());
        if had < spec.actors.len() {
            touched.insert(shard);
            touched.extend(new.shards_around(shard, had as u32));
        }
    }
    touched.into_iter().filter(|&shard| old.shard(shard).is_some()).collect()
}

/// Until the shards run that this version is building, a stop that went to their actors would fail.
pub(super) fn await_new_shards(operator: &mut Operator, version: &Version) -> miette::Result<()> {
    let Some((cluster, before)) = version.cluster().and_then(|it| Some((it.clone(), it.before_building()?)))
    else {
        return Ok(());
    };
    let mut waiting = Vec::from_iter((before.shards.len() as u32..cluster.shards.len() as u32).map(ShardId));
    let (began, mut has_said) = (Instant::now(), false);
    while !waiting.is_empty() {
        operator.survey(&waiting)?;
        waiting.retain(|&shard| operator.seating(shard).is_none_or(|it| it.role != Role::Leader));
        let homes = waiting.iter().map(|&shard| cluster.shards[shard.0 as usize].members[0]);
        let zones =
            Vec::from_iter(BTreeSet::from_iter(homes.map(|node| &cluster.nodes[node.0 as usize].zone)));
        ensure!(
            waiting.is_empty() || began.elapsed() < operator.patience,
            help = "start every node of that zone; `status` says which else they wait for. The nodes then finish the \
                    addition by themselves",
            "version {} is agreed, but its new shards have not started in zone {}",
            version.id().number,
            in_brief(&zones)
        );
        if !waiting.is_empty() && began.elapsed().as_secs() >= 2 && !std::mem::replace(&mut has_said, true) {
            say!("Waiting for new shards in zone {}, which need all of its nodes.", in_brief(&zones));
        }
    }
    operator.layout = operator.client.layout();
    Ok(())
}

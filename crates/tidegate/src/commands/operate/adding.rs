//! What `apply` waits for when it adds, moves or retires actors.

use std::{collections::BTreeSet, thread, time::Instant};

use futures_lite::future::block_on;
use miette::{bail, ensure};
use tidegate_node::layout::{Version, in_brief};
use tidegate_proto::{
    ActorId, Address, Cluster, Order, Pool, Role, SetId, ShardId,
    inquiry::{Finding, Freshness, Query, Reply},
    name_hash,
};

use super::operator::{Operator, ROUND};
use crate::{client::Inquiries, commands::say};

/// The present shards that get new actors, share a set with a new member, or have what moves or retires.
pub(super) fn touched_shards(old: &Cluster, new: &Cluster) -> Vec<ShardId> {
    let mut touched = BTreeSet::new();
    for (shard, spec) in (0..).map(ShardId).zip(&new.shards) {
        let had = old.shard(shard).map_or(0, |it| it.actors.len());
        if had < spec.actors.len() {
            touched.insert(shard);
            touched.extend(new.shards_around(shard, had as u32));
        }
    }
    touched.extend(new.growth.to_be_parked().iter().map(|it| it.shard));
    let joined = BTreeSet::from_iter(new.moves().filter(|it| it.joins).map(|it| SetId(name_hash(it.set))));
    touched.extend(joined.into_iter().flat_map(|set| new.shards_of(set)));
    let retiring = new.retirements.endpoints.difference(&old.retirements.endpoints);
    touched.extend(retiring.flat_map(|it| &new.endpoints[it.0 as usize].shards));
    touched.into_iter().filter(|&shard| old.shard(shard).is_some()).collect()
}

/// Senders take the new lists one by one, so meanwhile a stop of either set could pass a running machine by.
pub(super) fn require_parked(operator: &Operator, actors: &BTreeSet<ActorId>) -> miette::Result<()> {
    let (inquiries, mut running) = (Inquiries::new(&operator.client), BTreeSet::new());
    let shards = BTreeSet::from_iter(actors.iter().map(|it| it.shard));
    shards.iter().for_each(|&shard| inquiries.ask(shard, Query::Fleet, Freshness::Current));
    for _ in &shards {
        match block_on(inquiries.next()) {
            (shard, Ok(Reply { freshness: Freshness::Current, finding: Finding::Fleet(all), .. })) => {
                let unparked =
                    all.iter().filter(|it| it.parking.is_none()).map(|it| ActorId { shard, slot: it.slot });
                running.extend(unparked.filter(|it| actors.contains(it)));
            }
            (shard, _) => bail!(
                help = "`status` says what it needs",
                "nothing was changed, since {} did not say which of its actors are parked",
                operator.describe(shard)
            ),
        }
    }
    let names =
        Vec::from_iter(running.into_iter().map(|it| operator.layout.directory().label(Address::Actor(it))));
    ensure!(
        names.is_empty(),
        help = format!("run `tidegate park {}`, and `apply` again", names.join(" ")),
        "nothing was changed, since only a parked actor can move or retire, and that leaves {}",
        in_brief(&names)
    );
    Ok(())
}

/// A full stop forgets which machines are new, so each that was added must first have logged its start, and its stop.
pub(super) fn await_added_machines(operator: &Operator, cluster: &Cluster) -> miette::Result<()> {
    let shards = (0..).map(ShardId).zip(&cluster.shards).filter(|(_, spec)| spec.pool == Pool::Equipment);
    let added = shards.flat_map(|(shard, spec)| {
        (cluster.founded_actors(shard)..spec.actors.len() as u32).map(move |slot| ActorId { shard, slot })
    });
    let mut open = BTreeSet::from_iter(added.filter(|it| !cluster.retirements.actors.contains(it)));
    let (inquiries, began) = (Inquiries::new(&operator.client), Instant::now());
    while !open.is_empty() {
        let shards = BTreeSet::from_iter(open.iter().map(|it| it.shard));
        ensure!(
            began.elapsed() < operator.patience,
            help = "`status` says what it needs",
            "nothing was changed, since {} did not confirm that its added machines have started",
            in_brief(&Vec::from_iter(shards.iter().map(|&shard| operator.describe(shard))))
        );
        // No pin has the last version, so those are the actors that have lived and retired.
        for query in [Query::Fleet, Query::Pinned(u32::MAX)] {
            shards.iter().for_each(|&shard| inquiries.ask(shard, query.clone(), Freshness::Current));
        }
        for _ in 0..2 * shards.len() {
            let (shard, Ok(Reply { freshness: Freshness::Current, finding, .. })) =
                block_on(inquiries.next())
            else {
                continue;
            };
            let started = match finding {
                Finding::Fleet(living) => living.iter().map(|it| it.slot).collect(),
                Finding::Pinned(retired) => retired,
                _ => Vec::new(),
            };
            started.into_iter().for_each(|slot| _ = open.remove(&ActorId { shard, slot }));
        }
        thread::sleep(ROUND);
    }
    Ok(())
}

/// Keeps every `unpark` from these actors until the version after this one is known to their shards.
pub(super) fn pin(operator: &Operator, mut open: BTreeSet<ActorId>, version: u32) -> miette::Result<()> {
    let (inquiries, began) = (Inquiries::new(&operator.client), Instant::now());
    while !open.is_empty() {
        require_parked(operator, &open)?;
        let label = |&it| operator.layout.directory().label(Address::Actor(it));
        ensure!(
            began.elapsed() < operator.patience,
            help = "an actor that has just been added must first come to life, and be parked",
            "nothing was changed, since no shard has confirmed that it keeps {} parked",
            in_brief(&Vec::from_iter(open.iter().map(label)))
        );
        let shards = BTreeSet::from_iter(open.iter().map(|it| it.shard));
        for &shard in &shards {
            let own = open.iter().filter(|it| it.shard == shard);
            operator
                .client
                .order(shard, &Vec::from_iter(own.map(|it| Order::Pin { slot: it.slot, version })));
        }
        thread::sleep(ROUND);
        shards.iter().for_each(|&shard| inquiries.ask(shard, Query::Pinned(version), Freshness::Current));
        for _ in &shards {
            if let (shard, Ok(Reply { freshness: Freshness::Current, finding: Finding::Pinned(slots), .. })) =
                block_on(inquiries.next())
            {
                slots.into_iter().for_each(|slot| _ = open.remove(&ActorId { shard, slot }));
            }
        }
    }
    Ok(())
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

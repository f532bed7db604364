//! What operators are shown of a machine that has retired.

use std::collections::BTreeSet;

use tidegate::prelude::*;
use tidegate_proto::{
    ActorId, ShardId,
    inquiry::{Finding, Freshness, Query},
    observe::{Answer, Question},
};

use super::{port::*, with_pairs};

/// By what `tidegate stops` asks, or by what the page asks.
fn stopped(port: &mut Port, query: Query) -> BTreeSet<ActorId> {
    let (operator, mut all) = (port.operator, BTreeSet::new());
    for shard in (0..port.names(operator).cluster().shards.len() as u32).map(ShardId) {
        port.world.with_client(operator, |it, _| it.inquire(shard, query.clone(), Freshness::Current));
        port.run(millis(200));
        let (_, reply) = port.world.with_client(operator, |it, _| it.poll_reply()).unwrap();
        let stops = match reply.unwrap().finding {
            Finding::Holders(all) => all.into_iter().map(|it| it.stop).collect(),
            Finding::Stops { stops, .. } => stops,
            other => panic!("{other:?} has no stops"),
        };
        all.extend(stops.iter().filter_map(|it| Some(ActorId { shard, slot: it.slot? })));
    }
    all
}

/// Those whose brakes some node reports on, for `status` and the metrics.
fn watched(port: &mut Port) -> BTreeSet<ActorId> {
    let (operator, mut all) = (port.operator, BTreeSet::new());
    for node in port.world.nodes() {
        port.world.with_client(operator, |it, now| it.ask(now, node, Question::Status));
    }
    port.run(millis(100));
    while let Some((_, Answer::Status(status))) = port.world.with_client(operator, |it, _| it.poll_answer()) {
        for it in status.1.gateways {
            let lines = [it.braked, it.unbraked, it.unsure].concat();
            all.extend(lines.into_iter().map(|(_, slot)| ActorId { shard: it.shard, slot }));
        }
    }
    all
}

#[test]
fn a_stopped_machine_is_listed_until_it_retires() {
    for rules in [TRIPS, "", &with_pairs()] {
        let mut port = Port::new(1, rules, |it| it);
        let carts = [0, 1].map(|it| port.cart(it));
        let stop = port.broadcast(port.operator, "west", &Stop {}, millis(50));
        assert!(port.succeeds(stop) && port.park(0));
        assert!(stopped(&mut port, Query::Holders).is_superset(&carts.into()), "under {rules}");

        port.apply(&retiring("actors", "cart/0"));
        port.run(secs(1));
        let lists =
            [stopped(&mut port, Query::Holders), stopped(&mut port, Query::Stops), watched(&mut port)];
        let shown = lists.map(|list| carts.map(|it| list.contains(&it)));
        assert_eq!(shown, [[false, true]; 3], "under {rules}");
    }
}

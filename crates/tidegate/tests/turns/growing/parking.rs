//! A parked machine does not move, whoever resumes it.

use tidegate::{Grant, NodeId, prelude::*};
use tidegate_proto::{
    ActorId, Order,
    inquiry::{Finding, Freshness, Query},
};

use super::{port::*, with_pairs};

fn cart(port: &mut Port, number: u32) -> ActorId {
    port.names(port.operator).actor(&format!("cart/{number}")).unwrap()
}

fn order(port: &mut Port, number: u32, order: impl FnOnce(u32) -> Order) {
    let ActorId { shard, slot } = cart(port, number);
    port.world.with_client(port.operator, |it, now| it.order(now, shard, order(slot)));
    port.run(millis(100));
}

fn parking(port: &mut Port, number: u32) -> Option<u64> {
    let ActorId { shard, slot } = cart(port, number);
    port.world.with_client(port.operator, |it, _| it.inquire(shard, Query::Fleet, Freshness::Current));
    port.run(millis(200));
    let (_, reply) = port.world.with_client(port.operator, |it, _| it.poll_reply()).unwrap();
    let Finding::Fleet(all) = reply.unwrap().finding else { panic!("that is no fleet") };
    all[slot as usize].parking
}

#[test]
fn a_parked_machine_moves_only_after_the_order_and_a_later_resume() {
    for rules in [TRIPS, "", &with_pairs()] {
        let mut port = Port::new(1, rules, |it| it);
        [1, 3].into_iter().for_each(|it| order(&mut port, it, Order::Park));
        let brakes = port.handed.take().brakes;
        assert!(["motor/1", "motor/3"].iter().all(|it| brakes.contains(&it.to_string())), "{brakes:?}");
        assert_eq!(port.probe(1), [0, 2], "under {rules}");

        // Each move follows a resume as closely as it can.
        for mark in 2..12 {
            port.broadcast(port.operator, "west", &Resume {}, millis(200));
            port.run(micros(300 * u64::from(mark)));
            assert_eq!(port.probe(mark), [0, 2], "under {rules}");
        }
        assert!(port.resume(port.operator, "west") && port.resume(port.operator, "east"));
        (0..7).for_each(|it| port.world.cut_power(NodeId(it)));
        (0..7).for_each(|it| port.world.restart(NodeId(it)));
        port.run(secs(5));
        port.resume_all();
        assert_eq!(port.probe(20), [0, 2], "under {rules}");

        let mark = parking(&mut port, 1).unwrap();
        order(&mut port, 1, |slot| Order::Unpark { slot, mark });
        assert_eq!(port.probe(21), [0, 2], "under {rules}");
        assert!(port.resume(port.operator, "west"));
        assert_eq!(port.probe(22), [0, 1, 2], "under {rules}");

        order(&mut port, 1, Order::Park);
        order(&mut port, 1, |slot| Order::Unpark { slot, mark });
        assert!(parking(&mut port, 1).is_some(), "a late order has ended a later parking");
    }
}

#[test]
fn a_parked_actor_is_stopped_again_after_each_resume_and_stops_no_joiner() {
    for rules in [TRIPS, &with_pairs()] {
        let mut port = Port::new(1, rules, |it| it);
        order(&mut port, 3, Order::Park);
        let stop = port.broadcast(port.operator, "east", &Stop {}, millis(50));
        assert!(port.succeeds(stop) && port.resume(port.operator, "east"));
        assert!(port.tell(0, &Join("east".into()), Terms::control(secs(1))));
        port.run(secs(3));
        assert_eq!(port.probe(1), [0, 1, 2], "under {rules}");

        let ActorId { shard, slot } = cart(&mut port, 3);
        port.world
            .with_client(port.operator, |it, _| it.inquire(shard, Query::Actor(slot), Freshness::Current));
        port.run(millis(200));
        let (_, reply) = port.world.with_client(port.operator, |it, _| it.poll_reply()).unwrap();
        let Finding::Actor(Some(found)) = reply.unwrap().finding else { panic!("that is no actor") };
        assert_eq!(found.parts[1].as_deref(), Ok("true"));
    }
}

#[test]
fn only_an_operator_parks() {
    let mut port = Port::new(1, TRIPS, |it| it);
    port.operator = port.add_sender(Grant { operator: false, ..Grant::everything() });
    port.run(secs(1));
    order(&mut port, 1, Order::Park);
    assert_eq!(port.probe(1), [0, 1, 2, 3]);
}

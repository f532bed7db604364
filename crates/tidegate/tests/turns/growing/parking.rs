//! A parked machine does not move, whoever resumes it.

use tidegate::{Grant, NodeId, prelude::*};
use tidegate_proto::{
    ActorId, Order,
    inquiry::{Finding, Freshness, Query},
};

use super::{port::*, with_pairs};

#[test]
fn a_parked_machine_moves_only_after_the_order_and_a_later_resume() {
    for rules in [TRIPS, "", &with_pairs()] {
        let mut port = Port::new(1, rules, |it| it);
        [1, 3].into_iter().for_each(|it| port.order(it, Order::Park));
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

        let mark = port.parking(1).flatten().unwrap();
        port.order(1, |slot| Order::Unpark { slot, mark });
        assert_eq!(port.probe(21), [0, 2], "under {rules}");
        assert!(port.resume(port.operator, "west"));
        assert_eq!(port.probe(22), [0, 1, 2], "under {rules}");

        port.order(1, Order::Park);
        port.order(1, |slot| Order::Unpark { slot, mark });
        assert!(port.parking(1).flatten().is_some(), "a late order has ended a later parking");
    }
}

#[test]
fn a_parked_actor_is_stopped_again_after_each_resume_and_stops_no_joiner() {
    for rules in [TRIPS, &with_pairs()] {
        let mut port = Port::new(1, rules, |it| it);
        port.order(3, Order::Park);
        let stop = port.broadcast(port.operator, "east", &Stop {}, millis(50));
        assert!(port.succeeds(stop) && port.resume(port.operator, "east"));
        assert!(port.tell(0, &Join("east".into()), Terms::control(secs(1))));
        port.run(secs(3));
        assert_eq!(port.probe(1), [0, 1, 2], "under {rules}");

        let ActorId { shard, slot } = port.cart(3);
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
    port.order(1, Order::Park);
    assert_eq!(port.probe(1), [0, 1, 2, 3]);
}

#[test]
fn a_new_machine_waits_for_a_resume_though_its_endpoint_comes_later() {
    let mut port = Port::new(1, "", |it| it);
    // This node has no shard yet, so the new cart's has no endpoint.
    port.apply("[[actors]]\ntype = 'cart'\ncount = 1\nequipment = true\nnode = 'n2'\n");
    port.apply(MOTORS);
    port.run(secs(13));
    assert_eq!(port.probe(1), [0, 1, 2, 3]);
    assert!(port.tell(4, &Resume {}, Terms::safety(millis(200))));
    assert_eq!(port.probe(2), [0, 1, 2, 3, 4]);
}

#[test]
fn a_late_unpark_ends_no_parking_that_was_renewed() {
    let mut port = Port::new(1, TRIPS, |it| it);
    assert!(port.park(1));
    let mark = port.parking(1).flatten().unwrap();
    port.order(1, |slot| Order::RenewParking { slot, mark });
    port.order(1, |slot| Order::Unpark { slot, mark });
    port.resume_all();
    assert_eq!(port.probe(1), [0, 2, 3]);
    assert!(port.unpark(1));
}

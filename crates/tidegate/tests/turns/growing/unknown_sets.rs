//! A stop reaches a shard that has missed the change which adds its set.

use tidegate::prelude::*;

use super::{apart, port::*};

/// What follows the entry of a fixed set, and of one that changes.
const SORTS: [&str; 2] = ["", "may_join = ['cart/0']\nkept_by = ['cart/0']\n"];

#[test]
fn a_broadcast_stops_the_machine_or_does_not_succeed() {
    for sort in SORTS {
        let mut port = Port::new(1, TRIPS, apart);
        let _cut = port.isolate_east();
        assert!(port.propose(&(entering(3, "pier") + sort)));
        port.join();
        let open = port.broadcast(port.operator, "pier", &Stop {}, millis(200));
        assert_ne!(port.succeeds(open), port.probe(1).contains(&3), "{sort}");
    }
}

#[test]
fn an_alarm_stops_the_machine() {
    for sort in SORTS {
        let mut port = Port::new(1, TRIPS, apart);
        let cut = port.isolate_east();
        port.rules += &demand("watch", "stop", "pier").replace("cart/2", "cart/0");
        assert!(port.propose(&(entering(3, "pier") + sort)));
        port.run(secs(2));
        assert!(port.tell(0, &Watch, Terms::control(secs(1))));
        port.run(secs(1));
        assert!(!port.probe(1).contains(&3), "a fallback node has tripped it: {sort}");
        port.world.heal(cut);
        port.run(secs(3));
        assert_eq!(port.probe(2).iter().find(|&&it| it >= 2), Some(&2), "{sort}");
        assert!(!port.moved(2).contains(&3), "{sort}");
    }
}

# zones-1: a stop that a rule raised to safety tripped nothing and did not stop its set

Status: fixed

Found by an independent test of zone stops (a model). A stop was broadcast at `control` under a `deadline` rule with `priority = "safety"`. It was delivered, and a joiner drove in. Script: `testing/bugs/zones/raised-stop-forgotten-by-set.py`.

Cause: trips and the set's news went by the priority of the stream, and the rule raised it only afterwards.

Fix: both ask whether a rule raises the kind. Every replica that receives such a stop passes the trip.

Test: `stopped_sets::what_a_rule_raises_to_safety_counts_as_such` in `crates/tidegate/tests/turns`.

Cost: where a rule raises a stop, replicas look into ordinary frames for it. Such a stop reaches the followers only with its first repeat, and carries no ticket, so `braked` does not name its machines.

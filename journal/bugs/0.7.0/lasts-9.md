# lasts-9: a stop left no mark on an endpoint that had no gateway

Status: fixed

Suspected from reading the rule's first form, and shown in the simulator. Another actor's slow turn began before the stop. A gateway attached meanwhile, and was handed that turn's move.

Cause: "go safe" was left out where no gateway was attached, since the next one starts safe. But that one judges other actors' moves by the latest command on each line.

Fix: the stop's "go safe" is logged there too, and reported as `not_attached` like any other brake. See [every stop brakes](../../every-stop-brakes.md).

Tests: `swarm_of_stops::cases::a_stop_with_no_gateway_withdraws_another_actors_move_from_the_next` in `crates/tidegate/tests/turns`.

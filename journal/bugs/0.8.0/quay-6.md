# quay-6: after a trip was widened, another actor's stop no longer braked that endpoint

Status: fixed

Found in 126486ea by an outside test (a model). One actor had commanded another's winch with a release time. `apply` gave the winch a trip, the sender was stopped, and the move followed 4.9 s later, in 3 of 3 runs.

Cause: A stop left out each line that its actor may not send on, even for "go safe".

Fix: A stop brakes every line that its actor has used.

Cost: that actor's stops go on braking the endpoint.

Test: `growing::leases::a_stop_brakes_an_endpoint_that_its_actor_commanded_before_a_trip_forbade_that`.

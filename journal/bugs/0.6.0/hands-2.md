# hands-2: default stops went on after one had counted, if the downlink faded

Status: open

Found by an outside test of the fix for [plugs-10](plugs-10.md) (a model), in 3 of 3 runs. A tripped gateway heard nothing for 3.5 s, but was heard. The turns were default stop, resume, stop, stop, stop.

Cause: each request had a new name, and did not say which debt it was for.

Fix: a request names the earlier ones for its debt. The shard refuses it as superseded while the command of one of those awaits that gateway's word. Once the shard has given up on that command, another default stop runs, since nothing else could close the trip.

Test: `open_trips::a_gateway_that_cannot_hear_that_its_default_stop_has_counted_causes_no_other` in `crates/sim/tests/contract`.

Cost: a repeated request carries up to 64 names.

It stays open, since another default stop runs once the shard gives up on the unanswered command. That has no test.

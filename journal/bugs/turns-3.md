# turns-3: a joiner got another zone's default stop

Status: fixed

Found by an independent test of sets and turns (a model). With one flag for each zone, the wrong zone's resume then let it drive, or its own zone's resume left it stopped. Script: `testing/bugs/turns/default-stop-of-wrong-zone.py`.

Cause: of two trips for one actor and stop the later held, whatever set its scope named, and neither a joiner's nor a gateway's default stop knew its set.

Fix: a trip keeps the sets of its scope, and the default stop is chosen by set. Where the set has no `default`, the joiner gets the fields of the set's own stop. If its handler fails at those, the plain default takes their place, so that a malformed stop cannot hold a joiner for ever.

Test: `stopped_sets::a_joiner_is_stopped_for_the_zone_that_it_joins`, and the one after it, in `crates/tidegate/tests/turns`.

Cost: a stop's fields are logged and sent to the warden if some trip has no `default` of its own. With one trip for all zones, a gateway's default stop still names no zone.

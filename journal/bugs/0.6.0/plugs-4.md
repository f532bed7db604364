# plugs-4: a default stop closes the wrong key of an interlock

Status: fixed

Found by an outside test of clients (a model). A stop tripped and did not count. After the default stop, a `drive` with the stop's own key was handed over with no resume.

Cause: the default stop has the file's fields and no sender, so it closes a key that no `drive` has.

Fix: a default stop also closes the cell that every key looks at, in the name of nobody. Any `until` opens that again. It likewise revokes the permits of every key, and starts a separation for every key. This holds for the default stops of a gateway, a joiner and a restore. See [what stands in for a stop](../../stand-ins-for-stops.md).

Test: `default_stops::a_default_stop_closes_every_key_until_the_next_resume` in `crates/tidegate/tests/turns`, and `testing/bugs/turns/default-stop-bars-every-move.py` in CI.

Runs: the new simulated tests failed without the fix. On real processes the outside script, `--sender` and its control passed, once each.

Cost: other keys wait for the resume too, and their permits must be sent again. An `until` of such a rule looks at one more cell.

# gates-8: a watchdog's stop was given up for good at a new gateway

Status: fixed

Found by an independent test of the gateways (a model). The gateway of an endpoint of two shards had crashed with a command outstanding, which is just when a watchdog lapses. Its successor got only "go safe". Script: `testing/bugs/gates/watchdog-ends-at-new-gateway.py`.

Cause: the fix of brakes-12 took a shared gateway's `superseded` as final. But a gateway also said that of a command that came while its predecessor's might still be handed over, or that was for an earlier attachment.

Fix: those two are now `Missed(NotAttached)`, and the alarm is tried again. At first the node dropped every receipt that had this reason, since it takes only known ones from a client.

Test: `shared_gate::a_watchdogs_stop_outlasts_the_wait_of_a_new_gateway` in `crates/tidegate/tests/turns`.

Cost: actors see another reason for such commands.

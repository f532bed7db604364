# first-start-held: a first start can leave a shard's machines held

Status: fixed

[The manual](../../docs/restarts.md#the-restart-hold) says that a first start needs no order. Found by the record check (a model), as `needless_hold` in the witness and `stuck` in `machines`, in 2 of about 20 first starts on busy cores. The shard's commands are refused with the rule `restart` until `tidegate release restart`. No machine moves wrongly.

Cause, from the nodes' logs: the first leader began its log, and was deposed 3 ms later by a second election of all members, while one of them was still recovering. The second leader then finds a shard that has run and that all members elected, which is how a restart looks.

Fixed in c98c48f8, before any release. Tests: `restarts::a_first_start_on_a_lossy_network_needs_no_order` in `crates/tidegate/tests/turns`, and `run.py first-start-held`, which held 2 of 20 first starts before the fix and 0 of 80 after it.

# routes-3: the first stop after a long cut was refused for the doubt about its clock

Status: fixed

Found by an outside test of the fixes for clients and links (a model). So was one after a pause whose request for a sample was lost. It is the kind of [users-1](users-1.md).

Cause: a stop asked for a sample only if no request was open, and after a cut a lost one always is. It never asked twice.

Fix: a new stop that the doubt would cost half of its time asks afresh, and the link asks again after each round trip while it holds that stop. At first it did so for any held stop. Gateways whose shard had no quorum then sent 37 datagrams a second, and `gateways_whose_default_stops_go_unanswered_ask_ever_less_often` failed.

Test: `poor_samples::so_is_the_first_stop_after_a_long_cut` and the next, in `crates/sim/tests/contract`.

Cost: a button that has heard nothing for over 5 s, but is heard, sends a stop of 20 ms up to 10 ms later.

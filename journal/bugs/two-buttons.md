# two-buttons: a carrier drove into a zone that a second button still held

Status: fixed

Found by a model that used 0.7.0 as a terminal's engineer would, with only a trip and an interlock with `paired_by`. Two people stopped one zone, and the first resumed. The members stayed held, but a carrier that then joined got no stop, and drove. `inspect` and `status` called the held members not stopped.

Cause: a set's warden kept one bit for each trip, and an actor's history one record for each resume. Any resume cleared both.

Fix: a set and an actor keep each holder's stop, and a joiner gets them all. [holders](../holders.md) has the design.

Test: `buttons::a_joiner_is_held_until_each_button_has_resumed` and its neighbours in `crates/tidegate/tests/turns`, and the swarm in `buttons/swarm.rs`.

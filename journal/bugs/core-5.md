# core-5: after a takeover, a drive ran before the stop that its sender had sent first

Status: fixed

**Found by** an independent test of the core (a model).

**How it showed.** Two clients' stops waited at one busy crane, and its leader was paused. In 20 of 48 rounds one client's drive ran before its own stop, and both counted.

**Cause.** An ordinary turn waits for the actor's oldest stop, which was taken to be the first in a list. A new leader fills that list party by party.

**Fix.** It takes the lowest number in the list.

**What did not work.** The first test passed without the fix. Its drives had far deadlines, so the stops ran first anyway. It needs drives that are due before the stops, as the script has.

**Test.** `crates/sim/tests/contract/order.rs`: `a_new_leader_runs_no_message_before_its_senders_stop`.

**Cost.** A pass over an actor's waiting stops for each of its turns.

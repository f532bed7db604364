# bollard-5: an edit that removed a trip still lost an open one, if the gateway was restarted

Status: fixed

An outside test (a model) found it on real processes, as a second case of [late-5](late-5.md). A stop tripped a gateway on an island, which then ended. An edit removed the trip. The button and a witness told the leader, and the machine drove with no resume.

**Cause.** Only a gateway's own request led to a hold.

**Fix.** A leader that takes a late stop for an actor with no trip left holds the machine too, once for all its copies.

**Cost.** It does so even if a resume has come since.

**Test.** `attaching::a_witnessed_stop_holds_its_machine_if_an_edit_has_removed_its_trip_and_its_gateway_is_new`.

The find's script and its control then passed once each on real processes.

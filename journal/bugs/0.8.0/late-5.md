# late-5: an edit that removed a trip closed an open one with no turn, and the machine moved

Status: fixed

A model found it by reading. A stop tripped a gateway and reached no leader. An edit then took the trip out of the rules. The machine took the next move, with no resume. A test in the simulator demanded just that.

**Cause.** With no default stop left to give, the leader answered the gateway's request with a `GoSafe` that closed the trip.

**Fix.** It also holds the machine, as it does any that may lack a stop and has no trip.

**Cost.** Such a machine needs a resume, or `tidegate release machines`.

**Test.** `attaching::a_gateway_that_owes_a_default_stop_is_not_barred_when_its_trip_is_edited` now demands that the machine stays still until it is released, and moves then.

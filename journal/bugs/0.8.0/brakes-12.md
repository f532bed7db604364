# brakes-12: a button that could not reach a healthy zone did not brake that zone's dynamic set

Status: fixed

An outside test showed it in 10 of 10 runs, with one cut between the button and the zone. In 6 of them none of ten stops tripped the machine.

**Cause.** With no list of members, a fallback node tripped only if the replicas ignored its ping. If they answered, it did nothing.

**Fix.** It [hands them the stop](../../carried-stops.md), since they know the members. They trip those, and the leader owes each its turn.

**Cost.** Such a stop takes one more hop than other trips through a fallback node.

**Test.** `a_fallback_node_brings_a_stop_to_a_member_that_its_sender_does_not_know`, in `turns/carried_stops.rs`.

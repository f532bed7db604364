# procedures-4: one disk from before a restore overrules a new delivered stop, and the crane lifts

Status: fixed

Found by an independent test of the operator's procedures (a model). Lines of code below are those of a build on the way to 0.5.0.

- At 7c12b0a. A remaining case of disks-1 and losses-4.
- Promised: "never runs twice".
- How it shows. Three nodes. The backup is made while node-0 is out. Later node-0 is back and node-2 is out. All three copies are restored; node-0 stays down, and the pair (1, 2) delivers a stop and serves for 2 s more. After a power cut node-1 has its disk from before the restore, and node-2 boots 3 s after the others. Nodes 0 and 1 start the abandoned history, node-2's intact copy is replaced, all are ready, the latch is off and a lift is `delivered`. No `go-on-without` is used. 3 of 3; `--control` 0 of 2; with `together` (node-2 not late) the shard waits, as it should.
- Cause (read, not patched). node-0's log is a prefix of both histories, so it takes node-1's later seats (crates/replication/src/claims.rs:84), in which the two are the pair. One outdated log is no reason to wait (recovery.rs:320). The roll call lets one node stay silent (roll.rs:25, recovery.rs:297), on the premise that two nodes outside the seats know of any move. After a restore only node-2 does. It then gives way to the history that serves. A possible mend: a member that learns its seat only from one restarted fellow, and whose log does not cover that claim, waits for the member that is out.

Fix: a pair with an outdated member waits for the answer of the member that is out. Such a member knows of the pair only from its fellow. The answer is then a rival with a seat and a log, so the shard waits for an operator's choice and overwrites nothing.

The model check had missed it, since it takes no backup while a member is out. It does since [manual-7](manual-7.md), whose rule has replaced this fix.

Test: `histories::nor_does_it_make_a_pair_with_a_member_that_slept_through_the_restore` in `crates/sim/tests/contract`. Script: `testing/bugs/procedures/old-disk-and-absent-member.py`.

Cost: a restarted pair with one old disk no longer serves while its third node is down, unless `go-on-without` tells it to.

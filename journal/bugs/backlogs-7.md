# backlogs-7: a takeover during a group resumed its client's whole backlog

Status: fixed

An independent test of backlogs (a model) found it, with `testing/bugs/backlogs/group-resumes-whole-backlog.py`. After one node was killed, 85% of stops failed, on shards that it had never led.

A provisional turn must be on the new leader's schedule at once, and all 200,000 messages of its client went there with it, in one step. That deposed the leader, and the next did the same. Now the provisional messages go first, with one slice of their parties' others, and the rest follow in slices.

The script then lost 39 of 3,000 stops around the kill, in one run on a busy machine, where it had lost over 2,200.

The test is `slices::nor_does_a_provisional_turn_bring_it_on`. A member that has not yet run, and lies deep in a backlog, now waits for its slice.

# ties-2: rarely, blackouts on narrow links leave a shard waiting for a choice of history

Status: fixed

Found by the project's own simulator, when the search for [bids-1](bids-1.md) was given links of 1 Mbit/s. It has up to five blackouts within tens of milliseconds, and one disk may go back at each. In seeds 1104, 2113 and 2709 of 1000 to 3999, all three members answered, and the shard waited for `go-on-without`. `status` names two of them. In every other seed it had a leader and delivered a stop.

Cause, from a trace of seed 1104: it is the rest of [ties-1](ties-1.md). Positions are given as epoch and index.

| Step | Node 0 | Node 1 | Node 2 |
|---|---|---|---|
| Node 2 has led, and loses its disk | 1:4 | 1:3 | empty, and was 1:6 |
| Election 2. Its first entry is still on the narrow link. | 2:5 | 1:3, voted in 2 | empty |
| The voters have heard nothing, and probe. Election 3, whose entry a blackout takes. | 2:5 | 1:3, voted in 3 | empty |
| Node 2 gets its old copy back | 2:5 | 1:3 | 1:6 |

The logs of nodes 0 and 2 disagree, and node 1 agrees with both. Its vote in election 2 would break that tie, but it kept only its last, and no log goes on from election 3.

Fix: a replica also keeps each earlier vote whose entries it lacks, as long as every later candidate's log reaches that election. The argument is that of ties-1: had one entry of that election reached the voter, its log would decide the same way. A vote is dropped once an election goes on from an earlier log, so the list is as short as the candidate's history since the voter's last entry. If it has voted for both logs, the later vote counts.

| Option | Why not |
|---|---|
| Side with a member that last voted in the same election | It needs nothing new on disk, and mends this seed. But a blackout can take the candidate's own vote and leave the voter's. |
| The side with the later vote wins | A disk from before a restore can have any epoch, and would then put a sound log aside. |
| No election soon after another | It makes the case rarer, and every recovery slower. |

Tests, in `standstills` in `crates/sim/tests/contract`: `an_end_that_never_counted_gives_way_to_the_election_that_went_on_without_it` now has one and two further elections that make no entry. `so_it_does_on_links_of_one_megabit` is the search. Of its seeds 1000 to 4999, 1104, 1797 and 4053 failed before the fix. With it, all from 1000 to 16999 pass.

Cost: one byte in a shard's meta and in an answer to a probe, and five for each such vote.

# onset-1: beside other programs, a flood of bulk failed control for its first 300 ms

Status: fixed

Found by `processors::other_programs_that_fill_its_host_make_a_node_refuse_only_what_its_share_cannot_carry`, after an unrelated change had shifted its seed 1. It demands 99% of control on time. 0.8.0 misses that in at least 14 of 48 seeds, down to 94.7%, so the test had rested on its three.

Cause, from a trace: the node refused nothing for 280 ms after the flood began, though control had queued since the first 100.

- On a host that other programs fill, a node counts as a bystander until it is awake for 67% of the time. That mean takes 200 ms to rise.
- Nothing is refused under 256 turns in 32 ticks, since the load is then somebody else's. But the node spent its time on arrivals, and ran about 220.

Fix: a backlog of control arrivals overrules both.

| Change | Seeds under 99% | The worst |
|---|---|---|
| none | 4 of 24 | 94.6% |
| awake from 45% | 1 of 16 | 97.5% |
| a mean of 3 readings, for 8 | 2 of 16 | 96.6% |
| the shedder rises three times as fast | 9 of 16 | 97.5% |
| any backlog overrules only the count of turns | 5 of 24 | 94.6% |
| any backlog overrules both | 0 of 24 | 99.9% |
| **a backlog of control overrules both** | 0 of 24 | 99.6% |

The last was chosen because a backlog of bulk alone is usual, and credit holds it back without a refusal.

Tests: the one that found it, unchanged, and `a_node_that_is_behind_with_control_refuses_at_once_however_few_turns_it_runs` in `crates/proto/src/load.rs`.

# drill-7: work is still refused in the calm after all faults

Status: fixed

Found by the project's own simulator. The wide seeds 1000050225 and 1007000477 showed it at 27bd9fb. Only the first still did at 0.5.0, so the second was not traced.

The faults had no part in it. After 70 s of quiet, a link's clock bound made a vote seem 10 to 154 ms old, and the group's deadline was 150 ms. The decider waited for the vote's repeat only if it seemed over 6 ms late, but refused a group from 5 ms before its deadline. In between, it refused at once.

It now waits for the repeat of any such vague vote that leaves under a quarter of the deadline. With the old condition put back, the seed fails again. Scenarios with only a quiet spell and groups did not show the bug.

Test: `a_vote_that_seems_nearly_late_after_a_quiet_spell_refuses_no_group`, in `leader/group/coordinator/mod.rs`.

Cost: such a group waits for one repeat.

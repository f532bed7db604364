# starts-1: work that was accepted for an actor that waits to hear of its set could miss

Status: fixed

The audit's `with_no_fault_nothing_that_was_accepted_misses` failed in one whole run of CI. Its load, cut to 2 s and run five or six at a time, then failed 3 of 60 runs beside compilers, 2 of 72 on a quiet host, and 4 of 60 on a full one. Every miss came as the cluster first started.

## Two wrong guesses

The first five misses had been accepted with 15 to 125 ms left, and four were groups. So the guesses were that a new leader promises too boldly, or that the audit should count its excuses from the acceptance. A rule that nothing is promised with under half of its window left would have covered all five, and the second guess would have loosened the test.

Printing every miss, the excused ones too, gave 14 in 60 runs. One was a single message with 104 of its 171 ms left, on a node that had lost 18 ms. The other sends to the same actors showed the pattern: a machine had no turn for about 140 ms after its shard began to lead, while its neighbours ran at once.

## Cause

A new machine has no ordinary turn until another shard has said that its set is not stopped. At a first start that question can find no leader, and is repeated after 100 ms. Admission knew nothing of the wait. The same holds for an actor that enters a dynamic set or that `apply` adds, which is half of [known-35](0.6.0/known-35.md).

## Fix

Work for such an actor is best-effort if it has under 1 s left, which allows for three lost questions. A message keeps its place in the plan. A group's offer says so, and its coordinator books it with no promise.

| Option | |
|---|---|
| Promise nothing at all to such an actor | Tried as 3cce5774, and undone: a message with a far release got no word of acceptance. |
| Book the group as usual, and only keep back the word | Its members' shards still took it for accepted, and it ended as `Missed`. |
| Repeat the question sooner | It shortens the wait without bounding it, and adds packets to a large start. |

With the fix for messages and the second option for groups, 80 runs on a host with a load of 140 had no miss at the start. Seven missed later, each beside a stall of 94 ms or more, and three runs ended before their cluster had started.

Test: `edited_sets::nothing_with_little_time_is_accepted_for_a_member_that_waits_to_hear_of_its_set`.

# cleat-2: for 10 s after another zone went down, a group with a release time moved only the partner of a shared machine

Status: fixed

An outside test (a model) found it in 48287d8d on real processes, in 2 of 2 runs. Two zones commanded a belt, and one was killed. The commands of a group waited 200 ms for their release. The crane got 20 lifts in a row, and the belt none. It is a second case of [quay-4](quay-4.md).

**Cause.** A command that has waited needs a word from every shard of its endpoint. The gateway told the healthy shard of the other's silence only once it had lost contact, after 10 s.

**Fix.** It tells that shard once the other has given no proof in two rounds, which is within 3 s.

**Cost.** Groups with no release time fail from then on too. They did from 10 s on.

**Test.** `hoists::tandems::a_lift_with_a_release_time_fails_whole_once_the_other_zone_has_been_down_for_three_seconds`.

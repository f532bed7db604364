# joins-1: joiners were not stopped after a resume that had failed

Status: fixed

Found by the [check of records](../record-check-of-operations.md) at 9a8161a8, in the `witness` round with seed 2405. A zone's resume failed at its only member, which was still joining while a node was killed. That member was later resumed alone. Three later joiners got no default stop, and one of them joined unstopped.

## Trace

| ms | In the records |
|---|---|
| -432 | `crane/1` begins to cross into the empty zone. |
| 0 | The zone's stop is delivered to it. |
| 32 | An actor broadcasts the resume. The handler of `crane/1` fails. |
| 942 | It has joined. |
| 7,066 | The next joiner gets no default stop. |

The first note named the killed node and the single resume. Neither is needed.

A sender with no roll writes to all who may join. The other shards turn the resume away, and tell the warden that it has found nobody. That counts if the set was empty, and the warden inferred so from its roll, on which a joiner is no sure member until it has asked for the stops. That was meant for a client whose roll lacks the joiner. Two more cases had the same cause, and the simulator showed all three at the first try:

- A member that calls `join` again has not asked either.
- A joiner that has taken the set's stop was not held, so a resume that others took could leave it behind.

## Fix

| Option | Verdict |
|---|---|
| Any actor on the roll is a member. | Not built. A resume that succeeds for an empty set would leave it stopped if a join came just after. The roll can also lack the joiner. |
| Decide at the next join's canvass. | Not built. A blackout in between would hide the order, and stop a set that had been resumed. |
| The joiner's shard tells of a failed turn. | Not built. An alarm is tried for ever, so it never ends as failed. |
| The joiner's shard logs that the resume has reached it, and tells the warden. | Chosen. A resume that found nobody only *lifts* the stop, which stands again on that word. |

The warden also keeps until when each actor was a member, before a new enrolment replaces that. The cost is a needless stop in one case: a set that only such a resume has ever started gets a second one, which fails at its only joiner.

A resume that is lost on its way to a joiner still counts. Its sender sees the same as when any candidate's shard is out of reach, and the manual now says so.

Tests: `a_resume_that_fails_at_the_only_joiner_leaves_the_zone_stopped` and those after it, in `crates/sim/tests/synchronizers/zones.rs`.

The judge of restarts took any resume that was *sent* for one that ends the stop, so it could not see this. It now leaves out one that failed wherever it ran, and draws the story. That alone failed 1 of 200 seeds of the old code, since other rules and single resumes hid the move. It now also demands the stop's turn, and 10 of the first 197 failed.

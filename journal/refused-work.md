# The work that failed CI after 0.6.0

CI refused 9373d929 and c9f8a148, and 8527c155 was never submitted. They mix fixes with features and speed work, and their own record checks failed in 10 of 77 and 6 of 74 rounds. 0.7.0 only fixes bugs, so it starts from the tree of 0.6.0, 3de4c3d9.

This repository lacks those three commits. What was left of their files is commit 60e17934, which is merged with none of its changes. It lacks what only 8527c155 had: the fixes for rests-6, rests-9 and recovery-6.

The end of CI's output for c9f8a148 shows why its tests of stored data failed: "No space left on device". The other failures are cut from that output. So those failures are no sign of a bug, and none against one.

Fixes are taken from it one at a time, each with a test that fails on 0.6.0. Their notes in `bugs/0.6.0` say so.

## The bugs in its journal

| Bug there | Has 0.6.0 got it? | How we know |
|---|---|---|
| joins-1 | Yes: [joins-1](bugs/0.6.0/joins-1.md) | Its test failed here. |
| steps-2 | Yes, at any edit: [steps-2](bugs/0.6.0/steps-2.md) | A new test failed here. |
| A tie between two logs, under swarm-6 | Yes: [ties-1](bugs/0.6.0/ties-1.md) | Its test failed here. |
| beacons-1 | Yes, as applying-13 | Read |
| steps-3, a revoked permit that counted | Yes, as [stops-6](bugs/0.6.0/stops-6.md) | Read |
| steps-3, a late report while a member enters | Yes: [known-35](bugs/0.6.0/known-35.md) | 0.6.0's own record check saw it. |
| steps-3, permits that an edit supersedes needlessly | The first case is now a cost of the fix of stops-6. The last was not checked, since that code is rewritten. | Read |
| The storm at the start of 200 nodes | Yes: [storms-1](bugs/0.6.0/storms-1.md) | It was seen at 3de4c3d9. |
| A recovery that never ended, and a shard that never got a leader | The first, and perhaps the second: [bids-1](bugs/0.6.0/bids-1.md) | Read |
| An accepted stop that missed at 20% loss, since its entry was sealed just before its turn was back | Yes. It may be a cause of [known-30](bugs/0.6.0/known-30.md). | Read |
| outages-1 | Probably: [outages-1](bugs/0.6.0/outages-1.md) | Read |
| steps-1 | Perhaps: [steps-1](bugs/0.6.0/steps-1.md) | One try did not show it. |
| backups-1, eras-1, and steps-3's stop for a retired member | No. They lie in new features. | Read |

Its record checks were spoilt by joins-1, steps-3 and outages-1, by a new command's stale answer, by waits for a core, and by faults of the rig and its checker. The failures that nobody traced are in known-35.

## Fixes that are still worth taking

None was tried on this tree. [Those for links](link-fixes.md) have been taken.

| For | Its note in that journal | Its tests there |
|---|---|---|
| Most of storms-1, and half of bids-1 | `storms-of-doubt.md` | Only seeds and whole runs |
| Half of known-35 | `bugs/steps-3.md` | `a_report_says_how_long_it_waited_for_its_actor_to_enter_a_set`, `a_message_is_promised_nothing_while_its_actor_enters_a_set` |
| steps-1 | `steps-within-a-term.md` | `held_messages_that_were_accepted_do_not_miss_while_a_change_is_applied` |

# Outside tests of 0.7.0

Each test was written and run by a model that had not written the code. It had the brief, the promises and the known bugs. A find counts only if it repeats on real processes, and passes with its trigger left out. Each find has a file in [bugs/0.6.0](bugs/0.6.0), under its test's name.

| Test | Part | Finds | What held |
|---|---|---|---|
| tally | The core, with clients' records checked against the promises | 3 | 26 rounds of faults under load, with 712,992 turns, showed nothing more. Its checker noticed 4 of 4 planted faults. |
| plugs | Clients and connectors | 11 | 115,483 commands and 1,847 braked stops. |
| upkeep | Backup, restore and upgrade | 8 | 40,413 sends across an upgrade. |
| routes | The fixes for clients and links | 6 | |
| hands | The fixes for gateways | 3 | |
| tokens | The fixes for restores | 8 | 18 power cuts with no load. |
| files | The fixes for files, `apply` and edits | 3 | One upgrade with six edits of shared rules. |
| dates | The fixes for stops | 7 | 2,886 rounds in 150 s, with 87 faults. |
| recheck | The check of records again, after the last fixes | 1 | 11 rounds with 325,851 turns. The five with no restore, loss or edit had no complaint. |

## What they teach

Tests of fixes found as much as tests of the release, and many of those finds were caused by the fix itself. Some were caused by a fix of a fix ([dates-5](bugs/0.6.0/dates-5.md)). One fix was undone ([files-1](bugs/0.6.0/files-1.md)).

The same checks found changed tests weaker than those they replaced:

- Four tests of clients and links. They were replaced again.
- The swarm's check of send order let any ordinary turn's stop be passed. It now allows that only to a safety turn that began before the ordinary one is known to have counted.
- `the_fence_holds_in_longer_stories` merges states, so its search is no longer exhaustive. On the three short stories, which are also searched exactly, merging skips 4% to 6% of the merged states. That is still to be mended.
- `gateway_swarm` releases machines even on seeds with no restore, so a needless hold would pass. So is that.
- The test of a node that cannot write to `layouts/` no longer makes a first start so. That case is [tokens-6](bugs/0.6.0/tokens-6.md), and belongs back in the test once that is fixed.

## Leads

- In two runs, none of 8 shared permits that 0.6.0 had granted permitted anything after the upgrade. There was no control.
- Seed 700493 of the swarm of `apply` failed once, on an unfinished build, with a timer that ran 2 s late.
- By reading, a restore that mixes copies from before and after an edit of a shared rule goes unnoticed.
- The library's default `layouts/` is beside the data directory, and so on its volume unless that directory is the mount point. The library is given no other path. `Deployment::with_layouts` now names one; without it such a node is as in [rollbacks-1](bugs/0.6.0/rollbacks-1.md).
- By reading, a machine that is held after a restore still gets its safety moves.
- With no quorum, an unconfirmed stop that is sent just before a first gateway starts leaves no default stop.
- By reading, a heartbeat can still drop a declared stop that is sent inside a group.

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
| ledger | The core, by the record, with restores, losses, revocations and edits | 6 | 25 rounds with 647,574 turns. Its checker noticed 60 of 60 corruptions. On a crowded host it widened its excuses for measured starvation. |
| callers | Clients and connectors | 6 | 84,958 sends through 153 faults, and the 64 Python tests of 0.6.0. |
| carry | The upgrade from a real 0.6.0, and the operator's tools | 6 | Four whole upgrades, and 9,083 deliveries through 38 faults and orders. |
| mounts | The second fixes for disks and layouts | 9 | 135 random steps with 5,006 turns, and 24 killed or paused retirements. |
| latches | The second fixes for stops, sets and holds | 8 | 2,817 rounds through 77 faults. |
| waiters | The fixes for admission and clients | 8 | 6,300 waiting messages under seven sets of rules, and 99,911 deliveries in order. |
| closing | The check of records again, at f335a426 | 1 | 26 rounds with 685,225 turns lost no confirmed data. Two more were halted by its find. The check still exits with 1, on two mistakes of the checker, which also missed one planted loss. |
| books | The core by the record, and groups, at 139dcc4d | 5 | 54 rounds with 1,535,208 turns showed only listed bugs. It mended those three faults of the checker, and four of the rig. |
| vaults | Restores, upgrades and retirements, and their third fixes | 7 | 708 random steps with 25 upgrades and 43 restores. Its checker was not tried on a planted fault. |
| halts | Gateways' endings, sets and holds | 9 | 516 zone stops through 106 faults. |
| plans | The fixes for scheduling and disks, at 2a429725 | 7 | 16,722 groups and messages through 79 faults. All seven finds came from those fixes. |
| endings | The fixes for gateways' endings, sets, layouts and timers, at 4774c058 | 5 | 24 planned pauses, 16 edits of sets and 8 upgrades. All five finds were in the endings. It ran no raw exit, frozen clock or return to 0.6.0. |
| windows | The fixes for links and ordinary stops | 2 | Both finds came from those fixes. |

## What they teach

Tests of fixes found as much as tests of the release, and many of those finds were caused by the fix itself. Some were caused by a fix of a fix ([dates-5](bugs/0.6.0/dates-5.md)). One fix was undone ([files-1](bugs/0.6.0/files-1.md)).

The same checks found changed tests weaker than those they replaced:

- Four tests of clients and links. They were replaced again.
- The swarm's check of send order let any ordinary turn's stop be passed. It now allows that only to a safety turn that began before the ordinary one is known to have counted.
- `the_fence_holds_in_longer_stories` merged states, which on the three short stories skipped 4% to 6% of the merged ones. It tells all apart again, and searches on every core. Its 40.3 million states took 41 minutes of processor time on a crowded machine, and none broke a check.
- `gateway_swarm` released machines even on seeds with no restore, and the test of an unwritable `layouts/` made no first start. Both are mended.
- Seven later changes were less strict, and three of those had not been declared. Most are mended. What is left:
  - The test of a timer through a blackout and a takeover no longer needs the takeover in its first case.
  - The judge of `standing_stops` lets a stop be undone twice while a keyed `requires` outlives its file.
  - A start from files after a shared rule's return is tried again if it is refused.
  - `backlog-beside-holds` must be clean on 64 seeds, where a share of 200 had to be.
- `ordinary-stops.py` set its stop and its resume in one turn, and so demanded that a [planned pause](bugs/rests-8.md) never end. It now sets them in two.
- These are also less strict than they were:
  - The simulator's guard against spins lets a flooded node end one message in each wake, where it took ten.
  - The search of copies made node by node excuses any number of seeds with two blank members.
  - Links below the calm need may leave one stop in eight unbraked, and their control is averaged over seeds.
  - The swarm of `own_files` skips retirements when a minority goes back, and prods one case with a proposal.
  - The model's recovery lets a lone healthy replica bid. Only one of the two walks that failed was read.
  - The test of queues that keep forming went with the memory that it tested.

## Leads

- Seed 700493 of the swarm of `apply` failed once, on an unfinished build, with a timer that ran 2 s late.
- By reading, a restore that mixes copies from before and after an edit of a shared rule goes unnoticed.
- The library's default `layouts/` is beside the data directory, and so on its volume unless that directory is the mount point. The library is given no other path. `Deployment::with_layouts` now names one; without it such a node is as in [rollbacks-1](bugs/0.6.0/rollbacks-1.md).
- Two accepted messages missed with no fault near, in one round of `ledger` whose record was not kept.
- After `--accept-loss`, actors use their tickets again. A gateway might take a new trip for a repeat.
- By reading, a restore that only a witness finds can use spawned addresses again.
- By reading, the resume that a trip needs after a restore also ends the hold for another stop.
- By reading, a planner whose shard lost nothing can command a shared endpoint for a held machine.
- `history --append` wrote two events twice after an older backup was restored.
- A Python gateway that catches its exception, and attaches again with the same client, may not stop its machine.
- By reading, a wake that frees nothing can put off a held message for good, and a freed message that then misses blames its rule.
- By reading, questions' ids repeat after `--accept-loss`, and an answer that a rule raises to safety cancels no `unanswered`.
- By reading, a `release` that waits may free what a later `go-on-without` holds.
- By reading, an edit after a restore that gives a planner a stop frees it from its endpoint's hold.

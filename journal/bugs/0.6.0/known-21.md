# known-21: with one node of three dead and another restarted, no layout can be agreed

Status: fixed, but for a machine that has booted, which is a limit

Found by the design of agreed layouts (a model). Its notes also said that nodes do not finish an `apply` that was killed.

Cause: a node that has restarted may have an old disk, and so may have forgotten its vote. And only the command knew of its second step.

First fix, in 0.7.0: a first step is marked as one, and after 2 s the nodes take the second, once all that answer have both files and no zone has two that are silent. Revocations no longer wait for a vote.

Fix: before a node tells of a vote, it notes in `layouts/` a digest of what it has saved, whether it was sure of that, and its host's boot id. If it starts in the same boot with just that, and its data directory is no copy, it is sure at once. So an upgrade, a crash or a restart of the process no longer costs its vote. That rests on `layouts/` going back only with its whole machine, which then boots. A node that cannot overwrite a note of this boot casts no further vote, or the old note could later vouch for an old disk.

## Why a machine that has booted must still wait

Nodes A and B run, C is dead, and B's machine has just booted. Two pasts lead there:

1. B lost power.
2. A was cut off for a moment, in which B and C agreed on version 2 and the command confirmed it. Then C died, and B's machine was put back to a snapshot from before that.

The second is within the assumed faults: a partition, a crash and one disk that is rolled back. All that A and B hold is the same in both, `layouts/` and its token too. If they agree on a version 2 after the first, they also do after the second, and a confirmed rule is lost. Nothing but C can tell them which it was, so no protocol is both safe and live here.

| Option | Verdict |
|---|---|
| Trust the token, or keep the vote in the copy | It is the planted bug "no allowance for an old disk" of [the design](../../logged-layout.md#figures), which forked the layout at seed 8. |
| Let A vouch for what it last heard of B | A was cut off for the vote that matters. |
| Make every running node's vote necessary | A cut-off node looks dead, so this is the second past again. |

Revocations hold without a vote. For any other change, the way out is to start C anywhere with an empty disk, or to retire it in both files, which is the operator's word that C is gone.

Tests: `layouts::two_of_three_nodes_agree_though_one_has_restarted_since_the_third_died`, and `a_node_that_has_only_restarted_votes_though_another_is_dead` on real processes. `layouts::nor_where_only_processes_end_and_so_may_trust_their_votes` is the storm of old disks with no boots. `layouts::a_machine_that_has_booted_makes_no_majority_with_a_node_that_ran_on` plays both pasts.

Runs: seeds 1000 to 1599 of both storms had no fork, and lost none of 7,082 and 7,926 confirmed revocations.

Cost: one more synced write of 24 bytes for each vote, and one more save at a start.

# A keeper that may have lost a turn

After a restore of copies that were made node by node, two cranes were inside under `at_most = 1`, and `status` was healthy ([records-6](bugs/records-6.md)). The keeper's copy may be older than the holder's, or newer: then it has seen a `leave` that the crane has yet to make. Copies may be unmarked, and `--accept-loss` does the same to one shard while the others run on.

Only the last option was built, so the others have no numbers.

| Option | Verdict |
|---|---|
| Close every shared interlock after a marked restore | It misses unmarked copies, and closes them after a consistent restore too. |
| Each claimant keeps its own holders, and the keeper learns them again | Exact for `paired_by = "@target"`, with no operator. With any other pairing one shard closes and another opens, so the claimants' lists grow without end, and copies from three moments have no true answer. That needs the next row as well. |
| Compare the net number of closings for each holder | A stray `leave` and then an `enter` add up to nothing. |
| Compare the last pass that was used | Passes for different keys come back in any order. |
| Compare sums of the hashes of all used passes, and stay closed if they differ | Chosen. |

Sums are compared after each election of all members, since a shard can lose turns in no other way. The comparison needs a moment at which the claimant has no pass out, so its claims pause for a round trip and a commit. Passes that 0.5.0 lent are left out on both sides.

The same loss breaks other rules, and there no operator is needed: a `requires` drops its permits, and a separation waits its time once. Permits with a time limit, and windows, are stale after a full stop anyway.

In 400 simulated restores of copies made under random traffic, no interlock admitted one too many. With the comparison taken out, the same test fails within its 40 usual seeds.

## Costs

- Each used pass adds one change to both logs.
- After a blackout, a keeper lets nothing by until every shard under the rule has answered. So a zone that stays down now closes an interlock that it shares with others. `status` names the shard, and `release` ends the wait.
- One differing sum closes all of that keeper's keys, even if the lost turn only passed the gate.
- Copies that were all made by 0.5.0 have no sums, so their keepers are believed.

## Wrong guesses

- **Answers to all three replicas.** Each question went to three, each of which passed it on, and each answer again: over 30 copies of an answer for two claimants. Only repeats go to all three now.
- **Every election of all members.** A pair holds one when either restarts, though its survivor was in every quorum. With a zone down, that closed the interlock for nothing. A review found it, and such an election now carries the last comparison over.
- **Asking the shards that the rule names.** The page of a rule that has left the file names no actor of another shard. So a restore together with that edit ended the rule before any claimant was heard. Such a rule now asks all shards.
- **A queue's order.** A test of 2,000 waiting claims failed in 10 of 20 seeds, and in none with recounts turned off. They had only shifted the phase of the tick, so that a tick's claims took two packets 0.1 ms apart, which the simulated jitter swapped. That test now allows a claim to be overtaken within its tick.

## Can an old pass be taken for a new claim?

A claim is named by its shard, its term and a number that starts at 1. A keeper's newer copy can hold a loan for a claim that the claimant's older copy has yet to make. But each election of all members draws 24 random bits of its term, so the name comes again only if two draws agree. `the_same_copies_never_start_in_the_same_term` restores the same copies eight times. Such a loan comes back unused, or else the sums differ.

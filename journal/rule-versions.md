# Versions of rules

## The problem

Outside tests found seven edits by `apply` that let through what both files forbid ([stops-3](bugs/0.6.0/stops-3.md) to 6, and 9 to 11). A rule that left the file was [carried on with care](rule-edits.md). One that was edited in place kept its id and its cells, and the new file alone said what those meant.

Of the 21 single cases in `edited.rs`, 15 were seen to fail before their fixes, and one repeats a seed. The others check that an edit holds no more than it must.

The swarm of rules only renamed, retimed, added and removed rules, and did not judge a retimed one during its edit. So a second swarm now edits scopes, kinds, members, keys, `shared` and limits, and splits rules. It judges each run by the old file before the edit, by the new one after it, and throughout by what each pair of an old and a new rule both forbid. On 0.6.0, 51 of its first 600 seeds broke a rule, and `apply` would have refused 9 more.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Refuse such edits | Narrowing a scope and splitting a rule are ordinary. The safe steps would need an empty yard. |
| One cell, with the union of both versions' patterns | An outsider's `until` frees a place that was taken after the edit. Marking each place needs the keeper to know which version made each claim. |
| Treat every edit as a rename | A wider scope escapes the places that are taken. A raised `at_most` waits until the key is empty, and a new `until` opens nothing. 0.6.0 promised all three. |
| A new id for every version of every rule | Every latched stop would pass through an edit at the upgrade, for nothing: one log can copy its own cells. |
| **Keep the earlier version beside the new one, and let it take the new patterns and limits unless the rule is split** | Chosen. |

A shared rule's id now covers its patterns and limits, since no log can copy cells for all claimants at one moment. A rule on one actor keeps its id, and its earlier version gets copies only where it still matters.

## What counts as a split

Taking the new limits is wrong if another rule takes over the old ones, as in "allow five, but only one of the carts". That rule starts empty. So an earlier version keeps its own triggers, and the stricter limit, if its heir allows more and a rule that overlaps it is new or changed. Testing only for overlap would have frozen a zone's `at_most` beside every lane's rule. A keeper has no page for a rule in other shards, so each shared page lists the digests of the rules that overlapped it, and now has the targets in all shards.

## No pause for a new version

A new shared rule holds its messages until every shard has promised to report. That would have stopped each shared rule at the upgrade for as long as any zone was down. But the earlier version can do the work through step 1, and a keeper with only the new file talks to no leader that lacks it. So the new version starts then, with no promises.

A shard that only the new version names has no page of the earlier one. The keeper asks it to follow, and lends it no pass until it has. An earlier interlock that only repeats its heir hands over its places and ends, so a busy lane does not gather a version with each edit.

## What went wrong

Both steps of an edit in place now had the same list of rules, and so the same digest. A leader in step 2 revised nothing, started the new version the slow way, and dropped the places that it had just been handed. The new swarm found that in 7 of 600 seeds.

Fresh seeds then showed two more cases, in 4 of 3,000. If `at_most` came or went together with an `until`, that `until` freed all places where its own file frees one, and the other file none. Such an edit now counts as a split. A first try did so even where `after` had changed too, and an older test showed that those keys then never opened. And a shared `requires` was loosened at its keeper before its claimant had the rule on one actor that took over. The next 3,000 had one failure: an interlock was widened beside another that began to count, and the new `until` freed all of its places. A third 3,000 also had one: in step 1, a new `after` of a `requires` was not compared with the old rule's revocations. Each is mended, and a fourth 3,000 passed. At that rate, rarer cases may be left.

A fifth 3,000, from seed 9100000, had two failures: [dates-9](bugs/0.6.0/dates-9.md). A mutant that takes no edit for a split fails 7 of the first 400 seeds, and none of the 40 that CI runs.

After a full stop, an earlier version compared its sums with every shard of the cluster, so a zone that was down held a rule that did not name it. It now asks only the shards under it.

Actors that had left a shared demand could still meet it in its earlier version, and so hold back another's alarm. An outside script of random edits on real nodes found that in 1 of 720 edits. They now can only while the file has them under a like demand.

## From a permit to an interlock

A latched stop can be written as a `requires` with `revoked_by`, or as an interlock. An edit from the first to the second opened every stopped key. That was found by reading, and then shown in the simulator. The old rule cannot hand its closed keys over: it keeps them only as digests, and forgets them after a minute. Refusing the edit would also keep a node from starting that had missed the safe steps. So the old rule goes on whole until `forget` names it. Beside a new separation it ends by itself.

## Costs

- Pages have a new ending, under which old ones still decode. Shared rules have new ids, so the upgrade is an edit of each.
- While an earlier version lasts, a keeper's new leader takes one round trip and commit with each claimant before its first pass.
- An edit of a shared interlock, separation or demand withdraws waiting commands, as a rename does.
- Replacing a `requires` with an interlock takes a second edit, and `status` is unhealthy until then.
- An earlier version of a shared rule goes through its shard's keys once more as it ends, in one step.
- Sums of passes are kept for each version. By reading, a restore that mixes copies from before and after an edit is not noticed once the earlier version has ended. A rename always had that gap.

## What cannot be carried

A new rule cannot know turns that no rule recorded. If the old file forbids a message for one earlier turn and the new file for another, the edit may let it by.

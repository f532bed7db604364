# Editing rules

## The problem

In 0.3.0 a cell was found by a hash of its rule, and a new leader dropped the cells whose hash its file lacked. Following
the documented two-step replacement showed four kinds of wrong answer:

- A rename, a second key or `shared` changed the hash, and a latched stop vanished.
- `at_most` and an `after`'s `to` did not change it, so a flag was read as a count of one, and a permit outlived the
  trust in the actor that gave it.
- A keeper trusted a new shared rule while other shards' leaders did not report to it. It heard a confirmation and not
  its revocation, or an entry and not its exit.
- Terms were applied on arrival only.

## Options

These are arguments; only the last was built.

| Option | Why not |
|---|---|
| Refuse every edit of an interlock, from a record in the data directory | Nobody could ever remove one. |
| Refuse to start if a cell is closed | It can close after the node has started, under another leader. And a busy shared interlock is never open everywhere. |
| Copy closed cells to an id of the old version | For a shared rule, a claimant could ask for the copy before its keeper had made it, and be let through. |
| Start a new shared rule at step 2, with no protocol | A renamed rule would hold its messages through both rounds of restarts. |
| **Log each rule, and let the old one last while it is closed** | Chosen. |

The file still decides what is wanted, so an edit is never silently ignored. The log only adds what a removal would
open. Lasting key by key is exact for counts too: the old rule counts everyone until its count is zero, the new rule's
count is never above the truth, so both are right at that moment. Refusal remains for the one case with nothing to carry
on: data of an earlier release, opened under a file that lacks a closed cell's rule. `forget` is the way out where the
`until` can never come. It may not name a rule of the same file, or a stale line would switch the protection off later.

## Starting and ending across shards

Leaders with the old, both and the new files follow one another in any order, so "every leader has it now" is not stable.
A shard's promise to report is therefore a page in its log, which binds a later leader whose file lacks the rule, until
every keeper says that the rule is over. Each answer waits for a fresh commit. Waiting only for earlier entries, as passes
do, would let a deposed leader answer.

A keeper also waits for passes that were out before the last promise, since an unreported revocation may lie behind one.

A new shared interlock is not held during step 1, unlike other forms. Its `message` is usually every entry to a place, and
the old file is still in force then. It goes by what it hears, and is emptied at its start. Rules on one actor need no
common moment, since only one log knows of them.

## Separations and demands

These started empty after a rename, so a watchdog forgot the heartbeat that it was owed. The swarm of rules found that in 10
of its first 800 seeds. Moving their cells to the new rule fails for shared ones, whose keepers follow the name. So they last
as interlocks do, but begin nothing new. They last only beside a rule of the same form and `after`: a demand that was removed
on purpose should not raise an alarm a day later.

A blackout of unknown length counts as two days, which a longer demand survived. A larger jump would overflow after a few
hundred blackouts, and each demand's cell sleeps until its own time. So the digest that a leader logs for its rules includes
the time of the blackout, if a demand is that long. The first leader after it then goes through the cells, as after an edit.

## The upgrade

0.3.0 logged no rules, so an edit in the same stop could narrow a closed interlock unseen. It did log their digest, and that
can be computed from today's rules; it matches for the stored data of all three releases. The digest cannot tell a harmless edit from
another, so any edit is refused while an interlock is closed.

## What went wrong

- The mark "this shard has pages" was a table from nothing to nothing. Its rows take no bytes, so a damaged length made the
  decoder loop for ever. The fuzz test of snapshots found it.
- Tightening every inherited message at a takeover lost the rule's name from reports of scopes that change. Those were already
  handled at the gate, and stay there.

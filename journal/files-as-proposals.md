# A file is a proposal

This was the design of 0.7.0 and 0.8.0. Since then [only `apply` changes a layout](only-apply.md).

## The problem

In 0.6.0 a node ran an edit of its own files at once, and guessed in another way for each field what was merely old. Outside tests found eight bugs of that kind. In the worst, three nodes of seven restarted without a rule and delivered an unlocked lift.

## What a node with edited rules serves

Only the last was built, so the others' faults are reasoning.

| Until the edit is agreed, it serves | Fault |
|---|---|
| The edit, as before | A minority drops a rule. |
| The agreed rules | After a full stop a new rule comes late, and for long in a zone that starts first. |
| Both files | A rule that is edited in place holds in only one form, and shards log rules that may never be agreed. |
| Nothing | A mistake on two nodes halts their shards until someone mends it. |
| Nothing until the others have answered, and then the agreed rules | A zone that restarts with an edit and hears nobody waits, also for stops. |

The wait ends when half of the voters lack the edit, or after 2 s if any voter is past its own wait. Without the second rule, a rolling restart with one node of three dead would halt. A held node drops all frames from other nodes but the layout's, which costs one test for each envelope.

Further nodes, addresses and `mtu` still count at once. They take nothing away, and a shard may need a spare just when no vote is possible. A node that knows no agreed version serves its own files, as a first start must.

## What is old

A head has a set of digests: each earlier version's meaning, and each value that a command has replaced, for one setting, mark or synchronizer. Its format is as before, and 0.6.0's digests are still honoured. One function merges, and edits the text to match.

A three-way merge against the node's last files was rejected, since a file of middle age looks like an edit. So was remembering single values that an edit has replaced: `tick` can only be changed by an edit, and could then not be changed back.

Files that follow those in force are still a deliberate edit, whole. So an older file that most nodes then start on does bring its rules back.

## Wrong guesses

- **That a waiting node could run its edit's `retired` marks.** It then ignored the very nodes that would outvote it, and in the simulator three of seven retired the other four. It now hears every node that either version has in service.
- **That the simulation covered the hold.** Its nodes have no shards, and it asked the registrar. Real nodes were never told that the version had reached the disk, and five tests of commands hung.

## Figures

`LAYOUT_SEEDS=3000` passed both `own_files::nodes_serve_only_agreed_rules` and `layouts::no_two_versions`. Without the hold the first fails at seed 1, and with a merge of whole files at seed 0. It mixes commands, reloads, restarts, partitions and files of every age, but restores no disk.

At 42df966c, three swarms each passed the 3,000 fresh seeds from 810000. Fixes were taken out shortly before, on the default seeds.

| Swarm | Fails without |
|---|---|
| `own_files::nodes_serve_only_agreed_rules` | The hold, or the merge by parts |
| `layouts::no_two_versions` | Not tried again |
| `keys::a_key_does_only_what_is_allowed_now` | The bar on declared resumes, the spreading of revocations, or the room for each key |

The last still passes if a leader takes a follower's word for a revoked key, since every node has heard of a revocation by the time it asks. It rotates no secret, retires no node and opens no real session; the tests of `crates/link` and of commands do.

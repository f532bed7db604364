# The manual's words, and the code's

## The problem

The manual had about 69 terms of its own, and no glossary. Plain words had several private meanings: *hold* was a rule's wait, a wait for a release time, a group's lock and an operator's lock-out. Each fix had added its exception to the running text, and a cap on words had cut the nouns and examples. Models that were given only the manual could follow the tutorial, but not the pages on brakes and restarts. No person was asked.

## Options

| Option | Why, or why not |
|---|---|
| Take the manual of 60e17934 | It is clear, at 34,700 words, but describes another product. Its order and some of its openings were kept. |
| Keep the words, and add a glossary | A reader still has to learn them all before the safety pages. |
| Rename the manual and the code together | Right in the end, but the code can be renamed only while nobody else edits it. It followed later, in part. |
| **Rename the manual now, and keep what the product prints** | Chosen. The glossary gives the printed word in brackets. |

Constants and mechanisms that no user acts on moved to `docs/internals/`, and were not deleted. Those pages keep the code's words where they describe the code, and say so at their top.

## Renames that the code has taken

A script made them in one step, in identifiers, file names, comments and `docs/internals/`. Postcard writes no names, so stored bytes did not change. Older entries of this journal keep the old words.

| Was | Is |
|---|---|
| keeper; first keeper, warden | owner; primary owner |
| changing set, set that changes | dynamic set |
| deputy | fallback node |
| decider | coordinator |
| blackout; `BLACKOUT` | full outage; `OUTAGE_JUMP` |
| roll call of a replica; a client's `Frame::RollCall` | startup check; `Frame::AskRoll` |
| waitlisted | best-effort |
| bid | campaign |
| canvass | stop query |
| shun | exclude |
| bond; courier | gateway connection; command sender |
| lookout; casualties | monitor; crashed turns |
| `host::Owner` | `OwnedHost`, which frees the word |

On a commit shortly before, 7,061 simulated worlds gave the same hashes with and without the script. A rename by word can make one local variable hide another, and still compile. So the script listed each file that had both an old name and its new one, and those were read. In `testing/model`, a keeper is another thing, and stays.

The words below were left for one of three reasons:

- The new word already names something else. *Voter* and *decision* belong to groups, *peer* to links, *lease* to readers and *query* to clients.
- The old word is also a verb, as *stash*, *seat* and *vouch* are, and the new one makes bad English of it.
- The old word has several meanings, as *hold*, *stand-in* and *closing* have. Each use needs a reader.

## Renames that the code has not taken

| In the code | In the manual |
|---|---|
| counts (of a turn) | is committed |
| seat, seated, member of a shard; fellow | voter; peer |
| out; pair | evicted; two-voter mode |
| briefing | startup check |
| informant | no term: the nodes of other zones that a first start asks |
| pass (of a shared rule) | lease |
| closing | blocking message |
| cell | rule state |
| out of touch | has lost contact |
| verdict | decision |
| hold (of a group) | lock |
| hold, withhold (by a rule) | block |
| held (until a release time) | has a release time |
| held (a machine with no trip); the hold | machine hold; restart hold |
| gathered (group) | formed by a rule |
| recast | replaced by an interlock |
| owed work | timers, reports, hooks and alarms |
| trouble | alert |
| machine (a computer) | host |
| body | state |

These are only in the code and in `docs/internals/`:

| In the code | Use |
|---|---|
| vouch, voucher | acknowledge, replica ack |
| stem, ancestry, tenure | history id |
| edition | version |
| loan, lender | deadline inheritance |
| poll, recheck, recount | query |
| book; page | rule registry; rule record |
| stand-in | proxy message |
| plain | fast path |
| envelope; word | packet; control message |
| letter, parcel | message |
| party; track; lane | stream end; stream class; traffic class |
| line | command queue |
| slices; jam; halts | FEC fragments; congestion; loss window |
| stash | partial snapshot |
| drag | slowness |
| scales | memory guard |

## Public names

These are printed, or are in files, JSON, metrics or the API. Renaming one breaks users, so it needs a step in the changelog, and the manual uses it until then.

| Name | Where | Verdict |
|---|---|---|
| `trouble` | `status`, its JSON, `tidegate_trouble`, the log | Keep the machine-readable names. The column could read `ALERT`. |
| seat, closing | Errors and advice | Reword. No program should parse them. Keeper, fellow, blackout and changing set have been reworded. |
| `waitlisted` | A field of a node's counters, which reach JSON | Keep. |
| `blackout` | A fault of scenario files and of the audit | Keep. |
| `kept_by`, `keepers.txt` | The files | Keep. |
| layout, `layouts/` | A command, a directory and several alerts | Keep. One word for the agreed files is worth learning. |
| latch, trip, go safe, default stop, holder | The API and the commands | Keep. A controls engineer knows most of them. |
| release | `Terms::release`, `tidegate release`, a version | Keep. The manual says "release time" for the first. |
| key | A credential, and a rule's field | Keep. The manual says "client key" where both are near. |
| drill | The command | Keep. |

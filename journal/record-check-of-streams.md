# Checking plain messages, healing and `apply` on records

The [record check](record-check.md) had a few hundred turns a second, and every actor's send asked for a report of success. A plain message that
vanished, with nobody told, could not have shown. It also had one fault of short links, few failures during a copy, and no `apply`.
A model that wrote none of the runtime extended it. All runs were on a machine with a load average of 50 to 200, so nothing here measures speed.

## One program or two

A new program with a compact trace could have recorded more turns. But nearly all earlier bugs lay where features meet, so the ledgers' actors got
timers that renew themselves and send. `streams` puts a few held, large, failing, grouped and safety messages among the plain ones, and `plain` has none.
Rounds of 75 s had 35,000 to 206,000 turns.

Once, in order and in time would also hold for a stream that stuck, and reported every message as expired. So `patient_message_lost` requires that a message which nothing holds
for 8 s does not expire.

## Checks that excused too much

| check | it allowed | now |
|---|---|---|
| An actor's report, and a timer | 300 ms | 50 ms and 0.2%. What the recorded waits for a core cover is listed apart. |
| `Superseded` by a stop | Any safety message of that pair, even minutes earlier | One that came later, or that the sending turn had not seen |
| `Superseded` by a closing on another clock | 50 ms, or any closing at all near a fault | 10 ms and the waits for a core, from 1.5 s before a nearby fault. Any closing only near a power cut, restore or upgrade. |
| `TimeLost` | Any power cut of the run | One between the send and its report, or that ended just before |
| Send order | By times, among four neighbours | Also by places in both chains |
| Payloads | Unchecked | Their text depends on their id and length. |

`at_most` is judged only at entries, which loses nothing: only an entry raises the count. The second sample in `moves.rs`, the tick in `queues.rs` and the
drill's `TimeLost` were read, and left. The last still needs a fault before the deadline to excuse the miss.

`ledgers/prove.py` changes a record in 15 ways, and each was noticed. The witness noticed 94 of 97. Two changes were too narrow for that record, and are noticed
now. `zone_rule` had no case in it.

## Finds

| find | how | state |
|---|---|---|
| Three nodes that `apply` had replaced came back with old or empty disks and their first file. The shard ran twice, and lost a stop. | Reading where a node keeps the layout, then a script | Fixed, unless all three lose `keys/layouts` too |
| A restore revived a key that an operator's key had revoked. | The same | Fixed |
| An actor was appended to the nodes' own file, and a rule that `apply` had added was gone in silence. | The same | Fixed |
| `key revoke keys/gw.key` said that all nodes had shut it out. | Bad input | Fixed |
| A new keeper supersedes the opening that the closing's own sender sent next. | One failed audit, traced through its record, then a script: 1 of 800 | Fixed: [keepers-6](bugs/keepers-6.md) |

The random records of this check found none of these, and nothing in the new message path or the learner. One report was 55 ms past its bound with no wait for a core. Its round began on 0.5.0, its record was not kept, and 140 s of that load did not repeat it.

## Wrong guesses

- A stop was delivered while two of its three replicas were paused. `SIGSTOP` takes effect only when a thread gets a core for it. The witness now waits for that.
- An actor was told of a success that it had not asked for. That was just past the deadline, so it had probably replaced an `Unconfirmed` that still waited. The check allows it from then.
- Two cancelled timers seemed to have run. The checker had sorted an actor's turns by the lower bounds of their starts, and one bound was 37 ms before its turn's end. It now keeps the chain's order.
- Five messages behind a hung handler expired. They do on 0.5.0 too.
- Four rounds failed or were not judged through the check itself: three in its upgrade from 0.5.0, and one that took a lost opening for a report on a send.

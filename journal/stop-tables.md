# One table of stops for each actor

## The problem

Outside tests of 0.8.0 found 13 ways in which a resume ended a stop that was not its own, or in which nobody could end one. Most took no fault: a crossing, a `key`, an edit of the rules, or just two buttons. Each earlier round had mended such cases singly.

The cause was common. Nothing owned the answer to "is this machine stopped, and by whom?"

| An actor's stop was stored in | Which lacked | Now |
|---|---|---|
| The rules' cells | any stop that no rule named, the scope, and everything after a rename | They gate messages, and follow the table. |
| `actor_stops` | unpaired and declared stops, and a leaver's set | Read once, at the upgrade. |
| `History::stops` | every stop but the first, and declared ones | Read once, at the upgrade. |
| `stop_dates` | whether a resume had come | They order resumes. For a new member they speak only of turns that have no row. |
| `set_holds` | the sender | As before, but the listings no longer read it. |

Ten functions derived an answer, each from its own mix: `Holders::standing`, `unlisted`, `is_held`, `holders::has`, `is_barred`, `Stops::of`, `Inspector::actor_stops` with `set_of` and `is_same`, and `recorder::latching`. Now `State::stop_rows` is the answer, `note_turn` and its two siblings for late and inherited stops write it, and `Resume::may_end` alone says what ends a row. `Rules::resumes_of` says which resume belongs to a stop, in place of `stops_and_resumes` and the recorder's own list.

A set's stops are still kept by its primary owner, in `set_stops`, `set_facts` and `set_chores`. Lock-outs use the list that paired stops had. `Stops::of` still adds holds and owed default stops to the rows.

## The rule

Every stop's turn writes a row for its kind, scope and holder. Only a later resume that may end it does so. A resume moves nothing while it leaves a row, or while the table may lack one. [The manual](../docs/buttons.md) has who may end what.

## Options

| Option | Outcome |
|---|---|
| Patch the old lists | A trial of 137 lines ended 12 finds. It deleted nothing, and left two buttons, revoked keys and edits as they were. |
| Pair every stop by its sender | In a small model, 8,333 of 60,000 random walks ended with a machine stopped for good: a watchdog or a stop-only button never resumes. |
| **One table, and a lock-out between keys that can resume** | No violation in 300,000 walks of that model. Chosen. |

## Decisions

- **The right to resume travels with the stop.** `Stopper` says whether the key could resume, since a joiner's shard may never have met it. A leader that does not know a sender takes the stop for a lock-out, and the resume for no operator's.
- **The cells follow the table.** A resume opens no place that a standing row has closed, and opens the places of the other holders' rows that it ends. That one step serves two sets under one `key`, alarms and revoked keys.
- **A resume waits** while a new member asks for its set's stops. To run it and refuse its commands would have told its sender `Delivered` for nothing.
- **A silent shard may know of any key's stop.** Where no rule pairs, the joiner enters under a row that only an operator ends. Where one does, no row can stand in, so the join waits for `release machines`.
- **A message that only closes a rule is a lesser stop.** One that revokes a heartbeat's permit has no row, or every `unlock` would be listed for good. One that closes an interlock has a row, but another stop's resume does not make it bar the whole machine.
- **A retired holder is asked after, and not announced.** A retiring actor does not know where it holds something. Shards that have had its stop or place for 2 s ask every 8 s.

## What failed

- A row's identity first had a digest of the rules that paired it. After an edit the set passed the same stop on as a second row. It now has only the fields' values.
- A resume at first touched only the rows of its own kind. An independent oracle then saw `go` release the brake under a `stop`. The next version barred the machine until every kind had its resume, and three seeds of the drills' swarm then never recovered: their machines have several trips, and work on under some. Now such a resume's own commands are refused, and the bar lasts only for a paired stop or another key's.
- A listed stop that closed no rule at first ended only with `resume`, so it outlived its own listed resume. An outside test found that.
- The oracle also saw a timer from before a stop end that stop, where a rule that did not bind the actor was trusted to date it. A row now checks the date itself, unless the resume opens that very place.

## Cost

- Each stop logs a row, of about 60 bytes with its fields, and a broadcast logs its set for each member. Both are in entries that were written anyway. Nothing comes before the trip. The time of a stop was not measured again.
- A dynamic set's primary owner now spreads every lock-out once, as it did paired stops.
- A shard with an interlock that has senders for holders, or a shared one, looks at 64 cells in each tick of a look.
- The code did not shrink. The upgrade, lock-outs and abandoned places are new, and outweigh what went.
- An upgrade cannot know whether a key could resume, so every unpaired stop from a key becomes a lock-out.

# A restart is decided after the stop

## The problem

0.5.0 ordered a timer against a stop by when it *fell due*, and an alarm by when its demand *lapsed*. Nobody records those
moments: they are worked out from the shard's clocks, and a blackout hides them. Each fix added a case (timers that a blackout
had put off, a second table for the leader after the first, a log of causes in bins), and each case bred a bug:

| Bug | What went wrong |
|---|---|
| [rests-1](bugs/rests-1.md), [rests-2](bugs/rests-2.md) | A timer undid a later stop, after one blackout or two. A machine moved. |
| [rests-3](bugs/rests-3.md), [rests-4](bugs/rests-4.md) | The tables of causes and of openings had bounds, and guessed beyond them. |
| [sets-3](bugs/sets-3.md), [orders-7](bugs/orders-7.md) | Nothing said which message brakes, so an old stop was taken for a resume and dropped. |
| [rests-8](bugs/rests-8.md), [rests-10](bugs/rests-10.md) | The outcome depended on whether there had been a blackout. |

A first oracle in true time, over timers, alarms, held messages, groups, renamed rules, takeovers and blackouts, measured 0.5.0:

| Broken seeds | 0.5.0, 300 seeds | Prototype, 2,000 seeds |
|---|---|---|
| Moved with no resume decided since the stop | 170 | 0 |
| Of those, with none even due since | 63 | 0 |
| An owed stop never ran | 2 | 0 |

The first row is mostly the change of rule. The second broke 0.5.0's own.

## The rule

Order by the *decision*: the turn that set the timer or armed the alarm, or the sending of the message. A turn is in the log, with a
reading of a clock that only grows along it. So two turns of one shard compare exactly, however much time was lost between them.
Anything from elsewhere must be surely younger than the closing. [`rules/dates.rs`](../crates/rules/src/engine/dates.rs) has it.

## Options

### What is ordered

| Option | Result |
|---|---|
| Due times, with more cases | The state of 0.5.0. After a blackout the answer does not exist. |
| Timers never open anything | Simplest, but ends a pause that a stop sets for itself, and every recovery alarm. Not built. |
| Decisions, against named stops only (the prototype) | 356 lines deleted and 308 added. But every closing that nobody named fell back to turn order, which is weaker than 0.5.0: in seven tests an overdue timer or alarm reopened an ordinary closing, and `check` cannot find such files. |
| **Decisions, against every closing** | Chosen. No file becomes less safe without an edit. `turn_order = true` opts out. |

### Where the closing's time is kept

The prototype logged one time for each actor, its latest stop. With every closing protected that is too coarse: a crane that unlocks
one container would end the confirmations in flight for all others. So each closed key and holder has a *date*, a cell beside its own.
That gives undo, snapshots, edits and the keepers' protocol for nothing, and changes no stored type but by a new variant.

An interlock's date ends with its hold. A revocation has no such end, and keys are unbounded:

| Option | Why not |
|---|---|
| The latest N, in bins | That is rests-3. |
| For a day | 1,000 revocations a second would be 86 million cells. |
| While the actor has any timer that may grant | A periodic timer keeps every date for ever. |
| **A minute beyond the timers, demands and held messages that the actor had then; then it counts for every key** | Chosen. Only a timer that keeps failing, or a message that was over a minute on its way, can lose to another key's revocation, and that is reported. A keeper cannot see other shards' timers, and keeps its dates for ten minutes. |

### What stays allowed

The bare rule broke ordinary programs, so it has three exceptions. In each, the opening knew of the closing.

- **The closing's own turn.** `enter` sets the timer for `leave`. A shared rule needs the closer's own clock reading in its date for this, since ages can never tell two equal times apart.
- **The same sender's next message.** `unlocked` and `locked`, sent back to back, are both sent before either turn. Send order proves which came first. The date also keeps the latest closing by anyone else, which that sender may not know of. A trip's resume has no such exception, as before.
- **A count whose `until` waits for its `after`.** A bounded buffer's `take` is meant to be sent first. `check` sees the `requires` and says that the rule goes in turn order.

### What a stale turn does

To end every one would let a single stop end a periodic timer for good ([cores-6](bugs/cores-6.md) found that once already), and would drop stops. So
a stop, a turn that closes something and a timer that only grants permits run, and open nothing. The prototype told nobody. The
report has a ticket of its own, since a program that hears `is_timer()` sets its timer again, and this one has run.

### Which message is the stop

It cannot be derived: swap the names in a door's rule (`after = "resume"`, `until = "stop"`) and it is the usual one. The prototype made every
file with a stop and a resume say `stops`, which would have refused the manual's own example. The note on sets-3 had called it a guess to go by
the name. But keys and the history already go by the names `stop` and `resume`, and a list in the file overrides them. With that default,
no example, tutorial or drill needed an edit, and three of the scripts that show bugs did.

`resumes` was not planned. The first version offered only `stops` or `priority = "control"` for a safety alarm to an endpoint, and six tests of
safety commands that move a machine had no way to say so.

### Late timers under a shared rule (rests-4)

The plan was to judge a late timer by the rule as it stands, and to delete every table of openings. That lets a stale `drive` wait out an
outage and run after the resume, which the manual promises against. So the logged tables went, and a keeper's openings are dates too, kept for ten
minutes whatever their number. A leader's unlogged list of its own openings stays: it ends no timer in doubt.

## What the judge found

`restarts.rs` in the rules' swarm judges every gated turn, in true time. `swarm_of_restarts.rs` draws for it.

- **Safety turns of one batch are not logged in the order in which they ran.** A stop that opens a door was recorded before the resume that had just closed it, and so saw no date: 2 of 700 seeds. Checking again at logging, which was meant to cover that, does not. No opening now shares a batch with its actor's earlier safety turns.
- An independent check on real processes (a model) found that **a closing without a date was open to an older opening**: after an upgrade, and after an edit that took `turn_order` away. The first version doubted only undated *decisions*. Now rules in turn order are dated too, and an upgraded shard logs when dating began.
- By reading: an ordinary closing that waits for its group's verdict has no date yet, while a resume runs. Such a closing now lasts until it is logged.
- **A new leader took an inherited member of a group for fresh unless it closed something.** But the rule that it closed can leave the file before the verdict: 1 of 300 seeds of the wider swarm. That was one more inference in place of a fact. Every such member is now judged again, so a gathered timer or alarm loses its permit to any revocation if its leader changes before the verdict.
- The same independent check found that a declared resume which opens no rule was not judged at all. It now goes by its actor's latest stop.

`SEEDS=700000..703000 THREADS=6 cargo test -p tidegate-sim --test synchronizers no_machine_moves` passed, with 646,227 moves after a stop, 1,475 added members
and 4,173 joins judged. Six mutants each fail it within 60 seeds: the comparison of decisions, the keeper's check, an alarm's arming, and the stops
of a new set, an added member and a restored machine. 45 runs of the scripts about timers and alarms pass on real processes. Three of those scripts now say `turn_order`.

## The price

- A stop timer and a resume timer that one turn sets no longer make a pause. The stop's turn must set the resume. That is rests-8 and rests-10, now with or without a blackout. 0.7.0 [takes that back](bugs/rests-8.md).
- A closing logs one more cell, and a timer that rules see one more time. Rules with nothing that closes them, like the drills' `requires`, pay only the latter. Neither was measured.
- The protocol grew by about 550 lines, where the prototype had shrunk it: keys, keepers and the exceptions cost more lines than the cases that went.

## Two late finds

- A resume that a trip's own turn had set was superseded by a later stop of another rule. Both stops shared one date for each actor, and the trip's was inferred from it. The trip's turn now has a row of its own. An independent tester (a model) found it.
- A resume that ran just before a stop, in one batch, was reported as a lost opening. The stop had arrived first, so it was concluded first, and the resume was judged a second time against it. The machine was rightly stopped, but the report was false. What may open now shares its batch with no other turn of its latch, where before it only had to be first. The audit found it, as 3 reports "on nothing that was sent" in 15 s.

# Work that the runtime owes

## The problem

0.3.0 had four kinds of turn that no sender waits for: timers, reports, hooks and a demand's alarm. Each had its own way to the handler, and all shared one way out, `drop_work`, which any failure took. So a timer passed every rule, one error or a pause of 11 s ended a periodic timer unseen, and an alarm was an ordinary send, made once, whose 20 ms were used up by the very outage that it watched for. Of the 40 tests in `crates/tidegate/tests/turns`, 32 failed on 0.3.0, with the new calls replaced by their nearest old ones.

## One life cycle

A debt is a row of the replicated state, and one change removes it. That change is logged with the turn, or with the report of the failure. The leader's `Ledger` holds only what can be rebuilt: failures so far, and what is on the agenda.

| Option | Why not |
|---|---|
| Turn each due timer into a message to self | Rules would see it for free. But it could be refused, would wait behind its actor's other mail, and costs an admission, an outcome and a receipt for each tick. Kept only for a member of a gathered group, since provisional turns are keyed by message. |
| Log the count of failures | A new leader would go on with the back-off. It costs a stored row, and saves a few tries for each takeover. |
| Retry reports and `start` for ever | An `outcome` that always fails would fill the shard, and a `start` that always fails would leave its actor deaf. They get ten and four tries. |
| **Items that carry a message for rules, only if a rule names their kind** | Chosen. A plain timer pays two look-ups of its kind, and no allocation. |

Only the last was built, so the others have no numbers.

A hang used to be ten seconds of clock time. It is now ten seconds of steps, each counted as at most three ticks, so a paused node blames no handler.

A timer that names no deadline has no sending time. Counting from when it was set would make a `deadline` rule miss every long timer, and bounding the true time since it fell due would add 7 s of drift to an hour's wait. So it counts as sent when the shard's slow clock reaches it, and only `not_before` and resumes look at when it was set.

## Alarms

The stop must come before any turn that follows the outage. A retry from the sender cannot give that: between a failed try and the next, the recipient knows nothing, and drives. So an alarm is owed by its *recipient's* shard. For the actor's own alarm that is the entry in which the demand lapses. For another shard, a message hands it over, and admission logs the debt and the receipt together.

A protocol of its own for the hand-over, with numbers for each pair of shards, was rejected: after a restore those numbers can go back, and a new alarm would be dropped as a copy. Streams already face that, and a safety stream also prompts a takeover.

Wrong guesses:

- One flag said that an alarm was out. A command to a gateway that has died stays unconfirmed for a minute, and the next silence's alarm waited behind it. It is a count now.
- Reviewing cells before dispatch seemed enough after an outage. With 1,500 lapsed demands in a shard, one review takes 512, and drives got ahead of the rest. Ordinary turns now wait until the review has caught up.
- A resume that came by safety timer undid a stop that had come after the timer was set.

## Many timers

A timer used to be an item with an alarm from the moment that it was set. Now the state keeps timers in 512 shared buckets, a new leader reads 512 timers a step, and the agenda takes a timer four ticks before it rings, while fewer than 2,048 wait there unseen. A timer that is already due gets a deadline behind the others' work, so accepted messages keep their time.

Booking every timer from when it is set was rejected. Admission reads the total of bookings as a backlog, and an hour's timeouts would have kept bulk paced for good. So a far timer is not booked, and a send does not yet book the turn for its report.

That left one turn that sets them all, whose entry each replica applied at once. Limiting the timers of a turn would have broken programs. The job now packs more than 512 into one list, and the leader sets them in slices while the actor waits.

Stops delivered within 20 ms, of 200, to a shard with 200,000 timers. Three real nodes on a shared machine with a load of about 30 on 32 cores, so the runs are noisy.

| | before | after |
|---|---|---|
| 500 actors' timers fall due together | 148, 200, 142 | 200, 200, 200 |
| they are not due, and the leader is killed | 182, 179 | 200, 200 |
| one turn sets them all, and the leader is killed | 128, 133, 126 | 200, 200, 199 |

"Before" is 0.3.0, except in the last row, where it has everything but the lists. A turn that makes 200,000 *sends* is still logged in one step.

## On real processes

`crates/tidegate/examples/outages/run.py` has 29 carriers with two watchdogs each, one for itself and one for a thirtieth, and strikes three nodes eight ways: kills of one, two and all, and pauses of 15 s of one, two, all, and one while another is dead.

| | faults | own stops latched | stops handed on | timers still ticking | carriers moved with no resume |
|---|---|---|---|---|---|
| 0.3.0 | 8 | 222 of 232 | 222 of 232 | 240 of 240 | 232 |
| 0.4.0 | 24 | 696 of 696 | 696 of 696 | 720 of 720 | 0 |

No run on 0.3.0 lost a timer: that needs the pause to fall into a timer's turn, which only the simulator can aim. There, 2,540 seeds of random timers, rules and faults (`storm.rs`) found no timer that ended twice or never.

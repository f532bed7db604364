# Auditing brakes from outside

The last audit passed while stops could vanish, because its gateways wrote down only commands. They now write down every signal, and the judge holds each attachment's sequence against the safety turns that counted. Most of these checks need no clock.

## What it found

| Record | Cause | Fix |
|---|---|---|
| A drive timer ran 2.7 s late, after a resume. | Its slack ended in an outage. The waiting resume ran before anyone looked at the timer. | An interlock keeps the time until which it was closed. |
| A paused gateway was handed a trip of 11.8 s. | Age was checked only on arrival. | It becomes "go safe", and stays open. |
| One client's messages to one shard stood still for 34 s. | It was a gateway whose own shards covered every node that it knew, so it never asked for added ones. Followers relay messages, but not a large payload. | A client that has sent always asks. |

For the timer, a note in the leader's memory would be lost in a second takeover, and searching an actor's timers at each resume is unbounded work on a safety path. Using the latest resume's time would miss timers after a needless resume. A permit from a safety turn has that flaw still: if it was only renewed after the slack ended, the timer is missed and reported.

## Wrong guesses

- A default stop need not run after its trip is handed over. The trip opens as it arrives, and a slow program takes it later. The judge asks only that the gateway had not yet heard of that turn.
- A wipe beside a drain halted five shards. The drain's newcomer had been stopped before it caught up, so that was two bad disks, and waiting was right.
- A lost receipt on a quiet stream is asked for only at the deadline. The contract allows that, though it can be hours.

## That the checks can fail

Each has a story that breaks it. Seven faults were also planted in the runtime, two or three to a run of 45 s: ordinary commands pass an open trip, resumes cross stops, receipts precede the hand-over, "go safe" is dropped, a successor owes no stop, no default stop is asked for, and trips repeat. Each run broke the checks that belong to its faults.

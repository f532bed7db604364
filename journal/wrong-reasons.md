# Answers that named the wrong cause

A model that used 0.5.0 as a new user would got these. Each came from inferring a cause, or from not looking.

## An outage blamed on the deadline

A message of 200 ms that met an outage was told that it "needs 58.720256s". The leader computed the shortest deadline from the message's age, which was the outage.

| Option | Verdict |
|---|---|
| `Refused(Expired)` | No new reason, but it is false while some time is left, and says nothing of why |
| Subtract the delay from `shortest` | The deadline is then long enough, and the refusal contradicts itself |
| Blame a takeover if the message is older than the term | A recorded fact, but it misses cuts, pauses and queues |
| A new reason, `Delayed`, if the message is older than any healthy journey | Chosen |

A healthy journey is the link's round trip, two ticks, a quarter of the window for batching, and 30 ms. Below that the old answer stands, so `shortest` is at most that much too high. The age counts from the release. My first form took `Message::opens` for that, which is long ago for a message with no release; an existing test caught it.

`Reason` could be matched in full by a program, so it is now `non_exhaustive`, and breaks once.

Left: a client that backdates a send past its deadline still refuses it as `deadline_too_short`, which is what a starved drill's clients mostly report.

## `check` passed files on which no node starts

It never looked at data. It now runs the same comparison as a start, on records that it reads without the directory's lock; they are only ever replaced whole. What needs the logs themselves (a program that does not fit, an edit that would open an interlock) still shows only at a start. Opening a running node's logs was not tried, since a logged layout will ask the cluster instead.

## A reload ignored edited rules

| Option | Verdict |
|---|---|
| Log an error | Nobody reads 200 logs, and `status` stays healthy |
| Watch the files, and raise a trouble whenever they differ | The manual's two rolling restarts edit the files first, and wait for `status` between nodes. They would wait for ever. |
| Raise a trouble from a failed reload until one succeeds | Chosen, for the cluster file too |

## `status` blamed the network for a refused session

The link knew why it was turned away, and only logged it. The node now reports that as a trouble, and `status` does not advise checking the network there.

## `explain` blamed the workers' share

"It needed 0.050 ms within 234 ms, and 0.000 ms were booked" was the fall-through for any `overloaded` that was not the log or memory. A shortage of processor time and a paused actor now have their own words. A client's quota of streams still falls through.

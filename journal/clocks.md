# Time without a time master

## The problem

Clocks differ by milliseconds, and a deadline is 20. An estimate is not enough: a lift that is "probably fresh"
is the collision. We need bounds that hold, on an island that has been cut off for an hour too.

## Options

| option | why not |
|---|---|
| NTP or chrony, and trust the wall clock | No hard bound; a slew alone can be 1.7 ms in 20 ms. |
| a master, or a tree, with error bounds | Errors add along the tree, a cut-off zone loses its source, and failing over the master halts deadlines. |
| **a bound on each link, from ordinary packets** | Chosen. It is about one best round trip wide, whatever the cluster's size. |

Each envelope says when it was sent, and the least that the *receiver's* clock read then, as far as the sender can
prove. The receiver subtracts, and has the most that the envelope's age can be, with no state and no assumption
that both directions are equally fast. A claim that a clock has reached a time that it has not is how a wild
oscillator is caught.

## Two clocks instead of intervals

The first sketch stored every time as an interval and widened all of them at each takeover. With 50,000 waiting
messages that is a pass over the backlog at the worst moment. Instead a shard has two clocks. `UpperTime` never
understates elapsed time and judges deadlines and freshness; `LowerTime` never overstates it and judges releases and
minimum waits. A takeover moves `UpperTime` ahead by the doubt, and stored times stay as they are. A blackout is the same
thing with a doubt of two days. The types keep one from being compared with the other.

What it costs: after a blackout every waiting message is missed even if power was gone for a second, and a
surviving sender's word is not used to do better.

A wrong guess: when reports were late in takeover storms, we suspected that the two clocks had drifted tens of
milliseconds apart. The cause lay elsewhere (delivered.md). A link's bound rests on its *best* sample, so a burst of
congestion does not widen it.

## Keeping a bound fresh

A bound loses 0.2 ms a second to drift, so links that a stop may need are sampled every 2 s. At first those samples went
on the lazy lane, and a link whose best sample was over 4 s old answered every envelope. Both were mistakes, which
showed as 800,000 nearly empty datagrams a second among 1,000 idle nodes.

A lazy envelope lies unread until the tick, so it rarely beats the old sample. Both ends then stayed stale, and answered
each other at every tick: an idle client sent six nodes 9,110 datagrams in 30 s. The bound was no better for it, and was
7 ms wide after 100 s without a stop. That also sets the takeover delay, so the first stop after a quiet spell had the
least chance of surviving a fault. Drills had not shown it, because their stops never pause that long.

Answers are now prompt, and nothing is answered unasked. The question wakes a node only once the bound passes 2 ms.

Nothing keeps the link between two zones' nodes fresh. After two silent minutes an actor's stop seemed expired on
arrival, and the simulator hid that by ending idle sessions, which a real link does only for clients. Such a stop now
waits for one sample, or 6 ms, on each link separately, so that a dead replica holds back no other.

## A budget for drift, and rates only to warn

With a budget of 100 ppm, an oscillator 400 ppm off gave false outcomes and early turns on *other* nodes, and no alarm.
A bound is only contradicted once the error has passed a whole round trip, and then it started afresh.

Measuring each rate and relying on it was ruled out: a rate can jump, and virtual machines that share an oscillator
outvote a good one. So the budget is 1,000 ppm. That alone is dear, because the width of a link's bound was also our round
trip, from which takeovers are timed. An earlier trial on 0.3.0 gave, in the simulator on an idle cluster:

| | 100 ppm | 1,000 ppm alone | with samples every 500 ms, and a second pair of bounds |
|---|---|---|---|
| brake p99 with the leader dead, ms | 7.7 | 14.1 | 7.8 |
| narrowest reliable window, ms | 2 | 12 | 3 |
| the same after a minute, ms | 15 | | 134 |

The second pair assumes 100 ppm. It gives the round trip, and crosses when two clocks are over 200 ppm apart. Simulated
`two-zones` went from 1.08 to 1.09 datagrams a message, and its stops' p99 from 3.3 to 3.4 ms.

What the trial had missed:

- The second-order term. "One more ppm" covered a slow oscillator at 100 ppm, falls just short at 1,000, and by 100 ppm at 10,000.
- A slight excess takes minutes to show again, so a memory of 10 s would move the lead back and forth. It now lasts three times as long as the excess took to show.
- Within the budget, every node of a shard can be outvoted at once. None would then have taken a seat, or the lead from one that resigns. Being outvoted now only makes a node reluctant.
- A link with only lazy traffic counted as fresh, though such an envelope lies unread for up to a tick.

The drill's own long timers came late by the allowance, and their messages were refused. It now sets them short and then again,
which took rare 50 ms messages from 83.6% on time to 100%.

## Delay estimates fade

The estimate of queueing fell only with each safety envelope, so two seconds of congestion delayed the repeat of a stop
ten minutes later. It now also fades with time, by a factor of e in 10 s. At 5 s it no longer held its level on a network
that delays one burst in ten.

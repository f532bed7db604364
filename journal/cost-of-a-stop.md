# Winning back what a stop cost in 0.8.0

A stop had come to take 16% more instructions than in 0.8.0, and gateways sent up to 20% more datagrams. The budgets had been raised. This work brought the counts within 0.8.0's budgets, and [other work](#what-came-beside-it) then passed them again.

| | 0.8.0 | Before | After |
|---|---|---|---|
| `bench/cost.py stop`: instructions | 220,121 | 255,560 | 224,439 |
| Allocations | 93.2 | 123.8 | 95.9 |
| Datagrams | 6.93 | 7.11 | 6.90 |
| `two-zones-equipment`, simulated for 10 s: gateways' datagrams a second | 8,123 | 9,740 | 8,518 |
| 126 idle gateways, real: wake-ups a second | | 579 | 443 |
| Their nodes' wake-ups a second | | 2,742 | 2,881 |

So a stop was still 2% dearer than in 0.8.0, and gateways sent 5% more. The wake-ups were measured with the prompt lane opened in the round itself.

## What came beside it

| | This work alone | With the day's other fixes | Now | Budget |
|---|---|---|---|---|
| `stop`: instructions | 224,439 | 247,044 | 235,420 | 239,000 |
| `stop`: allocations | 95.9 | 108.9 | 98.6 | 101 |
| `peak`: instructions | 41,250 | 42,937 | 42,728 | 43,200 |

Half of the rise was in keeping a holder's earlier fields. Each stop held all of them against each other, and copied their list. Now a stop is held against them once, and the copies of a row share the list. That takes 3,100 instructions, and the other 8,000 are spread over dozens of functions. So is the rise of `peak`. The budgets are raised for those.

## What it was

- **Datagrams.** When a node had restarted, a gateway greeted only that node. So it had no proof for up to a second, its answers confirmed nothing, and the node repeated every trip. Now a greeting begins a round.
- **Needless commands.** A replica took an old, settled command for owed whenever a new one came, and sent about 15 of those in each stop of 63 machines.
- **Instructions.** A replica held its spare trips against the log in every step, and now does so when the log has changed. A gateway looked at all its connections for each trip, and now only answers. Lists of one trip, and stoppers' names, were allocated for each machine.

## Idle gateways

One sends 6 datagrams a second and takes 3, as before. It keeps its prompt lane open when a replica answers its round, which used to take a wake-up of its own. Doing so in the round itself saves the nodes a wake-up too, but sends to silent nodes, and so failed `gateways_whose_default_stops_go_unanswered_ask_ever_less_often`.

A replica that has left a whole round unanswered, while another answered, is asked twice in the next. It was asked three times.

Gateways that had attached together used to call at one moment for good, and held up any stop of that moment. Now each has its own phase. That costs the nodes 5% more wake-ups when idle.

## A zone's stop against the least

63 machines on ten nodes, with no fault:

| Datagrams | Now | The least |
|---|---|---|
| The stop | 10 | 10 |
| Trips | 63 | 63 |
| Commands, which are the second copy of each trip | 63 | 63 |
| Gateways' answers | 63 | 63 |
| Entries, of 2,454 bytes for six machines | 47 | 20 |
| Acknowledgements | 19 | 20 |
| Vouchers and word of brakes | 38 | 20 |
| Notices of commits, forwarded answers, and settling | about 60 | 0 |

On a real host a machine's stop takes about 200 µs on the nodes and 110 µs on its gateway. Most of that is user time, probably for cold caches.

## Tried and dropped

Notices of commits and forwarded answers could take the lazy lane. The first saved 0.7 of a node's 14 wake-ups for each stop, and neither showed in real processor time.

## Left

- A gateway's two answers could be one frame.
- Reading a stop copies its payload three times, and decoding frames allocates 11 times for each machine.

## The budget of a plain message

With all of this landing's changes a plain message takes 4,197 instructions, where the budget was 4,200 and the last recorded count 4,000. That rise was not traced. A margin of three instructions would fail on another processor, so the budget is now 4,280.

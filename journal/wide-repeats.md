# What a wide stop repeats, and how its answers come back

On 200 machines, the whole terminal's stop took 45 ms, and all zones' own buttons 30 ms. It should take at most 1.1 times as long. On a full host it also failed the zones' stops ([limits-6](bugs/0.8.0/limits-6.md)).

**The waste is gone, but the target is not met.** Nothing here has been measured on 200 machines.

## Where the time went

The trace is of 200 simulated nodes with a core each, 12 times slower than the measured machine, and links of 1 to 2 ms.

| At the sender, for one stop | Before | The least |
|---|---|---|
| Packets to relays | 40 | 40, two for each zone |
| Packets from relays | about 400 | 40 to 80 |
| All datagrams, with repeats, fallback nodes and late copies | about 3,900 | about 120 |

- Each stream repeated by itself, straight to three replicas, while its answer was waiting in the sender's own queue.
- The same silence called the fallback nodes, which tripped every machine again.
- A relay passed on what it had every 750 µs, and each brake once for every replica that knew of it.

## Decided

- A stop to 17 shards or more repeats nothing while answers come. The pause that ends this is the stop's age times half the share of open shards, and at least 1 ms.
- While 32 or more are open, repeats go through relays, each time that the age has doubled. The first round takes another pair where a zone's relays are silent.
- While most shards are open, a zone that is heard gets no fallback nodes.
- A relay keeps answers until it has all of its zone's, for at most 4 ms, and passes each brake on once.
- The second relay sends in the reverse order, so that no replica is last for both.

## Results

| 200 simulated nodes | Before | After |
|---|---|---|
| Terminal's stop, button to last brake, median | 13.2 ms | 13.2 ms |
| Own buttons, the same | 6.6 ms | 6.5 ms |
| Datagrams for each message of the run | 29.6 | 23.8 |
| Confirmed within 20 ms | 0 of 11 | 0 of 11 |

In that model the further hop and the 40 sends keep the brake at twice the zones' time. No change to the repeats can bring it within 1.1 times.

| 30 nodes and 180 gateways on two cores | Before | After |
|---|---|---|
| Real: late reports and brakes, where 200 are allowed | 2,362 in one run | 11, 46, 77, 104, 121, 722, 1,033 |
| Real: default stops | 1,441 | 492 to 1,163 |
| Simulated, three seeds, wide stops of 35 ms: zones' stops braked | 62 of 66 | 66 of 66 |
| The same: wide stops confirmed | 5 of 20 | 14 of 20 |
| The same: wide stop's last brake, median | 17 to 21 ms | 22 to 26 ms |

**The last row is a cost.** On a host that cannot carry the stop in time, the last machine brakes about 5 ms later. Probably each repeat used to raise a waiting node's thread again, so that trips went ahead of commits. With 20 ms, 10 of 19 wide stops braked in time before, and 2 of 19 now.

## Tried and dropped

A node whose wake-ups are late put its spare trips off until 3 ms before the deadline, if it had heard the first follower since. The real script passed 6 of 8 runs with that, and 5 of 7 without. No more stops braked in the simulator, and it thins out the copies of a trip.

## Left

- The late copies of a wide stop still go straight to the replicas.
- A relay could trip its zone's gateways itself. That would save the hop, and needs every gateway to call its relays.

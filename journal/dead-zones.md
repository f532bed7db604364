# Braking the machines of a zone that is down

## The problem

A shard's three replicas are all in one zone, and only they passed trips on. With a zone's nodes down, no stop reached its machines. On nine real nodes none braked, and their gateways went safe only after 10.0 s, when they were out of touch. A carrier's actor stays in its first zone for good, so this also hit a carrier at work in a yard whose own nodes were well. No other carrier could then enter that yard, since a join waited for the dead shard without end.

The least that can work is two hops, from the sender to any living node and from there to the gateway, since a trip needs no log.

## Options

Only the last was built. The other figures are counts, not measurements.

| Option | Cost | Verdict |
|---|---|---|
| Give each shard a replica in another zone | Every commit of every message crosses zones. | One replica passes trips, but all traffic would pay for it. |
| Let buttons speak to gateways | A session for each pair, and each gateway must check keys. | Clients never call each other, and cannot read each other's keys. |
| Send every stop to nodes of another zone too | Two more trips and two more answers for each machine, on a budget of 7.25 datagrams. | It would save about 8 ms in a rare fault. |
| Let a gateway find another node once its own are silent | Nothing when idle. | It notices only at its next round, so stops would fail for a second or more. |
| Standing *deputies*, which a sender turns to when it hears no replica | Two calls and two answers in 8 s for each gateway. | Chosen. |

## The design

- **A deputy is a replica that is alone, with an empty log.** It uses the same `Relay`, and the gate cannot tell the difference. So the argument for trips holds unchanged: only a turn of the machine's own shard closes one, and no resume does. Nothing new is logged. A set's stop is [written](#a-sets-stop-outlasts-its-gateways).
- **Only welcomed gateways call.** A replica writes a note when it trips a gateway that is still asking, because the shard does not know of that one. A deputy has no such note. A welcomed gateway that crashes costs its successor a default stop anyway.
- **Deputies belong to zones, not to shards.** A zone's button then keeps two more links, and not twenty, and its repeats to ten shards share a packet. They come from the zones on either side in the file, and from the front of each, so adding a node moves nobody's.
- **The sender's sign is silence since the send.** Any repeat would be simpler, but on a slow disk every stop is repeated, and deputies would add their trips to a zone that is already late. Followers say `Braked` before that. After eight unanswered repeats deputies are used anyway, since a node that is reading its disk answers and passes no trip.
- **A sender with no list of members needs a second sign.** Its stop goes to all who may join. If its own link were the fault, every zone would seem down, and deputies would trip the whole terminal for one zone's stop. So the deputy pings the replicas itself, and trips those machines only if they ignore it too.
- **`braked` follows the latest epoch that has called.** A deputy cannot read the log, so it may believe a replaced gateway for the half second before its successor calls. A follower that is behind has the same gap.

A join's canvass is now given up after 10 s, and the joiner gets every stop. That is when the dead zone's own machines go safe, and a zone that only restarts is back sooner. The warden still notes that the joiner has asked, so a stop of which it hears later recalls it. It does not note the canvass as done, so the next one asks the same shards. A dead *keeper* still blocks a join: senders may hold its list, which lacks the joiner, and a stop would then pass the joiner by.

## Results

`scenarios/dead-zone.toml` on real processes: nine nodes and 60 gateways on four cores, with data in memory, at a load average of 105 to 130 on 32 cores. One zone is killed for 14 s. One run each.

| | Stops that braked in 20 ms | Median | Slowest | Idle gateways' datagrams a second |
|---|---|---|---|---|
| 37a9d457 | 219 of 295 | 1.4 ms | never | 358 |
| With deputies, seed 77 | 294 of 294 | 1.8 ms | 9.5 ms | 359 |
| With deputies that senders turned to sooner (see below) | 295 of 295 | 2.0 ms | 15.6 ms | 362 |

Three later runs of a build of 0.8.0, seeds 90201 to 90203, on three cores at a load average of over 110, braked all 919 stops. Their slowest took 11.7, 11.4 and 12.4 ms.

By count, an idle gateway sends 6.25 datagrams a second in place of 6. The drill's idle spell is shorter than 8 s, so it does not see all of that.

`bench/cost.py stop` counts 91.0 allocations and 6.90 datagrams for each machine, against 92 and 6.9 in the manual and budgets of 96 and 7.25. Its instructions were counted only in a build without link-time optimisation, which gave 377,000 and cannot be compared with the budget. The deputies' own functions had 214 of those, without what was inlined elsewhere.

## What we had not expected

At first a sender turned to the deputies at its first repeat if it had heard nothing, after about 5 ms, and from its fourth in any case. Where ten nodes shared a link of 6,000 packets a second, a stop's own queue then looked like a dead zone, and five stops cost 13 default stops in place of none. So replicas that spoke lately now get 8 ms, plus any queue that the sender knows of.

Deputies also act when the zone is well and only the sender is cut off from it. The machine then brakes, which it did not before, but its shard runs a default stop and not the button's own. Two tests of paired buttons found that. A deputy could pass the stop on to the replicas too, and so often save that default stop. That is not built.

## A set's stop outlasts its gateways

At first a deputy stored nothing, and that was filed as a limit of [history-5](bugs/0.6.0/history-5.md). It moved a machine. A yard's zone was down, a button stopped the yard through the deputies and ended, and the one tripped gateway crashed. When the zone was back, a carrier joined the yard with no stop. The simulator shows that in each run, and no timing is needed.

| Option | Verdict |
|---|---|
| Stop every set of a machine whose gateway has crashed | One crash would keep all joiners out of its zone. |
| Have the deputy repeat the stop itself | It cannot speak for the sender's stream, and the stop has expired. |
| Make the deputy a witness, with the replicas' own `Untold` | Chosen. The leader already takes that word from any node, and dates it against later resumes. |

A deputy has no shard on its disk. Its note is the only entry of the node's register, so no format changed. It costs two small writes for each set's stop that reaches a deputy, and one frame to each of the three replicas every 50 ms while the zone is down. `witnessed_stops::fallbacks_tell_of_the_stop_when_its_zone_is_back_even_if_they_have_restarted` kills both deputies or cuts their power during the outage. It fails without the change.

The zone may admit a joiner in the 50 ms before it hears the deputy. The warden then recalls that joiner, as for a replica's late word.

## Left open

- `status` does not show a gateway that cannot reach its deputies.
- A deputy that is dead is not replaced until it is retired.
- A new client whose zone is down waits at least 50 ms for it before its first stop leaves.

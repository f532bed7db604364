# From the stop to the brake

## The problem, and how we knew

0.3.0 timed a stop to its actor. What the turn then sent to the machine was an ordinary message on a stream, and that failed in five ways.

- Followers vouched for the stop to its sender, but only a leader sent the command. A leader that failed 0.5 to 1.5 ms after the press left the button told `Delivered` and the machine running: 23 of 48 real tries. The followers saw no reason to hurry, and took over after 16 ms, when the command had expired.
- An expired command was dropped unseen, so a gateway that was 30 ms slow was handed "drive" after the stop, and never the stop.
- A node that had restarted led again before its gateways had found it.
- Nothing kept the safety port open through a firewall, told a replaced gateway so, or told a new one of a standing stop.
- Every gateway kept a link to every node, and woke every tick. That is 1% of a core each, or 12 cores for the port.

With gateways in the drill and the old runtime (41c275a), simulated `two-zones-equipment` had 625 lost brakes.

## Shapes of the path

A probe that sends only each shape's packets and syncs ran on two sets of 200 machines. Share of zone stops braked later than 20 ms:

| path | hops | noisy set, beside the peak | another set, alone |
|---|---|---|---|
| the leader's command, after the commit | 4 | 7.8% | 10.8% |
| trips from the two followers | 2 | 0.7% | 1.3% |
| trips from all three replicas | 2 | 0.6% | 1.1% |
| straight from the sender | 1 | 0.5% | |

Straight from the sender needs a session between each button and each gateway, and a second place that checks keys. Trips come within a tenth of a point of it. They go from all three, since any two nodes may be down.

## Where safety commands live

| option | verdict |
|---|---|
| Shorter waits before a takeover | Only narrows the window, and more takeovers made real machines worse ([real-machines.md](real-machines.md)). |
| Keep them on streams, and let followers send from the outbox | Not built. A stream is taken strictly in order and forgets what an expired message was, so "go safe, in place of that stop" needed a second path anyway. Outboxes do not know which entry made a message, so a follower could not tell what is committed. |
| **A numbered line for each actor and endpoint, in the replicated state** | Chosen. It costs a second, small way to report outcomes. In return the gateway's whole logic is one pure `Gate`. |

Keeping trips' identities in the log lost in an earlier model: it dropped stops when a gateway restarted, and could fence a machine for ever. So the log keeps only numbers, and the gateway trades an unanswered trip for a default stop. That stop's place in its stream serves as its count, so no counter was added.

## Who sends a command

Sending from all three replicas as each syncs would save a hop, at three times the packets for each of 6,300 commands a second. With a trip declared the brake does not wait for the command at all. So the leader sends alone, at the commit. A replica that has synced the command and has heard of no commit 1.5 ms and a round trip later vouches for it, and the gateway takes two vouchers of one term as a commit. That is the very evidence on which the button is told `Delivered`, so the two cannot part.

The sweep in `brakes.rs` (kill, pause, power cut and planned stop, every 0.1 ms over 3 ms, and a hand-back over 6 ms) brakes inside 20 ms every time, with and without trips.

## The mark on an ordinary command

It has to be the line's number as of the turn's start. Stamping it when the leader compiles the turn is wrong in one case: a group's provisional turn is compiled long before it counts, and an alarm in between takes the number that it had assumed. So the state stamps it as the send is applied, after the check that no safety turn has overtaken that turn. Old logs must replay as they did, so that happens only for endpoints in the new table of gateways.

## Attaching

The first design named only the epoch to replace. A delayed copy of the first question then drew the answer "occupied, by epoch n + 1", which was the asker itself, and it attached again. To the shard that looks like a crashed predecessor, which costs a resume. Each attachment now has its own number.

## Joining a stopped set

A stop reaches the members of the moment, so a carrier that crossed into a stopped zone drove on. Something must remember the stop even if the set is empty, and the stop must not wait for it. These are arguments; only the last was built.

| Option | Why not |
|---|---|
| The joiner asks the members | An empty set has none, and one dead carrier's shard would block every join. |
| The sender also writes to the keepers | `send` ends as soon as the members have answered, and its copy to a keeper in a takeover is lost with it. The copy would need an outcome of its own. |
| Each member's shard tells every keeper | Up to 200 times 200 messages for one stop. |
| **Each shard that the stop reaches tells the first keeper** | Chosen. A join needs every keeper already, so one is enough. An empty set's stop goes to one candidate, and the ordinary outcome covers it. |

The joiner asks after the rolls' leases have run out, not when it enrols: a client with an older roll can send a stop in that second.

At first the keeper answered from what it had been told, and recalled the joiner if news came later. A partition between the members and the keeper then let a carrier into a stopped zone. One of three things must give there: the stop, the join, or the joiner's knowledge. The keeper now canvasses the shards of all who have been members since the last canvass, and each answer carries the news that its shard still owes.

| Option | Why not |
|---|---|
| Ask every candidate's shard | Any dead zone would block joins everywhere, and a join would cost 200 commits. |
| Stop the joiner when a shard does not answer | It needs a time-out, and then a resume that nobody expects to owe. |
| Answer only when nothing is owed | Frequent stops could starve a join. |

So the first objection in the table stands, and is accepted: a shard without a quorum now blocks joins of its zone, for actors with trips. One dead node does not.

A resume is compared with the stop when it arrives, and the result is logged. Comparing the two stored times at each join would find every zone stopped after a blackout, which widens old times by two days.

A recall first stopped its actor three times. A word goes to all three replicas, and each passed it to the leader.

## Packets for each brake

The first build that worked cost far more than the probe. Each of these came from counting frames in a tenth of `peak-equipment`.

| What we saw | Change |
|---|---|
| Keep-alives on the safety lane raised a node's threads twice a second for each gateway. | They leave from the safety port, which is what a firewall needs, and arrive on the prompt lane. |
| The leader's trip and its command left within half a millisecond of each other. | The leader's trip is only a repeat. The followers' two go first. With one follower down the other is enough, and with both down the leader's repeat comes 9 ms later. At first it came after 3 ms, which is about when the commit does, so most stops still paid for it. |
| A gateway answered the leader twice, for the trip and for the command. | One datagram carries both. |
| Raising a gateway's thread for each stop, as a node does, cost more than the stop. | A client's thread stays raised for as long as it mostly sleeps. |
| On 20 machines with a round trip of 2 to 6 ms, gateways sent 15 datagrams a brake: a repeat every 3 ms nearly always crossed its answer, and each drew another. 90.5% of stops were confirmed in time, though all were braked. | A repeat waits two and a half times what answers have lately taken, from 3 to 9 ms. A gateway that needed a repeat says so, and is then repeated to every 3 ms. It answers a trip once. |

With the last change, the gateways on those machines sent 4,337 datagrams a second in place of 10,700, and 96.0% of 326 stops were confirmed. But 96.6% were braked in that run, where the probe beside it had 94.5% of 55. One run of each cannot part the change from the machines' own spells.

## The model check

`brake/stories.rs` drives the real gate. The shard is restated as its committed line, and any word that was ever sent may arrive at any time. In every state it also ends the faults, and checks that a last stop has braked and that a resume frees the machine.

| stops | resumes | waits past every deadline | takeovers | states |
|---|---|---|---|---|
| 2 | 1 | 1 | 0 | 91,460 |
| 1 | 2 | 2 | 0 | 105,486 |
| 1 | 1 | 1 | 1 | 29,403 |
| 2 | 1 | 2 | 0 | 4,486,510 |

It found no fault. Of eleven of the gate's rules that we disabled, it first missed one, since it did not ask that a drive wait for the safety commands before it. Another needs the longest story: two trips traded for default stops one after the other, and only the first of those commits. It leaves out a second gateway and a second actor, which the simulator's tests have.

## Two seeds that told a gateway late

| Seed | Cause | Change |
|---|---|---|
| 1,000,000,065 | A healthy replica that had voted in an election of all members was slow to bid for that whole term. With two such, a mute leader kept its seat 150 ms too long. | The delay ends with the election. With only that change, the commit that failed passes the seed. |
| 1,000,032,051 | After a blackout a gateway heard no replica for 1.47 s. One that it had heard just before a round was first asked a round and a half later. | The next round comes at most a second after a replica was last heard. |

## Wrong guesses

- Keeping all three ports of every client open every two seconds broke the bound on an idle client's packets. Only gateways need that pace, since only they are called first.
- We meant to keep `Session::next_command` and have it pass over trips. A replica would then be told that a trip was handed over when no program had seen it. It is gone, so that such a gateway fails to compile.
- A default stop is sent in the gateway's name. Under an interlock that is paired by sender, no button could ever have opened what it closed. We refused such a file, and that rejected the starter quay with one more interlock. A default stop now closes it in nobody's name, which any `until` undoes. It stands for a stop whose sender was never logged, so no better name is known. Holds in other names stay.
- A gateway took any command of a newer epoch as proof that it had been replaced. A vouched command is not committed, so in seed 1263 of the swarm a split detached four gateways that had no rival.
- We blamed the machines for the gateways' packets, which were twice what we had counted on. A trace of one gateway in the simulator showed commands repeated within 100 µs. Any gateway's receipt made the courier forget that it led, so it repeated every other open command at once, through all three replicas. The tests had one machine to a shard, and could not see it.

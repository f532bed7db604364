# Gateways in drills

## The problem

Drills timed a stop to the actor's turn. A machine brakes only when its gateway is handed the stop, two hops later,
and no drill had a gateway. So a run could report 100% of stops on time and say nothing about any brake.

## What 0.3.0's gateways gave

Measured at commit 41c275a, which has the new drill and 0.3.0's way of reaching equipment: the actor's command, and
nothing else. Seed 1.

| | `two-zones-equipment.toml`, simulated, 60 s | the same on 6 real nodes with 38 gateways, a sixth of the plain traffic, 12 s |
|---|---|---|
| stops | 6,084 | 1,222 |
| confirmed in 20 ms | all | all |
| braked in 20 ms | 6,083 | all |
| confirmed, median | 2.1 ms | 2.8 ms |
| braked, median and p99.9 | 2.6 and 7.4 ms | 4.3 and 13.3 ms |
| valid lifts handed over | 99.71% | 99.63% |
| `lost_brake` | **625** | **114** |
| an idle gateway sends | 16 datagrams a second | 8 a second, and takes 0.8% of a core |

The real run shared its 32 cores with builds, so its times are noisy.

Every lost brake that we looked at had a gateway that was paused for 60 ms or killed. The stop's command expired, the
sender had `Delivered`, and the gateway came back to a machine that it had never been told to stop. `braked` does not
show this, since it leaves struck gateways out. That is why `lost_brake` is a violation and not a share.

An idle gateway kept a link to every node and woke at every tick, so its cost grew with the cluster.

## How a machine is judged

The checker takes two lists for each machine: the counted turns that sent it a command, and all that its gateway was
handed. A command carries its turn's place in the actor's chain and that turn's stamp, so nothing rests on the
runtime's own numbers. A trip has no payload, so the stop's sender records a hash of its address and ticket, and the
gateway records the same hash of what the trip names.

| across hosts | why, or why not |
|---|---|
| sums of hashes, as for plain messages | Small, but one "go safe" stands for many commands, and a sum has no order and no times. Not built. |
| each host judges its own | A gateway runs away from its actor on purpose, so no host has both lists. |
| **both lists travel whole** | About 75 bytes for each stop and machine. The merge then runs the very same code as one host does, and the tests hold both to the same answers. |

Choices that the format left open:

- **One failed node excuses nothing.** The older excuses for late reports give a zone a second after any fault, and
  three after two faults. In `two-zones-equipment.toml` that covers about half of the run. A gateway counts as unable
  to hear only while two nodes of its zone are out together, a link is spoiled, or it is struck or stalled itself.
- **A gateway shows its own stalls** by asking to run every 50 ms. A lost brake needs 70 ms of silence at a 20 ms
  deadline, so a faster beat would only cost processor time. Even that beat was two thirds of an idle gateway's
  wake-ups, and on 200 machines 1,260 idle gateways took 2.4 cores. So one gateway beats for each process.
- **A resume does not excuse a lift**, though it supersedes one just as a stop does. Only stops do.
- **Gateways share a process by home node.** Then `kill-gateway` kills just those that it names.

## What the first runs with trips found

All simulated, on the 6-node scenario above or in the swarm.

- **Three lifts in four never reached their crane.** A command with 100 ms to spare waited for ticks: 25 ms at the
  median from its turn to the gateway, and up to 40. That had been harmless, until any stop in that time superseded it.
  Of 271 lifts with a fresh confirmation, 162 were superseded and 27 more failed, since their stop was due too late to
  excuse them. Commands now commit and leave promptly: 14 are superseded, and 1 fails. Capping their slack at a tick
  would be cheaper, but still leaves two or three ticks on the way, and was not tried.
- **A first "go safe" could name a command that was still to come.** When a welcome was repeated, it named the latest
  command even if that had been issued to the new gateway, which was then handed earlier ones after it. Four of the
  first 100 seeds with gateways showed it.
- **A wrong guess:** a calm that lost all its lifts looked like a gateway that was tripped for good. It was waiting out
  the second between default stops, so such seeds rest that much longer.

With those fixed, `two-zones-equipment.toml` gave this in the simulator, one run each, and no violation:

| | braked and confirmed | button to brake, median and p99.9 | valid lifts handed over | lifts that stops superseded |
|---|---|---|---|---|
| as written | all 6,084 | 0.9 and 1.0 ms | 99.84% | 98 |
| `resume_after = "30ms"` | all | 0.9 and 1.0 ms | 99.76% | 101 |
| `trips = false` | all | 2.6 and 7.3 ms | 99.85% | 4 |

Trips cost lifts: a trip overtakes a lift's command, which the stop's own command would mostly have followed.

## A flood looked like a spin

The simulator panics when a process wants to wake at once 200 times in a row. A node that refuses a long backlog in
bounded steps does just that. A limit on `rate` was not the cure, since 10 million messages a second to one node still
did it. Forgiving wakes that had input cured a steady flood but not a burst. The simulator now forgives a node that
deals with ten messages a wake.

## Stops that equipment raises

Carriers and cranes send their stops from a safety timer, so that no group holds them. The timer's message carries the
schedule, which keeps the latch as small as it was. An actor then has two senders, and due time no longer gives their
order. The checker holds each to its own order, and checks that what an earlier ordinary turn sent never runs after
the stop. The reverse is not checked: a turn that recorded a later time may still have begun before the stop's turn
ended. Stops from planners and plain safety messages still come from the body, and are checked both ways.

## Radios and narrow links

A node cannot tell a gateway's datagrams from a client's. With a radio, every client therefore spoils both directions
itself, and nodes spoil only what other nodes send. A fade is a hash of the gateway and the time, so both directions
fade together with no shared state. The send queue is one small type that the simulator and real processes share.

On `narrow-links.toml` (cut to 3 s) the two agreed on a collapse: no stop was on time, with 326 takeovers simulated
and 319 real. The runtime had no send window then.

## Accepted and then missed

The checker cannot read logs without sharing the runtime's code. It does not need to: a target says `Missed` only of
what it logged as accepted, and `Refused` of the rest.

The first idea was to excuse misses with the stalls that drills already had, which are late timers. But an overloaded
shard has late timers too, so the fault would have excused itself. A thread beside each node now asks the kernel how
long threads queued, and the disk's fault layer times each call.

A miss may be excused if its own packet was lost three times on one hop. The checker cannot tell whose packet was
lost, so it excuses none. That errs toward a violation, and matters only to groups on links that lose several percent.

When the count was added, 12 of the swarm's first 400 seeds broke this promise: nine with groups that lacked votes, and
three with held messages that expired.

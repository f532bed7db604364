# Groups book their holds

## The problem

[Rosters](group-rosters.md) accepted a group on each shard's forecast of its own actor. No shard knew when the other actors would be free, so
with no fault about 80 accepted groups missed in 15 s of `crossing`, and 7 of 36,797 accepted sends in an audit. Messages were also accepted for
an actor whose group's decider was down, if they were due 30 ms after the group.

## Options

A model without processor time gave the first five rows. The last two are the real code in the simulator.

| design | groups failed in `crossing` | groups a second, of 2,000 offered to 24 actors |
|---|---|---|
| 0.3.0: collisions cost a round | 17% | |
| one order, numbered at reservation | 6.7% | |
| one order by release, with short holds | 0.01%, and 90% beside a flood | |
| running on provisional state | 0.01%, and 100% beside a flood | |
| booked slots with grants | 0.01%, and 0.02% beside a flood | 780 |
| rosters and a forecast (a434918) | 0.8% of pairs to 6.8% of the widest, most of them accepted first | 448 |
| **bookings** (from fd12455) | none of 7,653, and 2 refused with a node paused every 3 s | 827 |

Only with bookings does acceptance follow from an argument, which is at the top of `leader/group/mod.rs`.

## Where it differs from the model

- **Bookings are not logged.** That would put a commit before every grant. A new leader offers again, and is given the same booking unless
  something has come in its way. What is logged is the members, and for a client's group one record that it is accepted.
- **Times are spans from the group's sending.** No stamp is converted, and a repeated booking means the same time.
- **An offer can be a grant.** With two more steps, a gathered group with 8 ms left failed that had passed. Where all actors are idle, the decider
  now answers the offers with the word to go.
- **Low priorities leave a third or a half of their slack**, and not nine tenths, which would refuse bursts that fit. Leaving 70% gave no more.
- **Only a follower counts a vouched word.** Having every replica send it would triple the votes. This costs one packet, and only where groups queue.
  It helps small clusters most, since there the receiver nearly always is a follower.
- **A long hold of equipment is not refused.** The model refuses one over 12 ms. Programs already send sequences of slow handlers.

## What each step gave

Simulated, one run each. Groups a second are of 3 s, so a queue that fills during the run flatters them.

| step | groups a second, of 1,000 / 8,000 offered | `crossing`, refused of 7,653 |
|---|---|---|
| bookings, handing on before the commit, and the next grant during the last vote | 570 / not run | 9 |
| a hold is booked as three hops, and the clocks' error goes into the spare | 594 / 566 | 2 |
| vouched words, and a decider that tells the sender which members it lacks | 731 / 750 | not run; 2 and 1 on other seeds |
| granting the next group as soon as a turn is logged | 721 / 757, so not kept | |
| admission no longer counts a sender's unbooked groups | 751 / 967 | |
| all together, with short deadlines no longer batched | 757 / 982 | 0 |

Counting unbooked groups was a wrong guess. Refusing early because many of the sender's groups waited to be booked looked prudent. But it refused at random, while
the decider refuses just those that fit badly, and so packs the rest.

## Cost

The peak's groups on 200 simulated nodes, beside a twentieth of its other messages. Prompt packets wake their receivers. They were counted as the groups'
prompt words, and four for each prompt entry.

| | prompt packets a member |
|---|---|
| a wide group commits and votes at once, as with rosters | 4.3 |
| **every step of a wide group but its decider's commit goes by ticks** | 2.3 |

With the groups alone, a member took 39.6 datagrams with rosters and 40.9 with the first bookings. Most of those are heartbeats of idle shards. A small group's
hold stays prompt, since its actors wait for it. Only its offer, booking and grant go by ticks.

A wide group that rides the ticks keeps other groups from its actors for about 50 ms. Three things went wrong with that:

- It ran early *and* had its booking, so it blocked twice its length, and 3% of the peak's small groups were refused. It now begins at its booking, with room for a few quick holds on either side.
- It filled the whole window of a group with 55 ms. A shard that has seen so narrow a window now allows no slow hold.
- With groups of 20 and 2% loss, one or two accepted messages in 40,000 missed. We suspected lost verdicts, and holds side by side, where the first commit stops messages from passing the rest. A verdict that a message waits for is now asked for at once, and only groups of 64 are slow. The two changes were not measured apart.

## Bugs on the way

The model check, on the real components, found three before they were committed:

- A new decider and a member that had been told to go by the old one asked each other for ever.
- A member that joined a group which was being refused made the leader panic.
- A decider that had forgotten an accepted group answered a late refusal with `Refused`.

Tests, seeds and the audit found these:

- A sender's second group was booked just behind its first, which then clashed elsewhere and had nowhere to go. A booking is now reported only once the one before it has had time to clash.
- A member waited 20 ms for its lazily sent entry, its booking lapsed, and all its sender's later groups missed behind it. A further entry now takes that one along.
- Another actor's long turn began just before a member's booking. The member is now pinned in its worker's plan.
- A member did not grant its actor while that was about to log a large turn. Beside a flood it always was, and accepted groups missed. Our first guess, long batches, was wrong.
- The audit saw a gathered member refused after it had been accepted by itself. Its decider had heard no offer, and so not that.
- The audit saw accepted groups miss beside a later flood. One that ran slower than planned seemed to have no time for any hold, so a booking now stands against a backlog. And hurrying one cheap message ahead of a member hurried all its predecessors too.
- Our first cure for that hurried no message that had a predecessor. But a cheap accepted message is admitted on the promise that it runs before the next hold, so five with 6 ms deadlines expired in seed 2000100813. We blamed the standing booking, and switching off each of the five changes in turn showed otherwise. Now only more than 4 ms of waiting predecessors keeps a message back.
- A message was accepted behind its sender's member, because more than 64 others stood between them.

## What is left

- Holds are measured, so the promise rests on a round taking no longer than it lately has, plus two repeats.
- A group that loses its booking in a full calendar is booked last, and its sender's later groups for those actors miss with it.
- A long timer cannot be refused. One that has no time to wait runs through a booking.

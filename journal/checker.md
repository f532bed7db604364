# The checker

## The problem

A drill has to say whether any of ten promises was broken, among up to 125 million messages, while the
processes that know the answer are killed, paused and rolled back. The runtime's own counters cannot be
the evidence: a runtime that loses a message has usually lost count of it too.

Two things make this hard. A handler may run and not count, because its leader died or its group was
aborted, so a log written by handlers holds turns that never happened. And a sender that is down writes
nothing, although the load is open loop and its operations are still offered.

## What was offered

The whole schedule is a function of the seed: each operation's sender, due time, targets and size. An
actor keeps only a cursor into it. The checker works it out again, so nothing about a message has to be
recorded but its 8-byte name, and a missing record shows as a failure, not as a smaller denominator.

A sender sends in order of due time, over all its traffics. That makes send order a function of the seed
too, so payloads carry no sequence number.

A lift's confirmation comes from another actor than the lift. Each sender of lifts has one fixed carrier,
which reads the same stream. A carrier drawn for each lift would be more lifelike, but every process would
then have to work out every lift of the terminal.

An actor has one timer. It holds a plain message for a tenth of its deadline, and allows the runtime as much
again, so that one turn sends several. Sends are backdated, so this wait is part of every latency reported.
Stops, lifts and groups are not held. The tenth is a guess, and no other share has been measured.

## Which turns counted

| Option | Why not |
|---|---|
| Keep the records in the actors' state | Exact, but the state grows with the run, and the product would be measured shipping it. |
| Have actors send their records to a collector | Exact, since only turns that count can send. But it doubles the messages. |
| Read the runtime's logs | Shares the logic under test, and logs are compacted. |
| Sums in the state | Cheap, but they name no message and give no latencies. |

These were rejected on paper, not built. The choice is a hash chain. Each handler appends a 40-byte record
to a mapped file, which survives SIGKILL, and folds it into 8 bytes of its actor's state. An undone turn
leaves its record and loses its link. At the end each actor says where its chain stands, and walking back
finds exactly the turns that its committed state descends from. Body and latch commit apart, so each has a
chain. A 32-bit hash is enough, since it only has to choose among the few records that claim one place.

Each payload carries a stamp of the turn that sent it. Without that, a send that escaped from an undone
turn would pass for the send of the turn that ran in its place.

### Turns after the last answer

On a link of 1,500 packets a second the checker found 41 cases of `lost_state`. All 41 turns had begun 25 to
1,341 ms after their actor's answer: gateways went on sending default stops while the slowest actors were still
being asked. The state was whole, and the fault was the checker's.

| Option | Verdict |
|---|---|
| Ignore every command that comes after the answer | Blind for as long as the collection takes, which is longest in just the runs that matter. |
| Ask every actor again once its whole zone has answered | In that run it found all 41. But a zone that never comes to rest outruns any number of rounds. |

Both are used. After the second answer, a command is left unjudged only if it came later than that answer and
claims a place beyond every turn that the answer knows. It is counted as `report_unknown`.

## Two clocks

Due times are true times, but the runtime counts from a reading of its own clock, made a moment before
the handler reads the true one. A pause can fall between the two. Backdating from the true reading then
makes a deadline early, which is harmless, and a release early, which would be blamed on the runtime. So an
actor puts its releases off by `Turn::elapsed`. A client bounds the same gap from its previous poll, and
stamps hand-overs with the lower bound.

## Late reports

The promise is to a running sender and, for an actor, ends at its mailbox while its shard has a quorum.
None of that is visible from a handler. A rule that ignored it would blame the runtime for every pause of
the host; a rule that excused any silence could never fail. A report is late unless one of these holds:

| Excuse | Lasts |
|---|---|
| An actor's turn starts a little after the report is logged | 20 ms |
| A client that asked to run every 5 ms did not run for 10 ms | the gap and 20 ms |
| A timer on the actor's shard fired 10 ms later than it allowed, or a turn there took that long | the delay and 20 ms |
| A fault in the actor's zone began or ended | 1 s |
| A slow link or slow handlers in its zone | the fault |
| Two nodes of its zone were struck at once | until 3 s after both are back |
| The client was killed | for good |

The weak spot: a runtime that stalls its own client, or is late with timers and reports alike, is excused.
It pays in operations that are not on time, and the report counts every excused case.

**An excuse that was dropped.** For a time (7b38da9 to 1f2462c) a node recorded when the kernel kept its I/O thread off a core
for over 10 ms, and that put off the bound for the actors at home there. It was narrowed twice, and was still wrong:

- A shard whose leader is not run still has a quorum, so the promise stands. A takeover is the runtime's answer to that.
- The kernel does not say who held the core. In a drill it is nearly always Tidegate.
- It went to a node's home shards even when another node led them, and could be spent on top of the 50 ms, which already allow for such a wait.

Mending the last point would have left the first two, and a check weaker than the one before it.

## Across hosts

Hosts share no clock, and each can hand back about 300 kB. Full records of stops alone would not fit: a
zone's stops are 315 turns and as many receipts a second. So each host judges its own turns against the
plan, and a message adds its hash to a sum where it was sent and takes it away where it met its fate.

The hard part is again which turns counted, since the host that lost a leader does not learn where the next
one carried on. Both answers below were built. They ran as six hosts on loopback, with four faults and a
`takeover_delay` short enough to cause many takeovers, one run for each figure.

| Design | Takeovers | Result of each host | Losses |
|---|---|---|---|
| Assume that all but the last records of a leadership counted, and ship those whole for the merge to cut (`c486169`) | 152 | 124 to 145 kB | checked |
| The same | 652 | 179 to 375 kB | not checked: 34 chains could not be joined |
| An actor notes where its chain stood whenever another process takes it up, and every host asks for those points at the end | 589 | 7 to 16 kB | checked |
| The same | 630 | 8 to 31 kB | checked |

An earlier run of the first design showed 4,254 violations. It had shared its record directories with
another drill, so it shows nothing about the design.

The first design's tests had one takeover. The wrong guess was that takeovers are rare: here a late stop
is enough to cause one. The second costs 8 bytes of state for each move and one more client on each host
at the end, and gives up after 2,048 moves of one actor.

## Measured

`cargo bench -p tidegate-check -- "$PWD/scenarios/FILE"` makes up a flawless record and checks it. One run
each, on a shared 32-core machine with a load average of 8 to 16.

| Scenario | Messages | Records | Check | Peak memory, records included |
|---|---|---|---|---|
| `two-zones` | 0.9 million | 2.1 million | 0.1 s | 0.3 GB |
| `peak-faults` | 124 million | 254 million | 5.7 s | 27 GB |
| `plain` | 20 million | 66 million | 5.1 s | 11 GB |

Work is split by sender, and `plain` has only one. It first took 21.7 s. We guessed at copying, and saving a
copy gave 19.8 s; the cost was cache misses, and sorting the sender's records by message removed them.
Before that sort `peak-faults` took 12.6 s and 7.2 s. The digest of a zone of `peak` is 9 kB.

The load adds 34 to 71 ns a message for planning, and 48 to 64 ns a record on a tmpfs (122 ns on a disk).

## Reports that a group holds

An actor's report is promised in its mailbox, but the records show only when the actor took it. The runtime says how long a group held it. At first the checker believed that figure back to the actor's last turn in a group, however long ago, and the runtime overstated it by up to a second for `Unconfirmed` reports. Together they could hide a late report. The figure now counts only as far as the actor's own records show it standing still after that turn. Within that time it is still the runtime's word, which a contract test pins.

## Misses that looked like broken promises

Three of six wide seeds with `broken_admission` were the checker's error, and each got the narrowest excuse that covers it.

| What happened | What now accounts for it |
|---|---|
| One member of a group waited behind its sender's lift, which a rule held. The others missed as `votes_missing`. | A rule or a stop that accounts for one member accounts for its group. |
| A group held an actor of a healthy zone while a fault in another kept it from its verdict. Other messages to that actor missed. | That fault, if the records show the member's turn there and then none until the deadline. An idle actor has no turn either, so the fault must also reach from the group's own time to that deadline. Digests have no undone turns, so across hosts it still counts. |

Excusing every zone that shares a group with a faulty one would have been simpler, and would have hidden most real misses in a storm.

One gateway keeps watch for its process, since 1,260 heartbeats cost too much. Its stall used to excuse them all. It now does so only if none of the others took a signal meanwhile.

# Why 1,000 nodes did not recover

## The question

In three of four drills on 200 machines, a few hosts still knew no leader of some shards 7.5 s after the load had ended, which is all that a drill waits. Their records show that they had no processor time to spare until the drill ended. Do they ever recover, is any state lost, and what keeps them busy? It has struck under ten of 200 hosts, each with 1,000 peers, which one machine cannot carry. So the same drill ran on 200 machines, waited a minute, and counted each node's envelopes by kind. A second set then answered whether the fixes end it, with the usual wait.

## Two loops

**A node that is behind reads too little.** It read each lane for 700 µs before each step, however long the step took. Once a step takes a tick, each is a tick, with its heartbeats, repeats and campaigns. Those act on old news, and are answered. One such real node ran 886 cycles in 50 s, and delivered 83 messages.

This takes no 1,000 nodes. Twenty simulated ones show it, with the same load for each node, one core and `slowdown = 36`. Node 0's lazy lane was 5 s behind. Thirty seconds after the load its prompt lane still was, and two of its shards had committed nothing for 40 s.

**Credit kept itself going.** A leader that was behind gave credit to every stream that had queued, and repeated it every 20 ms for as long as it was short of processor time. Among 1,000 nodes those are hundreds of streams, each with about a message a second. One node got about 450 envelopes of messages a second from other zones, and sent them 20,000 receipts a second, for 50 s. That the receipts were credit is read from the code, and from the fix's effect: the count does not tell them apart.

## Options

One virtual drill each, of those twenty nodes: messages on time a second of 7,800, and in brackets the actors that gave no answer within 30 s.

| | `slowdown = 36` | 44 |
|---|---|---|
| unchanged | 3,644 (110) | 128 (207) |
| no campaign while the leader's word may lie unread | 3,565 (81) | 261 (209) |
| no envelopes in slices | 2,471 (82) | 180 (224) |
| a thread that never rests counts as short of time | 3,501 (59) | 169 (125) |
| every wait for an answer grows by the time that envelopes lie unread | 3,828 | 2,114 (81) |
| longer slices when far behind, which hold up stops | 7,256 | 5,199 |
| further slices, until anything comes on the safety lane | 6,691 | 2,574 (117) |
| **further slices, and beside a stop for half as long as the last step** | 7,197 | 5,014 |
| the same up to 10 ms; 40 ms, in place of 20 | 6,988; 7,057 | 5,028; 4,931 |

Sparing one kind of needless work leaves the others. Reading calls them all off. The last three rows have the change of credit too.

The bold row ran on 200 machines, but it harms real floods. In the drill of `a_node_that_the_actors_of_many_shards_flood…`, twelve seeds gave 32,000 to 49,000 messages a second, three with violations, against 42,000 to 51,000 with none. So the final form differs in two points. It begins only once a node has been far behind for a while, by when credit has tamed a flood. And a stop waits for no further slice unless the last step left envelopes unread too. These runs are of a later commit, with the change of credit in each:

| further slices begin | never | **after 500 ms** | after 250 ms |
|---|---|---|---|
| twenty nodes, `slowdown = 36` | 3,580 (103) | 6,731 | 6,686 |
| the same, 44 | 27 (206) | 3,810 | 4,478 |
| ten nodes, 52: control on time on eight seeds, % | 0 to 24 | 50 to 82 | 46 to 81 |
| that flood, on eight seeds | 47,000 to 51,000 | the same on each seed | the same on seven |

Nodes this slow still miss a few accepted messages, and report a few late. The final form has not run on real processes.

A stream now gets credit only once it has sent four messages faster than one in two ticks. A shortage of time prolongs credit only while its window is small or in use. A fixed number of credits in each tick was not built: it would let those of real floods lapse.

## On 200 machines

`thousand-fifth`, as in [the earlier runs](collapse-on-200-hosts.md#1000-nodes), but in the `checks` profile, with the count of one envelope in eight, and with no probe. These are all four runs, in order. The last three are of one program, with switches. Speeds vary between runs, and processors by up to a factor of two between hosts. The second set was much slower.

| | first set: unchanged | second set: both fixes | unchanged | both, and fewer announcements |
|---|---|---|---|---|
| the wait for recovery; for answers, s | 20; 30 | 5; 7.5 | 5; 7.5 | 5; 7.5 |
| actors that gave no answer | 0 | 0 | **798** | 0 |
| other violations | none | none | none, but losses could not be checked | none |
| nodes that lack a leader or recover, 5 s after the load | 1 | 1 | 45 | 0 |
| messages on time a second | 284,185 | 224,087 | 176,107 | 235,094 |
| a zone's stops braked; confirmed in 20 ms, % | 64.1; 0.2 | 54.7; 0.1 | 41.0; 0.1 | 56.5; 0.1 |
| datagrams a message | 3.85 | 3.67 | 4.14 | 3.40 |
| the most receipts a second from one node to other zones | 21,880 | 6,920 | 14,904 | 2,108 |
| retransmissions, millions | 1.4 | 1.8 | 3.3 | 1.6 |
| takeovers | 7,127 | 7,871 | 7,722 | 7,745 |
| unjudged late reports | 24,278 | 76,495 | 78,028 | 53,276 |

The three runs in which every actor answered lost no state and no message that the sums could show. Their verdicts are "incomplete", for the unjudged cases. Nothing shows what the 798 actors held. Which fix does how much on real machines was not measured.

`two-zones-equipment` and `noisy-network` gave the same virtual figures with and without the switches. `stolen-time` did not end in the time that it was given.

## What stands in the way

The collapse itself remains: the median host is four fifths busy or stolen, and leaders change about 350 times a second.

- **Announcements.** A new leader tells every node that has spoken to its shard. That is the largest single kind: 107 envelopes a second from each node, and 26 more to clients. [A patch](fewer-announcements.patch) tells 20 far nodes at once and then ten a second, which left 29. It gained 5% in one run, which is less than runs differ. After a real death it would cost each untold node a repeat, and that was not measured. So it has not landed.
- **Trips.** In the unchanged run, a stuck node's traffic 10 s after the load was mostly late stops, their trips and the gateways' answers.
- **A restart under load.** On the first set, the zone that had lost its power had shards without a leader until the load ended 12 s later.

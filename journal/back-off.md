# One back-off for each silent node

[limits-2](bugs/0.8.0/limits-2.md) buried a host that had stalled once. [The manual](../docs/internals/hosts.md#silent-nodes) has the rules that came of it.

## What a stalled host was sent

`thousand-fifth`, scaled to 200 nodes and simulated, with nodes 10 to 14 paused for 6 s. These are datagrams a second to all five in the middle of the pause, by `SIM_CENSUS`. In calm they get about 1,900.

| | before | after |
|---|---|---|
| repeats, detours and forwarded copies | 19,300 | about 100 |
| pings and clock samples | 4,400 | 1,650 |
| words of groups, and of witnesses of stops | 4,100 | 3,300, nearly all from witnesses |
| handshakes | 1,650 | 350 |
| campaigns | 1,060 | 300 |
| stops | 1,190 | 1,190 |
| all, with the rest | 33,200 | 8,400 |

The second column is from before handshakes on open links were put off. Witnesses are few for each shard, so they do not grow with the cluster.

**The dead host's neighbour.** At 400 nodes, node 15 sent 5,400 datagrams a second during the pause, where a node sends 1,000. It is the last replica of a shard with no quorum, so everybody's repeats came to it. It forwarded them and their detours to the silent leader (1,600), redirected or answered each sender (1,850), shook hands with them (300) and campaigned (920). It now sends 1,600.

## Options

| Option | Verdict |
|---|---|
| Streams back off to 3.2 s, and ordinary traffic doubts nobody ([the trial](collapse/back-off-from-silent-shards.patch)) | 7,100 packets a second, and well after 4 s. It found neither a restarted node nor a detour. |
| Double the wait without limit | The sum no longer grows, but a message waits as long again as the outage lasted. |
| Only fellow replicas probe, and tell those who have asked them | Not built. The asking grows with the cluster in place of the probes, and a stalled host often has all three replicas. |
| A node that is back calls everybody | Not built. That is a burst which grows with the cluster, at the host's worst moment, and a node behind a partition does not know that it was away. |
| **The wait depends on what waits, and grows with the cluster** | Chosen. |

What grew was the past: questions about expired messages, and pings for a minute. Messages that can still be delivered are as many as one deadline's traffic, whatever the cluster's size. So those may probe each second, which keeps the promise of 2 s, and the rest share about 50 probes a second.

Up to 20 nodes the longest wait is the old 200 ms, and repeats go to silent nodes as before. So the swarms, whose clusters are small, exercise the shared probe and not the sparing.

## The outside script

`repeats-bury-a-stalled-host.py --ended`, in the `checks` profile. Each row adds to the one above.

| | packets a second in the pause | most | stops confirmed from 2 s after | takeovers |
|---|---|---|---|---|
| before | 11,800 to 12,800 | 13,400 | 17% | 118 |
| the back-off, with 10 ms a node | 3,300 to 4,400 | 5,500 | 83% | 49 |
| 20 ms a node; questions go lazily, to the leader alone; fewer campaigns; a new leader's calls | 2,900 to 3,800 | 5,600; 5,200 | 91%; 91% | 85; 57 |
| no path probes to a peer that is away; no early handshakes on open links | 2,100 to 2,500 | 4,000; 4,500 | 100%; 100% | 21; 21 |
| as committed | 2,200 to 2,300 | 4,000 | 100% | 36 |

About half of what is left is the script's own 24 stops a second and their repeats.

**What the simulator hid.** After the third row it showed 800 datagrams a second from far nodes, and real processes 1,500. A packet tap showed why: 1,300 a second, in all, were probes of the path's size, which the simulator does not model. One unanswered probe made each later envelope draw a round of nine. A peer that is only slow still causes a few such rounds, and so does one that has just come back: about 700 datagrams in each of two seconds.

On `noisy-network`, simulated once each, 191 of 192 stops braked and 155 were confirmed before. With these changes alone 189 and 156 were, and as committed 190 and 153. On `two-zones-equipment`, 5,992 of 6,084 braked and all were confirmed, both before and as committed.

## Wrong guesses

- Sparing silent nodes alone moved the flood to the replica that still ran. So a stream has the same longest wait.
- A probe first had an envelope of its own even where repeats go anyway. That broke the bound on a gateway's datagrams, by 1%.

# Figures before groups were booked

These were the manual's figures at a434918. They hold the only runs that alternated with 0.1.0 and 0.3.0, and the only ones of `overload`.

## One machine

A virtual machine with 32 AMD EPYC cores, where a tmpfs stands in for each node's disk. The code is 8a1dee2, and it alternated with 0.1.0. `peak` and `peak-equipment` are cut to 10 s with no fault. Both offer 400,000 messages a second to 200 node processes, and 1,046 stops in all. In the second and third runs, the host withheld some processor time.

```sh
tidegate drill scenarios/NAME.toml --data /dev/shm --json report.json
```

| run | braked | brake p50, p99.9 | confirmed | lifts | 50 ms | on time a second | cores | per core | broken |
|---|---|---|---|---|---|---|---|---|---|
| `peak-equipment` | 99.90 | 2.8, 9.1 | 99.90 | 96.8 | 70.0 | 168,171 | 29.5 | 5,700 | 8 late reports |
| | 99.80 | 4.1, failed | 97.89 | 82.2 | 20.8 | 123,616 | 30.7 | 4,000 | 99 late reports |
| | 100 | 3.3, 12.9 | 99.61 | 92.5 | 46.5 | 150,005 | 30.5 | 4,900 | 107 late reports |
| `peak` | | | 100 | 100 | 98.8 | 395,190 | 27.5 | 14,300 | 0 |
| | | | 99.90 | 98.7 | 85.7 | 336,258 | 28.1 | 11,900 | 0 |
| | | | 100 | 99.3 | 86.9 | 345,337 | 28.4 | 12,100 | 0 |
| `peak`, 0.1.0 | | | 80.4 | 88.1 | 61.3 | 147,964 | 31.1 | 4,700 | 17,699 late reports |
| | | | 80.7 | 93.1 | 64.1 | 155,791 | 30.1 | 5,100 | 38 late reports |
| | | | 85.9 | 94.7 | 59.9 | 155,038 | 29.5 | 5,200 | 97 late reports |

**The 1,260 gateways do not fit beside the peak on this machine.** They take 5 cores, and 1 when idle. The nodes then refuse most other traffic, and keep nearly all stops.

**0.3.0 carries `peak` better here.** In three runs that alternated with 12c2b0b, it had 400,000 messages a second on time on 21.2 to 23.3 cores, against 359,000 to 371,000 on 25.7 to 27.9. Both confirmed every stop. [journal/turn-cost.md](turn-cost.md) says where the difference goes. A [profile-guided build](wake-ups-and-profiles.md) saves about 13%, and is not used in these figures.

**A flooded node.** `overload` offers one node six cores of bulk work, and 50,000 to 57,000 messages wait there. In three runs, 0, 2 and 0 of 1,961 stops failed, every lift was on time, and no promise was broken.

## Separate machines

200 virtual machines with two cores each, an MTU of 1,500 and ext4, with `drill-host --real-network`. The code is bcbb89b. Their traffic goes through tunnels, whose processor time is not counted. This set held one packet in a hundred up for over 20 ms, and at the start 31 machines could not reach one other.

A probe ran beside each drill, with no faults injected. It sends only the packets and syncs of a stop, and is not part of this repository.

| run | braked | the probe's | confirmed | the probe's | lifts | 50 ms | on time a second | cores |
|---|---|---|---|---|---|---|---|---|
| `peak-equipment`, its first 60 s, with a kill and a pause | 97.84 | 97.95 | 86.70 | 93.53 | 99.61 | 99.10 | 397,790 | 58.9 |
| `peak-faults`, 310 s, eight faults | | | 90.03 | 91.86 | 99.82 | 99.36 | 396,553 | 53.8 |

The median time from button to brake was 6.3 ms, and the probe's 6.8.

**Both runs broke promises.** The first had 93 accepted operations that missed, 5 default stops that reached their gateways 15 ms past the bound, and one late report. The second had 685 such misses. A further 3,566 and 12,521 missed while a node of their zone was stalled. The drill does not measure a link's stalls, so it cannot say how many of the rest were the network's. Some [checks are weaker](../docs/internals/drills.md#across-hosts) across hosts. [journal/real-machines.md](real-machines.md) has the runs on other sets.

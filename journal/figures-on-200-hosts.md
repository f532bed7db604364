# Figures of 7d97818 on 200 hosts

The columns are those of [Performance](../docs/performance.md#one-machine).

200 virtual machines with two cores each, an MTU of 1,500 and ext4, with `drill-host --real-network`. The code is 7d97818, with thin link-time optimisation. Their traffic goes through tunnels, whose processor time is not counted.

A probe ran beside each drill, with no faults injected. It sends only the packets and syncs of a stop, and is not part of this repository. The drill's own traffic slows it too.

| run | braked | the probe's | confirmed | the probe's | lifts | 50 ms | on time a second | cores | lost brakes | accepted and missed |
|---|---|---|---|---|---|---|---|---|---|---|
| `peak-equipment`, 310 s, eight faults | 98.98 | 98.68 | 89.88 | 96.38 | 99.87 | 99.80 | 398,914 | 56.4 | 7 | 243 |
| its first 55 s, with a kill and a pause | 97.57 | 96.77 | 84.73 | 93.52 | 99.68 | 99.60 | 398,194 | 57.0 | 0 | 9 |
| | 97.85 | 98.32 | 86.36 | 94.11 | 99.73 | 99.72 | 398,475 | 56.0 | 9 | 14 |
| `busy-port` with gateways, 40 s, no fault | 87.91 | 82.65 | 56.93 | 71.32 | 97.29 | | 365,209 | 104.8 | 438 | 0 |
| | 89.19 | 87.75 | 62.16 | 76.07 | 97.90 | | 370,711 | 103.7 | 437 | 0 |
| | 89.33 | 85.20 | 60.81 | 74.73 | 97.30 | | 365,585 | 104.7 | 1,479 | 0 |

- In the long run, the median time from button to brake was 6.8 ms, and the probe's 6.4.
- **Every run broke a promise.** The lost brakes that the reports show were told 75 to 141 ms after their turn, and most were default stops. A further 426 to 5,237 operations a run missed during a stall that the drill measured. Some [checks are weaker](../docs/drills.md#across-hosts) across hosts.
- **Groups suffer on this network.** In `peak-equipment`, 88% to 91% of groups of four were on time, and 51% to 64% of groups of 300. In `busy-port` it was 55% to 60% of pairs, and under 1% of the widest.
- In `busy-port`, carriers' own stops braked 71% to 76% of the time, where the probe had 54% to 55%. 35% to 38% were confirmed.

[journal/real-machines.md](real-machines.md) has the runs on other sets.

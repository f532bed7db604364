# Whole runs before 0.8.0

These stood in the manual until 0.8.0 was measured. [Its terms](../docs/performance.md) apply.

## One machine

A virtual machine with 32 AMD EPYC cores, where a tmpfs stands in for each node's disk. `peak`, `peak-faults` and `peak-equipment` offer 400,000 messages a second to 200 node processes; the last two run for 310 s through eight faults. `two-zones-equipment` has 20 nodes, and a fault every one or two seconds.

```sh
deploy/build-profiled 'tidegate drill scenarios/two-zones-equipment.toml --data /dev/shm' -p tidegate-cli
target/release/tidegate drill scenarios/NAME.toml --data /dev/shm --json report.json
```

These are single whole runs of a profile-guided build of d24a854. **Withheld** is the core-seconds for which the machine waited for its host.

| run | withheld | braked | confirmed | lifts | 50 ms | groups of four | on time a second | cores | the nodes' | takeovers | broken |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `peak` | 1 | | 100 | 99.98 | 99.99 | 98.55 | 400,072 | 17.8 | 17.2 | 8 | 0 |
| `peak-faults` | 17 | | 100 | 99.97 | 99.98 | 98.77 | 399,959 | 17.6 | 17.0 | 44 | 2 accepted groups missed |
| `peak-equipment` | 64 | 99.94 | 99.62 | 96.50 | 89.14 | 79.68 | 305,787 | 25.4 | 22.1 | 205 | 0 |
| `two-zones-equipment` | 1 | 100 | 100 | 99.84 | 99.99 | 100 | 45,740 | 4.6 | 3.1 | 36 | 0 |

- **The 1,260 gateways do not fit beside the peak on this machine.** 48% of bulk and 18% of normal traffic failed. All but 16 of 31,218 stops braked, in 2.8 ms at the median.
- **A plain release build does not carry the peak here.** Three runs of 15 s had 314,000 to 384,000 a second on time, on 27 cores.
- **A host that withholds a fifth of its cores' time stopped everything** in earlier builds. This one has not met such a host.

## Separate machines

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
- **Every run broke a promise.** The lost brakes that the reports show were told 75 to 141 ms after their turn, and most were default stops. A further 426 to 5,237 operations a run missed during a stall that the drill measured. Some [checks are weaker](../docs/internals/drills.md#across-hosts) across hosts.
- **Groups suffer on this network.** In `peak-equipment`, 88% to 91% of groups of four were on time, and 51% to 64% of groups of 300. In `busy-port` it was 55% to 60% of pairs, and under 1% of the widest.
- In `busy-port`, carriers' own stops braked 71% to 76% of the time, where the probe had 54% to 55%. 35% to 38% were confirmed.

[journal/real-machines.md](real-machines.md) has the runs on other sets.

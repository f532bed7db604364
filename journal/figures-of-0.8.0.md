# Figures of 0.8.0

0.8.0 (1845dac1) and 37a9d457 (version 0.7.0) took turns, the older first, three times each. The machine was a virtual one on a shared host, and ran nothing else: 32 AMD EPYC cores, 128 GiB, Linux 6.18. Both ran the scenarios of 0.8.0.

```sh
cargo build --release --locked -p tidegate-cli
target/release/tidegate drill scenarios/two-zones-equipment.toml --data /dev/shm --json equipment.json
sed 's/^duration.*/duration = "15s"/' scenarios/peak-fifth.toml > fifth.toml
target/release/tidegate drill fifth.toml --data /dev/shm --json fifth.json
```

| scenario | build, run | exit | violations | stops | confirmed | braked | unbraked: struck / other | brake p50 / p99 ms | lifts on time | on time a second | cores | µs a message | takeovers | withheld s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| two-zones-equipment | 0.8.0, 1 | 0 | 0 | 6,084 | 6,084 | 5,986 | 98 / 0 | 2.6 / 4.7 | 99.84% | 45,740 | 7.01 | 153.2 | 34 | 3.7 |
| | 0.8.0, 2 | 0 | 0 | 6,084 | 6,084 | 5,986 | 98 / 0 | 2.7 / 5.0 | 99.84% | 45,739 | 7.18 | 157.0 | 36 | 7.4 |
| | 0.8.0, 3 | **2** | 0 | 6,084 | **6,011** | 5,974 | 98 / **12** | 2.8 / 13.0 | 99.68% | 45,276 | 7.77 | 171.6 | 94 | 37.9 |
| | older, 1 | **2** | 0 | 6,084 | 6,000 | 5,965 | 119 in all | - | - | - | - | - | - | 23.0 |
| | older, 2 | 0 | 0 | 6,084 | 6,083 | 5,987 | 97 in all | - | - | - | - | - | - | 8.0 |
| | older, 3 | **2** | 0 | 6,084 | 5,819 | 5,859 | 225 in all | - | - | - | - | - | - | 40.8 |
| peak-fifth | 0.8.0, 1 | 0 | 0 | 294 | 294 | 294 | 0 / 0 | 2.7 / 4.2 | 100% | 80,007 | 5.36 | 66.95 | 0 | 0.2 |
| | 0.8.0, 2 | 0 | 0 | 294 | 294 | 294 | 0 / 0 | 2.7 / 3.9 | 100% | 80,008 | 5.17 | 64.58 | 0 | 0.4 |
| | 0.8.0, 3 | 0 | 0 | 294 | 294 | 294 | 0 / 0 | 2.7 / 3.9 | 100% | 80,007 | 5.35 | 66.81 | 0 | 0.3 |
| | older, 1 | 0 | 0 | 294 | 294 | - | none reported | - | - | - | - | - | - | 0.7 |
| | older, 2 | 0 | 0 | 294 | 294 | - | none reported | - | - | - | - | - | - | 0.5 |
| | older, 3 | 0 | 0 | 294 | 286 | - | none reported | - | - | - | - | - | - | 10.2 |

- Exit 0 is "No promise was broken". Exit 2 is "INCOMPLETE: no broken promise was found, but not everything could be checked".
- Confirmed and braked mean within 20 ms. Unbraked counts stops, not machines: *struck* if only gateways that the scenario had killed or paused were late, and *other* if any other was.
- Withheld is the time that the host stole during the drill, summed over all cores (`/proc/stat`).
- A dash is a figure that was lost. The script that read the reports needed a key that the older build does not write, so only its conclusions were kept.

## What it shows

- No run found a violation.
- **In two of three runs of `two-zones-equipment`, 0.8.0 confirmed every stop and braked every machine whose gateway was not struck. In the third it did not.** 73 stops were not confirmed in time, and 12 did not brake a healthy gateway's machine in time. The first two of those took 23.2 and 21.7 ms; the others' times were not kept. The checker excused 168 misses and 1,575 late reports by stalls from outside. 72 more late reports needed stalls that may have come from Tidegate's own load, so the run is incomplete.
- The host withheld five to ten times as much in that run as in the other two. The older build's failures rose with withheld time too. That suggests the cause, but does not prove it, and the builds met different conditions, so these runs do not rank them.
- 0.8.0 takes 66.8 µs of processor time for each on-time message of `peak-fifth` (64.6 to 67.0).
- **The cost for each message was not compared**, since the older build's was lost. The whole machine's processor time for both drills was 677, 685 and 746 s with 0.8.0, and 743, 688 and 780 s before. It rises with withheld time. The second pair of runs met like conditions, and differs by 0.3%, so no change in cost is shown.

## On a host that withheld more

The same drill of `two-zones-equipment` then ran on another idle virtual machine, with 32 Intel Xeon cores. These are all its runs, in their order. The first three were so bad that 0.7.0 was then run in turn, to tell the host from the code. About 98 stops, or 1.6%, cannot brake in any run, since the scenario strikes their gateways.

| build | withheld s | exit | braked % | confirmed % | on time a second | cores |
|---|---|---|---|---|---|---|
| 0.8.0 | 265 | 2 | 75.0 | 64.9 | 29,479 | 13.3 |
| 0.8.0 | 553 | 2 | 37.6 | 22.2 | 8,132 | 20.1 |
| 0.8.0 | 155 | 2 | 92.9 | 88.7 | 40,965 | 9.6 |
| 0.7.0 | 36 | 0 | 98.19 | 98.88 | 45,667 | 6.2 |
| 0.8.0 | 18 | 0 | 98.44 | 99.93 | 45,739 | 5.9 |
| 0.7.0 | 21 | 0 | 98.26 | 99.44 | 45,714 | 6.0 |
| 0.8.0 | 78 | 0 | 96.52 | 94.02 | 43,607 | 7.9 |

No run broke a promise, and none confirmed every stop. The seven fall in order of the time withheld, whatever the build. But 0.7.0 never met over 41 s on either machine, and a cluster that struggles asks for more time, and so has more withheld. So these runs do not rule out that 0.8.0 does worse on such a host.

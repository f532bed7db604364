# Earlier builds of 0.5.0 against 0.4.0

[The figures of 0.5.0](figures-of-0.5.0.md#against-040) have the later runs, and explain the columns.

**On a machine that the peak fills, that build carries about three quarters of what 0.4.0 does.** Nodes there refuse much to save a little, so a few percent of processor time cost far more in messages. These are runs of `peak` cut to 6 s, on the machine below, with `CARGO_PROFILE_RELEASE_LTO=thin CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16`. They are without and with [three fixes](bugs/drill-1.md) (f132832 to bc83239).

| `peak`, 6 s | confirmed | 50 ms | on time a second | takeovers |
|---|---|---|---|---|
| 0.4.0 | 100, 100, 100 | 97.93, 99.82, 99.66 | 361,553, 398,993, 397,442 | 28, 6, 12 |
| without | 99.67, 100, 100 | 80.43, 81.52, 90.62 | 218,772, 221,779, 266,018 | 52, 36, 30 |
| with | 100, 100, 100 | 83.62, 91.63, 97.33 | 237,460, 284,184, 314,881 | 30, 17, 10 |
| with, and the drill's stall probes taken out | 100, 100 | 92.73, 99.03 | 324,571, 371,778 | 17, 14 |

**Whole runs on a host that withheld much were far worse for both, and at like withholding that build confirmed fewer stops.** They are in the order in which they were made, with fat link-time optimisation and the columns below. The two commits' checkers differ.

| `peak` | withheld | confirmed | lifts | 50 ms | groups of four | on time a second | cores | takeovers | missed | broken |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 225 | 20.03 | 19.97 | 15.91 | 13.70 | 51,032 | 28.6 | 4,792 | 49,251 | 8,567 late reports |
| 823a300 | 65 | 87.77 | 78.29 | 44.28 | 42.60 | 136,586 | 29.1 | 2,156 | 5,900 | 91 late reports |
| 0.4.0 | 108 | 83.23 | 75.59 | 51.41 | 44.87 | 153,429 | 27.5 | 2,185 | 97,259 | 687 late reports |
| 823a300 | 115 | 54.98 | 50.60 | 27.10 | 24.78 | 86,743 | 29.5 | 5,263 | 3,143 | 89 late reports |
| 0.4.0 | 76 | 90.41 | 87.73 | 71.60 | 66.02 | 203,243 | 27.0 | 1,652 | 59,328 | 777 late reports |
| 823a300 | 123 | 63.60 | 58.67 | 34.36 | 32.15 | 107,194 | 29.2 | 4,308 | 4,995 | 89 late reports |

Before those fixes, and without link-time optimisation, it carried half and confirmed fewer stops. These are whole runs of `peak`, in the order in which they were made, on the machine below. Both commits were built with `CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16`, which is slower. The columns are as below, but ddd8f24 has the stricter checker, whose probes run in every process and count among its cores.

| `peak` | withheld | confirmed | lifts | 50 ms | groups of four | on time a second | cores | takeovers | missed | broken |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 50 | 96.58 | 91.80 | 59.03 | 51.04 | 166,840 | 29.4 | 978 | 87,189 | 75 late reports |
| ddd8f24 | 4 | 96.31 | 77.41 | 14.02 | 15.80 | 82,578 | 31.8 | 1,544 | 3,136 | 0 |
| 0.4.0 | 3 | 99.95 | 98.24 | 86.77 | 74.79 | 245,483 | 28.5 | 213 | 26,079 | 0 |
| ddd8f24 | 2 | 99.39 | 92.40 | 35.07 | 37.17 | 126,016 | 31.3 | 975 | 2,050 | 0 |
| 0.4.0 | 1 | 100 | 99.02 | 92.58 | 80.23 | 280,789 | 28.5 | 144 | 13,164 | 0 |
| ddd8f24 | 1 | 99.07 | 92.27 | 37.01 | 37.82 | 129,747 | 31.2 | 973 | 2,250 | 0 |

It misses less of what it has accepted, and refuses more.

An earlier build of 0.5.0 (f85efd0) took about 3% more processor time than 0.4.0 (27bd9fb): the medians are 2,384 and 2,306 seconds for one run of both drills below. These are whole runs, in the order in which they were made, with fat link-time optimisation, on a virtual machine with 32 AMD EPYC cores and nothing else on it.

```sh
cargo build --release -p tidegate-cli
target/release/tidegate drill scenarios/peak.toml --data /dev/shm --json report.json
target/release/tidegate drill scenarios/two-zones-equipment.toml --data /dev/shm --json report.json
```

`peak` has no fault, and 6,084 stops. **Withheld** is the core-seconds for which the machine waited for its host, over both drills. **Missed** counts accepted operations, all of which the checker excused as stalls.

| `peak` | withheld | confirmed | lifts | 50 ms | groups of four | on time a second | cores | takeovers | missed | broken |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 139 | 65.56 | 66.26 | 61.02 | 51.89 | 218,849 | 27.6 | 2,279 | 46,011 | 336 late reports |
| 0.5.0 | 47 | 98.98 | 98.37 | 93.69 | 80.34 | 343,415 | 26.3 | 407 | 14,042 | 40 late reports |
| 0.4.0 | 35 | 100 | 99.87 | 99.23 | 91.51 | 394,428 | 24.9 | 144 | 1,199 | 0 |
| 0.5.0 | 68 | 99.90 | 98.68 | 89.44 | 78.57 | 301,157 | 26.5 | 303 | 23,788 | 45 late reports |
| 0.4.0 | 35 | 100 | 99.98 | 99.84 | 92.78 | 399,640 | 24.7 | 137 | 353 | 0 |
| 0.5.0 | 5 | 100 | 99.91 | 99.67 | 90.88 | 397,050 | 25.5 | 96 | 2,198 | 0 |

Reports were late in two runs of 0.5.0 and one of 0.4.0, the three from which the host withheld most. The calmest run of 0.5.0 still took more cores and missed more than the two good ones of 0.4.0. Three runs cannot separate the code from the host, but the peak leaves so little of this machine free that 3% may matter. Neither version broke any other promise.

`two-zones-equipment` has a fault every one or two seconds. Every run confirmed all 6,084 stops, had 45,740 messages a second on time, and broke no promise.

| `two-zones-equipment` | cores | takeovers |
|---|---|---|
| 0.4.0 | 6.42, 6.57, 6.54 | 38, 36, 37 |
| 0.5.0 | 6.65, 6.78, 6.92 | 44, 38, 37 |

# Each run of catching up and of full disks

[The manual](../docs/internals/disks.md#figures) sums these up, and has their commands and hardware. *Load* is the machine's load average.

| Drill, seeds 1 to 3 | Stops in all | Braked | Confirmed, % | Load |
|---|---|---|---|---|
| `catch-up`: three wipes, 30 MB over 100 Mbit/s | 9,272 | all | 100, 100, 100 | 50 to 58 |
| `catch-up-narrow`: three wipes, 6 MB over 20 Mbit/s | 9,272 | all | 99.94, 100, 99.93 | 84 |
| `slow-disk-restarts`: 4 ms and 60 MB/s | 9,566 | all | 100, 100, 100 | 50 to 58 |

Each row below is three wipes under `run.py catch-up`. *Received* is all that reached the node's network interface until it was ready, in states, and *usual* is how much of that it gets anyway in such a time.

| Options | Ready after, s | Received | Usual | Stops confirmed | Peak MB | Load |
|---|---|---|---|---|---|---|
| `--state 6 --mbit 20` | 3.4, 3.5, 3.6 | 1.26, 1.31, 1.36 | 0.14 | all 1,438 | 77 | 69 |
| the same with `--stops 0 --writes 0` | 3.1, 3.0, 2.9 | 1.12, 1.13, 1.12 | 0.01 | | 69 | 69 |
| `--state 30 --mbit 100` | 2.9, 3.0, 3.1 | 1.10, 1.11, 1.12 | 0.02 | all 1,329 | 164 | 83 |
| the same with `--break fetcher`, which restarts it halfway | 3.8, 3.7, 3.9 | 1.22, 1.20, 1.23 | 0.03 | all 1,506 | 165 | 49 |
| the same with `--break sources`, which restarts both others | 3.7, 3.6, 3.7 | 1.23, 1.22, 1.23 | 0.03 | 1,471 of 1,493 | 149 | about 50 |
| `--state 100 --writes 500 --bytes 1000` | 1.3, 1.3, 1.3 | 1.08 | 0.01 | all 1,206 | 354 | 47 |
| `--state 1000 --writes 500 --bytes 1000` | 10.4, 10.6, 10.4 | 1.08 | 0.01 | all 2,654 | 2,081 | 45 |

| `run.py` trial | Result | Load |
|---|---|---|
| `blackout --state 1000` | The first stop was confirmed on time 0.38, 0.36 and 0.43 s after the processes started. The planners were ready after 1.1 s, from the page cache | 80 |
| `full-disk --state 100 --writes 1000 --bytes 8000 --seconds 12`, 20 runs | All 60 starts on a full disk succeeded. 18,940 of 18,942 stops were confirmed, and 17 of 113,648 brakes were late | 62 |
| `logged --state 1 --writes 300 --bytes 2 --stops 0` | Two-byte writes to actors of 100 KB. A node wrote 0.24 to 0.25 MB/s in three runs, and 0.23 to 0.24 in three with `--resize`, where each write changes the length | 50 to 70 |
| `heavy --state 300 --writes 2000 --bytes 8000 --seconds 3600`, its first 45 minutes | 77 kills. Peaks of 1,284 MB of memory and 935 MB of disk, against the advised 1,400. 1.8% of writes were refused, all in four minutes in which the load average rose to 187 | 50 to 187 |

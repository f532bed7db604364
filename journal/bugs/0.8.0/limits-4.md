# limits-4: overload lowers goodput, wastes more than it delivers, and makes reports late

Status: partly fixed

Found in 0.8.0 by an outside test (a model).

- **Kind:** time.
- **Takes:** `mixed` on ten nodes and three cores. About 20,000 messages a second fit.
- **Seen:** on real processes, in messages a second. Misses and late reports are counts that no outside stall explains.

  | Offered | On time | Control on time | Stops | Normal | Bulk | `deadline_too_short` | Accepted misses | Late reports | 2 s after |
  |---|---|---|---|---|---|---|---|---|---|
  | 10,355 | 9,652 | 6,773 | 96% | 96% | 73% | 199 | 0 | 61 | 98% |
  | 20,715 | 19,440 | 13,557 | 98% | 95% | 84% | 404 | 7 | 5 | 100% |
  | 31,047 | 27,525 | 20,235 | 100% | 89% | 49% | 904 | 136 | 48 | 100% |
  | 41,476 | 31,450 | 26,384 | 100% | 55% | 7% | 1,597 | 78 | 80 | 99% |
  | 62,269 | 31,446 | 30,527 | 97% | 7% | 0% | 6,674 | 125 | 401 | 100% |
  | 103,654 | 29,960 | 29,930 | 100% | 0% | 0% | 18,589 | 431 | 2,836 | 100% |
  | 129,581 | 25,066 | 25,066 | 99% | 0% | 0% | 34,361 | 381 | 4,904 | 100% |

  Without `AWAKE`, and with the drill's own watching on the same cores, it fell from 26,600 to 11,900. Stops hold on this shared host. They collapse in the simulator, where each of twenty nodes has a slow host of its own (`--virtual --curve`):

  | Offered | On time | Stops | Normal | Late reports | 2 s after |
  |---|---|---|---|---|---|
  | 6,912 | 6,753 | 90% | 99% | 0 | 99% |
  | 13,782 | 10,621 | 90% | 54% | 0 | 99% |
  | 20,711 | 8,531 | 50% | 7% | 16 | 92% |
  | 27,675 | 7,457 | 8% | 0% | 173 | 98% |
  | 41,576 | 13,525 | 25% | 2% | 16 | 98% |
  | 69,147 | 13,932 | 4% | 0% | 698 | 69% |
  | 86,298 | 18,759 | 6% | 0% | 849 | 80% |

  `--slow --curve` is the nearest to the 200 machines on real processes: ten nodes on twelve cores, 32 kB states, and 160 µs more for each packet. It ran without `AWAKE`. The stolen time rose with the load and was not under control, so it has a part in this fall and in the slow recovery.

  | Offered | On time | Stops | Normal | Late reports | Takeovers | 2 s after | Stolen |
  |---|---|---|---|---|---|---|---|
  | 5,185 | 4,633 | 81% | 90% | 37 | 10 | 100% | 11% |
  | 10,355 | 9,573 | 87% | 90% | 15 | 25 | 87% | 9% |
  | 15,521 | 12,705 | 88% | 72% | 60 | 28 | 58% | 16% |
  | 20,715 | 4,278 | 32% | 4% | 3,853 | 39 | 66% | 34% |
  | 31,047 | 6,700 | 43% | 1% | 3,229 | 47 | 51% | 35% |
  | 51,866 | 7,462 | 38% | 0% | 6,876 | 47 | 43% | 33% |
  | 64,847 | 8,610 | 49% | 0% | 6,720 | 49 | 89% | 31% |
- **Cause:** confirmed in the simulator. `net/mod.rs:233` sets `strained` only if wake-ups are late. A thread that never sleeps has few wake-ups, so it goes on unbatched. It echoes, shortens its ticks and repeats to all three replicas. `load.rs:161` refuses no control for it either. On the shared host the profile is flat: the kernel has 24% and `memmove` 10%.
  A second inversion follows from batching (read). It makes deadlines of 30 to 40 ms fail as `deadline_too_short`, and that presses on no lower priority (`placing.rs:261`). With `short`, 46% of the 32 ms control traffic is on time, and 70% of normal.
- **First tries:** [`batch-when-short.patch`](../../collapse/batch-when-short.patch), and let control that fails for lateness press on the shedder. Means of four simulated seeds, at 36,000 offered. Seeds differ by up to 5,000, so only `short` and the long deadlines stand out.

  | Switch or change of load | On time | Stops | Repeats |
  |---|---|---|---|
  | none | 15,971 | 27% | 28,298 |
  | `short`: batch when short | **23,990** | **56%** | **8,552** |
  | `short+control` | 23,177 | 48% | 9,280 |
  | `control`: a full thread refuses control | 17,704 | 45% | 25,388 |
  | `spare`: repeat to the leader alone | 17,480 | 42% | 25,207 |
  | `tick`: no shortened ticks | 17,516 | 45% | 21,978 |
  | `noecho` | 17,017 | 39% | 26,144 |
  | `feed`: wake one follower | 16,086 | 33% | 30,230 |
  | those last four together | 18,370 | 47% | 21,522 |
  | `notake`: no takeover for a stop while short | 14,810 | 27% | 33,994 |
  | `doomed`: refuse late sends sooner | 15,819 | 26% | 26,349 |
  | `noloss`: lateness starts no echoes | 15,592 | 31% | 30,472 |
  | deadlines of 110 ms | 21,309 | 28% | 26,327 |
  | no groups | 14,766 | 27% | 32,657 |
  | no large bulk | 16,435 | 42% | 24,144 |
  | senders not in step | 14,706 | 36% | 33,064 |
  | no stops | 16,731 | | 24,943 |

  On real processes in the setting of `--slow`, at 26,700 offered and one run each: none 15,276, `short` 15,142, `mean` 17,340, and `mean+short` 20,666. So `short` gained there only once limits-1 was out of the way. Stops stayed between 75% and 83%.
- **Runs:** 2 of 2, both by the late reports and misses: goodput stayed over the script's 70%. `--slow` and `--virtual` one curve each. Control 0 of 1.

## The fix so far

[Short deadlines](../../short-deadlines.md) has the counts and the options. A node with common short deadlines ticks faster and batches them. A thread that is short counts as strained. With short deadlines it keeps a quarter of its time, and refuses control for that. It no longer takes its own unread packets for losses.

It costs such a message about 6 ms in the median, and about a point of its share on time on noisy hosts with cores to spare.

One run each, together with the fix of [limits-1](limits-1.md):

| Real, offered | On time | Stops | Accepted misses | Late reports | Simulated, offered | On time | Stops | Late reports |
|---|---|---|---|---|---|---|---|---|
| 10,355 | 10,355 | 100% | 0 | 0 | 6,912 | 6,648 | 87% | 0 |
| 20,715 | 20,713 | 100% | 0 | 0 | 13,782 | 12,080 | 67% | 0 |
| 31,047 | 30,980 | 100% | 18 | 0 | 20,711 | 16,930 | 67% | 0 |
| 41,476 | 37,871 | 100% | 79 | 0 | 27,675 | 20,529 | 85% | 0 |
| 62,269 | 47,470 | 100% | 98 | 20 | 41,576 | 28,150 | 75% | 0 |
| 103,654 | 52,216 | 100% | 403 | 430 | 69,147 | 36,306 | 77% | 15 |
| 129,581 | 40,033 | 100% | 604 | 1,459 | 86,298 | 38,013 | 69% | 5 |

The real runs had no stolen time, and are of another host than the first table. There the old code delivered 30,000 of 31,200 and 37,000 of 39,800, so most of the difference is the host's.

Open: on real processes accepted messages still miss, reports are late, and the highest load delivers 23% less than the one before. In the simulator the script passes, but stops fall by up to 20 points.

Tests: `slack::a_short_deadline_takes_no_more_packets_than_its_shorter_ticks` and `processors::a_full_thread_keeps_room_for_short_deadlines_and_stops` in `testing/drill/tests/simulated`.

Test: `testing/bugs/run.py limits-4` is expected to fail.

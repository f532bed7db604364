# Taking the fixes for links

## The problem

On a link with too few packets, or with jitter, 0.6.0 fell off a cliff: most stops did not brake, and most control was refused ([queues-1](bugs/queues-1.md), [queues-2](bugs/queues-2.md)). Two tests on such links also failed on about one seed in ten, so three unrelated fixes that only moved a seed had to be held back.

| Option | |
|---|---|
| Mend single cases in the old window | Tried for [two stops close together](bugs/queues-2.md) and for [large payloads](bugs/0.6.0/known-30.md). The first halved late brakes, and the second gained nothing. Neither touched the cliff. |
| Take the links of [the refused work](refused-work.md) whole | They are mixed with relays, resting shards and other new features. |
| **Take its window, and its waits for queues** | Chosen. It replaces the probes, whose frames are deleted. |

[Shared links](shared-links.md), [jammed links](jammed-links.md) and [floods](floods-and-jams.md) have the designs, and what lost there.

## Left out

- What only saves datagrams: the later voucher, the later plain receipt, and word of a commit that waits for gateways' answers.
- Questions before a handshake. A peer that has moved would be found 2 s later.
- Gateways' staggered rounds and slower requests. "Go safe" now counts those rounds.
- Longer turns for the first layout's proposers, and the pause after a probe. No test fails without them.
- The waits of a spare trip and of a trip's command on a shared link. They were taken, and are in the figures below, but [made brakes late](bugs/0.6.0/windows-2.md).
- A change that made the checker blame fewer disks.

## Results

Simulated, on seeds 1 to 40. Each cell is 139dcc4d, and then the same with these fixes. Runs last 1 s after 1 s of warm-up, but `stops-alone` 3 s with none. The last two rows are the scenarios of the tests in `tuning.rs` and `narrow.rs`.

| Scenario | Stops | Not braked | Not confirmed | Control, % | Bulk, % | Takeovers | Runs that broke a promise |
|---|---|---|---|---|---|---|---|
| `stops-alone` | 1,197 | 3, 2 | 20, **31** | | | 0, 0 | 0, 0 |
| `whole-load` | 388 | 6, 0 | 51, 27 | 99.2, 99.8 | 2, 11 | 0, 0 | 5, 2 |
| the same at 1,500 packets a second | 388 | 200, 17 | 388, 387 | 13.2, 93.6 | 0, 0 | 544, 3 | 40, 17 |
| the same with no limit, and jitter of 10 ms | 388 | 5, 1 | 388, 304 | 11.4, 99.7 | 5, 100 | 454, **685** | 40, 20 |
| `shared-link` | 388 | 1, 0 | 6, 1 | 100, 100 | 100, **96** | 10, **15** | 0, 0 |
| the same at 8,000 | 388 | 230, 8 | 249, 26 | 72.7, 100 | 36, **22** | 8, **71** | 40, 3 |
| `many-stops` | 3,984 | 0, 0 | 0, **5** | 100, 100 | 74, 99 | 0, **3** | 0, 0 |
| large payloads | 3,966 | | 11, 1 | | | 0, 0 | 0, 0 |
| a flood with loss | 2,004 | 5, 0 | 135, 1 | 96.5, 98.6 | 13, 15 | 46, 3 | 2, 0 |

Bold is what got worse. None of it was measured on real narrow links.

## Cost

Each envelope has up to four bytes more. In a cluster of 17 to 256 nodes, every pair shakes hands in the first seconds. While links queue, a default stop waits up to 1 s.

The moved seeds also found [commits-1](bugs/0.6.0/commits-1.md).

# known-30: a few seeds break a promise under heavy loss, or with large payloads on a narrow link

Status: open

Found by an outside reading of the manual and the journal (a model). At 20% loss, 2 of 60 seeds did. With large payloads on a narrow link, 5 of 80 had a late stop. [The journal](../../plain-stream-sending.md) has the runs. Neither was traced.

`stops-alone`, for 3 s with no warm-up, leaves a stop unbraked on 2 of 20 seeds.

Our guess for the large payloads was that a stop's entry waits behind slices for other nodes. It was wrong, or not enough. These are seeds of 60 with a late stop. The last three rows have the fix that was tried for [mends-5](../mends-5.md).

| | |
|---|---|
| as it is | 7 |
| with that fix alone | 5 |
| the slices ahead of a stop's entry go first | 6 |
| and they pass the window too | 13 |

With [the fixes for links](../../link-fixes.md), 1 of 40 seeds has a late stop beside large payloads, where 4 had. An entry now also waits for the first job of stops that begins while it is open. Before, a successor could get an accepted stop without its turn. That was seen on one seed of the refused work, and has no test of its own.

With 0.8.0 none of seeds 1 to 320 has a late stop beside large payloads. 0.7.0 had one in seeds 201 to 320. No change was aimed at it, so the bug may only have shifted, and it stays open. The test `a_stop_passes_large_payloads_on_any_seed` was expected to fail, and must now pass on the same 200 seeds. 

Before 0.9.0, `lossy` was run for 3 s at 20% loss, on 12 seeds. [Copies of stops](known-39.md) took those that were not confirmed in time from 14 a run to 6. But 11 runs still broke a promise, where 9 had: up to six accepted messages missed, mostly groups, and in two runs reports were up to 29 ms late. None was traced.

Test, expected to fail: `tuning::a_mixed_load_keeps_its_promises_at_20_percent_loss` in `testing/drill/tests/simulated`.

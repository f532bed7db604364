# limits-3: with many dynamic sets, `apply` of one machine fails stops, and a start never settles

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** time, and hang at 3,000.
- **Takes:** three nodes, 1,260 machines with a trip, and 1,000 dynamic sets that any of them may join. No fault, and no load but one stop every 20 ms.
- **Seen:**

  | Machines | Sets | `apply` | Processor time | Leaders deposed | Stops of 100 ms |
  |---|---|---|---|---|---|
  | 1,260 | 10 | 3.2 s | 0.7 s | 0 | 0 failed |
  | 1,260 | 300 | 8.3 s | 3.0 s | 4 | 0 failed |
  | 1,260 | 1,000 | 22.7 s | 11.2 s | 18 | 10 failed; none for 0.53 s |
  | 1,260 | 1,000 fixed | 1.5 s | 0.4 s | 0 | 0 failed |

  With 3,000 of each (`--start`), the first start took 85 s of processor time and deposed 63 leaders in 44 s. In the next 10 s, 60 of 71 stops failed, and 16 more leaders were deposed.
- **Cause:** read, and `perf` agrees (`Trips::pairs_in`, `is_added`, `takers::runs`). `Sets::begin_checks` (`leader/sets/checks.rs:58`) goes through sets times candidates in one step. It runs at each addition (`growth.rs:125`) and at each new leader. The step is long enough to depose the leader, and the successor begins it again. `check_after_takeover` also repeats every open question at once.
- **Likely fix:** check in slices, and only the sets that changed. Sets with the same `may_join` can share the work.
- **Runs:** 2 of 2, and `--start` 1 of 1. Control 0 of 2, `--fixed` 0 of 1. `--kill` passed once: one stop failed, and none passed for 0.15 s.

Test: `testing/bugs/run.py limits-3` is expected to fail.

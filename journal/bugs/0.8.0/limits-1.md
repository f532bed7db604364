# limits-1: with no shortage, control messages to actors with large states are refused, while large bulk passes

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** other (priority and capacity).
- **Takes:** actors with states of over 4 KiB and many turns. No fault. The script has 128 kB states and 1,800 messages a second on a node. 16 kB did it once at 7,000 a second with 5% of the time stolen, on the build with switches.
- **Seen:** 4% to 25% of control is refused as `overloaded`. Normal has 10% to 74% on time, small bulk 7% to 46%, and large bulk 22% to 71%. No tick is short. All of a node's workers take at most 42% of one core.
- **Cause:** confirmed by a patch and by printing the estimates. `leader/schedule/costs.rs:130` books each turn with `worst`, the highest estimate of the last 8 s or so. Line 141 lets one save double the estimate, so a few slow saves in a row set it. A save took 1.6 µs a KiB at the median and 2.0 on average. It was planned at 12.0, and at 17 one time in ten. So the plan is full at a sixth of the worker. Jobs also look longer than `Job::BRIEF`, and five times as many leave the I/O thread. 0.7.0 has the same `worst`.
  The inversion is only read. A refusal shuts out lower priorities on that worker alone (`placing.rs:257`), and a large payload is a long turn, which has another worker. Shutting all workers (`shutall`) brought large bulk down to small bulk's share in two runs, and did not help control.
- **Same mistake elsewhere:** `Load::stall` and `Delay::worst` are also maxima that fade. Not tested.
- **Likely fix:** [`plan-saves-with-their-mean.patch`](../../collapse/plan-saves-with-their-mean.patch). The worst was brought in for overload-8, so keep it for the first saves of a burst. overload-8's script was not run with the patch.

  | Switch | Control refused | Normal on time | Small bulk on time | Jobs on workers a second |
  |---|---|---|---|---|
  | none, 2 runs | 4%, 23% | 55%, 19% | 20%, 7% | 833, 1,010 |
  | `mean`, 2 runs | 0% | 100% | 100% | 179, 164 |
  | `lately` (only drops `worst`), 2 runs | 0% | 97%, 100% | 96%, 100% | 215, 212 |
  | `stretch` (other time counts once), 2 runs | 3%, 6% | 72%, 54% | 29%, 30% | 824, 809 |
  | none, 16 kB, 5% stolen, 1 run | 4% not on time | 85% | 74% | 590 |
  | `mean`, the same | under 1% | 99% | 99% | 190 |
- **Runs:** 4 of 4 on the release build. Control 0 of 1. With 64 kB it showed in one run of two.

Test: `testing/bugs/run.py limits-1` is expected to fail.

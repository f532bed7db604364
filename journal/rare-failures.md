# Tests that fail once in fifty runs

Two whole runs of CI failed, each on one test in real time that had passed on the same code just before. One pass says little about a few hundred such tests, so each failure is now made to repeat, and the tests are run many times over on a crowded host.

## Two disks that go back, and a third that was cut off

`machine-restarts-by-itself.py --two` ended with "no healthy cluster", and printed nothing else. The rig now prints its nodes' logs and `status` whenever a script cannot run.

| Runs | Failed |
|---|---|
| 120 as it was, on four busy cores | 0 |
| 300 with a random wait of up to 2 s before the cut is healed | 5 |
| 300 of the new script, with a wait of up to 0.3 s | 0, and 7 forked |

The first guess was that the third node had crashed on a log that it could not match. It had not. The two old disks are a majority, and elect a leader if they do not hear the third at once. When they meet it within the next second, the shard has two histories and nothing to tell them apart. It waits for an operator, as the manual says. So the product was right, and the script was wrong to demand a healthy cluster.

The script now answers a fork as the worst operator would, by giving up the only copy that has the stop. It still demands a healthy cluster after that, and that the machine does not drive. `--apart` is new: the pair serves for longer, and its history wins.

## The rest

| On four cores, beside a load of 70 to 150 | Runs | Failed |
|---|---|---|
| Each of CI's scripts but the one that fills a disk | 15 times 34 | 0 |
| Every Rust test on real nodes, six at a time | 6 times 297 or 298 | 0 |

One of those tests failed once elsewhere in the same hour. That was [a real bug](bugs/early-panic-1.md), which six clean runs had not shown.

## A resume that the live page counted as a brake

On a crowded host, the page's test `a resume is no brake, whatever its name` failed a whole run of CI, and then 4 of 12 runs alone. It counted 25 or 27 brakes for 24. Each extra one was "untimed after a change of leader". A new leader called the occasion of every command that it inherited unknown, and the page counts those as brakes. So a resume's command or a default stop's that was in flight at a takeover passed for a brake, and a slow one would have passed for a late brake.

The test could have allowed for untimed brakes. But the stored command already tells: a stop's is marked, and a default stop's id is among its endpoint's latched stops. The new leader now reads both, and the test is unchanged. `history::a_new_leader_takes_no_inherited_resume_or_default_stop_for_a_brake` has the three cases.

# limits-7: `backup` never finishes during a rolling restart

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** other.
- **Takes:** twelve nodes, 144 MB of state and an operator's link of 100 Mbit/s. One node restarts every 2 s, by SIGKILL or SIGTERM.
- **Seen:** a calm backup takes 10.7 s. This one began again at least 15 times and exited with 1 after 33 s.
- **Cause:** read. Only the leader keeps a shard's cut, in memory (`shard/cuts.rs`). One shard's setback ends the try for all (`client/backups.rs:132`, 167), and all that was fetched is thrown away. A pause or a takeover after the cut does no harm, since the old leader goes on serving it. So on 1,000 nodes, the restarts probably came from takeovers between the plan and the cut's commit. On 120 idle nodes with four paused at most times, three backups began again 2, 0 and 1 times, and finished.
- **Likely fix:** log the cut, so that followers keep it too, and fetch only the lost shard again. Before the cut, plan only that shard again.
- **Runs:** 2 of 2 with SIGKILL, and 1 of 1 with `--term`. Control 0 of 1, `--pause` 0 of 1.

Test: `testing/bugs/run.py limits-7` is expected to fail.

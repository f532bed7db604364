# record-5: a leader that is cut off for a moment reports that turns were lost

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** wrong answer
- **Takes:** Three nodes. The leader loses its links to the two others for 200 ms, but still hears a gateway. A stop comes meanwhile, and a follower takes over.
- **Seen:** `status` and the old leader's log show `interlock_in_doubt`: the interlock "is closed until `tidegate release`", and "its owner shard and its actors disagree on who holds it, as after a restore". In the random load the old leader also raised `machine_held`, and logged that machines wait for `release restart`. Nothing was lost or held, and the alerts end by themselves. An operator who follows their advice sends `until` messages and releases for no reason.
- **Cause:** Read, and the control fits it. The gateway tells all replicas that it has the new leader's command. The old leader lacks that command, takes the gateway for a witness of a restore (`crates/proto/src/leader/gateways.rs:370`), and logs the loss. That entry can never commit, but alerts and log lines are made from the uncommitted state.
- **Same mistake elsewhere:** By reading, `read_receipts` (`leader/route/commits.rs:65`) would raise `shards_disagree` in the same way. Four tries did not show that.
- **Likely fix:** Confirm leadership before believing a witness, or raise these alerts only from committed entries.
- **Runs:** 3 of 3 showed it. The control, in which the old leader hears no client, passed 2 of 2, with six cuts each. The random load showed it in four rounds.

Test: `testing/bugs/run.py record-5` is expected to fail.

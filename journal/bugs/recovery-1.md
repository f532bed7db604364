# recovery-1: a node's old process overruled a delivered stop

Status: fixed

Found by independent tests of recovery and of restores (models). The second find is losses-2. The process had been replaced and not ended. When it was reached again, by its host name or at the same address, it voted as a healthy member. See `testing/bugs/recovery/old-run-comes-back.py` and `testing/bugs/losses/old-run-at-same-address.py`.

Cause: whichever run completed a handshake counted as the newest, and a run that never restarted never recovers.

Fix: each replica trusts one run of each other member: the last that it saw lost, or that took part in its own recovery (`replication/runs.rs`). Any other gets no entries and no say, and is told to recover. A lost replica does not recover while the others trust different runs, which covers resolvers that disagree. The link layer is unchanged, since a node may never have met the old run.

What failed on the way: two versions in which a pair that distrusted each other could both hold out for ever. The one with the lower term now gives in.

Not covered: two live processes of one node that both recover within one round of probes, each answered by the two members in the opposite order. That became [admitted-1](0.8.0/admitted-1.md).

Test: the model's walks with `--twins`.

Cost: a few bytes in probes and elections.

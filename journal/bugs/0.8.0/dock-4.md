# dock-4: after a restore from before a full stop, the nodes refuse each other, and `status` calls running nodes silent

Status: fixed

Found before the release of 0.9.0 by an outside test (a model).

- **Kind:** a cluster that does not start, with wrong advice. No data is lost.
- **Takes:** A `--full-stop` since the backup. Two hosts have lost `layouts/`, and one has kept it. All are restored, and start together.
- **Seen:** After 20 s no shard serves for a client with the newest files. `status` says "waiting for n0 and n1; start them. If they are gone for good, use any machine and an empty data directory". Restarting all three together does not help. Restarting only n0 and n1 does. After a live addition the nodes converge in any order.
- **Cause:** Nodes on two sides of a full stop refuse sessions, so the only way across is the one question of 0.3 s in `joining::with_file`. A node that is refused never asks again, as a client does.
- **Runs:** 3 of 3. Control (a lead of 3 s): 0 of 2.

Fix: a node that refuses another for its cluster file, or is refused, asks that one as a client, and takes any newer version. Both sides ask, since either may be the only one that calls. `tidegate node` then starts again by itself, in the same process, if no command has had it vet that full stop. After a real `--full-stop` every node has vetted it, so the restart stays the operator's.

That also ends the wait of a node that missed a full stop, has old files, and starts while no other runs. A program that embeds a node is told "needs a restart".

The first form of this fix broke the addition of a zone, which a rerun of older scripts showed. The new nodes took a version that does not list them, and `apply` then took their files for the running layout. So a node with no version takes another's only if its own files are old, and no lookup takes files for what a cluster runs.

Cost: one more idle thread in each node. While nodes are restarted for a full stop, each asks another every 2 s.

Test: `restored_nodes_from_both_sides_of_a_full_stop_come_together_with_no_further_restart` in `crates/tidegate/tests/commands`, and `testing/bugs/run.py dock-4`. `a_node_that_has_lost_a_full_stops_version_fetches_it_before_it_starts` no longer restarts its node until it succeeds.

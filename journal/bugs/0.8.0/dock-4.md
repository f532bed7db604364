# dock-4: after a restore from before a full stop, the nodes refuse each other, and `status` calls running nodes silent

Status: open

Found before the release of 0.9.0 by an outside test (a model). No fix has been tried.

- **Kind:** a cluster that does not start, with wrong advice. No data is lost.
- **Takes:** A `--full-stop` since the backup. Two hosts have lost `layouts/`, and one has kept it. All are restored, and start together.
- **Seen:** After 20 s no shard serves for a client with the newest files. `status` says "waiting for n0 and n1; start them. If they are gone for good, use any machine and an empty data directory". Restarting all three together does not help. Restarting only n0 and n1 does. After a live addition the nodes converge in any order.
- **Cause:** Nodes on two sides of a full stop refuse sessions, so the only way across is the one question of 0.3 s in `joining::with_file`. A node that is refused never asks again, as a client does.
- **Likely fix:** Let a node whose sessions are refused for the cluster file ask as a client, save the newer version, and say "needs a restart".
- **Runs:** 3 of 3. Control (a lead of 3 s): 0 of 2.

Test: `testing/bugs/run.py dock-4` is expected to fail.

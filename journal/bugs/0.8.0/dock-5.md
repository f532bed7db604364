# dock-5: a late host cannot be restored with the files that are in force, and the refusal blames the backup

Status: fixed

Found before the release of 0.9.0 by an outside test (a model).

- **Kind:** a false refusal. An empty directory works for a spare. No data is lost.
- **Takes:** Actors were added after the backup, and only the late host's `layouts/` knows. The restored cluster has added others since.
- **Seen:** "the cluster file places the actors otherwise than the backup does". The file is the backup's with entries at its end, which is what the help asks for.
- **Cause:** `contradicts` in `Restore::draft` compares the file with the host's own kept version, which the restored cluster has already overruled.
- **At 126486ea:** The script passes (1 of 1), for a reason that is not known. **Perhaps a regression.**
- **Runs:** 3 of 3. Control: 0 of 1. `--empty`: 0 of 1.

Fix: if nodes of the same restore answer, and have agreed on a version since, `restore` gives the host that version. If none does, it still refuses, and names the layout that the host has kept.

To pass the kept layout over whenever the file contradicts it would need no running node. But a wrong file at a first restore would then drop the newest layout in silence. To keep it and only warn would let the node record the wrong actors at its start, and refuse every later start.

Cost: none.

Test: `a_late_host_is_restored_although_it_has_kept_actors_that_the_restored_cluster_has_replaced` in `crates/tidegate/tests/commands`, and `testing/bugs/run.py dock-5`.

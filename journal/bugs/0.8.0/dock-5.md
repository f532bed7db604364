# dock-5: a late host cannot be restored with the files that are in force, and the refusal blames the backup

Status: open

Found before the release of 0.9.0 by an outside test (a model). No fix has been tried.

- **Kind:** a false refusal. An empty directory works for a spare. No data is lost.
- **Takes:** Actors were added after the backup, and only the late host's `layouts/` knows. The restored cluster has added others since.
- **Seen:** "the cluster file places the actors otherwise than the backup does". The file is the backup's with entries at its end, which is what the help asks for.
- **Cause:** `contradicts` in `Restore::draft` compares the file with the host's own kept version, which the restored cluster has already overruled.
- **Likely fix:** Compare with the backup's version too. If only the kept one is contradicted, pass that over.
- **At 126486ea:** The script passes (1 of 1), for a reason that is not known. **Perhaps a regression.**
- **Runs:** 3 of 3. Control: 0 of 1. `--empty`: 0 of 1.

Test: `testing/bugs/run.py dock-5` is expected to fail.

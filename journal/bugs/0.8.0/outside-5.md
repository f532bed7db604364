# outside-5: every `send` drops 2 MiB of its code from the cache, so its stop waits for the disk and is called on time

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** time.
- **Takes:** The program is on a file system without large folios. That is every ext4 before Linux 6.16, unless the kernel has `CONFIG_READ_ONLY_THP_FOR_FS`. No other process of that program runs on the host. Its disk is slow or stalls. The script gets such an ext4 with `data=journal`.
- **Seen:** Every run read 2 MiB from the disk, though all of the program was cached. At 20 MB a second, the machine braked after 125 ms in place of 9. With a disk that stalled for 3 s, it braked after 3.1 s. `send --within 300ms --braked` gave an age of 1 ms and no `late_ms`, and exited with 0. With large folios the same runs read nothing, and the stall costs nothing.
- **Cause (confirmed by the reads):** `crates/tidegate/src/commands/code.rs:81`, new in 0.8.0. To learn whether the file system has huge pages, it drops one from the cache and reads it again. Where it has none, nothing remembers that. `main` does this before it looks at the command.
- **Same mistake elsewhere:** Each start of `watch`, of a node, and of any program that calls `prepare_process`.
- **Likely fix:** Do it only for `node` and `up`.
- **Runs:** 3 of 3. The control passed 3 of 3.

Test: `testing/bugs/run.py outside-5` is expected to fail.

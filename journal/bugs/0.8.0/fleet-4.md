# fleet-4: a restart with an edit of an old file undoes a move, and brings a retired endpoint back

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** machine moves.
- **Takes:** No fault. `apply` moves a machine, and the nodes keep their old files. At a later full stop someone adds an unrelated set to those files. The manual says to start from `layout`, but gives as its reason that nothing is undone.
- **Seen:** `check` passes, and the nodes agree on the old sets. `status` is healthy. The yard's stop is a success, and the machine that was moved there drives on. The retired endpoint is back.
- **Cause (read):** `as_edit_of` (`crates/layout/src/merge.rs:31` and `:57`) knows old actors only if that whole part is unchanged. With any other edit of it, the file's sets and `[[retired]]` entries replace the agreed ones. Rules and settings are merged one by one, but these are not. Only added actors are caught, by `layout.txt`.
- **Same mistake elsewhere:** Such a file also splits a retired zone again, while its shards are on the other zone's nodes. That was run, and no node refused: `facts` in `layout/record.rs` reads each node's own zone, and not its heir. Sets that `apply` has added or taken out go the same way.
- **Likely fix:** Remember each set's replaced members and each retirement, as for synchronizers. Refuse or merge a file that lacks them.
- **Runs:** 4 of 4. The control passed 4 of 4.

Test: `testing/bugs/run.py fleet-4` is expected to fail.

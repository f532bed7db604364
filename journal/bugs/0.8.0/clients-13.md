# clients-13: on a large cluster, an operator's command with an earlier file leaves out added shards, and succeeds

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** wrong answer.
- **Takes:** `apply` has added a shard, and the operator has the earlier cluster file. The newer layout takes over half a second to fetch. With 100,000 actors that needs no fault. On a small cluster, a loss on the nodes' third port did it in 5 of 8 runs.
- **Seen:** `release restart` prints "the restart's hold has ended" and exits with 0. The added shard is still held, so its machines take no move.
- **Cause (read):** `connect_for` gives up on the newer layout 500 ms after the last node came, and returns as if all were well (crates/tidegate/src/client/connecting.rs:54). `connect_to` then fixes the list of shards (commands/operate/operator.rs:44).
- **Same mistake elsewhere:** By hand, `drain` says that the node "may be stopped" while it still has a seat in the added shard: 4 of 5 runs with 50,000 actors. That seat moved by itself about a second later. By reading, `replace`, `undrain` and `go-on-without`.
- **Likely fix:** An operator's command waits while `lacks_layout`, up to its timeout, and otherwise fails.
- **Runs:** 5 of 5. Control: 0 of 3.

Test: `testing/bugs/run.py clients-13` is expected to fail.

# clients-12: a reader with an earlier layout leaves out added shards, and `stops` says "No stop stands"

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** wrong answer.
- **Takes:** `apply` has added a shard. The reader has the earlier cluster file, which the manual allows. No node answers it in its first half second.
- **Seen:** A machine of the new shard is stopped. `stops` prints "No stop stands." and exits with 0. `history` leaves out every event of that shard, and exits with 0. With the link up, both have the stop.
- **Cause (read):** `start_reader` goes on after 500 ms with no node (crates/tidegate/src/client/connecting.rs:89). The reader then lists the shards once, from the layout that it has (history/pages.rs:135). The answers come with word of a newer layout, but nothing asks again.
- **Same mistake elsewhere:** Seen by hand: `subscribe --no-follow` gives no record of that shard, and exits with 0. A running Python client that was cut off during `apply` gets the same from `stops()`, `history()` and `subscribe(follow=False)`, if it asks before the link returns. `unreached` is empty each time.
- **Likely fix:** Before a read ends, wait while `lacks_layout`, and ask the shards that are new. Otherwise fail.
- **Runs:** 3 of 3, and 3 of 3 with `history`. Controls: 0 of 2, and 0 of 2.

Test: `testing/bugs/run.py clients-12` is expected to fail.

# record-1: `stops`, `history` and `subscribe --no-follow` leave out a zone that `apply` has added, and exit with 0

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** wrong answer
- **Takes:** A client whose cluster file is from before an `apply` that added a shard. The manual says that clients need no new file. No node answers it for the first half second, and they answer within three seconds. The script cuts its link for 1.2 s.
- **Seen:** `carrier/0` and the added `carrier/3` are both stopped, and both have published a job. `stops` lists only `carrier/0`. `history` has no event of `carrier/3`. `subscribe jobs --no-follow` lacks its job, and gives no gap. All exit with 0, and print nothing on standard error. `actors --stopped` and `backup` are right in the same case.
- **Cause:** Read, and it fits the timing. `Client::start_reader` (`crates/tidegate/src/client/connecting.rs:87`) goes on with the old layout after 500 ms with no node. `Client::stops` (`observe/stops.rs:67`) and `Pages::new` (`history/pages.rs`) count the shards once, from that layout. Their questions wait up to 3 s, so the old shards answer when the link is back. Nothing looks at the layout again before the result is called complete.
- **Same mistake elsewhere:** By reading, `stops()`, `history()` and `subscribe(follow=False)` of a running Rust or Python client that was paused or cut off during the `apply`. A following reader mends itself within 250 ms.
- **Likely fix:** Before ending, wait until `lacks_layout()` is false, and ask the shards that are new. Or have each reply carry the number of shards that its node knows.
- **Runs:** 5 of 5 showed it for all three commands. The control, with the same old file and no cut, passed 3 of 3.

Test: `testing/bugs/run.py record-1` is expected to fail.

# record-2: a reader that stood still during an `apply` stores the new machine's records under a false name

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** wrong answer
- **Takes:** A following reader that is paused for the two or three seconds of an `apply` that adds an actor. The new actor publishes before the reader goes on.
- **Seen:** `subscribe jobs --append FILE` writes `"actor":"@1.1"` for the job of `carrier/3`. That is the form of a spawned actor's name. The cursor moves on, so the file keeps the false name. A database that is keyed by actor loses those jobs for that carrier. The random load found this first.
- **Cause:** Read. `Pages::take` (`crates/tidegate/src/history/pages.rs`) names a page's actors at once, from the layout that the client has then (`topics/item.rs:117`). The page arrives before the new layout. `Directory::label` gives `@SHARD.SLOT` for any slot that it does not know.
- **Same mistake elsewhere:** By reading, `history --follow` names actors in the same way (`history/event.rs:270`).
- **Likely fix:** Hold a page back while it has a listed slot that the layout lacks, or while `lacks_layout()` is true.
- **Runs:** 4 of 4 that could run showed it, for 6 or 7 of 9 new carriers in the last three. One more could not run on the busy host. The control passed 3 of 3.

Test: `testing/bugs/run.py record-2` is expected to fail.

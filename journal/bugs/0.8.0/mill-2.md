# mill-2: with 5 ms of jitter, a returning node copies at 0.4 MB a second, and its shards have two replicas meanwhile

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** time (availability: one more fault halts the shard for as long as it lasts)
- **Takes:** Each packet between nodes takes 0.5 to 6.5 ms, with no loss and no narrow link. One node is killed and restarted. The packets may keep their order.
- **Seen:** An empty node needs 18 to 19 s for 7.5 MB. With a steady 3.5 ms, the same mean, it needs 0.6 s. A node that keeps its disk, and was away for 3 s under 2 MB of messages a second, needs 18 s against 1.1. It is a cliff: jitter of 3 ms took 0.5 s, 5 ms 13 s, 8 ms 19 s, and 20 ms 58 s. At that rate a state of 256 MiB would take ten minutes. The mill found it, as a node that was still catching up 40 s after it had been mute for 2 s.
- **Cause:** Read, and the rates fit. `Pacer::handle_answer` (crates/proto/src/net/download.rs) calls the least of about four round trips, less the quickest ever seen, "queueing". Jitter alone keeps that above `QUEUEING_MAX` (2 ms), so `resize` shrinks the window to `WINDOW_MIN`: 4,480 bytes a round trip. It grows only below 1 ms. Clearing `quickest` after a second does not help, since a few samples bring the minimum back.
- **Same mistake elsewhere:** By reading, learners (`drain`, `move`, spares) use the same pacer. The links' own gauge (net/congestion) does take jitter off.
- **Likely fix:** Take the link's measured jitter off the queueing, as the gauge does. Or shrink only if a smaller window does lower the delay.
- **Runs:** 3 of 3, and `--in-order`, `--loaded` and both together 1 of 1 each. Control: 0 of 3 (0.6, 0.7, and 4.1 s on busy cores), and 0 of 1 with `--loaded`. The script's line was 5 s in those runs, and is now 10 s. Trials with the mill's wire, at 5 to 20 ms, showed it too.

Test: `testing/bugs/run.py mill-2` is expected to fail.

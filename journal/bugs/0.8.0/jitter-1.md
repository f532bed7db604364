# jitter-1: under heavy jitter a node could prove to itself that its link was narrow

Status: fixed

Found by `narrow::heavy_jitter_refuses_nothing`, after an unrelated change had shifted its seed 1. With 10 ms of jitter and no limit on any link, one node refused 7% of bulk and 1.4% of normal messages. Of 24 seeds, that one failed, and one more was at the limit of 99.0%.

Cause, from a trace: jitter is allowed for twice over, unless a queue of 20 ms has proved the link narrow. That proof read `Queueing::longest`, which includes the window's own backlog. The window had taken the link for the limit and held back 24.6 ms of packets, while peers saw a wait of 2.6 ms. So the guess renewed its own proof, every 5 s.

Fix: a backlog counts as proof only up to three times what peers have seen.

| Proof from | no limit, 10 ms: worst bulk of seeds 1 to 12 | narrow links, 8 ms: messages of 100 ms on time, seeds 1 to 4 |
|---|---|---|
| the backlog, as it was | 92.9% | 84.0, 80.7, 58.0, 79.4% |
| peers' words alone | 100% | 71.9, 78.7, 67.8, 77.3% |
| **the backlog, up to three times those** | 100% | as it was, to the digit |

Tests: the one that found it, unchanged, and `a_backlog_that_no_peer_has_seen_proves_no_queue` in `crates/proto/src/net/congestion/queueing.rs`.

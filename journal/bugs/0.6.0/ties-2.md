# ties-2: rarely, blackouts on narrow links leave a shard waiting for a choice of history

Status: open

Found by the project's own simulator, when the search for [bids-1](bids-1.md) was given links of 1 Mbit/s. It has up to five blackouts within tens of milliseconds, and one disk may go back at each. In seeds 1104, 2113 and 2709 of 1000 to 3999, all three members answered, and the shard waited for `go-on-without`. `status` names two of them. In every other seed it had a leader and delivered a stop.

Cause: not traced. By reading, it may be the rest of [ties-1](ties-1.md): a replica keeps only its last vote, so an election that makes no entry wipes out the vote that would break the tie.

No fix was tried.

Test, expected to fail: `standstills::so_it_does_on_links_of_one_megabit` in `crates/sim/tests/contract`. It needs many seeds, so it runs only with `--ignored`.

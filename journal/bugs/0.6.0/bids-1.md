# bids-1: a shard can stay without a leader though its nodes answer

Status: open

Found by models during [the refused work](../../refused-work.md). In swarm seed 500000008 there, the one healthy replica bid at every tick, just after both others had nominated it. Each probe was answered a term too late, for five seconds. In seed 500060420, after two blackouts within 40 ms on links of 1 Mbit/s, all three replicas called themselves lost and none ever bid.

The first was an older fault by that journal, so 0.6.0 has it. In 60e17934 a replica makes no bid within two round trips of a probe. The second was not traced, and whether 0.6.0 has it is not known.

Those seeds hold only for that code, so a search was written for this one: the last test in `crates/sim/tests/contract/standstills.rs`. It has up to five blackouts within tens of milliseconds, with and without a survivor, on uneven links and disks. In 3,000 seeds every shard had a leader within 4 s. It has no narrow links.

The pause after a probe was not taken, since no test fails without it. Nor does reading bear out its reason: a bid changes no term until a healthy replica votes.

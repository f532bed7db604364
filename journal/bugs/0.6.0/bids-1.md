# bids-1: a shard can stay without a leader though its nodes answer

Status: fixed, or never in a release. It cannot be shown on this code

Found by models during [the refused work](../../refused-work.md). In swarm seed 500000008 there, the one healthy replica bid at every tick, just after both others had nominated it. Each probe was answered a term too late, for five seconds. In seed 500060420, after two blackouts within 40 ms on links of 1 Mbit/s, all three replicas called themselves lost and none ever bid.

The first was an older fault by that journal, so 0.6.0 has it. In 60e17934 a replica makes no bid within two round trips of a probe. The second was not traced, and whether 0.6.0 has it is not known.

Those seeds hold only for that code, so a search was written for this one: the last two tests in `crates/sim/tests/contract/standstills.rs`. It has up to five blackouts within tens of milliseconds, with and without a survivor, on uneven links and disks. In 3,000 seeds every shard had a leader within 4 s.

The pause after a probe was not taken, since no test fails without it. Nor does reading bear out its reason: a bid changes no term until a healthy replica votes.

The search passed seeds 20000 to 29999 on 0.7.0. With links of 1 Mbit/s, as in the second seed above, it found [ties-2](ties-2.md), and since that fix has passed 16,000 seeds. That does not prove the bug gone, but its own seeds fail only on a tree that was given up. So it is closed, and CI runs both searches.

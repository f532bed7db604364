# storms-1: very many nodes on one host may never become ready

Status: open

Found by models during [the refused work](../../refused-work.md). Six runs of `peak-equipment` at 3de4c3d9, on a host that withheld a fifth of its 32 cores, never became ready. With no load they spent 50 s at 65% system time.

[Eight causes](../../large-starts.md) are mended. 200 nodes were ready in 3.3 s on 32 quiet cores, but a host that withholds cores has not been tried again.

Of 1,000 nodes on those cores, nearly nine in ten are ready within half a minute. The cores then stay full, about 220 nodes at a time have a shard with no leader, and 128 GB of memory run out.

`large_clusters.rs` in the simulator's tests covers three of the causes. What is left has no test: `bench/growth.py drill 1000` shows it, and needs a whole machine, whose memory it may exhaust.

# storms-1: very many nodes on one host may never become ready

Status: open

Found by models during [the refused work](../../refused-work.md). Six runs of `peak-equipment` at 3de4c3d9, on a host that withheld a fifth of its 32 cores, never became ready. With no load they spent 50 s at 65% system time.

[Eight causes](../../large-starts.md) are mended. 200 nodes were ready in 3.3 s on 32 quiet cores, but a host that withholds cores has not been tried again.

1,000 nodes on those cores were ready after 35 s in one run, and 40 to 50 s in another, in about 100 GB with their files. At a twentieth of `thousand`'s load they [saturate the host](../../saturated-hosts.md): a third of the stops were on time, with 23,444 late reports and 32 accepted misses.

All causes but the first have tests. What is left has none: `bench/growth.py drill 1000` shows it, and needs a whole machine.

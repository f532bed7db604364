# What a build's settings gain

## The problem

A profile-guided build had carried `peak` on 18.5 cores, and the plain release build on 26. That looked like 40% to be had from the compiler.

**About half of it was the machine.** The first figure is from AMD's family 26, and the second from family 25. Both call themselves "AMD EPYC" and nothing more. Give `cpu family` from `/proc/cpuinfo` with every figure.

## Side by side

The builds ran at the same time, three times, on one or two zones of `peak-equipment`. None refused anything.

| build | family | nodes' cores, over the plain build's | seconds to build, four at once |
|---|---|---|---|
| plain | | 1 | 149 |
| direct calls | 25 | 0.982, 0.992, 0.985 | 155 |
| thin link-time optimisation | 25 | 0.991, 0.989, 0.985 | 172 |
| both, with no jump tables, no unrolling by run-time counts, and unwinding code set apart | 25 | 0.977, 0.979, 0.976 | 171 |
| `--profile tuned`: fat, with one codegen unit | 26 | 0.936, 0.933, 0.920 | |
| that, profile-guided | 26 | 0.795, 0.813, 0.776 | |

The release profile stays as it is. One or two percent do not pay for a longer first build, or for flags in `.cargo/config.toml`, which a user's own node binary would not get.

## A wrong guess

In the plain build 146,441 calls go through the table of addresses, and 103,885 directly. A node wakes with cold caches and predictors, so we expected that to explain much. `-Crelro-level=partial -Clink-arg=-Wl,-z,now` leaves 3,238 of them, and still binds at the start. That is the row "direct calls".

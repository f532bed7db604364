# What a message costs, once nothing stands out

## The problem

`peak` took 23 to 25 cores, `peak-dense` 8.9 against a target of 8, and `plain` filled its nodes' I/O threads at about
700,000 messages a second. No function had more than 7% of any profile.

Callgrind counted about 25,000 instructions for a message of `plain` in the simulator, and 43,000 for one of
`peak-dense`, the checker and the simulator included. A real `peak` spends 60 µs on the same message that costs
`peak-dense` 22, so most of its time is waiting for memory. We found three kinds of waiting.

1. **Reference counts.** A locked instruction on a cold line lets nothing else start. A follower that drops a hundred
   messages paid for two hundred misses, one after the other. Such instructions had 6% of `peak-dense`'s samples.
2. **Free lists.** mimalloc reads the block that it hands out: 5 to 8% of the samples.
3. **Page tables.** A tick runs through some 500 small pages of code. We had taken code to be nearly free, since
   [its lines are shared](tick.md). Its page tables are not. The sign was that functions with hardly any data were as
   slow as the rest.

## Method

The virtual machines have no hardware counters, and their hosts were busy: one binary's cost varied by 70% from minute
to minute. So every comparison ran its binaries at the same time, on slices of the scenarios. *Sparse* is one zone of
`peak`, ten nodes for 6 s, unless it says otherwise. *Dense* is a quarter of `peak-dense`. Two copies of one binary
differed by up to 2% there. The builds differ in other changes to the protocol too.

## What we changed

| change | measured, old against new |
|---|---|
| A turn patches its actor's state in place, and the journal keeps the way back. A run of changes to a stream is journaled once. Followers decode a few changes at a time. A shard's floor is logged in steps of eight. | with the shelves: sparse 1.05, 0.99 against 1.03, 0.96 cores |
| Before a batch of work, a short loop [fetches](../crates/base/src/cache.rs) what all of it will touch. | with the above: dense 2.44 against 2.21; `plain` at 300,000 a second 2.12 against 1.86; sparse no further gain |
| The command's [code is in huge pages](../crates/tidegate/src/commands/code.rs), shared by all its processes. | sparse 1.05, 1.06, 1.10 against 0.98, 0.98, 1.02 |
| A step admits one batch, and entries are sealed between batches. Before, most of `plain`'s payloads went through the log, since an entry filled before their turns ran. | with the shelves: 289 bytes sent for each message on time against 169; 44% on time at 1,000,000 a second against 54%, one after the other |
| Each thread [shelves](../crates/tidegate/src/heap/shelves.rs) its freed blocks, and fetches the next ahead. | half of `peak-dense` on a starved machine: 123, 118, 118 against 149, 131, 134 thousand on time a second; no clear gain on sparse or `plain` |
| The shelves, the sockets' buffers and the protocol's tables are in huge pages too. | sparse 1.14, 1.15 against 1.08, 1.11, with 20 MiB made ready for them. We kept 6 MiB. A small node takes 10 to 20 MB more than in 0.2.0 |
| Release builds use fat LTO and one codegen unit. They took 225 s for 103. | 40 nodes: 4.40, 4.82, 4.46 against 4.20, 4.37, 4.21. An earlier run on ten nodes gave only 1.16 against 1.14 |

The code's pages and the shelves at first belonged to the `tidegate` command. They are
[now in the library](wake-ups-and-profiles.md).

Admitting one batch at a time keeps the excess of a short burst out of the agenda, where it would be judged and
refused. So after five ticks without catching up, or behind a backlog, a step takes a larger slice again.

## The result

0.2.0 against 86eed43 with fat LTO, alternating on a 32-core virtual machine of their own, on tmpfs, for 4 to 6 s after
2 or 3 s of warm-up. The second has other work on the protocol too, and carries the groups of 300 that the first refuses.
None of the runs had a violation. In the two runs of `peak` marked *, the host withheld much processor time.

| | 0.2.0 | after |
|---|---|---|
| `peak`: cores | 21.2*, 25.6, 24.9 | 23.0, 23.3*, 22.4 |
| single messages on time, % | 50.1*, 98.9, 98.9 | 99.99, 89.6*, 99.99 |
| stops on time, % | 96.6*, 100, 100 | 100, 98.5*, 100 |
| `peak-dense`: cores | 10.8, 10.7, 10.7 | 10.2, 10.3, 9.5 |
| single messages on time, % | 97.5, 98.8, 98.5 | 100, 100, 100 |
| `plain` at 750,000 a second: % on time | 74.8, 88.3, 86.7 | 100, 99.4, 99.2 |
| `plain` at 1,000,000: % on time | 50.6, 64.3, 71.7 | 79.7, 86.8, 91.6 |
| on time a second per core, thousands | 138, 169, 185 | 234, 258, 279 |

Neither `peak-dense` nor `plain` meets its target. 0.2.0 had taken 8.9 cores for `peak-dense` on a quieter host. In
`plain`, the client's one thread was as full as the nodes'.

## Tried and dropped

| option | result |
|---|---|
| the same addresses in every process, so that branch predictions carry over | sparse 0.98, 0.98, 1.02 against 0.99, 0.97, 1.00: nothing, for the loss of address randomisation |
| thin LTO with one codegen unit | sparse 0.96, 1.03, 1.04 against 0.94, 1.02, 1.00: less than fat LTO gains |
| the whole heap in huge pages | sparse 1.08, 1.04 against 1.05, 1.02, for 12 MB a node |
| an inlined allocator with lazily made shelves | LLVM 22.1 crashed on it, twice in two builds |

## Not built

- **Followers that keep only the log.** Applying is about 6% of `peak` and 13% of `peak-dense`. But a follower answers a
  repeated frame from its state, and a takeover would replay up to a second of log on the thread that also serves stops.
- **Arrays for the streams' hash maps.** An index and then a row are two misses, as a hash map's are.
- **Profile-guided builds.** A stored profile goes stale with each commit and compiler. A script that makes one afresh
  [came later](wake-ups-and-profiles.md).
- **Small payloads inside `Blob`.** It would spare `plain`'s client about a quarter of its time, by the profile, and make
  every queued message 56 bytes larger.

# The default build is the fast one

## The problem

A release build had no link-time optimisation, since that [made the first build slow](short-ci.md#the-release-profile). So `cargo install`, `pip install` and every run of the README's command gave a slower node than the manual measured. A node of the peak wakes with cold caches some 500 times a second, and no function has 2% of its time. What changes all of its code at once therefore gains more than any change to one path.

## Method

Half a zone of `peak-equipment`: five nodes, each as busy as in the whole, with gateways, for 5 s. Three or four builds ran at the same time on four cores of a full virtual machine (AMD family 26, Linux 6.18, ext4). Each figure is the drill's `cores` over those of the first build in that round. Rounds in which nodes shed were the noisiest, by up to 4%. The code is f52c1c4b.

## The code had no huge pages

The first round made thin LTO 6% *slower* than no LTO. The cause was how each file had been made. One came from `strip`, and one straight from the linker.

A node asked for huge pages with `MADV_COLLAPSE`, and never looked at the answer. Without `CONFIG_READ_ONLY_THP_FOR_FS` it is always `EINVAL`, except on a tmpfs. But ext4 now caches a file in pages as large as the writes that made it. So `strip` and `cp` left some huge pages by luck, and the linker none. **Earlier comparisons of two builds on such a kernel may be off by this much.**

| the same binary | over small pages |
|---|---|
| code in huge pages | 0.92, 0.92, 0.94, 0.93, 0.92, 0.92 |
| hot functions side by side, in small pages | 0.91, 0.90, 0.93 |
| both, over huge pages alone | 0.96, 0.96, 0.99 |

| option | |
|---|---|
| **Drop the code from the page cache, and read it again under `MADV_HUGEPAGE`** | Taken. It needs no privilege and no linker argument, so a user's binary gets it. The first start took 38 ms for 26 MB, and later ones 1.2 ms. |
| Copy the code to anonymous huge pages | Not built. Each process would have its own copy, in memory and in the processor's caches. |
| Order the functions at link time | It works on any kernel, and adds 3%. But it needs a list of 2,300 symbols with their hashes, which goes stale with each commit, and a library cannot pass it to a user's linker. A profile-guided build orders them anyway. |

Three things were not obvious:

- The kernel drops only pages that are clean and unmapped. So the range is written out first, and the function that drops it lies past the end of all other code.
- A process maps a few small pages before it gets to ask, even if the cache has huge ones. So it unmaps its code once.
- Unmapping would lose a debugger's breakpoints, so code that has been written to is left alone.

A file system without large folios pays one read of 2 MB at each start, unless another process has the code mapped. That case was not run. A node's resident size now counts all of its code, 24 MB, which the processes of one host share.

## Link-time optimisation

All with the code in huge pages. The builds are of `tidegate-cli` from nothing, and shared four cores with one or two others.

| `lto`, `codegen-units` | node's time | build, minutes of processor time | code, MB |
|---|---|---|---|
| off, 16, with line tables | 1 | 13.8 without the libraries, which take about 3 | 31.5 |
| thin, 16 | 0.98, 0.99, 0.98 | 17.5 | 31.4 |
| off, 1 | 0.98, 0.95, 1.00, 0.99 | 17.1 | 25.5 |
| **fat, 1** | 0.93, 0.93, 0.92, 0.90, 0.91, 0.94, 0.94 | 17.5 | 25.5 |
| fat, 1, `opt-level = 2`, over the row above | 1.02, 0.98, 1.04, 0.99, 0.97 | 17.6 | 24.2 |

With huge pages, fat LTO takes **0.86, 0.85 and 0.85** of what the linker's plain release build took.

The guess was that thin LTO would give most of it, since half of all calls go through the global offset table without any. It gave a quarter.

Fat LTO costs no more processor time than the old profile with its line tables, but most of it is on one core: the protocol's crate, and then about five minutes for each binary's link. Beside another build on four cores it took 13.6 minutes, and beside two 15.5. So `release` is fat, and whatever is built often or in many binaries uses `checks`, which is the old profile. `bench/cost.py` needs that too, since it tells the protocol from the simulator by the functions' names. A release build's backtrace now has names and no lines.

`panic = "abort"` is no option, since a handler's panic must fail only its turn. The allocator was not measured again; [mimalloc](threads.md#the-allocator) stays, with its [shelves](per-message-cost.md).

## A profile on top

Both builds have fat LTO, and were trained on 6 s of one whole zone, which is much like the load that measured them. The code has [three small changes](message-floor.md#what-changed) more.

| | over fat LTO alone |
|---|---|
| the flags of `deploy/build-profiled` | 0.78, 0.88, 0.83, 0.85, 0.83 |
| also ext-TSP block placement, and cold blocks split from their functions | 0.84, 0.85, 0.86, 0.87, 0.87 |

The further flags gain nothing, so the script stays as it is. With a profile, a node takes about 0.7 of what the former release build took.

## The heap is next

Only the heap's first 26 MB are made huge. After half a minute a node touched 400 to 460 small pages of the rest in 20 ms. Collapsing them all from outside, in one of two drills side by side, took its I/O threads from 1.04 and 1.00 of the other's to 0.98, 0.93 and 0.99. Short drills do not show this.

It was not built. Each collapse held the process's memory map for 6 ms, and up to 20, which a stop cannot wait for. A thread could fault huge pages in ahead of the heap's growth, which holds up nobody. But a node of the peak is at its bound of 170 MB already, and that would add up to 16.

# The example terminal, and what it showed

## The problem

A model that played a terminal's lead engineer wrote a small port on 0.7.0, and took it through a year. Its verdict was to use Tidegate for stops, and JetStream for jobs. Ids, topics, online backups, a live `apply` and `park` were built in answer, each with its own tests. Nobody had used them together, as a port would.

| On 0.7.0 | It cost |
|---|---|
| Ten carriers and a zone | The port stood for 2 to 7 s, and every client restarted. |
| The nightly backup | It stood for 1.4 to 4 s. |
| Retrying a job | A table of ids in an actor: 82 ms a turn at 100,000 ids, and failure at 120,000. |
| A reader that was down for 3,000 jobs | An outbox in an actor. An endpoint kept none of them, and the history 2,150. |

## The design

There were two earlier programs: that engineer's, and one in commit 60e17934, which never landed. These choices were made on paper.

| Choice | Rejected | Why |
|---|---|---|
| Feed, reader and gateway are Rust, in the workspace. | Python, as in both earlier ones. | Clippy and the build then keep them current, and running them needs no wheel. It costs 37 crates in the lock file, for PostgreSQL's client. |
| The table names each job's crane and carrier. | A dispatcher actor, as in 60e17934. | That was the largest part, showed no further feature, and put every job through one actor's state. |
| The hand-over is an atomic group. | A plain message, repeated. | Actors' messages have no ids, so the carrier would need a table. A group's second run fails at the crane, which has only its present job to look at. |
| The second release is a second binary that wraps the carrier. | A Cargo feature; a type parameter on the actor. | A feature needs two builds, and a parameter clutters the code that people copy. |
| Stops go all year to six spare carriers, one on each node. | Stopping working machines. | Then "no machine stopped" could not be checked. The spares share their shards with the working ones. |
| "Stopped" means that a gateway was told to brake. | A gap between moves, as in the engineer's script. | A gap depends on the host. It is printed, and not judged. |
| The audit ends with two rounds of last jobs. | Waiting for a while. | Queues and topics keep their order, so any repeat shows before them, on any host. |

Left out of the engineer's year: the upgrade from 0.6.0, rotating keys, and carriers that roam between zones. Its registry of containers is gone too.

## Results

All ran on four cores of a host with 32, at a load average of 40 to 230. The nodes' data was in memory, except where a row says otherwise.

**The year** worked at its first whole run. In all seven runs below every job was lifted, driven and stored once, also after the restore, and the first six steps stopped no machine. Cells have the stops that failed within 20 ms, in `checks` builds.

| Build | The cores also had | `rest` | `buy_carriers` | `build_zone` | `back_up` | `lose_rack` | Passed |
|---|---|---|---|---|---|---|---|
| 3b62c6db | little | 0 of 67 | 0 of 84 | 0 of 99 | 0 of 25 | 0 of 99 | yes |
| b2024aec | little | 0 of 69 | 0 of 83 | 0 of 95 | 0 of 23 | 0 of 89 | yes |
| | | 1 of 69 | 0 of 84 | 0 of 94 | 0 of 34 | 1 of 102 | no, for `rest` |
| | | 0 of 68 | 0 of 85 | 0 of 99 | 0 of 29 | 0 of 104 | yes |
| | a second cluster, and from the second run a compiler | 2 of 70 | 2 of 89 | 8 of 137 | 0 of 37 | 1 of 111 | no |
| | | 7 of 71 | 8 of 107 | 4 of 122 | 1 of 32 | 7 of 115 | no |
| | | 0 of 66 | 2 of 87 | 4 of 106 | 2 of 30 | 22 of 214 | no |

One upgrade took 93 s and not 4. It waited for `status` after each node, and two stops had failed, which `status` remembers for a minute. The script now reads the replicas' states from `status --json`.

**100,000 jobs** were each lifted, driven and stored once in every run.

| Build | Took | Feed killed | Reader killed | A node killed | A disk wiped | All nodes killed |
|---|---|---|---|---|---|---|
| 3b62c6db | 170 s | 138 | 59 | 8 | 9 | 8 |
| b2024aec | 109 s | 81 | 44 | 7 | 7 | 6 |
| b2024aec, on crowded cores | 403 s | 284 | 149 | 15 | 16 | 15 |

To see that the check can fail, each new feed was given a key of another name, which makes its ids new. Nine kills in 10,000 jobs then gave 1,182 moves too many.

### A short run for any host

A wrong guess was that a deadline of 10 s makes the year independent of its host. Five of its steps passed ten runs of ten like that, in 24 to 31 s, in a `dev` build on four cores. With the data on disk, and two cores that mostly had a second cluster and a compiler too, three of eight failed. Three more runs, all at once, failed too, with 30 s of patience.

| What failed | Cause | Now |
|---|---|---|
| Waits for the new carriers, or the last jobs, never ended. | In the run that was traced, ships brought more than the starved cranes could lift, so the queues only grew. | Ships wait for a terminal that is two seconds behind. |
| Machines were held from the opening. | [A bug of Tidegate's](bugs/first-start-held-2.md). | The script releases them. |
| One stop failed. | [Not traced](bugs/starved-apply-1.md). | `--busy-host` counts failed stops, and does not judge them. |

After those changes, this passed ten runs of ten in 33 to 54 s, each on two cores beside a compiler. It also passed as the user `nobody`.

```sh
crates/terminal/year.py /dev/shm/year --binaries target/debug --busy-host --stop-within-ms 10000 --rate 30 \
    --steps buy_carriers build_zone back_up press_button restore
```

The whole year, with its 20 ms, then passed once more on b2024aec, and once in a `dev` build of 476f8136. That one failed no stop in its first seven steps, and 4 of 204 in the last three.

## Beside JetStream

[The manual](../docs/performance.md#ids-and-topics) has the figures. The host withheld 0, 51 and 1 core-seconds in JetStream's three runs, and 0, 5 and 0 in Tidegate's. The 51 are behind JetStream's highest latencies.

The comparison in 60e17934 offered Tidegate 2.5 to 5 times JetStream's rate, which favoured its cost for each job. It found 3.5 ms against 37 to 61 at the 99th percentile. At equal rates that is 3.3 against 34, for a seventh of the cores at 20,000 a second. Two things make the 21 ms of Tidegate's median:

- About 15 ms is batching, which a deadline of 2 s allows. `unbatched` ends that, for two to four times the cores.
- The rest fits a reader's wait for the next tick of 10 ms: 6 ms at the median, and 11 at the 99th percentile. Answering at the commit should come near the 1 ms of an awaited send, for a page per commit and reader. That was not built.

JetStream's readers were given no acknowledgements and one replica, since a topic's readers cost the cluster no write either.

## A topic of 1 GB

`bench/jobs.py --calm --bytes 10000` had been [cut off after 100 s](topic-files.md#results). Nothing was stuck: the files grew at an even rate to the end, and memory stayed level. The run just needs more than 100 s on crowded cores.

| Build | The cores also had | Writing | Tries refused as `overloaded` | Reading | The reader's processor time | A node's most memory |
|---|---|---|---|---|---|---|
| 3b62c6db | two builds | 91 s | 167,550 | 47.9 s | about 19 s | 453 MB |
| b2024aec | little | 39 s | 52,694 | 8.3 s | about 4 s | 416 MB |

- **Reading was needlessly slow.** The nodes spent 5 s on the gigabyte, and `subscribe` four times that. It made a `String` of each character that it printed, to escape those that steer a terminal. It now copies the runs between them. The wall times above also differ by their load, so the processor time is the fairer figure.
- **Writing costs a node 21 to 30 ms for each MB.** Its profile is flat: 45% kernel, 9% `memmove`, and no function of its own over 2%. That is far from the hardware's limit. By reading, each byte is logged as a message and as a record, is in snapshots while it waits, and is then filed. Which of those costs most was not measured.

## Backups

**Restores.** `SEEDS=58000..58500` of `backups::a_backup_that_is_taken_among_faults` ran on 3b62c6db, with two backups each. None of the 1,000 restores tore a group, lost a cause or a delivered turn, broke the interlock, or moved a machine before its resume. They took 1,500 s of processor time.

**Beside `two-zones-equipment`.** [The manual](../docs/performance.md#backups) has three pairs of runs. Two runs with 20 backups each matched their controls stop for stop. The third failed five stops: three were refused as `deadline_too_short`, one expired, and one was confirmed late. Its host withheld 15 core-seconds, against 2 to 9 in the other five, and its 99th percentile rose from 6.4 to 9.6 ms. That points to the host, and does not prove it. `bench/backups.py` has since learnt to compare the stops that meet a backup with the others of the same run. That has not been run on the whole scenario.

An earlier attempt, on 3b62c6db, shows nothing about backups. It ran the scenario twice at once, with and without faults, on a host that withheld 238 to 820 core-seconds in each 84 s. Between 0% and 45% of stops were on time with no backup, and between 9% and 58% with them. The worst run, which had no backup, exited with 1, and its verdict was not kept.

## The two outside scripts

Both ran once on 3b62c6db, and so did their controls, which passed.

- `stale-button` passes as it was written.
- `parked-machine` fails as it was written, since it switches a machine off and tells nobody. A stop that finds no gateway should raise an alert. It passes with `park` before the gateway ends, which is [its port](outside-scripts-of-0.8.0.md#ports).

## Found on the way

- `init` wrote an empty rules file for a program whose `starter` has no rules, and its nodes then refused that file. It now writes a comment.
- While the new zone starts, a running client sometimes warns that `the two ends have different cluster files`. It goes on working. [That was seen before](live-additions.md#evidence), and is still not traced.

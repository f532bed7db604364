# Stops that jam a shared link

This is of [the refused work](refused-work.md). Most of it is in 0.7.0, and [what was left out](link-fixes.md) is listed with the figures of that code.

This follows [shared-links](shared-links.md). All figures are simulated. The runs are short and near a tipping point: of 385 stops, a difference of five is chance.

## The problem

`shared-hosts` puts 13 of 200 nodes on each link of 13,000 packets a second. For 2 s after 2 s it braked 179 of 220 stops, and broke promises 346 times. It carried 25% of bulk while it refused 12% of control.

A scratch build wrote down every datagram with its frames and its wait, and each node's rate and level on each tick.

- **A stop is 180 datagrams on one link, or 14 ms.** Each node sends 18 of them, too few for its window to hold any back. Word of the queue comes when it has passed.
- **The stops alone braked only 374 of 385**, on half the cluster with links of 12,000. So no refusal could reach 97% without a cheaper stop.
- **Shares starved the nodes that needed one.** Each neighbour's stop cut the rate of whoever had something waiting, to as little as 240 a second. Those were leaders whose followers are on the next host. Their entries waited 170 ms while the link was idle, and their neighbours sent bulk.
- **The first stops drew a storm.** Two stops to 81 gateways drew 390 repeats, and a queue of 46 ms.
- **Each overdue answer cost three handshakes**: 7,900 datagrams a second.

## Each change by itself

Half of `shared-hosts` on links of 12,000, for 2 s after 1 s, with four seeds and 385 stops. One was switched off at a time, in an early form.

| off | braked | confirmed | default stops | broken promises | |
|---|---|---|---|---|---|
| nothing | 371 | 343 | 497 | 3 | |
| bulk gives way at a mean queue of 0.8 ms, not 2.5 | 359 | 315 | 422 | 4 | kept, and later 0.4 |
| a trip's command waits by the clock | 364 | 322 | 382 | 2 | kept on shared links |
| a tick does not cut such a wait short | 365 | 344 | 348 | 12 | kept |
| vouchers wait up to 1.5 ms to merge | 367 | 343 | 587 | 4 | kept |
| normal and bulk sit a queue out | 367 | 345 | 377 | 3 | kept |
| a link that was lately idle keeps its rate | 374 | 351 | 228 | 46 | kept on shared links |
| groups' words go with commits, and are repeated to leaders alone | 373 | 354 | 201 | 34 | kept, though that may be one wide group |
| one repeat asks for all silent gateways | 371 | 353 | 249 | 7 | kept: see below |
| a command's first repeat skips the followers | 368 | 350 | 361 | 26 | dropped |

The one repeat matters before any queue is known. In the first 0.3 s of a quarter of the cluster, 12 seeds braked 93 of 104 stops with it and 75 without, with no lost brake against 81.

Pinging before any handshake was measured only together with the last row: 171 of 186 braked for 166, and 99.3% of control for 97.5%. Halving the bearable queues, with a later end to refusals, took broken promises from 75 to 2 in four other seeds. Letting each sharer keep one datagram in the queue took them from 12 to 3 in eight. Three changes were not measured alone on this model: small commits wait at most 3 ms on a shared link, envelopes of up to 8 KiB leave whole there, and frames behind slices go on merging.

## Other options

| option | |
|---|---|
| no pacing on a shared link, only refusals | 176 of 186 braked, for about 181, and 58% of normal for 84%. It broke no promise in those two seeds. |
| a trip's command waits four times the queue | 376 of 385 braked. But a lone stop's commands then all expire, which no figure of the drill shows. |
| no takeover for a stop where links have lately queued | Not built. A dead leader would then cost stops after any noise. |

## A cheaper stop

- A leader's timer, left from the last command, vouched for the next just before its commit: 5 to 8 datagrams a stop, and their answers.
- The leader's plain receipt now waits up to 5 ms on a wire, and leaves with word of the brake: 9 datagrams. It is needed only if two of three vouchers are lost.

At 20 stops a second with no limit, a stop adds 348 to 354 datagrams to `whole-load` in six seeds: 351 on average, for 361 before. So the aim of 350 is just missed there. It adds 326 to that scenario's control traffic alone. An entry for six machines still takes two datagrams, so 20 more could go.

## Wrong guesses

- What helps a shared link harms a narrow one of its own. With commits that wait at most 5 ms and a datagram more in the queue, `whole-load` at 1,000 packets a second braked 15 of 81 for 59. So these rules hold only once a peer has been found on this side of the link.
- The command is also the second chance to brake. Delaying it on every link took late brakes in a lossy flood from 6 of 6,156 to 26, and a test caught that. A trip is also repeated at once when all that left with it have been answered: 304 of 306 braked at 0.1% loss, for 294.
- Refusals ended 120 ms after a queue, and stops often pause for longer. Waiting 620 ms for every priority refused normal messages after a spell of delay, so only bulk waits that long.
- One sample that met no queue is no proof of an idle link. On links of their own that cost a third of the bulk.

## Results

These are of the final form, on fresh seeds. Three whole runs of each broke no promise:

| | braked | confirmed | control, % | normal, % | bulk, % |
|---|---|---|---|---|---|
| `stops-alone` | 187 of 187 | 187 | | | |
| `whole-load` | 186 of 187 | 184 | 99.9 | 99 | 16 |
| `many-stops` | 575 of 575 | 575 | 100.0 | 100 | 98 |
| `shared-link` | 187 of 187 | 187 | 100.0 | 100 | 100 |

The late brake took 22.7 ms, and was not traced. `whole-load` at each limit, with two seeds of 4 s and 68 stops:

| packets a second | braked | the same stops alone | control, % | normal, % | bulk, % | broken promises |
|---|---|---|---|---|---|---|
| 1,000 | 45 | 59 | 78 | 0 | 0 | 53 |
| 1,500 | 68 | 68 | 98.3 | 37 | 0 | 28 |
| 2,000 | 68 | | 99.7 | 98 | 3 | 0 |
| 3,000 | 68 | | 100.0 | 100 | 57 | 0 |
| 4,000 | 68 | | 100.0 | 100 | 93 | 0 |
| 8,000 | 68 | | 100.0 | 100 | 100 | 0 |

- One whole run of `shared-hosts` braked 970 of 1,017 stops, or 95.4%, and confirmed 912. It carried 99.9% of control, 89% of normal and 39% of bulk. It had 26 late reports and 11 accepted misses, and no lost brake. The aim was 97% with no promise broken, so nothing was run on separate hosts.
- Two whole runs of `two-zones-equipment` braked and confirmed all 11,899 stops, and so did two with no trips.
- 200 fresh seeds with short links passed.

On real processes, two pairs of `two-zones-equipment` ran side by side on an overloaded host, before this change and after it. The later build had other changes too. The worse pair braked 6,069 and 6,075 of 6,084 stops, and confirmed 6,082 and 6,075. Normal traffic fell from 94.8% to 93.5%, and from 65.0% to 58.9%, perhaps by the lower thresholds. On a quiet host, three alternating runs of 22 s each of 3de4c3d9 and 8737bd6c braked and confirmed all 2,142 stops, on 6.2 to 6.6 cores and 6.1 to 6.3.

[Floods and jams](floods-and-jams.md) goes on from here, and what is left is in [queues-2](bugs/queues-2.md).

# A late stop has one turn, and waits for it in a batch

## The problem

[Carried stops](carried-stops.md) gave every late stop a replay. On a full host that work made further stops late, and the cluster could stay so ([late-1](bugs/0.8.0/late-1.md)). Three other bugs wanted more replays, not fewer: [latch-8](bugs/0.8.0/latch-8.md), [latch-9](bugs/0.8.0/latch-9.md) and [oracle-1](bugs/0.8.0/oracle-1.md).

The test case is `two-zones-equipment` for 6 s on seven cores, with one fault: all nodes pause for 1 s. About 100 of its 619 stops fall into the pause.

| Real processes, `checks` profile | Not braked in time | Bytes sent, MB | Late turns |
|---|---|---|---|
| 0.8.0, twice | 109, 102 | 200, 205 | 438, 373 |
| 126486ea, in the same minute | 384, 375 | 540, 512 | 11,369, 11,783 |

## Where the time went

The profile was flat. Its first rows were the kernel's switches (11%) and `memmove` (5%). All of the witness's filing took 1%, and the quadratic walk that had been suspected was not among the first 50 rows. The bytes were the clue. A sender repeated its whole backlog with each new late stop, and each witness its own every 50 ms, both up to 96 KiB to three replicas.

A count of frames in the simulator showed a second cause, which 0.8.0 has too. A gateway whose call goes unanswered for 100 ms takes its link for lossy for 3 s, and then gets each fresh trip twice or thrice. That was nearly all of what the bug's test measured: 0.8.0's gateways send 1.95 times as much after its pause, where it allows 1.3.

## The design

[The path of a stop](../docs/internals/stops.md#who-owes-a-stop) has the timings.

- A sender presses only its latest stop for each machine.
- The leader is the first witness. It takes up to 16 stops for each machine at a time, pauses in proportion, and answers all witnesses. The others and the gateways wait while it does.
- An actor remembers its latest 256 turns, so a copy gets no second one. That made it safe to give up the guesses behind latch-8 and latch-9.
- A gateway doubts its link no longer once every replica has answered its first call.

| Question | Options | Chosen |
|---|---|---|
| Does each late stop get a turn? | One replay for all of a sender's. Or one for each value of the fields. | One for each. A merged replay loses a zone's flag, as in latch-4, and the turns were not what cost most. |
| When has a resume ended a late stop? | If it is later. If the rules pair them. If one has all the other's fields. If a trial of both handlers leaves the same latch. | By their fields. Unpaired rules say nothing, and a trial needs a turn that does not count. It was not built. |
| Where does a shard keep its actors' late stops? | In the outbox. Or in a table of their own. | A table. The outbox's floor and its reports stay as they are. |

The size of a batch was measured in the simulator, with four cores and seeds 1 to 3:

| Stops for each machine, and the pause | Not braked in time | Not confirmed in time |
|---|---|---|
| 0.8.0 | 117, 110, 128 | 165, 151, 181 |
| 4, 20 ms | 136, 123, 153 | 199, 190, 212 |
| 16, 50 ms | 135, 118, 130 | 186, 181, 176 |
| 64, 50 ms | 133, 118, 137 | 178, 170, 172 |
| 8, 100 ms | 127, 117, 123 | 185, 169, 183 |
| 16, 100 ms | 126, 119, 123 | 185, 171, 173 |
| 16, 4 ms a stop up to 100 ms, as landed with other changes | 128, 115, 141 | 175, 170, 189 |

A fixed pause would make a lone late stop wait, so it grows with the batch. Back-off alone was not enough. With 8 stops every 20 ms and no change to the gateways' doubt, real runs left 178 and 251 unbraked beside 0.8.0's 164 and 125. With 16 every 100 ms they left 102, 111 and 136 beside 95, 97 and 106.

## Results

`two-zones-equipment` for 12 s with its own faults, on seven cores of a busy virtual machine, 0.8.0 and this change in turn. This change's build also had the release's other changes up to then. No run collapsed or broke a promise, and all were "incomplete". Each has about 1,200 stops, of which a killed gateway costs about 14.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | All |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Not braked in time, 0.8.0 | 84 | 96 | 67 | 31 | 20 | 52 | 15 | 24 | 21 | 19 | 429 |
| now | 63 | 132 | 52 | 34 | 26 | 22 | 32 | 37 | 24 | 24 | 446 |
| Not confirmed in time, 0.8.0 | 207 | 195 | 139 | 62 | 12 | 67 | 9 | 26 | 12 | 6 | 735 |
| now | 139 | 257 | 107 | 86 | 30 | 47 | 53 | 96 | 30 | 18 | 863 |

After the pause of 1 s, 145 and 138 stops did not brake in time, beside 0.8.0's 104 and 116. The nodes sent 208 and 255 MB, beside 192 and 208.

**A backlog still costs more than in 0.8.0,** which ran one default stop for it and lost the rest. A pause of 1 s leaves 22 to 41 more stops unbraked on real processes, and 5 to 13 in the simulator.

A trip's stop costs about 3,000 more instructions and 2 allocations, by the rows of `bench/cost.py stop`, for the entry among its actor's turns.

The oracle passed seeds 20000..20400 of `RULES=1234`, and 30000..30400 of `RULES=123`. Simulated for 10 s, `two-zones-equipment` leaves 14 stops unbraked before and after. `noisy-network` left 1 of 192 before and 3 after, and 37 and 34 unconfirmed.

## The `lost_brake` verdicts

The runs with 6,540 and 27,566 verdicts were not kept, and no run on seven cores gave more than three. So they are explained by counting, and not traced.

- They cannot be moves that passed an open trip. The run has about 1,050 lifts and no resume.
- The likely kind is a safety command that reached its gateway over 50 ms after it expired. An ordinary stop is excused from that by its trip, and a replay is not. Collapsed runs here had 223 to 256 such commands, which came with stalls and so were counted as `brake_by_load`.

The checker did take a replay for a default stop, which was both too lax and too strict. Now a replay closes only its own stop's trip, whenever that came, and must have that stop's sender and fields. Its command must be as prompt as before.

Two of six collapsed runs of 20 s had lifts pass a trip that the checker held open, 2 and 3 times. In the one that was looked into, that stop had no replay. By reading, a witness with over 64 stops of one sender had given it up for a default stop, whose command closes the trip although its turn began before the trip came. The actor is latched then. The checker was not changed for that.

## What is left

- A sender and a witness each keep 64 different stops of one kind to one actor. A sender drops an older one, and a witness keeps a default stop for it.
- A witness takes a stop for settled if its sender has closed it before the witness's next tick. Only the sender repeats it then.
- `came_now`, `StandingStop` and the client's stale broadcasts stay, for the [same reasons](carried-stops.md#what-went-and-what-stayed). The last now also serves [late stops](bugs/0.8.0/late-2.md). Gone are `may_trip` and the walks of the alarms.

# Spending slack on fewer ticks, and what a profile gives

## The problem

`peak-fifth` was to take 0.6 of 0.7.0's processor time, and 0.45 with a profile. [Fewer instructions](cheaper-messages.md) and [warmer ticks](cold-ticks.md) had given nothing. Over half of its messages have 200 ms or more, so the guess was that planning shards need not run, log, replicate or answer in every tick, for about 5%. **No such variant gained.**

## Method

Whole drills differ by more than the gains that were sought. So [the patch](slack-by-ticks.patch), for eb4687fe, has all nodes take the next variant at each whole second of the host's clock. Another process reads the processor time of the drill's processes over the last three quarters of each second.

This is `peak-fifth` in the `checks` profile, on an idle virtual machine with 32 Zen 3 threads, beside one compiler. The first seven rows are one run of 200 s, with 27 or 28 readings each. The last is a run of 40 s, with 16. The standard error is 1.2% to 1.5%.

| variant | mask | time |
|---|--:|--:|
| as it is, 5.23 cores | 0 | 1 |
| A planning shard's leader sits out every second tick, unless a timer is due. | 1 | **1.10** |
| two ticks of three | 3 | 1.35 |
| every second tick, and its followers too | 5 | 1.24 |
| Bulk gathers for 30 ticks, and not 8. | 8 | 1.14 |
| Every process acts as under strain: groups and receipts go by ticks, and a prompt entry wakes one follower. | 32 | 0.96 |
| A leader tends its sets and rules at every fourth tick. | 64 | 0.99 |
| Ticks of 20 ms, under that strain | 48 | 1.16 |

On four cores of a full machine, one zone gave 0.99, 1.10, 1.11, 0.97, 0.96 and 1.02 for the first six, with an error of 4%.

The variants are crude, and **why they lose was not traced.** None tells the senders that answers now come later, so repeats and prompt frames are the likely cause: bulk's 99th percentile was 435 ms in both runs, where it is about 190. The order of the variants was fixed, so what one leaves behind can count against the next, and the row for bulk follows the two worst. With ticks of 20 ms, 1.4% of the 50 ms messages failed over the whole run.

## What stands in the way

- A careful form of sitting out would have to move every timeout that rests on "one tick to commit, and one to answer". It would first have to win back the 10% above, for an estimated 3% to 5%.
- [An earlier run](tick.md) doubled the tick *and every deadline*, and saved 17%. That bounds what half as many ticks can give, and would end at 0.7.
- Leaving out nearly all haste that is not for a stop gives 4%, and makes groups slower.

So nothing was changed, and the budgets stay. Clock samples by the kernel's stamps are [still the next step](cold-ticks.md#not-built), for 1.5% here. They were not built.

## A profile-guided build

eb4687fe and 0.7.0 in their default release builds, and eb4687fe by `deploy/build-profiled`, trained on 20 s of `two-zones-equipment`. They took turns on that machine, with nothing else running. Every stop of every run braked and was confirmed in time, and no promise was broken.

| `peak-fifth` | cores | median over 0.7.0's | button to brake, median in ms |
|---|---|--:|---|
| 0.7.0 | 5.58, 5.49, 5.51 | 1 | 2.81, 2.81, 2.76 |
| default | 4.56, 4.89, 4.65 | 0.84 | 2.63, 2.75, 2.63 |
| with a profile | 4.04, 4.13, 3.86 | **0.73** | 2.54, 2.60, 2.46 |

The default build took 9 minutes, and the two for a profile 19, beside each other.

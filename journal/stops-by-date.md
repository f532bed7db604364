# A stop counts from its date

## The problem

[late-3](bugs/0.8.0/late-3.md), [late-4](bugs/0.8.0/late-4.md) and [oracle-7](bugs/0.8.0/oracle-7.md) have one shape. Something happens between a stop's date and its effect: a job travels, a member leaves, or one is born. The code judged by what was at hand when the stop arrived, and each earlier fix had added one more thing to have at hand.

The rule is now that **what a stop does depends on its date, and whatever stands in for a stop keeps that date.**

## Options

None of the rejected ones was built.

| Question | Options | Chosen |
|---|---|---|
| What fences a late stop's earlier messages? | Their numbers, carried by the stop. Or its date. | The date. Numbers are exact, but every trip would carry them over the radio. |
| When is that date compared? | Always with the clocks' present doubt. Or with the doubt when the later of the two arrived. | The second. The doubt grows by 2 ms a second, so the first would supersede a job that follows a stop by 7 s and waits an hour. |
| What does a sender keep of a button that is held down? | Every stop. The first and the latest. Or the latest, with how long they have lasted. | The last. Every stop is the backlog that [collapsed a host](bugs/0.8.0/late-1.md). The first and the latest were late-4. |
| Could the leader do without that span? | It could date a leaver's first stop at its leave. | No. If the first was delivered and only its receipt lost, that one has had its turn, and the second is still lost. |
| What settles such a stop? | Any answer that names its message. Or only one for as long a span. | The second. Its own message may be `NotAMember`, and another witness may have told of it with a shorter span. |

## Cost

| | 48287d8d | 6099ad2e |
|---|---|---|
| Instructions for a machine's stop (`bench/cost.py stop`) | 235,420, as last recorded | 236,766 |
| For a message of `peak` | 42,728, likewise | 42,787 |
| `two-zones-equipment`, 10 s simulated: stops not braked, and not confirmed, of 1,037 | 14, 0 | 14, 0 |
| `noisy-network`, simulated: of 192 | 3, 37 | 2, 38 |

The second build also has other changes of that hour. Each was run once.

## What is left

An outside test of these changes found [bollard-4](bugs/0.8.0/bollard-4.md), which they had caused, and four more cases of the kind. [bollard-5](bugs/0.8.0/bollard-5.md) and [6](bugs/0.8.0/bollard-6.md) are fixed, and [7](bugs/0.8.0/bollard-7.md) and [9](bugs/0.8.0/bollard-9.md) are open. So the rule holds once a leader has the stop for that machine, and not yet before.

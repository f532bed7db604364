# One estimator of delay, and what each adaptation is worth

## The problem

Timeouts grew by three separate measures: `lag` and `unease` from late ticks, and `hiccups` from late stops. Nothing showed which of these, or of a dozen other
adaptations, did any good, since the simulator charged nothing for work. On a saturated machine the peak was sending 12,000 repeats a second.

## What was built

`net/delay.rs` takes late ticks and late envelopes, and keeps a mean and a fading worst. Every allowance is read from those two. An envelope counts only as far as the last
from another node agrees, or one slow leader would make its followers patient with it. An estimator for each peer was not built: a spell is over before most peers have given a sample.

Most of the repeats were questions. A slow node starts its reports early, and asked for the outcome just as early, before the receipt could have come. It now asks only once the
answer is overdue by the present delay, or the peer has fallen silent.

## Each switched off alone

These are simulated with processor limits, for 2 to 5 s on one to three seeds, so small differences are noise. The tests are in `testing/drill/tests/tuning.rs` unless a module is named.

| mechanism | case | with | without | now |
|---|---|---|---|---|
| no question before the answer is overdue | spells of 5 to 10 ms; half the processor needed | 269 and 114 repeats | 1,128 and 1,108 | kept, tested |
| the worst hop | spells, in two terminals | 269 and 93 repeats | 353 and 273 | kept; only its unit test fails without it |
| envelopes as samples | spells; half the processor | 93 and 114 repeats | 105 and 178 | kept; likewise |
| the mean (`lag`) | loss on a starved core | no late report to a stalled sender | 75 | kept, with no test that fails |
| an early start on reports | the same | none | 47 | kept, with no test that fails |
| asking the leader alone under strain | the same | 37% on time | 28% | kept, with no test that fails |
| a short log where commits halt | 20% loss beside bulk | 2 of 210 stops late | 44, and 35 late reports | kept, tested |
| slices with parity | 15% loss | 7 of 1,999 control messages late | 641 | kept; `lossy::*` |
| a second copy where packets are lost | 5% loss | 3 of 1,213 late | 22 | kept, tested |
| refusing behind a shut window | a client floods 10 Mbit/s | 19% on time | none | kept, tested |
| the throttle | a flood of one node | 0.156 datagrams a message | 0.267 | kept. Two `overload::*` tests fail without it, `lag` and the early start together |
| refusing a jammed stream | a flood of 480,000 a second | 3.97 cores | 4.53 | kept, with no test that fails |
| the credit for resends | `heavy-payloads` on real processes | 209 datagrams overflowed | 11,389 | kept; the simulator shows no difference |
| the allowance for retries | eleven cases | | the same in ten; 192 repeats against 114 in one | deleted |
| `heat`, which slowed frequent takeovers | four starved cases | | the same in all | deleted |
| shedding what is nearly due after a refusal | seven cases of overload | | the same in all | deleted |
| `hiccups` | | | | replaced by the worst hop, and not measured alone |

Remembering the worst for 2 s instead of 0.64 s gained nothing.

## What is left

At 20% loss beside a flood, followers still take over about sixteen times a run, and one such run had one report 12 ms late.
A simulated host with far too few cores for its gateways loses every stop, whatever is repeated.

The limit after halts outlasted the loss by up to 4 s, and refused bulk on a healed network. It now ends with the last gap. Counting gaps alone gave 11 late reports on a starved core,
probably because parity hides the loss, so what parity saves counts too. At 15% loss, one of 40 runs then had a late report, against none of 40 before.

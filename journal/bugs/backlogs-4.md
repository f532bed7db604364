# backlogs-4: messages that waited for one key of a shared rule failed other stops

Status: fixed

An independent test of backlogs (a model) found it. With 20,000 messages waiting for one key, most stops to cranes that no rule
concerned failed (`testing/bugs/backlogs/held-by-shared-rule.py`).

Each claim was renewed every 40 ms. The keeper judged a key's whole queue for each new claim, and walked it for each that left.
After a stall it dropped the claims as silent, and they all came again as new.

Now a new claim is judged alone, unless time may have opened the gate for one ahead of it. A queue is judged 256 claims in a step,
and not at all while its pass is out. A shard repeats at most 64 claims for a key in a sweep, in turns, and as many that have had no answer.
The keeper forgets a claim when its leadership has been silent for 120 ms, or the claim itself for longer than its turn can take.
The script fails 0 of 2,400 stops, and so does its control.

The tests are in `crates/sim/tests/synchronizers/queues.rs`. Without the fix, four times the queue takes four times the traffic, and 2,000
messages do not run in their order. No test counts the claims that one step judges.

The cost: a keeper's new leader learns of a long queue at 64 claims every 5 ms at best, and later claims for that key may get ahead meanwhile.
Each sweep still looks once at every claim, renewals are bounded for each key and not for all keys together, and an `atomic` or `ordered` rule
still looks through its queue for a group.

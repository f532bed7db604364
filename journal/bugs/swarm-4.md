# swarm-4: under faults, 5 of 3,000 fresh seeds have a late report or a miss that nothing excuses

Status: open

Found by the swarm, in seeds 73100000 to 73103000 at d2fee8c, which were drawn once. No seed lost a turn, repeated one or had a false outcome.

- 73101049 and 73102258 have reports that are 219 ms and 1.3 s late.
- 73101213, 73101249 and 73101257 have accepted operations that are `Missed(TimeLost)`.

The first of those three has two blackouts. The checker excuses that reason only if the shard was dark within the message's life, so it may be too strict there. None was traced, and no fix was tried, for lack of time.

Test, expected to fail: `testing/bugs/run.py swarm-4`.

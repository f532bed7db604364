# core-5: one large ordered group deposes leader after leader, and other machines' stops fail

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** time
- **Takes:** An idle cluster, one ordered group of 4,096 cheap turns, and 150 stops a second to three machines outside it. No fault.
- **Seen:** Leaders change once or twice a second for as long as the group lives. One or two stops in a hundred fail. The group starts again each time. It took 8 to 23 s, or was not delivered in 25 s. Twice it was missed at its deadline of 25 or 30 s. An atomic group of that size takes 0.1 s, and an ordered one of 1,500 took 0.9 s. The host withheld up to a quarter of its time in these runs, so the script runs a second cluster beside the first as a yardstick.
- **Cause:** Read, and not profiled. Each turn of an ordered group leads to a review that looks at all of the shard's members (`hold`, crates/proto/src/leader/group/participant/holding.rs). A verdict resolves them all in one step (`follow`, following.rs). A stop that waits 4 ms for such a step causes a takeover. An ordered group cannot be joined by a new leader, so it gets a new round (`count`, coordinator/voting.rs). Undoing its turns and taking its members on are long steps too.
- **Same mistake elsewhere:** It is of the family of strain-9 and backlogs-5, but no list has it. Atomic groups of 4,096 beside other traffic also had takeovers with no fault, on a noisy host.
- **Likely fix:** Resolve and review members in slices. Or give ordered groups a lower limit.
- **Runs:** 3 of 3, with 38, 43 and 34 takeovers against the yardstick's 3, 4 and 6. Control: 0 of 1, with 11 against 13.

Test: `testing/bugs/run.py core-5` is expected to fail.

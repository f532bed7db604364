# What outside tests found while 0.9.0 was made

Every tester was a model that had written none of the code. Each find repeats on the real programs, and passes with its trigger left out. Each has a file in [bugs/0.8.0](bugs/0.8.0).

## In 0.8.0 (7da2bb0e)

| Test | Aimed at | Finds |
|---|---|---|
| hands | gateways, shared endpoints and the C interface | 7 |
| wrench | operators' commands beside power cuts | 7 |
| mill | the core under load and faults, with a checker of its own | 2 |

The mill judged 166 rounds with 78 million sends, 1,103 faults and 3,559 takeovers, and no hard check failed. Its checker noticed 16 of 16 planted faults. One of its finds came from reading, and the other from a round that never ended.

## In the fixes

| Test | Aimed at | Finds |
|---|---|---|
| latch | the table of stops, and carried stops | 7 |
| safe | restores, holds, keys and layouts' tickets | 7 |
| ledger | ids, topics, groups and `watch` | 8 |

So the testers have not run dry: each found about seven bugs in under an hour, in code that had just passed its own tests.

## What that taught

- **Fixes made about as many bugs as they had second cases.** Five of the ledger's eight were new, and 0.8.0 passed their scripts. Run each such script on the release too, since that tells the two apart.
- **An upgrade step can hide a bug.** [ledger-5](bugs/0.8.0/ledger-5.md) stood in the changelog as a change, and a test demanded it.
- **One fix was worse than its bug.** That of [vault-1](bugs/0.8.0/vault-1.md) let a trial overrule its original, and was undone.
- **Changed tests need a second reader.** [One](changed-tests-of-0.9.0.md) found eight that had become weaker.

## Leads that were only read

- Layouts' tickets travel beside versions. A change that retires witnesses, while one node never hears a ticket, might still allow a split.
- A read lease counts a replaced process's word. So a revoked key might go on reading at a node that hears only that one.
- An alarm that is no stop waits while its shared rule's keeper is parked.
- A group cannot see a gateway that died in the last 3 s, or another shard's hold of a shared endpoint.
- An edit of the rules that widens a trip raises no fence.
- An actor that forwards a button's resume ends every lock-out at its target.
- With paired buttons, the default stop after a crashed gateway's 12 s has no sender. Another button's resume then moves the machine until the cut-off stop arrives.
- After a takeover, a shard repeats only the stops that have no final report.

# records-6: after a restore from copies that were made node by node, a record has three holders under `at_most = 2`

Status: fixed

Found by the check of a record against the promises (`testing/bugs/records/soak.py --seed 2`) at d2fee8c, in 14 of 366 turns of one round of `skewed.py`. The rule is shared.

The checker counts holders from the actors' turns, those before the restore too. The keeper's copy may lack one of those, which the manual allows. If so, the interlock then admits one too many, and nobody is told. That is a guess: it showed too late to be traced or repeated.

The guess was right: a script showed it 3 times of 3 with the keeper's copy older, and as often with it newer. The first record was not traced. Fixed in 0.6.0 by [recounts](../recounts.md). Test: `restores::an_interlock_whose_owner_and_holder_disagree_is_closed_until_it_is_released` in `crates/sim/tests/synchronizers`.

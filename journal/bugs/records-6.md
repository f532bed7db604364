# records-6: after a restore from copies that were made node by node, a record has three holders under `at_most = 2`

Status: open, and not confirmed

Found by the check of a record against the promises (`testing/bugs/records/soak.py --seed 2`) at d2fee8c, in 14 of 366 turns of one round of `skewed.py`. The rule is shared.

The checker counts holders from the actors' turns, those before the restore too. The keeper's copy may lack one of those, which the manual allows. If so, the interlock then admits one too many, and nobody is told. That is a guess: it showed too late to be traced or repeated. It has no test of its own.

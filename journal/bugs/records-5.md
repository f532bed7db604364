# records-5: one record seemed to have two messages of one sender out of order

Status: fixed; by the record, it was an error of the checker

Found by the check of a record against the promises (`testing/bugs/records/soak.py --seed 2`) at d2fee8c, in 1 of 76,416 pairs of one round of `ledgers.py order`.

It was first listed as a bug. But the message that ran first has the earlier ticket (2694 against 2698), and its sending turn the earlier run number. The checker sorts sends by their turns' times, and the later turn's were known only to within 2 ms. `ledgers/load/check.py` now orders one part's sends by their turns' places in its chain.

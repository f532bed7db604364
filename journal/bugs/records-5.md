# records-5: one record has two messages of one sender out of order

Status: open, and not confirmed

Found by the check of a record against the promises (`testing/bugs/records/soak.py --seed 2`) at d2fee8c, in 1 of 76,416 pairs of one round. That round was `ledgers.py order`, with a tick of 2 ms and 49 faults, restores among them. One of the two was a safety message that an ordinary turn sent.

It showed too late to be traced or repeated, so the checker has not been ruled out. It has no test of its own.

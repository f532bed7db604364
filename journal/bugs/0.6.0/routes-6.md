# routes-6: a new leader overwrote the logged era with an older one

Status: fixed

Found by an outside test of the fixes for clients and links (a model). The script of [tally-2](tally-2.md) still failed after that bug's first fix, in any cluster that had committed a wide group before.

Its cause, fix, test and cost are in that file.

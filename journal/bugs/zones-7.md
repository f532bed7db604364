# zones-7: with one link down, a group held a member until it was back

Status: fixed

Found by an independent test (a model), with `testing/bugs/zones/one-link-holds-group-member.py`. It has the cause of [recovery-7](recovery-7.md), which gives the fix, its tests and its cost.

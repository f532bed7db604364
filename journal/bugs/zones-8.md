# zones-8: a retired member's gateway asked for default stops without end

Status: fixed

Found by an independent test (a model), with `testing/bugs/zones/retired-members-gateway-asks-for-ever.py`. It has the cause of [turns-10](turns-10.md), which gives the fix, its tests and its cost.

# page-2: a parked machine that is switched off makes brakes late on the live page

Status: fixed

An outside test (a model) found it in 0.8.0, in a browser. A stop of its zone gave a red "Brakes were late (1 of 9)". The nodes already raised no alert for it, but the page counts the history's records of commands itself.

It now drops those of a parked machine's own endpoints. Cost: a late brake leaves the page's count when its machine is parked within the minute. The history keeps it.

Test: as for [page-1](page-1.md).

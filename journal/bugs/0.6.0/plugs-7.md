# plugs-7: the last replica got no stop from a button that had started after a replacement

Status: fixed

Found by an outside test of the clients (a model). It has the cause, the fix and the tests of [history-2](history-2.md).

Cost: none beyond that one's.

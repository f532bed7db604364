# plans-7: a zone whose stop handlers are all slightly slow takes a fifth longer

Status: open

Found by an outside test of the fixes for scheduling (a model), on a noisy machine. With 68 handlers of 0.16 ms a zone took about 20 ms, where it had taken 16. Of 8,160 messages 90 missed, where 7 had.

Cause, by reading: since [waiters-6](waiters-6.md) each slow stop has a job to itself.

No fix was tried, and it was not measured again after [plans-1](plans-1.md). It has no test.

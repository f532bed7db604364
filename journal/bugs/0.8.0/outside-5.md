# outside-5: every `send` drops 2 MiB of its code from the cache, so its stop waits for the disk and is called on time

Status: fixed

An outside test (a model) found it in 0.8.0. On a file system with no large folios, every `send` read 2 MiB of its code from the disk. With a disk that stalled for 3 s, its machine braked after 3.1 s, and the stop was called on time.

**Cause.** Each process dropped a page of its code from the cache, to learn whether it could have huge ones.

**Fix.** Of the standard commands, only `node` and `up` do that.

**Cost.** On a host with no node, a client's code stays in the pages that the cache has.

**Test.** `testing/bugs/run.py outside-5`.

# mill-2: with 5 ms of jitter, a returning node copies at 0.4 MB a second, and its shards have two replicas meanwhile

Status: fixed

An outside test (a model) found it in 0.8.0. Packets between nodes took 0.5 to 6.5 ms. An empty node then needed 18 to 19 s to copy 7.5 MB, and 0.6 s with a steady 3.5 ms.

**Cause.** The download's pacer took jitter for its own queue, and kept its window at 4,480 bytes.

**Fix.** It measures how far round trips stray from their mean, and takes twice that off the queueing. Only the smallest window can raise that figure, since a queue of its own would feed it. The links' gauge was no use here: it sees no jitter while packets keep their order.

**Test.** `testing/bugs/run.py mill-2`.

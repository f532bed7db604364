# mill-2: with 5 ms of jitter, a returning node copies at 0.4 MB a second, and its shards have two replicas meanwhile

Status: open

An outside test (a model) found it in 0.8.0. Packets between nodes took 0.5 to 6.5 ms. An empty node then needed 18 to 19 s to copy 7.5 MB, and 0.6 s with a steady 3.5 ms.

**Cause.** The download's pacer took jitter for its own queue, and kept its window at 4,480 bytes.

**A fix that fails.** It measures how far round trips stray from their mean, and takes twice that off the queueing. Only the smallest window can raise that figure, since a queue of its own would feed it. The links' gauge was no use here: it sees no jitter while packets keep their order.

**Since then.** The script took 14 to 17 s in five of six runs on b8a3933f, and 0.9 s in the other. It took 12 and 15 s on 48287d8d. Packet counts show the smallest window throughout.

A model of the pacer alone takes 6 s, and suggests two causes. A chunk of several datagrams takes the worst of their delays, which counts as queueing. And above the smallest window the figure for jitter can only fall. With that figure frozen there, the model takes 4 s. Neither was tried in the code.

**Test,** expected to fail: `testing/bugs/run.py mill-2`.

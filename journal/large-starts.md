# Starting a thousand nodes

## The problem

[storms-1](bugs/0.6.0/storms-1.md): many nodes on one host may never become ready. The aim was 1,000 nodes on 32 cores in 60 s, and then `thousand` at a twentieth of its rate with 99.9% of its stops.

## Method

`thousand` as 1,000 node processes and 100 clients, on a quiet virtual machine with 32 cores and 128 GB, with the data on a tmpfs. The builds are of the `checks` profile, and each row is one run. A temporary counter sorted arriving envelopes by their first frame. The kernel's counts gave the datagrams sent, and those dropped at full sockets.

| build | ready | thousands of datagrams a second: sent | dropped |
|---|---|---|---|
| before | not in 80 s | 1,300 | 950 |
| with lots for proposers, and fewer clock samples | not in 100 s | 550 to 850 | 290 to 390 |
| and patience with informants | not in 110 s | 430 to 830 | 240 to 390 |

## The causes

1. **Most nodes had not started.** They had bound their sockets, and then waited in the kernel's `lru_add_drain_all`. A node asked for 13 huge pages with one `MADV_COLLAPSE` each, and every such call waits until each core has run a worker of the kernel. The nodes that were up kept all cores busy, partly at real-time priority, by calling those that were not. At 120 nodes on four cores, 113 and then 88 were in that wait, and the copies took 18% of the processor time of a short drill. A node now asks for each huge page before it first uses it.
2. **Every node proposed the first layout within 4.8 s,** and a proposer calls all others. Beyond 16 nodes, four have fixed turns and the rest draw lots, which lie 300 ms apart on average in any cluster. A fixed turn for each would wait 30 s behind 100 dead nodes.
3. **A roll call was repeated with each probe,** 25 times a second, and at a first start every shard asks the same nine informants. A question to one now waits for its answer, or for 2 ms for each node beyond 64. So do briefings and calls, and a first start's probes wait a quarter of that.
4. **Clients called each slow node anew** after one missed sample, and pinged each four times a second. A client of over 256 nodes now waits up to 0.9 s, and no process sends more than 250 pings a second.
5. **The drill stopped listening.** Once asking its processes took longer than its tick, it never read their answers, and asked all again. It now reads what has come, and asks nobody who has yet to answer.

Clusters of up to 16 nodes send what they did before, and those of up to 64 differ only in the lots.

## Wrong guesses

- That the dropped datagrams were the informants'. Divided by nine, they matched the rate of probes exactly. Pacing the roll calls changed nothing in that figure, and only the threads' states showed the cause.
- The note of the bug named four loops of the protocol, and none of them was the largest cause.

## Not taken

Questions in the old session before a new handshake, from 60e17934. The simulator's links would first have to answer as real ones do, and sessions were under a tenth of the envelopes.

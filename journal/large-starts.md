# Starting a thousand nodes

## The problem

[storms-1](bugs/0.6.0/storms-1.md): many nodes on one host may never become ready. The aim was 1,000 nodes on 32 cores in 60 s, and then `thousand` at a twentieth of its rate with 99.9% of its stops.

## Method

`thousand` as 1,000 node processes and 100 clients, on a quiet virtual machine with 32 cores and 128 GB, with the data on a tmpfs. The builds are of the `checks` profile, and each row is one run. A temporary counter sorted arriving envelopes by their first frame. The kernel's counts gave the datagrams sent, and those dropped at full sockets.

| each row adds to those above | nodes and clients that were not ready | thousands of datagrams a second: sent | dropped |
|---|---|---|---|
| before | not known, after 80 s | 1,300 | 950 |
| lots for proposers, and fewer clock samples | not known, after 100 s | 550 to 850 | 290 to 390 |
| patience with informants | not known, after 110 s | 430 to 830 | 240 to 390 |
| no collapse of huge pages; a drill that listens | about 650, but the counter's own file held nodes up | 45 to 350 | 2 to 15 |
| no watchdog for idle nodes; later doubts | about 840 | 1,200 | 880 |
| a watcher that sleeps; a slower first layout | about 680 | 750 | 200 |
| no lease for a head; fewer hails, searches and pings | **133 after about 26 s, and then about 220** | 290 to 640 | 0 to 24 |

**The aim is missed.** In the last run the start was nearly done in half a minute, and later no client lagged. But all 32 cores stayed full, and a fifth of the nodes had some shard without a leader, so all were never ready at once. It was ended at 77 s, with 121 of the 128 GB in use. The run before it probably ran the machine out of memory. So no stop was measured.

What stands in the way:

- **Processor time.** 200 nodes were ready in 3.3 s, and at a twentieth of the rate had all 49 stops on time. But they took 8.1 cores, so 1,000 would take 40. Why leaders kept changing with no load was not traced. A node whose ticks are late does not rest, which probably keeps the host full.
- **Memory.** A node takes about 100 MB with its files on a tmpfs, and more as it runs.

## The causes

1. **Most nodes had not started.** They had bound their sockets, and then waited in the kernel's `lru_add_drain_all`. A node asked for some 20 huge pages with one `MADV_COLLAPSE` each, and every such call waits until each core has run a worker of the kernel. The nodes that were up kept all cores busy, partly at real-time priority, by calling those that were not. At 120 nodes on four cores, 113 and then 88 were in that wait, and the copies took 18% of the processor time of a short drill. A node now asks for each huge page before it first uses it. That left 12 of its 36 MB in small pages, so up to 256 nodes it still collapses the rest, with one call for each stretch.
2. **Every node proposed the first layout within 4.8 s,** and a proposer calls all others. Beyond 16 nodes, four have fixed turns and the rest draw lots, which lie 300 ms apart on average in any cluster. A fixed turn for each would wait 30 s behind 100 dead nodes.
3. **A roll call was repeated with each probe,** 25 times a second, and at a first start every shard asks the same nine informants. A question to one now waits for its answer, or for 2 ms for each node beyond 64. So do briefings and calls, and a first start's probes wait a quarter of that.
4. **Clients called each slow node anew** after one missed sample, and pinged each four times a second. A client of over 256 nodes now waits up to 0.9 s, and no process sends more than 250 pings a second.
5. **The drill stopped listening.** Once asking its processes took longer than its tick, it never read their answers, and asked all again. It now reads what has come, and asks nobody who has yet to answer.
6. **The watchers took 25 cores.** While a datagram of an unknown session lay unread, a node's watcher looked again each millisecond, at real-time priority. That starved the threads that would have read it. It now sleeps for a quarter of the time that the datagram has lain there, and the I/O thread can wake it. The watchdog also leaves an idle node on a full host alone, though that gained nothing by itself.
7. **A client's fetch of the layout's head made its node ask for a read lease,** and if the lenders were slow, ask every node. This was read from the code, after calls and the layout's words had each grown to 200,000 a second. Beyond 64 nodes a head brings no lease.
8. **Searches and hails.** Each node asked its zone for each shard four times a second, and each slow follower was hailed ten times a second. Each made about 170,000 frames a second. Both now wait longer in a large cluster.

Clusters of up to 16 nodes send what they did before, and those of up to 64 differ only in the lots. Cause 1 has no test, since only a kernel with many busy cores shows it. Cause 5 has one in the drill's `fleet.rs`, 6 in `boost.rs`, 7 in the simulator's `leases.rs`, and the rest in `large_clusters.rs`. [What came next](saturated-hosts.md).

## Wrong guesses

- That the dropped datagrams were the informants'. Divided by nine, they matched the rate of probes exactly. Pacing the roll calls changed nothing in that figure, and only the threads' states showed the cause.
- That the watchers' time went on the watchdog. It was their look at the socket.
- The note of the bug named four loops of the protocol, and none of them was the largest cause.

## Not taken

Questions in the old session before a new handshake, from 60e17934. The simulator's links would first have to answer as real ones do. A node of over 256 that queues for a core doubts others later instead.

Not measured: a restart of a large cluster, in which every node greets every other, and many readers at once, whose nodes may all ask for leases.

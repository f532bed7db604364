# Which hosts are silent

The kernel holds datagrams for a dead neighbour for seconds, and charges them to the socket that all peers share. The
[first fix](bugs/reports-11.md) held back any host that had left a datagram unanswered for 500 ms, once the socket was a
quarter full. But a node's answer to a gateway's round gets no answer, so each healthy gateway was silent for half of
every second. With forty dead machines, a trip that a radio lost was not repeated until the gateway next spoke: 15 to 28
of 160 brakes came 100 to 550 ms late.

| Option | |
|---|---|
| The protocol marks what wants an answer | Exact, but a flag through every sender, envelope and burst, and each mistake is this bug again. |
| A second socket for doubtful hosts | A healthy host that is taken for doubtful then queues behind the dead ones. |
| Ask the kernel's neighbour table | A system call or a netlink thread on the stop's path. |
| Silent only after 3.5 s without a word | An idle peer node is that too, after one datagram that needed no answer. And nothing guards the first seconds. |
| **Count only sends that are no answers, and several of them; spare a host that spoke lately** | Chosen. The others were not built. |

Sends within 100 ms of hearing a host are not counted, however many gateways it runs. The 500 ms begin at the fourth
further one. A host that is silent by that test, but was heard in the last 3.5 s, is probably in a fade, and gets
everything until the socket is three quarters full.

With the same forty machines, 0 of 160 brakes were late and the slowest took 12 ms, as with none dead. The cost is room:
the fullest socket held 47% of its 8 MiB, against 29%. I put that down to the 3.5 s, and did not measure it apart.
With 150 dead it reached the three quarters, and again 0 of 160 were late; the slowest took 29 ms.

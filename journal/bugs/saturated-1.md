# saturated-1: a stop that begins inside a node waits 100 ms behind a hung handler

Status: open

Read from the code, and not reproduced. On a [saturated host](../saturated-hosts.md) the standby looks at an ordinary job only every 100 ms, unless a datagram comes on the safety socket. A safety timer or a demand's alarm sends none. So it waits that long behind a handler that hangs on the I/O thread, where elsewhere it waits up to 12 ms. It takes a full host with over 64 nodes, whose ticks are already milliseconds late.

The fix is for `Engine::drive` to arm the quick timer while such a timer or alarm is due within 100 ms. The node cannot say that yet.

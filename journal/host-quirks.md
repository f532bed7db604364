# Hosts that are set up otherwise

Each of these came from a public bug report against a similar system, and was then tried on 0.5.0.

## A limit on threads that others share

`ulimit -u` counts all of a user's threads, and a node took it for its own. With 220 of 300 held by another program,
handlers that blocked ended all three nodes, since a thread that could not start was fatal.

Measuring alone is not enough: other processes can be hidden, and can grow between two looks. Surviving alone is not
either, since blocked handlers would hold every thread that there is. So a node does both. It takes what others hold off
the limit each second, and reads all of `/proc` for that only if the host's count of threads leaves under 4,096. A job
that gets no thread waits for one. An I/O thread that gets no standby runs only stops itself: if one of those hangs, the
node is lost and others take over, which is better than running none. The store's long chores then run in line.

Not chosen: spare threads that are parked at the start and let go at the first refusal. The blocked handlers that are
already queued would take their places.

## A hidden boot id

Under systemd's `ProcSubset=pid` a node went without its boot's id in silence, and a planned stop of all nodes then lost
waiting messages as `time_lost`. It now refuses to start, and says what to change.

| Option | Why not |
|---|---|
| A warning | The promise would still be broken, on the day of the first full stop. |
| The wall clock less the time since boot | Wall clocks may do anything. A board with no battery boots at the same time again. |
| The id of the kernel's own tmpfs, through a memfd | From memory, it is drawn early in the boot, perhaps before there is entropy. Two boots with one id would run a message late. |

The same setting hides `/proc/meminfo` and `/proc/stat`, without which the guard on memory and the measure of idle cores do not work.

## Memory

A handler that read a mapped file of 1.5 GB under `ulimit -d` was failed for greed, in a node with 30 MB of its own. Only
anonymous pages now count as taken. The cost is that shared mappings which a handler fills are not seen: the kernel counts
those with a tmpfs file that is only read, and failing a sound turn is the worse mistake.

A control group's room was its limit less its anonymous memory. It is now the limit less all that the kernel cannot drop.
That was found by reading, and is tested only on made-up files.

## Huge pages

mimalloc's `no_thp` only leaves out its own request, so the kernel's setting `always` gave huge pages anyway. The plain
`PR_SET_THP_DISABLE` would also end those that the runtime asks for, for its code and its warm heap. Linux 6.18 has a form
that spares those, and it is used. On an older kernel the plain form is used, and only under `always`. The test reads the
process's flag; no host with `always` was tried.

## A container that restarts behind published ports

If the engine leaves the host's tracked connections alone, peers keep the translation to the old inner address alive for
ever. Answering a node where it calls from would mend that, but the link relies on only the holder of the configured ports
completing a handshake: that is what keeps two runs of a node apart. Resting until the translations expire takes two minutes
of every outage. So the node stays out, its peers report `node_misrouted` with the remedy, and the manual says how to avoid it.

## The rest

- **A key with an ACL,** as from `LoadCredential=`, shows its mask in the group's bits. The ACL is now read, and may let in
  only the owner and the process's user.
- **Ports 7400 and 7401** are those of DDS. Its other domains go on upwards in steps of 250, so 17400 is no better. The
  default is 7100, which leaves room for a hundred nodes on one machine.
- **`await client.close()`** waited on the loop's thread to be heard leaving, and three of them made another machine of the
  program brake 1.6 s late. A native thread now waits. `asyncio.to_thread` has a small pool, so a leave could queue, and be
  cancelled before it began. By reading, no other call of the asyncio form waits for the network on that thread. Encoding a
  message does run there.
- **Python without `/proc`** cannot ask whether it is a forked worker, and now assumes so. That only adds a flush to `os._exit`.

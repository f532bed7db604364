# How a gateway ends

A gateway that crashes costs its machine a resume, and one that leaves does not. A crash that passes for a leave lets a machine drive on under a driver that has failed. A leave that passes for a crash stops a machine for nothing.

## The decision

**Only `leave()` ends a gateway in good order, and it is final.** In C that call is `tidegate_detach`. Every other end is a crash: a drop, a close, any exit status, attaching again, and being displaced.

A crash sends nothing. The client forgets the attachment (`Endpoints::abandon`), so the shard sees what it sees of a killed process: the gateway falls silent, and its successor owes a default stop. Nothing has to be detected or delivered for the safe result. Only if the same client attaches again does it say that its earlier attachment ended with a trip open.

A request to attach that the program has heard nothing of is still given up at no cost. Nor is it a crash when the client itself ends an attachment because its shard has lost turns: that shard holds its machines for an operator anyway.

## How it came to that

| Release | Rule | What outside tests (models) found |
|---|---|---|
| 0.6.0 | Every drop and disconnect leaves. | Five rounds of crashes that passed for good order: [routes-1](bugs/0.6.0/routes-1.md), [callers-1](bugs/0.6.0/callers-1.md), [latches-3](bugs/0.6.0/latches-3.md), [halts-1](bugs/0.6.0/halts-1.md), [2](bugs/0.6.0/halts-2.md) and [5](bugs/0.6.0/halts-5.md), and [endings-4](bugs/0.6.0/endings-4.md). Each fix looked harder for a failure: in the dropper's bytecode, in whether a generator had called last, in what the process did later. |
| 0.7.0 | `leave()`, a close, or an exit with 0, 130 or 143 leaves, unless a hook has recorded a failure. A failure that shows later takes the leave back over a new connection. | Three orderly programs that called `leave()` still cost a resume ([endings-5](bugs/0.6.0/endings-5.md)), and one that swallowed its error and closed was let off. Each showed in 2 of 2 runs. |

0.7.0 had a panic hook, an `on_exit` handler that only glibc has, and in Python both exception hooks, each task's future, and private names of three kinds of pool. By their titles 15 bugs were in that code. It could not be made right: a handled error and a hidden one are both a caught exception and then a close, so each guess mended one and broke the other.

0.7.0 had rejected this rule, because a main thread that outlives its driver closes in good order. That argument was against a *close* as the word. A call that has no other use is not made in passing.

## The options that lost

| Option | Why not |
|---|---|
| A close leaves too. | `with` and `finally` close after an error. |
| A dropped gateway stays attached, as in 0.7.0. | That served only to wait for the exit status. Its commands expired untaken. |
| A crash tells the shard at once. | `status` would call the gateway `absent`, which is amber, where a killed one is `silent`, which is red. A close would also wait a second for a cluster that is out of reach. |
| `leave()` waits until it is heard. | In an outage it would block an event loop, and its other gateways, for a second. |
| `leave()` only queues its word. | An exit right after it would race the I/O thread, with no exit handler left to wait. So it waits for that thread's next cycle. |
| A new `tidegate_leave` in C. | `tidegate_detach` was an explicit leave already, and programs that call it keep working. |

## `watch`

The program that reads its output is the real gateway, so `watch` must be no sounder than that ([relays-1](bugs/0.7.0/relays-1.md)).

- It polls the output all the time, and exits with 1 when the reader goes. A closed TCP peer shows only as `POLLRDHUP`. That flag is asked for on TCP alone: a Unix socket whose receiving side is shut down, as systemd's journal has it, reports it from the start.
- It prints a trip, a "go safe" or a safety command under the client's lock, before the I/O thread can tell a replica that it was taken. If the write fails, the attachment is abandoned under the same lock. A take in two steps would do the same, but needs a new state in the gate, which the model check covers.
- It asks for a signal only while the output has room, so such a write rarely waits. One of over 4 KiB can. The client then falls silent, which is true enough.

## Limits and costs

- The program is believed. One that calls `leave()` from `finally` has left.
- A program that only closed or exited must add one call, or each of its restarts costs a resume.
- A leave that is lost, when the process exits before it can be repeated, costs a resume.
- A line that lies unread in a pipe with room counts as taken.
- The drill's gateways are only ever killed or paused, so they never leave.

# The first stop of a new client

## The problem

A new client waited for each further node for half a second, since it cannot tell a dead node from a slow one. `send` cut that short for a stop, but only once it had two replicas of everyone who may join the set. So a dead zone that held no member kept a stop of 20 ms for 510 ms. The deadline began after the wait, and the command reported success ([slow-button](bugs/slow-button.md)).

## Whom to wait for

| Option | Verdict |
|---|---|
| Send at once, and let the stream repeat | The handshakes then use up the deadline. On a large site the last shards would miss a stop that they take today. |
| Wait for the set's members, and briefly once some can be reached | Chosen for `send`, also for a stop on the first line of its input. |
| A call in each library that connects for one stop | Every existing button would keep its half second. |
| A shorter wait for any silent node | Chosen for Rust, Python and C: 50 ms, or three times what the first node took. A slow link or host slows the first node too. Operators' commands keep the half second, since they act on what every node says. |

Our first version still failed. A client learns a set's members by a lazy call that waits for a tick at both ends, and no answer had come after 10 ms. The stop left in time, but it went to all who may join, and three of those were `Unconfirmed`. Now a client asks one keeper as soon as it has a session with it, and the keeper commits its answer at once. That costs one prompt commit for each new client and set.

## The deadline

| Option | Verdict |
|---|---|
| Date the stop back to the command's start | If connecting takes longer than the deadline, the stop expires. A trip still brakes, but any other stop would set no latch. |
| Give it its whole deadline, and report it as late | Chosen. The command fails, with `late_ms`, if the last turn may have ended after the deadline as counted from the request. |

The count begins once the command has read its files. A library call needs none of this, since its deadline always ran from the call.

## Result

With the other zone dead, the fastest of five stops from the command line reached the crane after 5 ms, where it had taken 510 ms. With every node up it took 6 ms. On cores that other work kept full, the two took 33 and 13 ms.

# admitted-16: `watch` had a stop called braked that lay unread in its pipe

Status: fixed

The manual warned of it, and an outside test showed it in 4 of 4 runs. Four seconds later `status` still said `heard` and `braked`.

**Cause.** `watch` confirmed a stop once it had printed the line, and a pipe takes lines until it is full.

**Fix.** `watch` takes a signal, prints it, waits until the output is empty, and only then lets its client tell the replicas. Meanwhile the client goes on calling, and says that the gateway is hung if that lasts. The line is no longer printed under the client's lock, where a long one could block. Over TCP an empty output means only that the reader's host has the line.

**Cost.** A program must read the output while `watch` runs, and not only after its end. Each line that must be confirmed costs a sleep of at least 50 µs unless it is read at once. At first every line did, which was [ledger-3](ledger-3.md).

**Test.** `nor_one_that_lies_unread` in `crates/tidegate/tests/commands/relaying.rs`.

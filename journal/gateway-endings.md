# How a gateway ends

A gateway that crashes costs its machine a resume, and one that leaves does not. In 0.6.0 every drop and every disconnect left. Four rounds of outside tests (models) then found crashes that passed for good order, so that the machine drove on: [routes-1](bugs/0.6.0/routes-1.md), [callers-1](bugs/0.6.0/callers-1.md), [latches-3](bugs/0.6.0/latches-3.md), and [halts-1](bugs/0.6.0/halts-1.md), [2](bugs/0.6.0/halts-2.md) and [5](bugs/0.6.0/halts-5.md).

Each fix had looked harder at the moment of the drop: the exception in flight, the dropper's module and bytecode, whether a generator had called last. That cannot work. A reader that is told to finish does exactly the same whether its driver has died or not. The failure is a fact, but one that shows elsewhere, and often later.

## The decision

**A failure is final, and a leave is not until the process has ended well.** A drop or a close leaves at once. A failure that is recorded at any time marks the attachment if it still stands, and otherwise takes the leave back (`client/crashes.rs`). So the order of a program's clean-up no longer matters.

| What is recorded | Where |
|---|---|
| The exit status | `on_exit`, for Rust and Python, and `os._exit` |
| A panic on any thread since the attach | a panic hook, which runs before anything unwinds |
| The death of the main thread, any other, or a process pool's job | the standard library's hooks, and its pools' wrappers of exceptions |
| The death of a task or thread pool's job that attached or was handed a signal | its future |
| An exception at the drop or the close | there |

Taking a leave back needs nothing new on the wire. A shard already takes "I leave with a trip open" from any client with the grant while the endpoint is vacant. The process makes one new connection for each cluster and key to say so, since the old one may have ended.

C is left out. Only an explicit call leaves there, and a library that can be unloaded must leave no exit handler behind.

## The options that lost

| Option | Why not |
|---|---|
| Only a new `leave()`, or only `close()`, leaves. | The manual of 0.6.0 says that a drop does. And programs would call it from `finally`. |
| Stay attached until the exit status is known. | A program that gives its endpoint up and runs on would cost its successor a resume. |
| An end with a signal in hand is a crash. | `break` in the manual's loop is such an end, and a reader beside a dead driver has none in hand. |
| Any exception in any future is a failure. | Programs handle those all the time, such as timeouts. |
| Watch frames unwind. | `sys.monitoring` needs Python 3.12, and `settrace` displaces debuggers. |
| For Rust, the exit status alone, or the panic hook alone. | The first misses a main thread that outlives its driver, and the second an error from `main`. |
| Also stop a successor that has attached since. | A tool that handed over hours ago would stop a working machine by failing. |

## What went, and what stays

Gone: connections that were closed but stayed attached, the marks for a waiting and a relayed endpoint, the tests for a calling generator, a pool's frame, a worker's end and an exit handler, the list of exceptions that were no failures, and every way to undo a failure. The Python half is shorter. The whole is longer, by the new Rust file, which also gives Rust the exit status.

One inference stays, and it can only add a stop. If a cancellation, a generator's close or the end of an `except` block ended a gateway, and the process attaches again with a new client, that counts as a crash. Without it, a retry loop that catches everything would have lost a resume that it costs today.

## Limits and costs

- An exception that the program catches where none of the above sees it is no crash, if it then exits with 0 or attaches again with the same client. Three such retry loops of the outside probe cost no resume, as before. The new attachment begins with "go safe". Some other such endings did cost a resume before: [endings-4](bugs/0.6.0/endings-4.md).
- A leave stands if a successor attaches before the failure shows, if the process is killed in between, or if its shard does not answer for five seconds. Up to that moment it cannot be told from a hand-over.
- A panic or a thread's death that had nothing to do with the gateway costs a resume when it ends. That holds within one test binary too. So does a failure of the process long after its leave, if the endpoint is vacant then, and `sys.exit(1)` on Ctrl-C.
- A failing process that has left takes up to about six seconds longer to exit without a cluster.
- The pools' wrappers are private names of the standard library. The tests cover each.
- `aio`'s `next` and `close` are now plain functions that return a coroutine, so that they see their caller.

## What went wrong on the way

The coroutine of `next` first kept its calling task in a variable. A cancelled task keeps that frame, so the cycle kept the endpoint from being dropped. `test_a_program_that_drops_its_endpoint_leaves_while_it_runs_on[cancelled_reader]` showed it.

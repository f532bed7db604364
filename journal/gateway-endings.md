# How a gateway ends

A gateway that crashes costs its machine a resume, and one that leaves does not. In 0.6.0 every drop and every disconnect left. Five rounds of outside tests (models) then found crashes that passed for good order, so that the machine drove on: [routes-1](bugs/0.6.0/routes-1.md), [callers-1](bugs/0.6.0/callers-1.md), [latches-3](bugs/0.6.0/latches-3.md), [halts-1](bugs/0.6.0/halts-1.md), [2](bugs/0.6.0/halts-2.md) and [5](bugs/0.6.0/halts-5.md), and [endings-4](bugs/0.6.0/endings-4.md).

Each fix had let a drop leave, and looked harder for a failure: in the dropper's bytecode, in whether a generator had called last, in what the process did later. That cannot work. A failing program drops exactly what a sound one does, and an error that it catches shows nowhere.

## The decision

**A gateway leaves only when its program says so.** The words are `leave()`, closing the client, and exiting with success. A drop says nothing: the gateway stays attached, as one that was killed does, so the shard stops the machine for any successor. Nothing has to be detected or delivered for that. Attaching again in the same process marks the earlier gateway as crashed (`client/crashes.rs`, `client/attachment.rs`).

A close during a cancellation or a generator's close says nothing either, since other code causes those. The client is closed to the program, and its gateways stay until the exit. So Ctrl-C costs an asyncio gateway no resume.

**A recorded failure overrules the word,** because programs close from `finally`, and exit with 0 beside a dead thread. These can only add a stop:

| What is recorded | Where |
|---|---|
| The exit status | `on_exit`, for Rust and Python, and `os._exit` |
| A panic on any thread since the attach | a panic hook, which runs before anything unwinds |
| The death of the main thread, any other, or a process pool's job | the standard library's hooks, and its pools' wrappers of exceptions |
| The death of a task or thread pool's job that attached or was handed a signal | its future |
| An exception at the drop or the close | there |

One that comes after the leave takes it back. A shard takes "I leave with a trip open" from any client with the grant while the endpoint is vacant, so the process makes one new connection for each cluster and key to say so.

In C only an explicit call leaves. A library that can be unloaded must leave no exit handler behind.

## The options that lost

| Option | Why not |
|---|---|
| A drop leaves, and a failure takes that back. | It was the rule before, and missed every caught error. |
| A drop is a crash at once. | The manual's loop drops its `Endpoint` before its `with` ends. |
| An exit with 0 is no word. | The Rust examples of 0.6.0 end so, and so does [users-3](bugs/0.6.0/users-3.md). |
| The word alone decides, with no record of failures. | A main thread that outlives its driver closes in good order. |
| An end with a signal in hand is a crash. | `break` in the manual's loop is such an end, and a reader beside a dead driver has none in hand. |
| Any exception in any future is a failure. | Programs handle those all the time, such as timeouts. |
| Watch frames unwind. | `sys.monitoring` needs Python 3.12, and `settrace` displaces debuggers. |
| Also stop a successor that has attached since. | A tool that handed over hours ago would stop a working machine by failing. |

## Limits and costs

- The program is believed. One that catches its error where nothing above sees it, and then closes or exits with 0, has left.
- A program that gave its endpoint up by a drop, as the manual of 0.6.0 allowed, must now call `leave()` if it runs on. Else its successor costs a resume.
- A dropped gateway keeps its connection until the process closes it, attaches to that endpoint again, or ends. Its commands expire untaken, and `status` can call it hung.
- Only glibc tells the exit status. Elsewhere an exit is no word and takes no leave back. No such build has been tried.
- A leave stands if a successor attaches before a failure shows, if the process is killed in between, or if its shard does not answer for five seconds.
- A panic or a thread's death that had nothing to do with the gateway costs a resume. That holds within one test binary too. So does a failure of the process long after its leave, if the endpoint is vacant then.
- A failing process that has left takes up to about six seconds longer to exit without a cluster.
- The pools' wrappers are private names of the standard library. The tests cover each.

## What went wrong on the way

The coroutine of `next` first kept its calling task in a variable. A cancelled task keeps that frame, so the cycle kept the endpoint from being dropped.

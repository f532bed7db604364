# One owner for each piece of state

## The problem

`Leading` was a struct of borrows with 217 methods in 24 files. Each could change the leader's 37 fields, the shard's
state, its replica and all of the node. Logging a change called the event handler, which could log. So no file could
be read alone, and the protocol had five assertions. Every other planned change needed that object.

## What was chosen

Components with private fields, and one router that calls them. [The architecture](../docs/internals/architecture.md#who-owns-what)
lists them. Three shapes were considered for how a component reaches the rest:

| Shape | Used for | Why not everywhere |
|---|---|---|
| A read-only view in, actions out | `Failover`, the groups | Rules and owed work read what they have just logged. Each such place would be two calls and an action. |
| A `Context` with the log and the network, and other components by name | the rest of the leader | It was chosen. A signature shows all that a function can touch. |
| One context that holds every component | nothing | It is `Leading` again. |

The second makes long signatures: an alarm's turn needs the schedule, the costs, the rules and the outbound streams.
That is the true coupling, which was hidden before. Calls only go down, from the executor through owed work and rules
to the schedule and the log. Where one went up, it now returns a value, such as `Failed` or `Passage`.

The router is about 2,000 lines, and is not only a list of calls. Whether an item may start depends on seven
components, so that decision is there (`route/dispatch.rs`). It can change them only through their methods. Its event
handlers may log and route again, but no component is re-entered.

`Host` remains as the name for what a node's shards share. A leader is lent `Services`, which cannot reach the disk. A
shard cannot change the program, the rules or the permits, since only the node holds the `Owner`. A struct of borrows
for shards too would have to be built for each of them in every step, and privacy costs nothing.

## How we knew that nothing changed

`SIM_DIGESTS=FILE` makes each simulated world write a hash of all its packets and their times. The contract tests, the
random rules and the drill's simulated tests make about 2,800 worlds.

| Change | Worlds | Differ |
|---|---|---|
| Failover, permits | 2,769 | 178, all of them the drill's; see below |
| Rules, owed work, sets, gateways, traces, backlog | 2,776 | 0 |
| Executor, the router, imports, the host | 2,905 | 0 |

The renames came before that tool, and rest on the compiler and the tests.

The 178 looked like a fault of the new failover, and the first guess was that it now applied entries earlier. But one
binary gave other digests in each run. The terminal's actors kept the process's number in their state, so packets
differed by process while reports did not. That is fixed, and the later rows include the drill.

## What it costs

`bench/cost.py plain`, for one message, before and after the executor, the router and the moves between modules:

| Build | Instructions before | After | Lines of code fetched before | After |
|---|---|---|---|---|
| release | 17,201 | 17,122 | 94 | 57 |
| without LTO, in 16 units | 21,758 | 22,115 | 285 | 299 |

The release row includes a table of actors that needs no hashing, which saves about 100. So the structure itself is
about free there, and costs 1.6% where calls across modules are not inlined. The earlier steps were not counted.

## What went wrong on the way

- **Events that wait can change a decision.** An alarm that was refused as it left came back by an event, which set
  its back-off. With the event queued, the alarm would have been scheduled first, and tried again at once. So the router
  schedules it after routing. For the same reason it fails a batch's turns actor by actor, since one failure can end the
  round of a later actor's group.
- **Inlining by script dropped a pair of brackets**, and turned "has no room" into something else. Reading the result
  found it.
- **Renaming by word renamed too much**: a type parameter, an enum's variant and a closure. They were put back.

## Names

`Seats` stays. "Seat" meant three things, and two were renamed. "Members" would have been a third meaning, beside those
of groups and sets. `sim` stays in `crates/`, since users' tests depend on it.

## Imports

Nearly all of the protocol's modules were on one circle, mostly because a frame names a type of each module that sends
one. Those plain values are now in `wire/`, and containers in `tables/`. Their old modules still export them. The test
sees paths, so it would miss a call to a method that a higher module adds to a lower one's type.

`timeouts.rs` has only the times on which two processes must agree, and those that follow from the settings. One file
for all 211 constants of time would part each from the code that explains it.

## Invariants

A scan of every table after every step would make a run with a backlog quadratic. So a table of `n` rows is scanned
once in about `n / 16` steps, and a small one always.

## Tuning that no simulated test holds

Each of these was switched off alone, after the router was in. The 300 contract tests were run, and for some rows 11
of the drill's 12 simulated tests. Unit tests, the API's tests and real drills were not.

| Switched off | Contract tests that fail | Drill tests that fail |
|---|---|---|
| a fresh clock sample before a near deadline (`needs_sample`) | 2 | not run |
| `Net::lag` | 0 | 0 |
| `Net::unease` | 0 | 0 |
| `Net::hiccups` | 0 | 0 |
| echoes once a link is lossy | 0 | 0 |
| gathering writes on a slow disk | 0 | 0 |
| failover's `heat` | 0 | 0 |
| the modest share of a client's quota | 0 | not run |

`hiccups` and `heat` have since gone, and [delay.md](delay.md) measures some of the others. Those were kept, since passing in the simulator does not show that a starved
real machine can do without them.

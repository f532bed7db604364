# What changed between 0.5.0 and 9373d929

[The changelog](../CHANGELOG.md) has the short list for 0.6.0, and the steps to upgrade. [bugs/](bugs/) has a note on each bug.

## Jobs in, data out

- A client's message can have an [id](../docs/workflows.md#bringing-jobs-in), in Rust, Python, C and `send --id`. For `keep_ids_for`, a repeat gets the first outcome and never runs again.
- `cx.publish` adds a record to a [topic](../docs/topics.md). Any number of readers follow from cursors, in Rust, in Python and with `subscribe`. `key issue --topic` says who may.

## Backups

- [`backup`](../docs/backups.md) writes one consistent cut of a serving cluster to a file, and `restore` fills the same or other machines from it, under a new identity.
- After a restore, actors get the hook `Actor::restored`, and the history has the event `restored`.

## Cost

- A send that its program awaits, `ask` and `inspect` [wait for no tick](../docs/performance.md#an-idle-cluster).
- A small message that no rule or group concerns runs in the next batch, and only its outcome is logged. Its sender usually sees `Delivered` with no `Accepted` before it.
- A stop to 64 shards or more goes [through two relays in each zone](../docs/brakes.md#stopping-the-whole-terminal).
- A node with nothing to do [rests](../docs/failures.md#nodes-that-rest), and a client of over 256 nodes [leaves most of them alone](../crates/proto/src/net/README.md#sampling-clocks). An idle shard's dead leader is found after 250 ms, where it was 100, unless a message finds it sooner.

## Changing a running cluster

- The nodes agree on versions of the layout. [`apply`](../docs/applying.md) adds and retires actors, endpoints, sets, nodes and zones, and changes members, rules, addresses and settings, with no restart of any node or client. `layout` prints the files that are in force, and `status` names any that differ.
- A node can start from seeds, with no cluster file. `key revoke` is one command.
- Clients, gateways and the live page [follow each change](../docs/clients.md#following-the-layout), and no stop skips an added member and reports success. Drills have the fault `apply`.
- A [full-size example](../docs/harbour.md) takes a terminal through a year of operations.
- `key issue --endpoint` takes a whole family, such as `hoist`, with the endpoints that it gains later.

## Short of processor time

- One controller refuses at the sender, in proportion to the queue. It leaves a load that fits alone, so a profile-guided build [carries the peak](../docs/performance.md#one-machine) on 32 cores again.
- Followers allow a leader stalls like their own, and do not count their own as its silence. On a host that stalls for 10 ms at a time, more stops are confirmed late when a leader then dies.
- A node that is short lets a stop go ahead of its tick. In a deep shortage it does not write off jobs that only wait for a core.
- A silent node is asked in its session before it is called anew, and pings and detours back off. So a large cluster starts on a crowded host.

## Observing

- `status`, the metrics and the live page say [which gateways are heard](../docs/observing.md#gateways), and which stopped machines are not braked.
- The live page is green only while nothing on it is bad or unknown, and its tab's title tells of trouble. It shows what rules hold now, and machines that only a trip has braked. It no longer counts resumes or default stops as brakes.
- A drill's report shows each fault's cost to other traffic, and the failures that no fault accounts for.
- `status` names a node that others turn away for its files or rules, as `session_refused` or `rules_differ`. `explain` says when a refusal was for processor time or a paused actor, and the history names the runtime's own kinds.
- The demo has gateways, and resumes what it stops.

## Healing

- A spare [copies a shard before it takes a seat](../docs/failures.md), and starts as soon as a member is out. So a shard survives a second death within seconds of the first, and a death during a move's copy.
- A node that is slow, or restarts again and again, loses its seats. `status` shows `node_unsteady`.
- A shard with one healthy replica no longer waits for seconds when its nodes tick in step.
- `check --lose` and `--lose-domain` say which shards a loss would halt. `status` lists those with two members in one domain.
- `go-on-without` takes several nodes, and works with two of a shard's three gone. `status` prints the whole command.

## Short links

- A link that is [short of packets](../docs/overload.md#when-the-network-is-the-limit) costs bulk first, and no longer collapses the cluster. Repeats and takeovers follow its queue, and nodes that share a link each find their share. There one node's bulk gives way to its neighbours' stops.
- Handshakes back off, so a large cluster starts on narrow links. In one of 17 to 256 nodes, every pair shakes hands once in the first seconds.
- A stop to 63 machines takes about 350 datagrams, where it took 556. On a wire a gateway may be handed a stop's command with no trip before it, if the one trip is lost.
- A detour round a link that is broken one way no longer lapses each time the deaf node calls.
- Scenarios can put [several nodes on one link](../testing/scenario/README.md), with `nodes_per_link` and `queue`.

## Fixed on real hosts

- A rolling restart no longer leaves gateways deaf while stops are `Delivered`.
- Dead machines on a subnet no longer delay the brakes of healthy ones.
- A node that wakes late no longer misses held messages and timers that it has accepted.
- A node outlasts a limit on threads that other programs share, and reports `threads_short`.
- A handler that reads a mapped file is not failed for using up memory. A control group's tmpfs files and kernel memory count against its limit.
- Keys from systemd's `LoadCredential=` load.
- A node that stale port forwarding keeps out is reported as `node_misrouted`.
- Python's asyncio `close()` no longer blocks the loop, and `connect` needs no `/proc`.

## Fixed in timers, reports and groups

- A stream of groups no longer keeps undoing an actor's large turn, which held up its timers and reports.
- Fewer accepted messages and groups miss beside backlogs, held bursts and large messages. A shard that goes home waits up to 2 s for a lull in its groups.
- A timer, report or alarm whose thread only waited for a core is no longer reported as `HandlerFailed`, or dropped.
- A turn of over 40 KiB is no longer undone again and again while its actor is flooded.
- A burst of reports no longer waits behind a full worker's whole backlog.
- `Report::held` survives a change of leader. All of a report's wait until then counts.
- Fewer accepted messages miss beside long turns and groups. A timer of over 2 ms that names no deadline may wait 30 ms longer for a booked group.
- One slow or late group no longer makes the accepted groups behind it miss.
- A burst of large control messages no longer keeps a shard's accepted turns from starting.
- `go-on-without` gives up a node's history even while that node waits for the data of others.
- A drill collects the actors' state twice, and no longer takes a late turn for `lost_state`.
- A gateway's round no longer raises a node's thread as a stop does, so a crowded host carries more.
- A drill reports the idle and the withheld cores of each second.

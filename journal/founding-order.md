# A first start needs an order

## The problem

Three retired nodes that were wiped and started with their first file ran their shard again while they were cut off ([applying-13](bugs/0.6.0/applying-13.md)). A client with that file had a lift delivered while the true crane was stopped.

## What cannot work

Take any cluster's true first start, and give the three nodes, a gateway and a client the same files and keys a year later, behind a cut. Every input of every process is then the same, so they do the same. No file, key, token or flag in a unit can tell the two apart, since whatever set the machines up the first time sets them up again. Only the date, or something that a person does once, can.

## Options

| Option | Why or why not |
|---|---|
| Clients remember which nodes are retired | It helps only processes that ran on. A gateway that restarts with its first file forgets. |
| No order while the cluster key is under an hour old | It spares most first starts, but leaves the bug open for that hour, and makes a start depend on the wall clock. |
| Hold the machines at a first start, as after a restart | No machine moves, but the second copy still confirms stops that the true machine never gets. The order is also the one that operators give routinely. |
| A flag of `node`, like etcd's `--initial-cluster-state new` | It stays in the unit file, and so is replayed. |
| **An order of its own, `tidegate found` (built)** | Until then a node with no layout and no log joins no shard and proposes no version. Any agreed version ends the wait, so only a new cluster ever needs it. |

Nodes on loopback are all on one machine, so there the disk can tell. Each leaves a copy of its layout in `layouts/`, and a node with no layout needs the order as soon as any node of its cluster has left one. That keeps the tutorial, `up` and three `node` commands as they were in 0.7.0. Having `up` give the order would not have helped: it starts the nodes in service too, and the bug needs `node`. What is left is a cluster on one machine whose nodes keep `layouts/` in different places, or have all lost it, while every node in service is down.

The cost is one more command when a cluster on several machines is first deployed. No step and no message does more work.

## A rule that is put back

[applying-14](bugs/0.6.0/applying-14.md) has the same shape. An untouched old rules file is what a power cut leaves, so it must change nothing. A rewritten one may be an operator's wish, or a tool's date stamp.

| Option for a rewritten file | Why or why not |
|---|---|
| Bring the rule back | A stamped copy of an old file would undo an `apply`. |
| Refuse to start | After a power cut, such a stamp would keep every node down, and with them every stop. |
| **Start, and fail `status` (built)** | After a full stop the machines are held, and the procedure releases them only once `status` succeeds. The trouble names the rule and the command. |

Each node stores a digest of its own rules text from when all of it was last in force, so stamps that differ between machines raise nothing. An untouched file is named in the log and in `status`, which stays healthy.

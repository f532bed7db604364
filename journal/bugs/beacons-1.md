# beacons-1: hosts that are set up anew can run a shard twice

Status: open, for clients that have never heard the real cluster, and for shards that had not moved

Three hosts that held a shard are replaced, and are given empty disks, the cluster's key and an old cluster file that lists only themselves. They have the files, disks and packets of a new cluster. [Beacons](../backups.md#machines-that-are-set-up-anew) tell them otherwise, but only if one gets through within half a second. Otherwise the shard starts anew, and a client can stop the wrong copy. 0.5.0 did the same with no warning.

## What is mended

- **Running clients and gateways.** We had thought that only a client with the old file was misled. But a replica that serves overrules any other route. Each node now says how many nodes its layout lists. A client takes nothing from one that lists fewer than it did before, or is retired and lists fewer than the client. Nor does it take a route from a node that lacks one of the shard's known members.
- **`start_node`.** Its nodes now send and await beacons too. They listen on their own socket, after the disk's checks.

## Why the rest has no fix without an order

Take three new hosts and a new client, with one file and one key, and no packet from anywhere else. In one world that is a first start by the manual of 0.5.0, which must serve. In the other the real cluster is out of reach. Nothing that they have differs.

| Option | Verdict |
|---|---|
| An order for every first start | Whole, and rejected: every script of 0.5.0 would hang. |
| A founding draws an identity. | Not built. It helps only those who knew the real cluster, as the count does. Shards also serve before the first version is agreed, so they would have to wait for it. |
| Clients keep the identity beside their key. | Not built. Emptying the data and starting afresh with the same keys would need a further step. |
| Retiring a node rotates the cluster's key. | Not built. New hosts get today's key, and seats also move with no node retired. |
| The key file lists the nodes. | Not built. It is copied from wherever the operator keeps it, which no node or command can write. |

If the shards had not moved, their data is gone with the three disks. Once the cut heals, the new hosts take the real layout, and then look like members that had only missed a version. By reading, their empty shards then serve without the order that a lost zone needs, and have forgotten their stops.

Tests: `crates/sim/tests/contract/second_copies.rs`, whose last is expected to fail, and `a_node_that_a_program_starts_anew_with_an_old_file_takes_the_running_clusters_layout` in `crates/tidegate/tests/api`.

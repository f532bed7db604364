# Reads under a lease

## The problem

A node that is cut off cannot hear that a key is revoked, so the key went on reading from it ([applying-5](bugs/0.6.0/applying-5.md)). Topics made that worse, since they carry a program's own records. No message can reach such a node, so only time can end its trust.

## Options

| Option | Verdict |
|---|---|
| Confirm each read with a quorum | A reader of topics asks twice a second, of each shard. |
| Heartbeats among the voters | The layout costs no packet while it stays as it is, and idle nodes are to rest. |
| Trust any node that it hears | Two retired nodes hear each other. |
| A lease that each node gets from a quorum when it is read | With a thousand nodes that are all read, each would ask a thousand every 5 s. |
| **Likewise, but the first three voters lend theirs** | Built. A node borrows what is left of a lender's lease, and asks all voters itself only after 0.4 s. |

In the simulator, with every node read without a pause, the leases take 235 bytes a second for each of 100 nodes, and 242 for each of 1,000. They take none once the reads end (`LAYOUT_NODES`, `leases::the_leases_of_many_nodes`, one run each).

## Why it is safe

Half of the voters share a node with every majority. A voter counts only if it has no newer version, has accepted none, and has no revocation that the asker lacks. So once a version is agreed, no question that is asked afterwards earns a lease from an older one. A lease counts from the question, and a borrowed one from the borrower's question, less a hundredth for drift. So `key revoke` can say that 10 s after its version was agreed, no node lets the key read.

Half is enough, and no majority is needed. So when two equal zones are split, both can still be read.

A voter whose whole machine was rolled back can count wrongly. Counting only voters that are sure of their disks would end all reads in a cluster of three with one node dead and one booted, which seemed the greater harm.

## What it leaves alone

Only reads wait. A stop must never depend on the layout's voters, and a node alone can commit nothing.

The cluster key cannot be revoked, so its holder needs no lease. A node knows such a client by its name, which begins with words that `key issue` does not take. A new field of the grant would have broken every program that writes one out.

A read that finds no lease is dropped, and its client repeats it after 40 ms. Holding it for the round trip would save that, at the price of a queue.

**Wrong guess:** that a command could tell the cluster's key file from a client's by trying to load it as each. A key may come through a pipe, which can be read only once, and the second try hung. It is now read once.

The cost is in outages: a zone that is cut off with under half of the nodes serves its machines, but its history and topics need the cluster key until it is back.

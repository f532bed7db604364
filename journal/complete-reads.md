# A read is complete, or it fails

## The problem

`apply` can add shards, and a client needs no new file for that. Readers and operators' commands listed the shards once, from whatever layout they had half a second after their start. Four bugs came of that: [clients-12](bugs/0.8.0/clients-12.md), [clients-13](bugs/0.8.0/clients-13.md), [record-1](bugs/0.8.0/record-1.md) and [record-2](bugs/0.8.0/record-2.md). In the worst, `stops` said "No stop stands" beside a stopped machine.

## Options

| Option | Verdict |
|---|---|
| Wait longer at the start | A running client that was cut off during the `apply` has no start. |
| Put the number of shards in each reply | It would not give a new actor its name. |
| **Hold a reply until the client has its sender's layout** | Chosen. Every envelope already says which version its node has. |

`OpenInquiries` holds the replies of all readers. `Inquiries::ask_all` and `Pages` list the shards again after each. Sends, stops, kept answers and `park` do not wait.

## Cost

A new client's first read waits for the head of the layout, as the readers' commands did before. If that cannot be fetched for 15 s, the read fails with `ReadError::OldLayout`, although shards have answered. A following reader goes on trying.

## What is left

An old shard whose leader has missed the `apply` tells of no newer layout. If all that answer have missed it, the read is of the cluster that they know.

# A second upgrade, after going back

## The problem

A node then has 0.6.0's layout in its data, and a newer one in its copy. Taking the copy lost a stop ([mounts-4](bugs/0.6.0/mounts-4.md)). Taking the data's would let one node's mistake drop the whole cluster's rules. And a mere restore of a backup from before the upgrade must keep the copy.

## The rule since 0.8.0: refuse

0.7.0 had the nodes vote on which layout wins, as told below. That took about 280 lines, a stamp in a file of 0.6.0's, a second kind of majority and a special case in the calls to retired nodes, and four bugs came of it. All of it served one release, and going back from 0.8.0 to 0.7.0 would have needed the same again.

Now going back deletes `layouts/`. No newer layout is then left anywhere, the earlier release takes its data for a restore, and the next upgrade is like the first. If that step was missed, the node refuses to start. It does so when its data is in an earlier format, does not match the token, and was last started after the token was last written.

| Option | Verdict |
|---|---|
| Refuse all data of an earlier format that does not match the token | It needs no clock, but refuses the restore of a backup from before the upgrade. Its advice, to delete `layouts/`, would there bring back revoked keys. |
| Go back with a copy of `layouts/` from the same moment | If both are put back by renaming, the earlier release sees no restore, and a machine that was stopped since would move. |
| Keep the stamp as a second trace | It shows only 0.6.0, and keeps a writer for a file that nothing else needs. |
| **Compare the two times** | Built. It misses a clock that was set back, a `layouts/` that was copied without its times, and a file system with no creation times. Those count as a restore, with the newer layout. |

With the same `layouts/`, 0.7.0 carries the token on. So there is nothing to refuse: it was a restore under the newer layout, or under the data's if 0.7.0 could not read the copy.

Three ways were run once each with the real 0.7.0, on three nodes, with a rule applied under 0.8.0 in between:

| `layouts/` | 0.7.0 after going back | The next upgrade |
|---|---|---|
| Deleted, as the manual says | A restore, with its own rules | No restore, same rules |
| Kept, and shared by both releases | A restore, with the newer rule | No restore, with the newer rule |
| Moved at the upgrade, and left behind | A restore, with its own rules | Refused. Once it was deleted: no restore, same rules. |

0.7.0 had built a refusal first, and dropped it because the cluster then had to be started under 0.6.0 once more. Deleting `layouts/` needs no such start. That was unsafe then, since it hid the restore ([mounts-9](bugs/0.6.0/mounts-9.md)). Now every machine waits for an order after any restart.

The cost: revocations that were made between the upgrade and going back must be made again, unless the key file has them.

## How 0.7.0 knew that 0.6.0 had run

| Trace | It misses |
|---|---|
| 0.6.0 rewrites its own copy at each start, if that file is there. So 0.7.0 provides the file, with a stamp at its end. | A 0.6.0 that could not write there, or had its `layouts/` elsewhere |
| A directory with no token was started later than the copy was written. | A clock that was set back, a `layouts/` that was copied, and a file system with no creation times |

Either counts. The second ends when the directory is opened, so the node first turns it into the first.

## Who decided

| Option | Verdict |
|---|---|
| The operator, after a refusal | Built first. The cluster stayed down until it was started under 0.6.0 once more. |
| The older layout is an edit of the newer. | The abandoned nodes would vote, and can be the majority. |
| Each node renumbers its layout once it has heard a majority. | Nodes whose copies lag would make different versions of one number. |
| A round of Paxos among the older layout's voters, in which only those that went back count (built) | It gives one version, which can also retire the added nodes, so that they are called and stop. |

A node takes the copy once half of those voters have answered that they did not go back.

## Wrong guesses

- That a voter which did not go back would hear of the result. In seed 37 it had retired all that did, and so heard none. It now learns from its calls to retired nodes.
- That such a caller could take any newer version. A stray cluster ([applying-13](bugs/0.6.0/applying-13.md)) could then overrule the real one. It takes only a number from beyond its own thousand.

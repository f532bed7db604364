# A second upgrade, after going back to 0.6.0

## The problem

A node then has 0.6.0's layout in its data, and a newer one in its copy. Taking the copy lost a stop ([mounts-4](bugs/0.6.0/mounts-4.md)). Taking the data's would let one node's mistake drop the whole cluster's rules. And a mere restore of a backup from before the upgrade must keep the copy.

## How a node knows that 0.6.0 has run

| Trace | It misses |
|---|---|
| 0.6.0 rewrites its own copy at each start, if that file is there. So 0.7.0 provides the file, with a stamp at its end. | A 0.6.0 that could not write there, or had its `layouts/` elsewhere |
| A directory with no token was started later than the copy was written. | A clock that was set back, a `layouts/` that was copied, and a file system with no creation times |

Either counts. The second ends when the directory is opened, so the node first turns it into the first.

## Who decides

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

# One owner for `layouts/`

## The problem

A node keeps four things outside its data: the token, the note of the last stop, the copy of the layout, and the rotations. Each had its own writer, and its own way to fail. An outside test of 0.7.0 found four bugs there at once ([layouts-1](bugs/layouts-1.md) to [layouts-4](bugs/layouts-4.md)). None harms the running node, which is why none had shown: the harm comes at the next start.

| File | Came back if deleted | A failed write was |
|---|---|---|
| Token | Yes | Logged once |
| Note of the last stop | No. Its writer kept the deleted file open. | Dropped |
| Copy of the layout | At the next change | A trouble |
| Rotations | At the next rotation | The trouble `keys_stale`, which points at the key file |

## What was built

Every write goes through `LayoutsOwner::keep`, which remembers the bytes. Each renewal of the token is a *round*, in which the owner also compares each file's inode, length and time of change with what its last write left.

| Question | Options | Chosen |
|---|---|---|
| Who runs the rounds? | A thread of the owner's own, or the token's | The token's, which already writes there each second. An idle node gains no wake-up, only four `stat` calls a second. |
| What counts as lost? | A missing file, other contents, or another stamp | The stamp. A tool may put an older file back, and reading a large layout each second is wasteful. |
| What is health? | The last error, or the age of the last good round | The age, from 3 s on. A disk that hangs gives no error, and one failed write does no harm. A node that has had no good round yet says so at once. |
| Who reports it? | The thread that writes, or another | The one that watches the data directory, since the writer may be the one that hangs. |

The age counts from the start of the first round that has not ended well. Counting from the end of the last good one would blame `layouts/` for a data disk that hangs, since the token is written there first, and for a process that was paused.

Each file has its own lock, so a token never waits for a lock while a large layout is written.

## Its place

The default stays beside the key, since every cluster of 0.7.0 has its files there. It now passes over a place in memory while the data is on a disk. The unit names `/var/lib/tidegate-layouts`, since tools that manage /etc delete what they do not know.

Both change where an existing node looks, and a node that finds no token takes its data for a copy.

| Way to upgrade | Verdict |
|---|---|
| A step in the changelog | Whoever misses it loses the copy and stops the yard. |
| `mv` in the unit's `ExecStartPre` | It covers neither containers nor the key in memory, and fails on a mount point. |
| Keep using whichever place has files | The files would stay in /etc, or in memory, for good. |
| **The node copies them** | Built. |

It copies only if the new place has no token, and the old one has the very token of its data. Without the first condition, a backup from before the move would match the old token, and its older layout would overwrite the newer copy. It deletes the old token once it runs, for the same reason.

A tmpfs or ramfs is all that it can see. A container's own layer is lost with the container, and looks like any disk.

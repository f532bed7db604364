# Host names, seeds and versions

All three change the handshake, so they came in one release.

## Seeds

**Problem.** Every gateway needed the whole cluster file, since a Hello carries its digest and the node's number.

A Hello with the digest `UNKNOWN` gets a session from any node, with a grant for nothing: such a client's numbers for actors mean nothing, so it must not send. It is an ordinary client of a made-up cluster of just the seeds, asks for the layout in parts, and ends. The real client then connects as ever, and its digest checks what was fetched.

The rival was one client that starts empty and takes the layout later. Live change will need that, but the layout is still copied into the link, the streams and the directory, and a second handshake costs a few milliseconds.

Parts are not answered in the queue for `status`, one a tick. At that pace 1,260 gateways that start together would have filled it for half a minute, by arithmetic.

## Host names

Looking names up once, at the start, fails where names are most used: a container's name may not exist while it is down, and leads elsewhere when it is back. Looking all up every five seconds would be 50,000 queries a second from 1,260 gateways. So a name that is not found counts as a node that is down, and a name is looked up again only on evidence: an unanswered Hello, a Hello from another address, or silence towards a client. Silence between nodes is no evidence, since most pairs have nothing to say.

## Versions

**Problem.** Versions had to match, so every release stopped the port.

The plan was a tag and a length for each frame, so that unknown ones could be skipped. That puts bytes and a second pass on every frame, and skipping is seldom right: a replica that ignores a frame has broken some promise in silence. Instead a Hello offers a range, and a session speaks the newest version that both do. Whoever is newer must speak the older version, so this release has nothing to skip. It needed only what cannot be added later: the range, room at the end of the handshake and the layout, and a reason that carries any later one in words.

Left to the next release: passing a session's version to the protocol, and a level for the log, which it can raise only once all of a shard's nodes have it.

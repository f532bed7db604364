# known-23: a container that restarts with another inner address stays out

Status: open

Found by an outside reading of the manual and the journal (a model). Behind published ports, its host can go on forwarding to the old address until `conntrack -D -p udp`. Peers report `node_misrouted`. A fixed `--ip`, or the host's network, avoids it.

No fix was tried. There is no test.

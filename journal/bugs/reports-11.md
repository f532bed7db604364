# reports-11: when a zone's machines lost power, a button's stops to the healthy zone failed

Status: fixed

Found by an independent test of outcomes and reports (a model). With Linux's default `wmem_max`, about a fifth of the stops to the healthy zone were `Unconfirmed`. Script: `testing/bugs/reports/dead-neighbours-block-stops.py`.

Cause: packets that wait for an ARP answer are charged to the socket, which all peers share. Repeats to the dead machines filled it. A node also checked only its receive buffer for the warning.

Fix: as a socket fills, hosts that have not answered for half a second get only an occasional send, and then none. The warning covers both buffers.

Test: `silent_hosts::tests` in `crates/node` checks that rule against a model of the socket. Only the script, which needs network namespaces, shows it with the kernel: 120 of 120 stops were delivered, and the fullest socket held 148 KB.

Cost: a table look-up for each send and each datagram received. A host that comes back while the socket is that full is reached up to a few seconds later, unless it speaks first.

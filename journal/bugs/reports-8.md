# reports-8: with `--listen ::`, stops lost DSCP 46

Status: fixed

Found by an independent test of earlier reports (a model). No packet was marked. See `testing/bugs/reports/listen-any-unmarks-stops.py`.

Cause: an IPv6 socket had only its traffic class set, and its IPv4 packets take `IP_TOS`.

Fix: it has both.

Test: `an_expedited_socket_of_either_family_marks_its_ipv4_packets`.

Cost: none.

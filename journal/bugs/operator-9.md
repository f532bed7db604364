# operator-9: `go-on-without` did not override a first start

Status: fixed

Found by an independent test of the operator's tools (a model). The shards then said that their data was missing. See `testing/bugs/operator/first-start-without-a-node.py`.

Cause: giving a seat away raised the seats' version, and a shard with a version was taken to have run.

Fix: a shard has run if a member knows of a committed entry, or a node of the zone remembers a leader.

Test: `histories::a_first_start_goes_on_without_a_member_when_told`.

Cost: none.

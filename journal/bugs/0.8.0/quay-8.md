# quay-8: queued heartbeats renewed a replaced gateway's lease past the 12 s

Status: fixed

Found in 126486ea by an outside test (a model). The link to one follower had a queue of 3 to 6 s when it broke. That follower called a stop braked 12.4 s later, and the standby moved, in 4 of 4 runs.

Cause: A follower dated its leader's heartbeat by its arrival, and a leader its followers' answers. So both vouched for a quorum that was seconds old.

Fix: Both go by the earliest time at which the envelope can have been sent. So does a follower's belief that it knows every member of a set.

Cost: behind a queue of over 0.75 s, a gateway's proof takes a commit.

Test: `growing::leases::what_has_queued_on_a_link_prolongs_no_lease`.

# quay-1: after a trip was widened, a lagging node called a machine braked while its winch drove

Status: fixed

Found in 126486ea by an outside test (a model). `apply` dropped `endpoint = "motor"` from a trip while one node was cut off from the others. 15 s later that node called a stop braked, though the winch had been handed nothing, in 5 of 5 runs.

Cause: a node waits for the endpoints of its own rules, and an edit of rules raises no fence. The motor's lease was renewed by the other nodes.

Fix: nodes already announce their layout's version. A gateway confirms nothing to a node that has been behind another of its shard's for 1.5 s. One that is cut off with that node loses its lease, and `apply` waits that out if it has changed trips while a node was silent.

Not chosen: a fence for such edits, which would need a step of growth with nothing to build, and would doubt every older sender's broadcasts. A digest of the trips in each confirmation would be exact, but costs every stop.

Cost: a node that has missed any edit gets no confirmation, though it still trips. Such an `apply` takes 12 s longer. If it is ended during that wait, the next does not wait.

Test: `growing::leases::a_node_that_has_missed_a_wider_trip_calls_no_machine_braked`. No test covers the wait of `apply`.

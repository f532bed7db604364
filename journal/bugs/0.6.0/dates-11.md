# dates-11: an actor stands still for seconds after the faults have ended

Status: open

Found by the rules' swarm. From seed 9500000, 5 of 1,000 seeds failed `every_rule_holds_for_every_source_of_turns`, and 5 of 1,000 `every_rule_holds_while_running_nodes_take_up_others`. At 139dcc4d, 6 of 2,000 others failed in like ways.

A join has no `joined` turn by the trial's end, or an actor takes no message, or its timers run seconds late and open a demand too late for its alarm to be seen.

It was not traced. A guess: a join waits for far longer than the faults last, and holds its actor meanwhile. It has no test, since the seeds move with any change of packets.

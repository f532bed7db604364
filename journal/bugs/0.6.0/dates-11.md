# dates-11: an actor stands still for seconds after the faults have ended

Status: open

Found by the rules' swarm. From seed 9500000, 5 of 1,000 seeds failed `every_rule_holds_for_every_source_of_turns`, and 5 of 1,000 `every_rule_holds_while_running_nodes_take_up_others`. At 139dcc4d, 6 of 2,000 others failed in like ways.

A join has no `joined` turn by the trial's end, or an actor takes no message, or its timers run seconds late and open a demand too late for its alarm to be seen.

It was not traced. A guess: a join waits for far longer than the faults last, and holds its actor meanwhile.

Seed 27 of the second test now shows one such case, and has on three different commits. 0.8.0 passed that seed, and whether the cause is the same, or is new, is not known. Shard 0 ran safety turns under three leaders, but no ordinary turn, and not its actors' first, until 3.85 s. That was 2.3 s after the last fault. Ordinary messages were `Refused(Delayed)`, and reports to its actors waited. The other five shards had started by 0.15 s. No handler had crashed. The next thing to print is which of `Sets::holds` is true there.

Of seeds 40 to 439, one failed: 385, by a join with no hook.

No test pins it, since any change of packets moves it to other seeds. Once short deadlines shortened the ticks, seed 27 passed. Of seeds 40 to 639 of `every_rule_holds_while_running_nodes_take_up_others`, 159 and 576 then failed with "no report".

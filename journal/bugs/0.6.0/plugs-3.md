# plugs-3: a `deadline` rule on the stop kept a distant gateway's trip open for good

Status: fixed

Found by a second outside test of clients and gateways (a model). Stops had 20 ms by a rule, and a gateway was 11 ms away. After its restart over 100 default stops in a row failed, and no resume freed the machine.

Cause: the request became the declared stop before the rules were applied, so they cut its second to less than the gateway's round trip.

Fix: no rule shortens a default stop's deadline. Its machine has braked already. We first exempted it only at admission, and the test still failed: the rule is read again for the turn.

Test: `distant_gateways::a_deadline_rule_on_the_stop_does_not_fail_a_gateways_default_stop` in `crates/tidegate/tests/turns`.

Runs: The outside script showed the bug before the fix, and now passes on real processes, as does its control.

Cost: none.

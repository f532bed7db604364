# page-2: a drill reported 100% braked with every gateway dead

Status: fixed

Found by an independent test of the live page and the reports (a model). The median was 0.0 ms. See `testing/bugs/page/dead-gateways.toml`.

Cause: a stop with no gateway left to wait for counted as braked at once.

Fix: it is neither braked nor timed, and the report counts it as `stops_without_gateways`.

Test: `reports::a_stop_that_has_no_gateway_left_is_not_braked`.

Cost: none.

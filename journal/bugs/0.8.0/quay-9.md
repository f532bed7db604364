# quay-9: a further endpoint's gateway that had given up once skipped its wait

Status: fixed

Found in 126486ea by an outside test (a model). Its attachment timed out during `apply`, and it tried again. The winch then moved after a stop that a node which was cut off had called braked, in 5 of 5 runs. This is a second case of [fleet-8](fleet-8.md).

Cause: The first gateway was known by its epoch, which a request that is given up also raises.

Fix: The log notes an endpoint whose gateways have all left before their welcome.

Cost: none.

Test: `growing::leases::a_new_endpoints_gateway_that_has_given_up_once_still_waits`.

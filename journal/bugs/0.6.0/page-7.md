# page-7: a dead gateway's last trip stayed a present fact

Status: fixed

Found by an outside test of the pages in a browser (a model).

**How it showed.** Gateways were tripped in an outage, and killed. Minutes later their machines were still "braked by a trip".

**Cause.** A replica reported the last call's trip, however old that call was.

**Fix.** Only a call of the last three seconds counts.

**Tests.** `crates/cli/tests/pages/quay.test.mjs`, which failed without the fix, and `a_dead_gateway_is_not_tripped` in `crates/sim/tests/contract/presence.rs`.

Cost: none.

# clients-18: a refused group was blamed on the wrong member

Status: fixed

**Found by** an independent test of the clients (a model).

**How it showed.** The second member was too large, and the report named the first.

**Cause.** The sender's own refusal gave a reason but no member.

**Fix.** It gives the member too, to clients and to actors.

**Test.** `crates/tidegate/tests/api/client.rs`: `a_group_that_its_client_refuses_names_the_member_at_fault`.

**Cost.** None.

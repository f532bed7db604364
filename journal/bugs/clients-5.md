# clients-5: a key for one endpoint took over another machine's

Status: fixed

**Found by** an independent test of the clients (a model).

**How it showed.** A key that was issued for `drive/0` before a count was raised attached as `hoist/2`, and displaced that crane's gateway.

**Cause.** A grant held its targets by name, but its endpoints by position in the cluster file.

**Fix.** `key issue` writes names, in a new last part of the grant. Earlier keys are derived from the same bytes as before.

**Test.** `crates/tidegate/tests/commands/outlasting.rs`: `a_key_keeps_to_its_endpoint_when_endpoints_are_numbered_anew`.

**Cost.** `Grant` has one more field. One key holds about 100 endpoints in its 1,024 bytes, where it held about 500. Keys of earlier releases still go by position.

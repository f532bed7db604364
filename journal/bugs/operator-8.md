# operator-8: nodes whose trips differed served together, and an old resume undid a stop

Status: fixed

**Found by** an independent test of the operator's procedures (a model).

**How it showed.** With trips left out of one node's file, nothing refused that node. For the actors that it led, a resume from before the stop was delivered, and then a lift.

**Cause.** The handshake compared a digest of the compiled rules, which serialize without their trips and without `forget`.

**Fix.** The digest is of the parsed file with its keys sorted, less `history`, which may be changed one node at a time.

**Test.** `crates/tidegate/tests/api/rule_keys.rs`: `nodes_agree_on_all_that_a_file_says_whatever_their_programs_handle`.

**Cost.** Adding a trip or a `forget` now takes the two rolling restarts, like any other edit. Two spellings of one value, such as `"150ms"` and `"0.15s"`, count as different files.

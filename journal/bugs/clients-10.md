# clients-10: JSON that the manual allows failed

Status: fixed

**Found by** an independent test of the clients (a model).

**How it showed.** A stop with `{"why": "button 3"}` was `handler_failed`. So was `null` for `struct Ping {}`. 4 MiB of JSON, and 8 KiB in a stop, were `too_large`.

**Cause.** Serde reads a unit struct only from `null`, and the fallback knew only `{}`. The limits count the wrapper that names the kind.

**Fix.** A type with the fingerprint of a unit struct takes any object, and `null` is also tried as `{}`. A later fix leaves the wrapper, and a broadcast's set, out of the limits (`crates/proto/src/sizes.rs`).

**What did not work.** Trying `null` for every object that fails would have turned a malformed `Stop(Option<X>)` into `Stop(None)`.

**Test.** `crates/tidegate/tests/commands/calling.rs`: `a_message_without_fields_is_any_object_or_null`. `json_may_take_the_whole_limit_and_no_more` is beside it. The script is `testing/bugs/clients/json-as-documented.py`.

**Cost.** None.

# operator-3: a release that only added a handler could not be rolled out

Status: fixed

**Found by** an independent test of the operator's procedures (a model).

**How it showed.** The upgraded node never became ready, `status` blamed the network, and the second restart stopped every shard.

**Cause.** The handshake's digest was of the compiled rules, whose patterns list the actors that have a handler in this program.

**Fix.** The digest is of the file, as in operator-8, and of the identities of the shared rules.

**What did not work.** A digest of the file alone would have been wrong. Such a shared rule's identity follows the actors that trigger it, so an upgraded keeper would have taken the old rule for ended, and let an old node's messages pass with no permit.

**Test.** `crates/tidegate/tests/api/rule_keys.rs`: `nodes_agree_on_all_that_a_file_says_whatever_their_programs_handle`.

**Cost.** A release is still refused by its peers if its new handler changes who can grant the permits of a shared `requires` or `window`. That needs a full stop, or a rule that names its actors with `to`.

# rules-10: a `u128` over 64 bits was no key, and a stray resume undid two other stops

Status: fixed

**Found by** an independent test of the rules (a model).

**How it showed.** Stops 1 and 2 and then resume 3, paired by a UUID held as `u128`, let `drive` run.

**Cause.** Keys are read through `serde_json::Value`, which has no such numbers. All holders that could not be read shared the name `""`, and so did those of over 256 bytes.

**Fix.** Numbers that `Value` cannot hold become text, at any depth. A safety message's holder that is too long goes by its digest.

**What did not work.** serde_json's `arbitrary_precision` was considered. Cargo would switch it on for users' programs too, where it changes how their own types read numbers.

**Test.** `crates/tidegate/tests/api/rule_keys.rs`: `whole_numbers_of_any_width_are_keys` and `a_resume_undoes_only_its_own_stop_however_large_their_names`.

**Cost.** An interlock that 0.4.0 closed under such a name is not opened by its `until` any more, so it must be opened before the upgrade, or forgotten. Holders that are NaN still share one name.

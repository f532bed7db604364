# known-40: the first takeover under edited rules goes through all keys at once

Status: open

Found by an outside reading of the manual and the journal (a model). With tens of thousands of keys, that step can make a stop late.

No fix was tried.

Test, expected to fail: `open::steps::the_first_leader_under_edited_rules_goes_through_its_keys_in_slices` in `crates/sim/tests/contract`.

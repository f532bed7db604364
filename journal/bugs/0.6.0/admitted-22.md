# admitted-22: an old key may resume, or attach as another machine

Status: open

Found by an outside test of what the manual admitted (a model), in 4 of 4 runs. A stop button's key from 0.3.0 sent `resume`, and it was delivered. After a `count` was raised before the first start, the key for `horn/0` attached as `motor/2`.

Cause: a grant from before 0.4.0 has no kinds, which is read as all of them. One from before 0.5.0 holds its endpoints by number.

A button's key from 0.3.0 and a key that 0.6.0 issued with `--any-kind` have the same bytes in their claims, so no node can tell them apart. The only fix refuses both, and every key with numbered endpoints, and makes users issue them anew. That was not tried. Until then, replace such keys.

Test, expected to fail: `open::trust::a_stop_button_s_key_from_before_grants_had_kinds_cannot_resume` in `crates/sim/tests/contract`. It uses the grant that such a key is read as. Numbered endpoints have no test.

Two narrower fixes were weighed. An old key's file lacks the line `kinds`, so its client could bar itself. But its holder can add the line, and a grant exists to bind the holder. A cluster that starts afresh could refuse endpoints by number. But `Grant::endpoints` is public, and programs that follow the docs issue such keys today.

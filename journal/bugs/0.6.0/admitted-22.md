# admitted-22: an old key may resume, or attach as another machine

Status: fixed

Found by an outside test of what the manual admitted (a model), in 4 of 4 runs. A stop button's key from 0.3.0 sent `resume`, and it was delivered. After a `count` was raised before the first start, the key for `horn/0` attached as `motor/2`.

Cause: a grant from before 0.4.0 has no kinds, which is read as all of them. One from before 0.5.0 holds its endpoints by number. 0.7.0 guessed a narrower grant for such a file, but its holder could add `kinds = "all"`.

Fix: a client refuses both kinds of file, with the command that replaces them. A node withholds resumes and numbered endpoints from any key that an early release could have issued. [Keys](../../keys.md#keys-that-do-not-record-their-rights) says how it tells those.

Tests: `earlier_releases::*` of `tidegate-link`, on keys that the binary of 0.7.0 issued, and `a_stop_button_cannot_resume_unless_its_key_says_so` on real processes, which runs the command that the refusal prints.

Cost: on a cluster that was founded before 0.7.0, a safety key with `--any-kind` must be issued again before it resumes.

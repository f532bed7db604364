# files-3: a second upgrade takes the layout that was abandoned by going back to 0.6.0

Status: fixed

Found by an outside test of the fixes for files and `apply` (a model). A rule that was applied in between is lost, and a key that was revoked in between works.

Cause: 0.6.0 does not see `layouts/NAME.MARK/`, so the histories fork. `read_layout` and `Stored::or_newer` take the higher number, and drop even the other side's revocations.

Fix: a head records the first number that 0.6.0 did not make. A version of 0.6.0's with that number or a higher one proves that most nodes went back and voted. It goes on under a number past the next thousand, so it also outranks the abandoned one at a node that missed it all. Revocations of both sides hold. The copy that 0.6.0 writes is now always read.

Rejected: asking which release started last. One node that was started once with the old binary on its backup would then take the whole cluster's layout back. So if nothing was agreed in between, the nodes vote: see [mounts-4](mounts-4.md).

Test: `a_second_upgrade_goes_on_from_what_was_agreed_after_going_back`, on real processes.

Runs: the test fails without the fix. The finder's script, which runs the real 0.6.0, and its control each passed once.

Cost: the version's number jumps, as from 4 to 1004. A head grows by up to four digests.

Since 0.8.0 such a start is [refused](../../going-back.md). The vote and its tests are gone, and `an_upgrade_after_going_back_is_refused_until_layouts_is_deleted` takes their place.

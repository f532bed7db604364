# mends-3: two more ways in which a new keeper may take an added member for a first one

Status: fixed

Found by an independent test of the fixes to sets (a model), by reading only. [mends-2](mends-2.md) was read in the same way, and was real.

- The file's first shard has never run. A fixed set in another zone is stopped, and one edit gives it `may_join`, a new member and a keeper in a new shard. Nobody whom the keeper asks knows the earlier files.
- A resume that counts ends the keeper's wait for the first shard, even if a member missed it. An added member that missed it too then counts as a first one.

In both, the added member gets no stop. So would one in the case of mends-2, if the first shard started before it kept its digests.

Three fixes of [tools-8](tools-8.md) each left another way. The cause of all is that no shard surely knows the first files. A set's members may have to start stopped whenever its keeper is new. That was not tried, for lack of time.

Both ways were later confirmed on real processes, 3 times of 3 each. Fixed in 0.6.0: [what has no history starts safe](../safe-starts.md). Tests: `edited_sets::an_added_member_is_stopped_though_neither_its_owner_nor_the_first_shard_has_run` and the one after it, in `crates/tidegate/tests/turns`.

# clients-14: a repeat with no fields was refused as `id_reused`

Status: fixed

An outside test found it. The first came from the arguments of `send`, and the repeat from a line of its input.

**Cause.** The arguments give `{}`, and a line or Python's `None` gives `null`. Their hashes differ.

**Fix.** The shard takes those two hashes for the same. Had clients written one for the other, the ids that 0.8.0 stored for that one would have lost their repeats.

**Cost.** Up to four short hashes, for a repeat whose content differs.

**Test.** `no_fields_are_the_same_as_null_and_as_nothing_else`.

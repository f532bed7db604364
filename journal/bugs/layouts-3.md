# layouts-3: `layouts/` followed the key into memory

Status: fixed

Found by an outside test of 0.7.0 (a model), in each of at least three runs on real processes. The key was in a tmpfs, as tools for secrets put it, and was named with `--keys`. Nothing warned, and every power cut counted as a restore.

Cause: the default asked only whether the directory could be made beside the key.

Fix: [the default](../layouts-owner.md#its-place) passes over any place in memory while the data is on a disk. A node that is told to use one warns, and has the trouble `layouts_in_memory`.

Test: `layouts_follow_no_key_into_memory_and_are_a_trouble_there`, on real processes.

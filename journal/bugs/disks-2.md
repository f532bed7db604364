# disks-2: lost or zeroed segments passed for a sound disk

Status: fixed

An independent test of the disks (a model) found it: with the `*.log` files of two nodes removed or zeroed, all started without a warning and a delivered stop was gone (`testing/bugs/disks/lost-segments-pass-for-sound.py`).

Nothing on disk said which segments there should be, and a new segment was all zeros. Only a hole before a later record counted as damage.

Each pool now has a `roster` of its segments, and every segment begins with a frame. If one that is listed is missing, short or does not begin so, or if the roster is gone, every shard of the node is blank. A directory from before the roster must have segments in both pools, and some record in them.

The tests are in `crates/store/src/tests/losses.rs`. Adding or removing a segment costs two more syncs. A lost segment makes shards blank even if it held nothing of theirs.

# disks-3: on full disks, stops ended after about 3,100

Status: fixed

An independent test of the disks (a model) found it: every node reported `disk_hung` for good (`testing/bugs/disks/full-disk-hangs-stops.py`).

Equipment's segments were freed only at an age of six, which takes eight of them, and a node starts with three. The others came out of the reserve, which is smaller.

On a full disk a pool now makes no segment. As soon as it has none free, the shards that hold the old ones get checkpoints, and a frame waits for those instead of for space.

The test is `stops_go_on_in_the_segments_that_a_start_has_left`. A full disk gets a checkpoint for each segment, where it got one for every six.

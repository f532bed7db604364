# The work that failed CI after 0.6.0

CI refused 9373d929 and c9f8a148, and 8527c155 was never submitted. They mix fixes with features and speed work, and their own record checks failed in 10 of 77 and 6 of 74 rounds. 0.7.0 only fixes bugs, so it starts from the tree of 0.6.0, 3de4c3d9.

This repository lacks those three commits. What was left of their files is commit 60e17934, which is merged with none of its changes. It lacks what only 8527c155 had: the fixes for rests-6, rests-9 and recovery-6.

The end of CI's output for c9f8a148 shows why its tests of stored data failed: "No space left on device". The other failures are cut from that output. So those failures are no sign of a bug, and none against one.

Fixes are taken from it one at a time, each with a test that fails on 0.6.0. Their notes in `bugs/0.6.0` say so.

# outside-3: topic files use up the inodes: machines get no commands, and often nothing frees them

Status: fixed

An outside test (a model) found it in 0.8.0. 40 topics on a disk with few inodes used them up with 513 MiB still free. Commands to machines were refused, and in 7 of 12 runs nothing could free a file.

**Cause.** Topic files left 100 MB to the logs, but no inodes.

**Fix.** They also leave 4,096 inodes, or a quarter of a small disk's. The alert names inodes.

**Test.** `testing/bugs/run.py outside-3`.

# reports-5: after a restore from a sparse copy the reserve was hollow

Status: fixed

An independent test of the reports and the host (a model) found it: a full disk then ended stops at once (`testing/bugs/reports/sparse-copy-hollows-reserve.py`).

A file's length was taken for its space. A start now counts the blocks of the reserve and of each segment, and fills what is hollow.

The test is `the_holes_of_a_sparse_copy_are_filled`. On a file system that compresses zeros, each start writes its segments again.

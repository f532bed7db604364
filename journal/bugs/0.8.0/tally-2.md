# tally-2: `history` says that a stopped set passed on a late stop, in a cluster with no set

Status: fixed

An outside test (a model) found it before the release of 0.9.0. The words were from when only sets replayed stops. The sender is now followed by `replayed`.

Test: `testing/bugs/run.py tally-2`.

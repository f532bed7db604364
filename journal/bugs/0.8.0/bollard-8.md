# bollard-8: after a restore has lost a move back, a running button is unconfirmed for good

Status: fixed

An outside test (a model) found it in 6099ad2e. The button was not refused, and `status` did not name it. Pressed as its link returned, it skipped a machine and reported success.

Cause and fix: those of [bollard-1](bollard-1.md).

Test: `finds/winch/clients-keep-a-lost-layout.py --back --restore --cut`.

# operator-14: after a restore, an actor was told `joined` and the set's stops passed it by

Status: fixed

Found by an independent test of the operator's tools (a model). The actor's disks and the keeper's were copied at different moments. Script: `testing/bugs/operator/restore-hides-a-join.py`.

Cause: a keeper ignored a version that was not above its own, and still confirmed it. Versions repeat after a restore.

Fix: the keeper answers with its own version, and the actor's shard goes above that. Each new leader also checks its members against every keeper's roll, and one that is missing enters again. That covers a keeper whose copy is the older, and a member that makes no new join.

Test: `crossings::members_and_rolls_agree_after_a_restore_from_different_moments` in `crates/tidegate/tests/turns`.

Cost: one question from each new leader to each keeper. For about a second after such a restore, a client's roll can still lack the member.

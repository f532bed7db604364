# layouts-1: a `layouts/` that was deleted stayed empty

Status: fixed

Found by an outside test of 0.7.0 (a model), in each of at least three runs on real processes. A tool that manages /etc deleted the directory under running nodes, which stayed healthy. After a later restore a revoked key resumed a crane, and an unlocked lift was delivered.

Cause: the copy of the layout was written only at a start or a change. Only the token came back.

Fix: [one owner](../layouts-owner.md) remembers every file, and each second writes again any that is missing or has changed.

Tests: `files_that_are_deleted_from_layouts_come_back_and_no_reserve_with_them` on real processes, and `a_round_writes_again_what_is_missing_changed_or_unwritten`.

# dates-9: an edit of a shared `requires` with `once` can let a message by without its permit

Status: open

Found by the swarm of edits, in 2 of 3,000 fresh seeds. Both edits took `shared` from a rule with `once` and `revoked_by`, and gave it a second `after`. The turn ran within 6 ms of the edit's end.

It was not traced, and the judge may be what is wrong. A guess: each file has a permit, from different turns, and one turn uses up only one of them.

There is no test. At 1ec1c131, `SEEDS=9100413..9100414` or `9101524..9101525` fails `what_both_files_forbid_stays_forbidden_through_an_edit`.

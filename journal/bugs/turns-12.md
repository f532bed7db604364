# turns-12: one key of a shared interlock could not close until another key's command had expired

Status: fixed

Found by an independent test of turns (a model). A closing waited 9.5 s for a cut-off shard that had no command under its key. See `testing/bugs/turns/closing-waits-for-other-key.py`.

Cause: a pass came back with how long any of the shard's commands could last.

Fix: it counts only the commands that rest on the pass's cells. For a pass that an earlier leader used, those are not known, and all count.

Test: `withdrawals::a_closing_does_not_wait_for_a_shard_whose_commands_rest_on_other_keys`.

Cost: none.

# zones-6: after one node was replaced, a new button never got its set's roll

Status: fixed

Found by an independent test of zones and rules (a model). Sound zone stops were then reported as failed, for a machine that had never joined. See `testing/bugs/zones/button-never-gets-roll.py`.

Cause: only a leader answers a roll call, and the client knew only of its followers.

Fix: a client whose call is unanswered asks the keeper's replicas where it is, and searches if they are silent.

Test: `finding::a_new_button_gets_the_roll_from_an_owner_s_leader_that_the_file_does_not_name`.

Cost: a question and its answer with each repeated call.

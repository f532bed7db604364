# edges-5: a move from an earlier stop's turn passed a later trip

Status: fixed

Found by an independent test of clients and gateways (a model). A stop handler also sent a creep, which was handed over after a second stop had tripped. The machine was left moving. See `testing/bugs/edges/earlier-stops-move-passes-trip.py`.

Cause: every command of a stop's turn passed any open trip.

Fix: such a command passes only if it closes all that are open. Otherwise it becomes "go safe".

Test: `hand_overs::what_an_earlier_stop_s_turn_sent_does_not_pass_a_later_trip`.

Cost: when two stops cross, the first one's command is "go safe", and its actor is told `Missed(Superseded)`.

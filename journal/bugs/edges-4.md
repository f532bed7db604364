# edges-4: with a long tick, an idle gateway missed held commands

Status: fixed

Found by an independent test of clients and gateways (a model). A third of the commands with a window of 50 ms were never handed over. See `testing/bugs/edges/held-command-waits-for-tick.py`.

Cause: the client set no timer for a release.

Fix: it wakes for each release.

Test: `hand_overs::a_held_command_with_a_window_shorter_than_a_tick_is_handed_over`.

Cost: a wake-up for each held command.

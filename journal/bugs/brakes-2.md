# brakes-2: old moves were handed over after a delivered stop

Status: fixed

Found by an independent test of the gateways (a model). When a fade ended, drives from before the stop came ahead of its trip and command, up to 420 ms after it was delivered. See `testing/bugs/brakes/old-drive-after-stop.py`.

Cause: the leader went on repeating commands that it knew to be superseded, and only the gateway compared them with the stop.

Fix: each leader notes every endpoint's latest safety command, also at a takeover, and sends a blank in place of any older command. One that the gateway already holds, or that a deposed leader repeats, needs a confirmation (see brakes-9). None is given while the gateway lacks a safety command.

Test: `hand_overs::no_drive_from_before_a_delivered_stop_is_handed_over_when_a_fade_ends`, `a_held_drive_is_not_released_in_a_gateway_that_cannot_hear_of_the_stop`.

Cost: one look-up for each command sent. A stop in another shard of the same endpoint still supersedes a command only once the gateway has that stop.

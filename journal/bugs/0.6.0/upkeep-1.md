# upkeep-1: after the upgrade from 0.5.0, an old resume undid a delivered stop

Status: fixed

Found by an outside test of upgrades (a model). Under 0.5.0 a resume timer was set, and then a stop was delivered that no trip or rule named. After the upgrade the timer ran, and the machine drove.

Cause: 0.5.0 did not date that stop, and a missing date counted as no stop. Only rules took the upgrade for a closing.

Fix: the upgrade [counts as a stop](../../dates-of-stops.md#stops-from-before-an-upgrade) for every resume too.

Test: the tester's script, on real nodes of both releases.

Runs: that script and its control passed on real nodes, once each.

Cost: a resume that is pending during that upgrade is superseded, and reported.

# late-7: a trip stayed open long after its stop's turn, so the machine took no move

Status: fixed

The drill's swarm found it, with seed 500000007 on 8d3c4ede. Any change of packets moved it off that seed. Links were short for 2 s, and two gateways then handed over no lift in the remaining 11 s. It erred on the safe side.

**Cause.** A gateway had missed its stop's command among many late ones, and that command's outcome had not reached the leader. The gateway asked again. The leader took the command for still on its way, since it had no final report, and so sent no other.

**Fix.** A command counts as on its way only until the gateway has said that it is past it. That seed then passed on that commit.

**Cost.** None.

**Wrong guess.** That the backlog of replays had lasted into the calm. It had ended 2.4 s before.

**Test.** None pins it. A story with a deaf and then mute gateway passed without the fix, and was dropped. How the outcome was lost was not traced. A takeover may have undone its entry after the gateway had forgotten it.

# thousand-7: the checker does not count a stop's trip for its replay

Status: fixed

Found by the drill's `lost_brake` check, as a part of [thousand-5](thousand-5.md).

**How it showed.** Six verdicts on 200 machines said that a replay's turn counted, and that its gateways were told 144 ms later.

**Cause.** The machines had been braked. For carrier 500, the stop was due at 41.159 s, and its trip came at 41.175 s. The replay ran at 41.382 s, on a host that lost a third of its time, and "go safe" followed at 41.526 s. The trip was open throughout, so nothing could move. [The check](../../../docs/internals/drills.md) demands a command, *its trip* or "go safe". But it looked for the trip under the replay's id, and trips bear their stop's.

**Fix.** A replay has its stop's trip, if that came in time and stayed open until the gateway was told of the replay. That is stricter than for a stop's own turn, where any trip will do. The same records now give no `lost_brake`. Their excused late brakes fall from 48,131 to 742, and the unjudged from 9,199 to 396.

**Cost.** None.

**Test.** `equipment::a_replays_command_may_be_late_only_behind_its_own_stops_open_trip`. A late trip, or one of no such stop, still gives `lost_brake`.

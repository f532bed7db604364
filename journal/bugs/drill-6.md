# drill-6: accepted messages and groups miss with no fault

Status: partly fixed

Found by the project's own simulator. At 27bd9fb the random workloads 2000101311, 2000101330, 2000101360 and 2000101432 failed, as did the wide seed 1000040083, and 3 of 1,500 fresh workloads. At 0.5.0, 11 of the 1,500 from 2000101300 failed, nine of them with accepted misses. Traces showed many causes:

| cause | fix |
|---|---|
| An accepted group lost its booking to a short delay, and the next free time was after its deadline. | It is booked over others, up to three times. A new booking leaves a quarter of its wait to spare. |
| An ordered group was taken for stalled 10 ms after a vote, although its next turn was longer. | That turn's time is allowed. |
| A long turn began just before a booking of its worker. | It waits if it can. |
| A dear member began before its booking, or on the word to go, ahead of work that could not wait. | Both are tested against the plan, and an early grant again in each step. |
| A long turn passed a message that was blocked for a moment. | It waits for that too. |
| An offer looked at only 64 of an actor's messages, and so booked over held ones. | It looks at those around the time that it offers. |
| A message was accepted beside holds, and later arrivals took the time that it needed for them. | It is booked that much earlier. |
| A cheap message behind its sender's backlog was taken to fit between any two holds. | Its queue counts. |
| A long turn was refused because a group had booked the time just before its deadline. | It tries earlier times. |

Booking over others was not enough alone: four of the nine still failed, and so did 2000101648, which had passed.

Tests: the scenarios in `testing/drill/tests/workloads/`.

Cost: a burst of groups finds about a fifth less room, and a booking has one more flag on the wire.

Left: of 1,500 fresh workloads from 2000104500, on nearly this code, 2000105662 missed two messages by under 1 ms, behind long timers that log in pieces, and two had needless refusals, as they did before. In 2000000088, waitlisted held messages ran ahead of accepted ones, since they are planned with no allowance for waking. `sequences-beside-a-backlog` is close to the edge: while a group that lost its booking still went behind its sender's later ones, an unrelated change made 17 of its messages miss.

On the fresh range from 2000110000, accepted groups still miss in 2000110316 and 2000111116, as they did before. They were not traced.

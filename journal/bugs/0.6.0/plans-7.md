# plans-7: a zone whose stop handlers are all slightly slow takes a fifth longer

Status: fixed

Found by an outside test of the fixes for scheduling (a model), on a noisy machine. With 68 handlers of 0.16 ms a zone took about 20 ms, where it had taken 16. Of 8,160 messages 90 missed, where 7 had.

Cause, by reading: since [waiters-6](waiters-6.md) each slow stop has a job to itself.

Since [plans-1](plans-1.md), only a stop that is over its budget by 2 ms has a job to itself. So the cause had gone, and no test had shown that. Nothing was changed now.

Test: `slow_stops::a_zone_of_slightly_slow_handlers_takes_little_more_than_those_do` in `crates/tidegate/tests/turns`. In virtual time, 64 handlers of 0.16 ms take 10.2 ms, and all end within 12. It was not measured again on real processes.

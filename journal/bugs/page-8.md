# page-8: the live page said smaller untrue things

Status: fixed

Found by an independent test of the live page and the reports (a model). It counted machines that it could not confirm as stopped, said "Healthy" beside late brakes, gave rationed counts as whole, dated stops by the first of their key, and overflowed at 390 px.

Cause: each figure left out some of what the page knew.

Fix: only confirmed machines are counted. Late brakes show in the header. Rationed counts say "or more". Stops over a second apart have their own rows. Long names wrap, and a report's labels are further apart.

Test: `stops_of_one_key_at_different_times_are_shown_apart`, and the browser tests. The report's labels have none.

Cost: none.

# operator-12: all was "healthy" with the safety port closed between nodes

Status: fixed

Found by an independent test of the operator's procedures (a model). Every node was ready, and no stop could count. See `testing/bugs/operator/healthy-with-safety-port-closed.py`.

Cause: a peer had one time of last hearing for all three lanes, and an idle lane carried nothing.

Fix: each lane has its own time. A replica asks its fellows for an envelope on any lane that has been quiet for 1.5 s. One that is not heard on every lane counts as silent, for `status`, `/ready` and `is ready`, and the port is named. A port that is closed to some client alone is still not seen.

Test: `links::a_lane_that_is_closed_between_replicas_shows_with_no_traffic_on_it`.

Cost: two or three small packets each 1.5 s, each way, between idle fellow replicas.

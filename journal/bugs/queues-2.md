# queues-2: links that are too narrow, above all shared ones, still cost stops

Status: open

Found by the project's own simulated drills. [The journal](../shared-links.md#results) has the figures.

- `shared-hosts` brakes 91% to 97% of its stops, by form, and has late reports and commands. Most of those commands are of default stops.
- `whole-load` at half of its calm need brakes 29 of 39 stops, where the stops alone brake 37.
- `shared-link` at 5,000 packets a second has hundreds of late commands when its load begins. A node needs about 200 ms to find its share. A form that kept the share while idle had 26, but refused groups after a shortage had ended.
- A node whose fellow replicas all share its link hears of the queue only from gateways, whose word paces nothing. Stops alone then overload a link of 5,000.
- With 20 ms of jitter, 53% of control is on time. A form whose rate rose by waits less their jitter had 98.8%, but a client's rate could run away.
- In the first second of a flood into the stops' own logs, at 30 Mbit/s and 0.5% loss, 1,141 of 1,196 stops are confirmed in time, where fe1b7cda had 1,185. Both brake 1,194.

There is no test yet. `tidegate drill scenarios/shared-hosts.toml --virtual` shows the first.

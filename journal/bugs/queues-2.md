# queues-2: links that are too narrow, above all shared ones, still cost stops

Status: open

Found by the project's own simulated drills. [The journal](../floods-and-jams.md#results) has the figures.

- At 9373d929, its last whole run, `shared-hosts` braked about 95% of its stops, and had a few late reports, late commands and accepted misses. Three stops within 30 ms make a queue of 40 ms on one link. In traces of earlier forms, the late reports were of leaders whose followers are on another host, and most misses were of groups whose words crossed such a queue.
- Followers on another host than their leader still depose it for a stop, about twice a second in that cluster. Each new leader then tells all its peers, through the same queue.
- Its first start takes about 20 s. All nodes have the same few informants, whose link stays full of roll calls, briefings and handshakes.
- `whole-load` at half of its calm need brakes 37 of 78 stops, where the stops alone brake 51. At three quarters it brakes 77, but has late commands. One follower of a shard can stay seconds behind on such a link.
- A node whose fellow replicas all share its link hears of the queue only from gateways, whose word paces nothing.

These were last measured before [stops' jams](../jammed-links.md) were dealt with:

- `shared-link` at 5,000 packets a second has hundreds of late commands when its load begins. A node needs about 200 ms to find its share. A form that kept the share while idle had 26, but refused groups after a shortage had ended.
- With 20 ms of jitter, 53% of control is on time. A form whose rate rose by waits less their jitter had 98.8%, but a client's rate could run away.

In the first second of a flood at 30 Mbit/s and 0.5% loss, 2 of 600 runs have a late brake or late commands.

Test, expected to fail: `links_with_half_of_the_calm_need_break_no_promise` in `testing/drill/tests/narrow.rs`.

# queues-2: links that are far too narrow, shared or jittery still cost stops

Status: open

Found by the project's own simulated drills, while [queues on links](../link-queues.md) were built.

- `whole-load` needs about 2,000 packets a second. At 1,500 it braked 24 of 33 stops, where stops alone brake all, and at 1,000 none, where alone they brake 18. Both broke promises with late reports or commands. An earlier form did better at 1,500, so the guard against jitter is a suspect.
- Nothing paces a link that several nodes share. With about half of its capacity, `shared-link` brakes half of its stops. With 13 of 200 nodes behind each link of 9,000 packets a second, the cluster never becomes ready.
- Jitter between nodes can pass for a narrow link. At 5 ms, one run at fe1b7cda had 60% of control on time and broke promises. At 20 ms, 2% to 7% of control is on time, where 0.5.0 had 32%.
- At 20% loss with the first follower dead, a brake's p99 is 17 ms, where 0.5.0 had 2.4.

Test, expected to fail: `links_with_half_of_the_calm_need_break_no_promise` in `testing/drill/tests/narrow.rs`. [A cure for most of it](../shared-links.md) is built, and not merged.

# admitted-26: `status` does not show that a gateway cannot reach its fallback nodes

Status: open

Found in 0.8.0 by an outside test (a model), as the second case of [admitted-17](admitted-17.md). No fix has been tried.

- **Takes:** A firewall between a gateway and the nodes of the zone that stands in for its own.
- **Seen:** Nothing shows after 30 s, in 2 of 2 runs. Its machine could not be braked while its own zone was down.
- **Likely fix:** Have each gateway say in its calls whether its fallback nodes answer.

Test: `testing/bugs/run.py admitted-26` is expected to fail.

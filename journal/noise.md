# Delay is not overload

On 200 machines that were idle three quarters of the time, a tenth of bulk was refused as `overloaded`. [`noisy-network`](../scenarios/noisy-network.toml) and [`noisy-hosts`](../scenarios/noisy-hosts.toml) repeat that. A spell of delay looked like a queue, so the gauge cut its rate, the window built a real backlog at that false rate, and the log's budget and the shedder acted on it.

`net/bottleneck.rs` now learns what the link takes from how bursts spread out, and only the wait that the process's own traffic explains reaches the gauge.

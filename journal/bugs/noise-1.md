# noise-1: spells of network delay pass for overload

Status: open

In `scenarios/noisy-network.toml` and `noisy-hosts.toml` no link has a limit. Yet 5% to 12% of bulk and 2% to 6% of normal messages are not delivered, and most are refused as `overloaded`. 200 separate machines showed the same.

[The journal](../noise.md) has the cause, and a patch with a test. The patch is not applied, since it made reports late on one seed of `narrow-links`.

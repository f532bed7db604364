# clients-1: a resume that `send` held while it connected undid a later stop

Status: fixed

An outside test showed it in 3 of 3 runs. The operator's link was down for 3 s, and a button stopped the machine meanwhile. The resume was then delivered, and the machine drove.

**Cause.** `send` dated every message from when it had connected. That was chosen for stops, whose deadline must not pass during the handshake.

**Fix.** The deadline still runs from then, but the message [counts as decided](../../carried-stops.md) when the command began or its line was read. `send` reads up to 1 MiB of lines while it connects.

**Cost.** A stop and its resume that are piped in together no longer free the machine. Lines beyond the first MiB count from when they are read.

**Test.** `testing/bugs/run.py clients-1`, in CI. All three of its forms fail on 0.8.0.

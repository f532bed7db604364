# limits-9: one turn that publishes 100 MB deposes dozens of leaders

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** time.
- **Takes:** one bulk message with 20 s, whose handler publishes 100 records of 1 MB. It declares no `BYTES`. Three idle nodes.
- **Seen:** 39, 58 and 91 takeovers. The sender heard `delivered` after 6 s, and `unconfirmed` and `missed: expired` after 20 s. In runs of 8 s, 30 MB gave 5 takeovers and was delivered, 100 MB gave 53, and 300 MB gave 28, with 986 MB in one node. Stops of 100 ms to other actors nearly all passed: 4 of 5,034 failed.
- **Cause:** not traced. Each new leader presumably runs the turn again, and is deposed while it logs it. Nothing limits what one turn publishes.
- **Likely fix:** fail a turn that publishes more than a few MiB in all.
- **Runs:** 3 of 3, and once by hand. Control 0 of 1.

Test: `testing/bugs/run.py limits-9` is expected to fail.

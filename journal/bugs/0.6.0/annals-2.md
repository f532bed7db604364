# annals-2: after an accepted loss, a lost opening runs behind its sender's later closing

Status: fixed

Found by an outside check of clients' records (a model), in 4 of 4 runs. An accepted opening was lost with two disks. Its sender then closed the interlock at another priority. The shard later fetched the opening and ran it, and the machine drove.

Cause: a message names only those predecessors on other streams that its receiver has not answered. But answered ones are sent again if the receiver asks.

Fix: an opening is normally trusted to follow its own sender's closing, since their order is kept. One that may have been sent before the shard's last loss is not, so it is judged by its time alone, and superseded. The time of that loss has a key of its own, so the check is one look-up.

Tests: `restarts::an_opening_that_was_lost_does_not_return_behind_its_senders_later_closing` in `crates/tidegate/tests/turns`, and `testing/bugs/turns/lost-opening-returns.py`.

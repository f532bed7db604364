# hatches-1: after a restore, a new stop never reached a gateway that ran on, and counted as handed over

Status: fixed

Found by an independent test of the gateways (a model). The gateway was told nothing, and the actor heard of no miss. It took a commit of over 3 ms, and also showed after `go-on-without --accept-loss`. Script: `testing/bugs/hatches/stop-after-restore-is-lost.py`.

Cause: a shard that has lost turns uses its commands' numbers again. The gateway noticed that only in a committed word, since one voucher may be a deposed leader's. But it still answered the voucher, with its receipt for the old command. The leader took that for the new one's, and never sent the committed word.

Fix: such a voucher gets no answer, and a second replica's voucher detaches the gateway as a commit does. A replica also believes no receipt beyond its own last command.

Weighed and left: going safe at the first voucher would brake machines whenever a cut-off leader runs a stop. A receipt that names its command's time would be exact. Without it, by reading, one case is left: the restored log has an unsettled command, and a new one with the gateway's last number is made within a round trip of the receipt for that.

Test: `reused_numbers::a_voucher_for_a_reused_number_gets_no_old_receipt` in `crates/sim/tests/contract`.

Cost: a deposed leader repeats its voucher until it learns that it is deposed.

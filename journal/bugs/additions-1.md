# additions-1: a sender that has missed an addition could get a wrong answer

Status: fixed

Known from the design of [additions](../live-additions.md), and then reproduced in the simulator.

- A client and one replica or deputy were cut off together, but for the gateways, before `apply` added a machine. The client was told that its whole set had braked, while the new member ran on.
- An actor's broadcast below `safety`, from a zone that had missed the change, skipped the new members and was `Delivered`.

Cause: the fence went only with receipts, and an actor's shard could not tell a broadcast from a single message.

Fix: [no word of success comes without the fence](../live-additions.md#word-that-needs-no-commit).

Test: `growing::a_node_that_has_missed_an_addition_tells_no_button_that_its_set_has_braked`, `no_machine_comes_to_life_while_a_node_and_all_gateways_of_its_set_have_missed_that` and `nor_do_they_confirm_an_ordinary_broadcast_that_skips`. All three failed before the fix, and so did 5 of the first 24 seeds of `growing::swarm`, which now cuts off such islands.

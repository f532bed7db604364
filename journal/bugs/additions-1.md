# additions-1: a sender that has missed an addition can get a wrong answer

Status: open

Known from the design of [additions](../live-additions.md), whose fence does not cover these two cases. Neither has been reproduced, and no fix has been tried.

- A client and a replica have been cut off together since before `apply` added a machine. `braked` from that replica can then be wrong, since neither knows of the new member.
- An actor's broadcast below `safety`, from a zone that has missed the change, can skip the new members.

A first thing to try is to hold both to the fence, as a client's outcomes are: no `braked` from a replica that cannot show that its layout is current.

There is no test.

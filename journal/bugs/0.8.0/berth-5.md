# berth-5: in a large cluster `Unconfirmed` did not settle, though contact had returned in time

Status: fixed

Found in 3bb0684c by an outside test (a model) of the [back-off](../../back-off.md), which brought it. On 264 nodes a zone came back 3 s before its messages were given up, and six of eight senders never learned their outcomes, in 2 of 2 runs.

Cause: questions for outcomes wait up to 15 s, and did not know when the sender gives up.

Fix: for the last 2.5 s they are paced as live messages are, about once a second.

Test: `silent_nodes::an_outcome_settles_if_contact_returns_just_before_it_is_given_up`.

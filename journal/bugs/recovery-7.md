# recovery-7: one broken link between two leaders failed their short messages and held a group's member (also zones-7)

Status: fixed

Found by an independent test of recovery (a model), and one of zones. `status` was healthy. For zones-7, see `testing/bugs/zones/one-link-holds-group-member.py`. See `testing/bugs/recovery/one-link-between-cells.py`.

Cause: messages went to the followers only after a timeout that was longer than their deadline. Receipts and verdicts never did.

Fix: `net/detour.rs`. A leader whose answer is overdue is pinged. Until it answers, messages, receipts and the words of groups also go through its followers, and the other end does likewise. After 3 s that is a `link_silent`. The first message still finds the link broken and may fail. Large payloads are not fetched this way, and a client has no such detour.

Test: `links::short_messages_go_round_a_broken_link_between_two_leaders_and_it_shows` and `links::groups_go_round_a_broken_link_between_two_leaders_and_hold_no_member`, each with the link cut both ways and either way.

Cost: three copies of each frame while a leader does not answer, and four pings a second to it, for up to a minute after the last frame.

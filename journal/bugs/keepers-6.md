# keepers-6: a keeper's new leader supersedes a sender's own opening

Status: fixed

Found by the audit on a swamped machine, and traced by an independent test (a model). One sender sent a closing of a shared interlock, and at once its opening. The keeper changed leader between the closing's pass and its return. The opening was `Missed(Superseded)`, and the place stayed taken.

Cause: the keeper knew whose message had the pass only in memory. Its successor dated the closing as nobody's, so the opening, sent before the closing ran, counted as decided before it.

Fix: the pair of sender and target is logged with the loan. Carrying it in the return would have lost it at the claimant's takeover instead.

Test: `decided::a_senders_next_message_opens_its_closing_whenever_the_owner_changes_leader` in `crates/tidegate/tests/turns`. Without the fix it fails for a death 12 ms after the send.

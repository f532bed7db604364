# Shards restored from different moments

Nodes were backed up one by one under traffic, and all restored. Of 30 new messages, 12 were reported delivered and 10 ran. The sender's shard was older than the receiver's, so it used numbers that the receiver had seen, and got the old messages' outcomes.

Nothing on a disk says that it was restored, and terms and times repeat after a restore, so there is no order between the two histories to go by.

| option | verdict |
|---|---|
| The receiver says where its stream ends | Not enough. A first burst that reaches past that end hides the overlap. |
| After a full stop, ask each receiver before sending | Not built. The first stop on every stream would pay a round trip and a commit. |
| After a full stop, jump every number ahead at random | Not built. Every number in every frame and entry would be several bytes longer from then on. |
| The receiver cuts its stream back when it sees a new history | Not built. Below its floor it cannot tell a restored sender from a delayed frame, and a wrong guess runs a message twice. |
| Mark messages with their leader's random epoch, and echo it | Chosen. |

The receiver only records and echoes. The sender compares, refuses as `restored` what met a taken number, and skips to the receiver's end. The epoch changes with every leader, not only after a full stop, so every test with a takeover runs this code. It costs 5 bytes in a frame of messages, about 10 in a receipt between shards, and one change in the receiver's log for each stream and term.

Such a message is refused rather than renumbered, since a later message of its pair on another stream may have run already.

A gateway's safety commands have numbers of their own, and a gateway that ran through a restore dropped a new stop as a repeat and reported it delivered. There the clocks decide: a repeat's turn ended before its number first came. If it surely ended later, the gateway detaches.

What is not repaired: the actors themselves are from different moments. A message can be in its target's past and its sender's future, and a group can be whole in one backup and absent from another. Only copies of a stopped cluster avoid that, or [one cut](backups.md).

# admitted-19: a job ran twice after an outage of its feed, though its shard had room for its id

Status: fixed

An outside test showed it, with `keep_ids_for` at 2 s in place of the default hour. The shard held one id, and had room for 4 million.

**Cause.** Ids were forgotten by age alone.

**Fix.** `keep_ids_for` has no default. Without it, an id is kept for an hour, and then until a new one finds the table full. A set value works as before, so the outside script, which sets one, still shows a second run. Some bound must stay, since memory is finite.

**Cost.** A shard that is sent ids grows to `shard_memory_mib` of them and stays there, and its snapshots and backups have 40 bytes for each. 0.8.0 stored `keep_ids_for = "1h"` as it stored no setting. So such a file differs from the stored layout after the upgrade, and needs a new version of it.

**Test.** `send_ids::by_default_an_id_is_kept_for_an_hour_and_then_until_its_room_is_needed`, which runs the hour in virtual time.

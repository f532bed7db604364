# A set remembers its stop

A stop that is no trip, or that goes to a fixed set, was known only by the members that took it ([steps-2](bugs/0.6.0/steps-2.md)). Only the chosen options were built.

## When the stopped members leave

| Option | Verdict |
|---|---|
| Broadcasts to fixed sets name the set, and it gets a warden | Each zone stop would grow by 8 bytes a member and a word to the warden, and a warden pairs only trips with resumes. |
| A new member runs only if an old one vouches for the set | It needs no record, but the first machine of each new type would need a resume. |
| The shard of a member that leaves stopped logs that for the set | Chosen. Nothing changes on a stop's way. |

That shard never gets the set's resume. We first meant to drop the fact once a new member had inherited the stop. But a second new shard could then ask the heir before it inherits, and the old shard after it has dropped the fact. Nor can times order a stop and a resume across the blackout of an edit. So the fact ends only when every shard of the set has no stopped and no waiting member. The shard asks one at a time, once a second, and one that knows of a stop stays silent, which costs no commit.

A new member must find that shard. To ask every shard would let any dead zone hold it, so each shard logs which have ever had members of each set.

## Edits that come with the upgrade

Three bugs had the same rest: 0.6.0 logged too little to tell an edit from the upgrade (steps-2, [stops-7](bugs/0.6.0/stops-7.md), [carry-5](bugs/0.6.0/carry-5.md)). Each note said that the old files were unknown. That was wrong: 0.6.0 keeps its cluster and rules whole in `layout.version`.

| Option | Verdict |
|---|---|
| Refuse an edit in that stop | A release often needs new rules for its new messages. |
| Take every upgrade for an edit | It stopped working machines ([latches-8](bugs/0.6.0/latches-8.md)). It remains for data from before 0.6.0, which has no such file. |
| Read `layout.version` at each start | The edit overwrites it, perhaps before a shard has had a leader. |
| Copy it at the first start, and give it to each shard's first leader | Chosen. |

# tokens-4: a node that is left out of a restore undoes it, if one of its peers starts empty

Status: open

Found by an outside test of the fixes for restores (a model). The shard takes the later log, so **a group can be half done** while `status` is healthy. It is the rest of admitted-10.

Cause: `is_partly_restored` wants two copies, and does not count an empty directory. By reading, a pair never has two either.

No fix has been tried. It must tell that empty directory from a newcomer's, or one bad disk beside a newcomer would halt the shard.

It has no test yet.

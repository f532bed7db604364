# admitted-15: a permit is lost to another key's revocation

Status: open

Found by an outside test of admitted bugs (a model). Its report blames a later safety message, though none was sent.

Cause: in `rules/dates.rs`, a revocation counts for every key after a minute.

No fix has landed. It has no test yet.

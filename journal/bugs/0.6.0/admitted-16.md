# admitted-16: a gathered timer loses its permit to an earlier revocation

Status: open

Found by an outside test of admitted bugs (a model). The group counts, but grants nothing.

Cause: by reading, a new leader judges the member again and finds no date, which is older than every revocation.

No fix has landed. It has no test yet.

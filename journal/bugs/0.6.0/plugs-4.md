# plugs-4: a default stop closes the wrong key of an interlock

Status: open

Found by an outside test of clients (a model). A stop tripped and did not count. After the default stop, a `drive` with the stop's own key was handed over with no resume.

Cause: the default stop has the file's fields and no sender, so it closes a key that no `drive` has.

No fix has landed. It has no test yet.

# files-3: a second upgrade takes the layout that was abandoned by going back to 0.6.0

Status: open

Found by an outside test of the fixes for files and `apply` (a model). A rule that was applied in between is lost, and a key that was revoked in between works.

Cause: 0.6.0 does not see `layouts/NAME.MARK/`, so the histories fork. `read_layout` and `Stored::or_newer` take the higher number, and drop even the other side's revocations.

No fix has been tried. It has no test yet.

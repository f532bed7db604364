# mounts-9: a second upgrade counts as a restore

Status: open

Found by an outside test of the fixes for disks and layouts (a model), in 2 of 2 runs. A cluster went back to 0.6.0 and was upgraded again, and its machines then needed a resume.

Cause: the first upgrade's token is still in `layouts/`, and the directory of 0.6.0 has none.

No fix was tried, and there is no test. Going back does put an older copy in place, so the stop errs on the safe side. The changelog has the step.

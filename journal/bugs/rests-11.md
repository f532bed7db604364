# rests-11: at a first start, a set's members wait for a shard in another zone

Status: open

Found by an independent reading of the changed tests and manual (a model). It is the cost of the last fix of [tools-8](tools-8.md). A keeper that has never run asks the file's first shard whether its set came with an edit. Until that answers, joins wait, and so do the ordinary turns of members with trips. A broadcast of the set's resumes ends the wait.

The fix stays, since without it an added member could move in a stopped set. No further fix was tried.

It has no test that is expected to fail. `edited_sets::a_resume_ends_the_wait_of_a_new_keeper` in `crates/tidegate/tests/turns` shows the wait.

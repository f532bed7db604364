# layouts-4: a reserve in `layouts/` filled the volume of the keys

Status: fixed

Found by an outside test of 0.7.0 (a model), in each of at least three runs on real processes. With 6 MiB free there, `key revoke` and `key rotate` then failed. The note of the last stop was left empty, with no warning.

Cause: each file there was written through the store's own kind of directory, which fills a reserve of up to 10 MiB whenever it removes a file. The probe at a first start removed one.

Fix: [the owner](../layouts-owner.md) uses plain writes, and repeats and reports a note that fails. A start deletes the reserve that 0.7.0 left.

Test: `files_that_are_deleted_from_layouts_come_back_and_no_reserve_with_them`, on real processes.

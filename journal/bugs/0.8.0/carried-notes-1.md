# carried-notes-1: a node whose `layouts/` moves leaves its notes of votes and parkings behind

Status: fixed

CI found it, as a failure of `layouts_that_are_given_a_new_place_bring_their_files_along` that came only now and then. Its output had lost the assertion, so the cause was read from the code. The move copied four of the node's six files. The note of its vote was written again by a later save, so the test passed whenever that came before the node was ended. Without the note, a node counts as one that may have forgotten a vote.

The move now copies all six. The test is unchanged.

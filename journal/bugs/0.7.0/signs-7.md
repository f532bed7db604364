# signs-7: `explain` called a command `ef0d7842`

Status: fixed

Found by a trial of 0.7.0 as a terminal's engineer would use it (a model). The command was `lock`.

Cause: a kind is a hash, and a program lists only the kinds that its actors handle.

Fix: commands are JSON, which has the name. The node reads it from the head of the payload, and checks it against the hash. That also names a client's misspelt kind, and large commands in the history. A typed Rust message that no actor handles carries no name, and a command that its actor's job shed keeps no payload, so those still show as numbers.

Test: `explain_names_kinds_that_its_program_does_not_list`.

Cost: none.

# outside-3: a node that waited for its seeds kept a retired secret

Status: fixed

Found by an outside test of saved files and deployments (a model). The node had the last key file of a rotation and a SIGHUP. Once it had joined, a key of the old secret resumed a crane.

Cause: the wait used up the signal, and the keys had been read before it.

Fix: the keys are read for each try, and again after the wait.

Test: `a_node_that_waits_for_its_seeds_starts_with_the_newest_key_file`, which fails with the keys of the launch. On 0.6.0 itself it passed, probably because earlier-4 sent its client to another node.

Runs: The finder's script and its control each passed once on real processes. An earlier run stopped in its set-up: with the copy always written, an empty node no longer waited. That led to the 10 s.

Cost: a node from seeds with an empty directory now waits 10 s for them before it uses its copy, and not 0.3 s.

# wrench-6: `restore --other-key` did not read `layouts/`, so the layout went back

Status: fixed

An outside test found it, in 2 of 2 runs. The data and the key were lost, and `layouts/` was kept. The cluster came back at version 1 in place of 3, and delivered a message that a rule had forbidden.

**Cause.** A cluster's folder in `layouts/` is named after its key, and `restore` looked only under the new key's.

**Fix.** With `--other-key` it also reads each folder that has the cluster's name and shares an address with the backup. It takes the layout, the revocations and the parkings from there.

**Cost.** None.

**Test.** `a_restore_under_a_new_key_keeps_the_layout_and_the_parkings_of_the_old`, in `commands/backing_up.rs`.

# vault-6: a trial of an old backup on retired hosts stopped every node in service

Status: fixed

An outside test found it, in 3 of 3 runs. All three nodes logged that the cluster had been restored, and ended.

**Cause.** Every answer counted as a witness of a later restore, even that of a retired node.

**Fix.** Only nodes in service are witnesses.

**Cost.** A real restore on retired hosts alone does not stop nodes that were left running.

**Test.** `a_trial_on_retired_hosts_stops_no_node_in_service`, in `commands/backing_up.rs`.

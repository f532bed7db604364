# losses-3: `go-on-without` passed over an intact disk, which later overruled a new stop

Status: fixed

Found by an independent test of restores (a model). A pair lost both disks, and went on empty although the member that was out had ten turns. See `testing/bugs/losses/out-member-after-accepted-loss.py`.

Cause: only seated members' logs were weighed, and the new history had the old one's terms.

Fix: answers to the roll call say where each node's log ends. Before data is given up, the node with the best log gets a blank member's seat. A pair's blank survivor erases nothing either. The new history has its own stem, as in [operator-5](operator-5.md).

Test: `histories::going_on_without_two_disks_goes_on_from_the_member_that_was_out` and `going_on_from_a_blank_survivor_erases_nothing_on_the_member_that_was_out`.

Cost: if the member that is out does not answer, the operator must go on without it too.

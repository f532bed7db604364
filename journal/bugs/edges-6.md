# edges-6: a gateway that disconnected during a short fade counted as crashed

Status: fixed

Found by an independent test of clients and gateways (a model). Its successor's default stop then cost a resume. See `testing/bugs/edges/clean-leave-costs-a-resume.py`.

Cause: the last cycle said once that it left.

Fix: after its waits have ended, the client goes on saying so until the shard answers, for up to a second.

The script first kept its fade until the gateway's process had ended, so that no word of it could ever be heard. Such a gateway still counts as crashed. The fade now ends after 200 ms.

Test: `client::a_gateway_that_disconnects_goes_on_saying_so_while_nobody_answers`.

Cost: disconnecting a gateway takes a commit, or a second if the cluster is out of reach.

# endings-1: a gateway of many machines crashed, and half of them drove on

Status: fixed

Found by an outside test of [gateways' endings](../../gateway-endings.md) (a model). With a limit of 1,024 open files and one node of three down, 155 of 300 machines drove under the successor.

Cause: since 48b85181 each leave was taken back by a thread and a connection of its own, of about seven files. With a node down they all waited at once, and those that could not open were given up.

Fix: the retractions of one cluster and key share a thread and a connection. Opening that is tried for five seconds. If no thread can be started, the caller does the work.

Test: `test_the_files_of_one_connection_are_enough_for_all_its_endpoints` in `python/tests/test_retracting.py`. A lack of threads is not tested.

Runs: in the outside script none of 300 machines drives, once in Python and once in Rust.

Cost: whoever waits for one retraction waits for all that share its connection.

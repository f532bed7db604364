# operator-11: one stale host name kept every node and client from starting

Status: fixed

Found by an independent test of the operator's procedures (a model). A dead node's name led to the address at which another had come back. See `testing/bugs/operator/stale-name-blocks-starts.py`.

Cause: what names led to at that moment was judged as a mistake in the file.

Fix: ports are compared by the host as it is written. A name that leads to no usable address counts as not found. The handshake already refuses a call to the wrong node.

Test: `a_name_that_leads_to_another_nodes_address_is_no_mistake_in_the_file`.

Cost: `check` no longer sees that two different names share a port.

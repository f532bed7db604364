# starved-apply-1: a stop with 10 s failed while a starved cluster took new machines

Status: open

In one run of the [example terminal](../example-terminal.md), 1 of 132 stops was not both braked and delivered within 10 s, while `apply` added ten carriers to another set. The nodes' data was on disk, and two cores carried two clusters and a compiler, at a load average of 150. The sender was told. The next run overwrote the logs, and it did not recur.

It was not traced. Two documented limits would each explain it:

- A broadcast is `Unconfirmed` if its sender lacked the new layout when it sent it, and it ends after the [fence](../live-additions.md), 1.5 s later. That holds for every set, and not only the one that grew.
- A replica repeats only the newest 16 unanswered trips to one gateway. At 20 stops a second, a stall of 0.8 s could leave one that is never reported as braked.

There is no test.

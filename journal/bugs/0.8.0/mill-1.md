# mill-1: a repeated job ran after its sender's later stop

Status: fixed

An outside test found it. A feed died while its job waited for a rule. Its next run repeated the job and then stopped the machine. Both were `Delivered`, and the gateway got `stop` and, 320 ms later, `drive`. Later ordinary messages passed the repeat too.

**Cause.** A waiting repeat only shared the first message's outcome. It had no item in its own sender's queue, so nothing there waited for it or superseded it.

**Fix.** The repeat is admitted as a [placeholder](../../send-ids.md#order), which never runs and ends with the first message. A safety message treats it as the first itself.

**Cost.** A waiting repeat is a row of the inbox, of about a message's overhead. A message behind it is best-effort if its deadline is before the first's. A new leader refuses such a repeat as `id_pending` while that sender has a long backlog that is not yet scheduled.

**Tests.** `send_ids::a_stop_supersedes_the_job_that_its_senders_repeat_waits_for` and `send_ids::a_repeat_holds_back_its_senders_later_messages_and_no_others`, in the simulator's contract.

# timers-12: an alarm or a trip's `default` whose fields chose another alias failed for ever

Status: fixed

Found by an independent test of timers and alarms (a model). The actor could take no ordinary turn again. Script: `testing/bugs/timers/alarm-under-other-alias-fails.py`.

Cause: the fields were encoded, and never asked for their kind.

Fix: such a file is rejected. Sending the other kind instead could turn a stop into a resume. An alarm of this sort that an earlier release has already raised is not mended.

Test: `an_alarm_whose_fields_choose_another_name_is_refused` in `crates/tidegate/tests/api/rule_keys.rs`.

Cost: a node does not start with such a file.

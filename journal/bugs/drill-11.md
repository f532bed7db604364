# drill-11: a host that rejoins a drill at once can find its port taken

Status: open

`hosts_share_a_drill_and_one_rejoins_after_a_crash` failed once, at a load of about 150 on 32 cores. The restarted host's node could not bind its first port, and was counted as a crash. The killed host's node had probably not ended yet, since the kernel kills it only after its parent. That was not confirmed. The test passed in the next whole run, on a quieter machine.

There is no test that shows it reliably.

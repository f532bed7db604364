# drill-11: a host that rejoins a drill at once can find its port taken

Status: fixed

`hosts_share_a_drill_and_one_rejoins_after_a_crash` failed once, at a load of about 150 on 32 cores. The restarted host's node could not bind its first port, and was counted as a crash.

By reading, the test was wrong. It took the killed node for ended once `/proc` showed no working directory for it. That goes with the first thread, and the sockets go with the last. The test now waits until every thread has ended. The failure never repeated, so the cause is not proven.

# recovery-5: waiting messages were lost if the host that kept its boot had been voted out

Status: partly fixed

Found by independent tests of recovery and of stops (models). The second find is losses-10. Its node got its SIGTERM first, or had died long before, and only the other two hosts booted. See `testing/bugs/recovery/time-lost-first-stopped.py` and `testing/bugs/losses/time-lost-node-long-dead.py`.

Cause: a pair elects without the member that is out, and only voters gave their marks.

Fix: one of a pair that has no time of its own asks that member, and holds its election for up to 250 ms after its start.

Left: if that member starts later, or is still reading a large planning shard, the messages are missed as before. The pair cannot know whether it will come, and stops must not wait for it.

Test: `restarts::the_host_of_a_member_that_is_out_keeps_the_time_for_the_pair`.

Cost: a pair whose third node stays away serves up to 250 ms later after one of its hosts has booted.

What is left has a test that is expected to fail: `testing/bugs/recovery/time-lost-first-stopped.py --late`.

# swarm-2: in the simulator, an unmet demand now and then has no alarm

Status: open

Found by the swarm of rules, in 1 of 3,000 fresh seeds (2061), and in three more on earlier builds. An ordered group's member opened a demand, whose alarm goes to another actor. No turn for that alarm ever counted. In one of the earlier seeds, a watchdog's stop never ran after a resume.

It has not been traced, and has not been shown on real processes. It may be a lost alarm, or a case that the judge does not know.

Test, expected to fail: `testing/bugs/drills/rules.py 2000 2100`.

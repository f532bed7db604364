# core-2: after one short burst of bulk, a shard goes on refusing up to half of a control load that it carried whole

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** time
- **Takes:** One shard with 400,000 cheap control messages a second, due in 500 ms. It refuses none. Another client sends 300 bulk messages of 200 µs, once. That is 60 ms of work. No fault.
- **Seen:** From then on 25% to 70% of control is refused in every second, long after the bulk has ended. In four trials of five that lasted to the end, 9 s later. In the fifth it ended after 8 s. It also begins by itself on a noisy host, and at a cold start.
- **Cause:** Read. Runs and plain messages need a schedule with under 1 ms booked (`is_nearly_idle`, crates/proto/src/leader/schedule/placing.rs:144; `may_run`, route/runs.rs:53). The bulk books more. So the stream is admitted one by one, at several times the cost, and the shard gets through less than is offered. Admission then fills the schedule on purpose (`takes_slice`, admission/allowance.rs), and refuses only what passes the share. The backlog never falls to 1 ms, so runs never begin again.
- **Same mistake elsewhere:** Steady bulk does it too. Beside 1,500 such bulk messages a second, 700,000 control fell to 130,000, and almost no bulk ran either. At 200,000 control and 2,000 bulk a second, 4% to 18% of control was refused in every second while about 800 bulk were delivered, and 512 control messages were missed. overload-13 is about loads above capacity. The same shard carried 800,000 a second.
- **Likely fix:** When a busy stream is being refused, refuse its frames whole until the schedule is empty, and then run again. Or let a run go ahead of bookings that have time to spare.
- **Runs:** 2 of 2 (5 of 5 clusters). Control: 0 of 2, though one of its 5 clusters fell into the same state by itself. It needs four quiet cores, and exits with 2 if the load is not carried at first.

Test: `testing/bugs/run.py core-2` is expected to fail.

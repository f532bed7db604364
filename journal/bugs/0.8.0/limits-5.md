# limits-5: three nodes with cores to spare accept messages that then miss, and report late

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** time.
- **Takes:** `mixed` on three nodes and seven or eight cores, at 84,000 messages a second or more. No fault.
- **Seen:** the drill's own verdict is "a promise was broken". At 168,000 offered with nothing stolen: 1,245 `broken_admission` and 563 `late_report`, on 3.7 of 8 cores. At 84,000: 12 to 21.
- **Cause:** not traced. In the simulator it has 61 to 456 misses with no stall, nearly all in the warm-up, and the first within 80 ms of the load's start. It needs no groups, senders in step, short deadlines or lower priorities. On real processes misses also come later. Plain surges of 40,000 a second each way gave none.
- **Runs:** 5 of 5 by the script, and 2 of 2 by hand. Control 0 of 2. The script now begins at the higher load.

Test: `testing/bugs/run.py limits-5` is expected to fail.

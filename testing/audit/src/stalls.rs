//! Notes when this process was not running, since only a running sender is promised a report in time.

use crate::clock::{MS, SECOND, duration, now};
use crate::record::{Event, record};
use async_io::Timer;

/// The variable that has a node note its stalls too.
pub(crate) const WATCHED: &str = "AUDIT_WATCHED";

const PERIOD: i64 = 10 * MS;
/// Shorter losses are not recorded. The judge allows for them.
const LEAST: i64 = MS;

/// How long this process's threads have waited for a processor, in all.
fn waited() -> i64 {
    let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let statistics =
        threads.filter_map(|thread| std::fs::read_to_string(thread.path().join("schedstat")).ok());
    statistics.filter_map(|line| line.split(' ').nth(1)?.parse::<i64>().ok()).sum()
}

/// Runs beside the tasks that wait for reports, so it is held up by whatever holds them up.
pub(crate) async fn watch() {
    let (mut before, mut waited_before) = (now(), waited());
    let mut alive = before;
    loop {
        Timer::after(duration(PERIOD)).await;
        let (waited, at) = (waited(), now());
        let (overslept, queued) = (at.ns - before.ns - PERIOD, waited - waited_before);
        if overslept > LEAST {
            // The stall may have begun at any time during the sleep.
            let lost = (overslept + PERIOD).max(queued);
            record(&Event::Stalled { from: before - queued.max(0), to: at, lost });
        } else if queued > LEAST {
            record(&Event::Stalled { from: before - queued, to: at, lost: queued });
        }
        if at.ns - alive.ns > SECOND / 4 {
            alive = at;
            record(&Event::Alive { at });
        }
        (before, waited_before) = (at, waited);
    }
}

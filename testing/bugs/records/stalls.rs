//! Evidence that a process was short of a core, by which the checkers tell lateness that the machine explains.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    thread,
    time::{Duration, Instant},
};

const PERIOD: Duration = Duration::from_millis(10);
const LEAST_NS: i64 = 5_000_000;

/// Calls `note` with a thread's name and its lost nanoseconds, whenever it has queued 5 ms for a core, or this
/// thread has overslept as long.
pub fn watch(note: impl Fn(&str, i64)) {
    let queued = |file: &File| {
        let mut text = [0; 80];
        let length = file.read_at(&mut text, 0).ok()?;
        str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse::<i64>().ok()
    };
    loop {
        let open = |task: fs::DirEntry| {
            let (name, file) =
                (fs::read_to_string(task.path().join("comm")), File::open(task.path().join("schedstat")));
            Some((name.ok()?, queued(file.as_ref().ok()?)?, file.ok()?))
        };
        let mut threads: Vec<_> =
            fs::read_dir("/proc/self/task").unwrap().flatten().filter_map(open).collect();
        for _ in 0..100 {
            let due = Instant::now() + PERIOD;
            thread::sleep(PERIOD);
            let overslept = due.elapsed().as_nanos() as i64;
            if overslept > LEAST_NS {
                note("watcher", overslept);
            }
            for (name, before, file) in &mut threads {
                let total = queued(file).unwrap_or(*before);
                if total - *before > LEAST_NS {
                    note(name.trim(), total - *before);
                }
                *before = total;
            }
        }
    }
}

//! What the kernel says of the idle time of the cores that this process may use.
//!
//! A virtual machine's core counts as idle until its host lets it wake, and a host that withholds one core has none to
//! spare for another. So stolen time is taken off.

use std::{
    fs::{File, read_to_string},
    io::{Read, Seek},
};

use rustix::thread::{CpuSet, sched_getaffinity};
use tidegate_proto::{Instant, Span};

/// The kernel counts in hundredths of a second, so a shorter time would say little of one core.
const EVERY: Span = Span::millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Reading {
    /// Less those that were stolen.
    idle_ticks: i64,
    cores: u32,
    /// How often its control group has used up its quota.
    throttled: u64,
}

/// Reads only while it is asked, which is seldom on a host that has room.
#[derive(Debug, Default)]
pub(crate) struct IdleWatch {
    last: Option<(Instant, Option<Reading>)>,
    statistics: Option<Statistics>,
}

impl IdleWatch {
    /// The idle time, the time that it lies in and the number of cores, if it is time for another reading. Cores that
    /// cannot be measured, or that a quota keeps from the process, do not count as idle.
    pub(crate) fn poll(&mut self, now: Instant) -> Option<(Span, Span, u32)> {
        if self.last.is_some_and(|(at, _)| now - at < EVERY) {
            return None;
        }
        self.last.take_if(|&mut (at, _)| now - at >= EVERY * 10);
        if self.last.is_none_or(|(_, reading)| reading.is_none()) {
            self.statistics = Statistics::open();
        }
        let reading = self.statistics.as_mut().and_then(Statistics::read);
        let (at, before) = self.last.replace((now, reading))?;
        let both = before.zip(reading).filter(|(before, after)| before.throttled == after.throttled);
        let ticks = both.map_or(0, |(before, after)| (after.idle_ticks - before.idle_ticks).max(0));
        let tick = Span::secs(1) / rustix::param::clock_ticks_per_second() as i64;
        Some((tick * ticks, now - at, reading.map_or(1, |it| it.cores)))
    }
}

/// They stay open while the watch is asked. On a full host it is asked most, and finding them costs more than reading.
#[derive(Debug)]
struct Statistics {
    of_cores: File,
    of_group: Option<File>,
    text: String,
}

impl Statistics {
    fn open() -> Option<Self> {
        let groups = read_to_string("/proc/self/cgroup").unwrap_or_default();
        let own = groups.lines().find_map(|line| line.strip_prefix("0::")).unwrap_or_default();
        let paths = [format!("/sys/fs/cgroup{own}/cpu.stat"), "/sys/fs/cgroup/cpu/cpu.stat".into()];
        let mut text = String::new();
        let of_group = paths.iter().flat_map(File::open).find(|file| throttled(file, &mut text).is_some());
        Some(Self { of_cores: File::open("/proc/stat").ok()?, of_group, text })
    }

    fn read(&mut self) -> Option<Reading> {
        let allowed = sched_getaffinity(None).ok()?;
        let is_allowed = |core| core < CpuSet::MAX_CPU && allowed.is_set(core);
        let (idle_ticks, cores) = idle_of(read_again(&self.of_cores, &mut self.text)?, is_allowed)?;
        let throttled = self.of_group.as_ref().and_then(|file| throttled(file, &mut self.text));
        Some(Reading { idle_ticks, cores, throttled: throttled.unwrap_or(0) })
    }
}

fn read_again<'a>(mut file: &File, text: &'a mut String) -> Option<&'a str> {
    text.clear();
    file.rewind().and_then(|()| file.read_to_string(text)).ok()?;
    Some(text)
}

/// A core that waits for a disk is idle too.
fn idle_of(stat: &str, is_allowed: impl Fn(usize) -> bool) -> Option<(i64, u32)> {
    let of_core = |line: &str| {
        let mut words = line.strip_prefix("cpu").filter(|rest| !rest.starts_with(' '))?.split(' ');
        words.next()?.parse().ok().filter(|&core| is_allowed(core))?;
        let mut ticks = |skipped| words.nth(skipped)?.parse::<i64>().ok();
        let (idle, awaiting_disk, stolen) = (ticks(3)?, ticks(0)?, ticks(2)?);
        Some(idle + awaiting_disk - stolen)
    };
    let lines = stat.lines().take_while(|line| line.starts_with("cpu"));
    lines.filter_map(of_core).map(|ticks| (ticks, 1)).reduce(|sum, core| (sum.0 + core.0, sum.1 + core.1))
}

fn throttled(file: &File, text: &mut String) -> Option<u64> {
    read_again(file, text)?.lines().find_map(|line| line.strip_prefix("nr_throttled "))?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_allowed_cores_count_and_stolen_time_counts_against_them() {
        let stat = "cpu  9 9 9 700 70 0\ncpu0 1 1 1 100 10 0 1 7\ncpu1 1 1 1 200 20 0 1 90\ncpu12 1 1 1 400 40 0 1 43\nintr 5 5 5 5 5\n";
        assert_eq!(idle_of(stat, |core| core != 1), Some((500, 2)));
        assert_eq!(idle_of(stat, |_| false), None);
    }

    #[test]
    fn statistics_that_stay_open_can_be_read_again() {
        let mut statistics = Statistics::open().unwrap();
        let [first, second] = [(); 2].map(|()| statistics.read().unwrap().cores);
        assert!(first > 0 && first == second);
    }

    #[test]
    fn it_measures_between_readings_that_are_close_together() {
        let (mut watch, start) = (IdleWatch::default(), Instant(0));
        assert_eq!([0, 50].map(|ms| watch.poll(start + Span::millis(ms))), [None; 2]);
        assert!(watch.poll(start + EVERY).is_some_and(|(_, during, cores)| during == EVERY && cores > 0));
        assert_eq!(watch.poll(start + Span::secs(5)), None);
    }
}

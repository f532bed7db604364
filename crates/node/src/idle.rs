//! What the kernel says of the idle time, the stolen time and other programs' time on the cores that this process may use.

use std::{
    fs::{File, read_to_string},
    io::{Read, Seek},
};

use parking_lot::Mutex;
use rustix::{
    process::getpid,
    thread::{CpuSet, sched_getaffinity},
    time::{ClockId, clock_gettime},
};
use tidegate_proto::{HostTime, Instant, Span};

use crate::{
    host_now,
    sys::{Rank, spawn},
};

/// The kernel counts in hundredths of a second, so a shorter time would say little of one core.
const EVERY: Span = Span::millis(100);

/// The kernel's counts, summed over some cores.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Ticks {
    busy: i64,
    idle: i64,
    stolen: i64,
    cores: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Reading {
    ticks: Ticks,
    /// How often its control group has used up its quota.
    throttled: u64,
    /// The processor time of this process, unless another node shares its host.
    own: Option<Span>,
}

impl Reading {
    fn since(self, before: Self, during: Span) -> HostTime {
        let tick = Span::secs(1) / rustix::param::clock_ticks_per_second() as i64;
        let (now, then, cores) = (self.ticks, before.ticks, i64::from(self.ticks.cores));
        let stolen = (tick * (now.stolen - then.stolen) / cores).clamp(Span::ZERO, during);
        // Some kernels count a core as idle until its host lets it wake, and so count that time twice.
        let idle =
            (tick * (now.idle - then.idle)).min((during - stolen) * cores - tick * (now.busy - then.busy));
        let own = self.own.zip(before.own).map(|(own, then)| own - then);
        let foreign = own.map_or(Span::ZERO, |own| tick * (now.busy - then.busy) - own);
        // Under a quota that it has used up, only its own work counts.
        let [idle, foreign] = [idle, foreign]
            .map(|it| if self.throttled == before.throttled { it.max(Span::ZERO) } else { Span::ZERO });
        HostTime { during, idle, stolen, foreign, cores: now.cores }
    }
}

/// Reads only while it is asked, which is seldom on a host that has room.
#[derive(Debug, Default)]
pub(crate) struct IdleWatch {
    last: Option<(Instant, Option<Reading>)>,
    statistics: Option<Statistics>,
}

impl IdleWatch {
    /// `None` until it is time for another reading. Cores that cannot be measured, or that a quota keeps from the process,
    /// do not count as idle.
    pub(crate) fn poll(&mut self, now: Instant, shares_host: impl FnOnce() -> bool) -> Option<HostTime> {
        if self.last.is_some_and(|(at, _)| now - at < EVERY) {
            return None;
        }
        self.last.take_if(|&mut (at, _)| now - at >= EVERY * 10);
        if self.last.is_none_or(|(_, reading)| reading.is_none()) {
            self.statistics = Statistics::open();
        }
        let own = (!shares_host()).then(|| {
            let time = clock_gettime(ClockId::ProcessCPUTime);
            Span::secs(time.tv_sec) + Span(time.tv_nsec)
        });
        let reading = self.statistics.as_mut().and_then(Statistics::read).map(|it| Reading { own, ..it });
        let (at, before) = self.last.replace((now, reading))?;
        let measured = before.zip(reading).map(|(before, after)| after.since(before, now - at));
        let [idle, stolen, foreign] = [Span::ZERO; 3];
        measured.or(Some(HostTime { during: now - at, idle, stolen, foreign, cores: 1 }))
    }
}

/// Whether a hypervisor has lately withheld a tenth of the cores, of a host that has room. A process's clients share it.
#[derive(Debug)]
pub(crate) struct StealWatch {
    last: Option<(Instant, Reading)>,
    look_at: Instant,
    spell_until: Instant,
    asked_at: Instant,
    has_thread: bool,
}

static WATCH: Mutex<StealWatch> = Mutex::new(StealWatch::new());

impl StealWatch {
    const LOOKS_EVERY: Span = Span::millis(500);
    /// On a host that has never lost any time, such as one with no hypervisor.
    const LOOKS_SELDOM: Span = Span::secs(10);
    const LOOK_TAKES: Span = Span::millis(5);
    /// Spells last from seconds to a minute, with lulls.
    const LASTS: Span = Span::secs(5);

    const fn new() -> Self {
        Self {
            last: None,
            look_at: Instant::LONG_AGO,
            spell_until: Instant::LONG_AGO,
            asked_at: Instant::LONG_AGO,
            has_thread: false,
        }
    }

    /// The answer, and when to ask again. `None` while it is being renewed.
    ///
    /// A trip may be waiting for the caller, and the kernel takes long to list a large host's cores. So another thread looks.
    pub(crate) fn ask(now: Instant) -> Option<(bool, Instant)> {
        let mut watch = WATCH.try_lock()?;
        watch.asked_at = now;
        if watch.look_at <= now && !std::mem::replace(&mut watch.has_thread, true) {
            watch.has_thread = spawn("tidegate-steal", Rank::Background, Self::keep_looking).is_ok();
        }
        let again = if watch.look_at <= now { now + Self::LOOKS_EVERY } else { watch.look_at };
        Some((now < watch.spell_until, again + Self::LOOK_TAKES))
    }

    /// Ends on a host that loses no time, and once nobody asks any more.
    fn keep_looking() {
        loop {
            // A client's own thread has only some of the cores during a spell.
            let read = |(stat, allowed): (String, CpuSet)| {
                ticks_of(&stat, |core| core < CpuSet::MAX_CPU && allowed.is_set(core))
            };
            let ticks =
                read_to_string("/proc/stat").ok().zip(sched_getaffinity(Some(getpid())).ok()).and_then(read);
            let (mut watch, now) = (WATCH.lock(), host_now());
            watch.observe(now, ticks);
            watch.has_thread = watch.last.is_some() && now - watch.asked_at < Self::LASTS;
            if !watch.has_thread {
                return;
            }
            drop(watch);
            std::thread::sleep(Self::LOOKS_EVERY.to_duration());
        }
    }

    fn observe(&mut self, now: Instant, ticks: Option<Ticks>) {
        let ticks = ticks.filter(|it| it.stolen > 0 && it.cores > 1);
        let reading = ticks.map(|ticks| Reading { ticks, throttled: 0, own: None });
        self.look_at = now + if reading.is_some() { Self::LOOKS_EVERY } else { Self::LOOKS_SELDOM };
        if let Some(((at, before), after)) = self.last.zip(reading) {
            let HostTime { during, idle, stolen, cores, .. } = after.since(before, now - at);
            if stolen * 10 >= during && idle * 5 >= (during - stolen) * i64::from(cores) {
                self.spell_until = now + Self::LASTS;
            }
        }
        self.last = reading.map(|it| (now, it));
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
        let ticks = ticks_of(read_again(&self.of_cores, &mut self.text)?, is_allowed)?;
        let throttled = self.of_group.as_ref().and_then(|file| throttled(file, &mut self.text));
        Some(Reading { ticks, throttled: throttled.unwrap_or(0), own: None })
    }
}

fn read_again<'a>(mut file: &File, text: &'a mut String) -> Option<&'a str> {
    text.clear();
    file.rewind().and_then(|()| file.read_to_string(text)).ok()?;
    Some(text)
}

/// A core that waits for a disk is idle too.
fn ticks_of(stat: &str, is_allowed: impl Fn(usize) -> bool) -> Option<Ticks> {
    let of_core = |line: &str| {
        let mut words = line.strip_prefix("cpu").filter(|rest| !rest.starts_with(' '))?.split(' ');
        words.next()?.parse().ok().filter(|&core| is_allowed(core))?;
        let mut next = || words.next()?.parse::<i64>().ok();
        let (programs, idle, interrupts) =
            (next()? + next()? + next()?, next()? + next()?, next()? + next()?);
        Some(Ticks { busy: programs + interrupts, idle, stolen: next()?, cores: 1 })
    };
    stat.lines().take_while(|line| line.starts_with("cpu")).filter_map(of_core).reduce(|sum, core| Ticks {
        busy: sum.busy + core.busy,
        idle: sum.idle + core.idle,
        stolen: sum.stolen + core.stolen,
        cores: sum.cores + core.cores,
    })
}

fn throttled(file: &File, text: &mut String) -> Option<u64> {
    read_again(file, text)?.lines().find_map(|line| line.strip_prefix("nr_throttled "))?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_thread_that_asks_reads_no_file() {
        let mut counts = File::open("/proc/thread-self/io").ok();
        let mut bytes_read = || {
            let (file, mut text) = (counts.as_mut()?, String::new());
            file.rewind().and_then(|()| file.read_to_string(&mut text)).ok()?;
            let before = text.lines().next()?.strip_prefix("rchar: ")?.parse::<usize>().ok()?;
            Some(before..before + text.len())
        };
        let first = bytes_read();
        // Another test's client may have had a look already.
        while StealWatch::ask(host_now() + StealWatch::LOOKS_SELDOM).is_none() {}
        assert_eq!(first.map(|it| it.end), bytes_read().map(|it| it.start));
    }

    #[test]
    fn only_the_allowed_cores_count() {
        let stat = "cpu  9 9 9 700 70 0\ncpu0 1 1 1 100 10 0 1 7\ncpu1 1 1 1 200 20 0 1 90\ncpu12 1 1 1 400 40 0 1 43\nintr 5 5 5 5 5\n";
        assert_eq!(
            ticks_of(stat, |core| core != 1),
            Some(Ticks { busy: 8, idle: 550, stolen: 50, cores: 2 })
        );
        assert_eq!(ticks_of(stat, |_| false), None);
    }

    /// The idle and the stolen milliseconds of a second on two cores.
    fn measured(busy: i64, idle: i64, stolen: i64) -> [i64; 2] {
        let reading = |busy, idle, stolen| Reading {
            ticks: Ticks { busy, idle, stolen, cores: 2 },
            throttled: 0,
            own: None,
        };
        let HostTime { idle, stolen, .. } =
            reading(busy, idle, stolen).since(reading(0, 0, 0), Span::secs(1));
        [idle, stolen].map(|it| it.0 / 1_000_000)
    }

    #[test]
    fn stolen_time_is_not_idle_time_however_the_kernel_counts_it() {
        assert_eq!([50, 150].map(|idle| measured(50, idle, 100)), [[500, 500]; 2]);
        assert_eq!([0, 100].map(|idle| measured(100, idle, 100)), [[0, 500]; 2]);
    }

    #[test]
    fn other_programs_have_what_a_lone_node_has_not_used_unless_it_is_throttled() {
        let foreign = |(own, throttled): (Option<i64>, u64)| {
            let ticks = Ticks { busy: 0, idle: 0, stolen: 0, cores: 2 };
            let before = Reading { ticks, throttled: 0, own: own.map(|_| Span::ZERO) };
            let after =
                Reading { ticks: Ticks { busy: 190, ..ticks }, throttled, own: own.map(Span::millis) };
            after.since(before, Span::secs(1)).foreign.0 / 1_000_000
        };
        assert_eq!([(Some(200), 0), (None, 0), (Some(200), 1)].map(foreign), [1700, 0, 0]);
    }

    #[test]
    fn a_spell_needs_stolen_time_room_and_a_second_core() {
        let lasts = |busy, idle, stolen: i64, cores| {
            let reading = |busy, idle, stolen| Ticks { busy, idle, stolen, cores };
            let (mut watch, second) = (StealWatch::new(), Instant(0) + Span::secs(1));
            watch.observe(Instant(0), Some(reading(0, 0, 1)));
            watch.observe(second, Some(reading(busy, idle, 1 + stolen)));
            watch.spell_until.max(second) - second
        };
        assert_eq!([lasts(50, 50, 100, 2), lasts(80, 100, 20, 2)], [StealWatch::LASTS; 2]);
        assert_eq!([lasts(80, 110, 10, 2), lasts(95, 5, 100, 2), lasts(20, 30, 50, 1)], [Span::ZERO; 3]);
    }

    #[test]
    fn statistics_that_stay_open_can_be_read_again() {
        let mut statistics = Statistics::open().unwrap();
        let [first, second] = [(); 2].map(|()| statistics.read().unwrap().ticks.cores);
        assert!(first > 0 && first == second);
    }

    #[test]
    fn it_measures_between_readings_that_are_close_together() {
        let (mut watch, start) = (IdleWatch::default(), Instant(0));
        assert_eq!([0, 50].map(|ms| watch.poll(start + Span::millis(ms), || false)), [None; 2]);
        assert!(watch.poll(start + EVERY, || false).is_some_and(|it| it.during == EVERY && it.cores > 0));
        assert_eq!(watch.poll(start + Span::secs(5), || false), None);
    }
}

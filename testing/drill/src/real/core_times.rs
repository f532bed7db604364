//! Notes for each second what became of the host's cores, beyond what the cluster took.
//!
//! A virtual machine's own host can withhold a quarter of them for half a minute. Without this record, such a spell
//! looks like the work of whichever fault came last.

use std::{fs, ops::Range};

use rustix::time::{ClockId, clock_gettime};
use tidegate_check::{MILLISECOND, Nanos};

use super::SECOND;
use crate::report::HostCores;

/// The kernel's statistics count in hundredths of a second.
pub(super) const JIFFY: Nanos = 10 * MILLISECOND;

/// Of one core, since the boot.
#[derive(Debug, PartialEq)]
pub(super) struct CoreTimes {
    idle: Nanos,
    pub(super) withheld: Nanos,
}

pub(super) fn read() -> Vec<CoreTimes> {
    parse(&fs::read_to_string("/proc/stat").unwrap_or_default())
}

fn parse(statistics: &str) -> Vec<CoreTimes> {
    let of_core = |line: &str| {
        let column = |at| Some(line.split(' ').nth(at)?.parse::<Nanos>().ok()? * JIFFY);
        // A core that waits for a disk is idle too.
        Some(CoreTimes { idle: column(4)? + column(5)?, withheld: column(8)? })
    };
    statistics.lines().skip(1).take_while(|line| line.starts_with("cpu")).filter_map(of_core).collect()
}

#[derive(Default)]
pub(super) struct CoreLog {
    /// When the totals were last read, and what they were.
    last: Option<(Nanos, [Nanos; 3])>,
    pub(super) seconds: Vec<HostCores>,
}

impl CoreLog {
    /// Call it often. It reads the kernel's statistics once in each second of the `window`.
    pub(super) fn tend(&mut self, now: Nanos, window: &Range<Nanos>) {
        self.note(now, window, || {
            let (cores, own) = (read(), clock_gettime(ClockId::ProcessCPUTime));
            let sum = |part: fn(&CoreTimes) -> Nanos| cores.iter().map(part).sum();
            [sum(|it| it.idle), sum(|it| it.withheld), own.tv_sec * SECOND + own.tv_nsec]
        });
    }

    fn note(&mut self, now: Nanos, window: &Range<Nanos>, totals: impl FnOnce() -> [Nanos; 3]) {
        let Ok(ended) = usize::try_from((now.min(window.end) - window.start).div_euclid(SECOND)) else {
            return;
        };
        if self.last.is_some() && ended == self.seconds.len() {
            return;
        }
        let totals = totals();
        if let Some((since, before)) = self.last.replace((now, totals)) {
            let [idle, withheld, drill] =
                [0, 1, 2].map(|part| (totals[part] - before[part]) as f32 / (now - since) as f32);
            self.seconds.resize(ended, HostCores { idle, withheld, drill });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_core_s_line_gives_its_idle_and_withheld_time() {
        let statistics = "cpu  9 9 9 300 30 0 2 97\ncpu0 1 1 1 100 10 0 1 7\ncpu1 1 1 1 200 20 0 1 90\nintr 5 5 5 5 5 5 5 5\n";
        let times = |idle, withheld| CoreTimes { idle: JIFFY * idle, withheld: JIFFY * withheld };
        assert_eq!(parse(statistics), [times(110, 7), times(220, 90)]);
    }

    #[test]
    fn a_spell_shows_in_its_own_seconds_even_if_it_holds_up_the_reading() {
        let (mut log, window) = (CoreLog::default(), 10 * SECOND..15 * SECOND);
        for now in [95, 100, 105, 110, 130, 140, 150, 160].map(|tenths| tenths * SECOND / 10) {
            let spell = now.clamp(11 * SECOND, 13 * SECOND);
            log.note(now, &window, || [2 * now, 8 * spell, now / 2]);
        }
        let second = |withheld| HostCores { idle: 2.0, withheld, drill: 0.5 };
        assert_eq!(log.seconds, [0.0, 8.0, 8.0, 0.0, 0.0].map(second));
    }
}

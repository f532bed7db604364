//! Who had the cores on which a drill may run: the drill, other programs, or a virtual machine's host.

use std::fs;

use tidegate_check::{MILLISECOND, Nanos};

/// The kernel's statistics count in hundredths of a second.
const JIFFY: Nanos = 10 * MILLISECOND;

/// Of one core, since the boot.
#[derive(Debug, PartialEq)]
struct CoreTimes {
    /// A kernel that samples counts too little of this for brief turns, which errs towards blaming the drill.
    in_programs: Nanos,
    stolen: Nanos,
}

#[derive(Debug, PartialEq)]
pub(super) struct Cores(Vec<CoreTimes>);

impl Cores {
    pub(super) fn read() -> Self {
        let allowed = rustix::thread::sched_getaffinity(None).expect("a thread may ask about itself");
        Self::parse(&fs::read_to_string("/proc/stat").unwrap_or_default(), |core| allowed.is_set(core))
    }

    fn parse(statistics: &str, is_allowed: impl Fn(usize) -> bool) -> Self {
        let of_core = |line: &str| {
            let (core, times) = line.strip_prefix("cpu")?.split_once(' ')?;
            let column = |at| Some(times.split(' ').nth(at)?.parse::<Nanos>().ok()? * JIFFY);
            let times = CoreTimes { in_programs: column(0)? + column(1)? + column(2)?, stolen: column(7)? };
            is_allowed(core.parse().ok()?).then_some(times)
        };
        Self(statistics.lines().filter_map(of_core).collect())
    }

    /// The most that a virtual machine's host has surely kept from one core since then.
    pub(super) fn stolen_since(&self, earlier: &Self) -> Nanos {
        self.0.iter().zip(&earlier.0).map(|(now, then)| now.stolen - then.stolen).max().unwrap_or(0) - JIFFY
    }

    /// Whether other programs have run for longer since then than the drill's `own` processes.
    pub(super) fn went_to_others(&self, earlier: &Self, own: Nanos) -> bool {
        let all: Nanos =
            self.0.iter().zip(&earlier.0).map(|(now, then)| now.in_programs - then.in_programs).sum();
        all - own > own
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_cores_that_the_drill_may_use_count() {
        let read = |cores| Cores::parse(&format!("cpu  9 9 9 9 9 9 9 9\n{cores}\nintr 5 5"), |core| core < 2);
        let earlier = read("cpu0 0 0 0 0 0 0 0 0\ncpu1 0 0 0 0 0 0 0 0\ncpu2 0 0 0 0 0 0 0 0");
        let now = read("cpu0 4 3 3 50 0 0 9 2\ncpu1 5 0 5 50 0 0 9 7\ncpu2 90 0 0 0 0 0 0 90");
        assert_eq!(now.stolen_since(&earlier), 6 * JIFFY);
        assert!(now.went_to_others(&earlier, 9 * JIFFY) && !now.went_to_others(&earlier, 11 * JIFFY));
    }
}

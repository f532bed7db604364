//! Weighs the memory that a turn has taken against what is left.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use rustix::process::Pid;

use crate::{
    memory::{self, Usage},
    sys::own_threads,
};

/// Less than this is never held against a turn.
const GROWTH_MIN_BYTES: u64 = 8 << 20;

/// The process at one moment. All turns share it, so that their number adds little to the cost.
pub(crate) struct Reading {
    process: Usage,
    shared_bytes: [u64; 2],
    /// The threads that are in a job, or were halted in one.
    in_turns: Vec<Pid>,
    available_bytes: Option<u64>,
    census: Option<Arc<Census>>,
}

/// The memory of the process and of a turn's thread, when that turn was first seen.
pub(crate) struct Scale {
    thread: Pid,
    process: Usage,
    shared_bytes: [u64; 2],
    own_faults: u64,
    /// From when the process had first grown by much.
    census: Option<Arc<Census>>,
}

/// In bytes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Weight {
    pub(crate) taken: u64,
    pub(crate) left: u64,
}

/// Who has taken the memory, if not the runtime.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Taker {
    Turn,
    /// They may be working for any turn.
    ProgramsThreads,
}

/// The page faults of the process, and of each of the runtime's threads.
struct Census {
    process: u64,
    threads: FxHashMap<Pid, u64>,
}

impl Reading {
    pub(crate) fn take(in_turns: Vec<Pid>) -> Option<Self> {
        Some(Self {
            process: memory::usage()?,
            shared_bytes: memory::shared_bytes(),
            in_turns,
            available_bytes: None,
            census: None,
        })
    }

    fn census(&mut self) -> Option<Arc<Census>> {
        if self.census.is_none() {
            let faults = |thread| Some((thread, memory::faults(thread)?));
            let threads = own_threads().into_iter().filter_map(faults).collect();
            self.census = Some(Arc::new(Census { process: memory::usage()?.faults, threads }));
        }
        self.census.clone()
    }
}

impl Scale {
    pub(crate) fn new(thread: Pid, now: &Reading) -> Option<Self> {
        Some(Self {
            thread,
            process: now.process,
            shared_bytes: now.shared_bytes,
            own_faults: memory::faults(thread)?,
            census: None,
        })
    }

    /// What the process has gained since, if that is much.
    pub(crate) fn growth(&mut self, now: &mut Reading) -> Option<Weight> {
        let private = now.process.resident_bytes.saturating_sub(self.process.resident_bytes);
        let [mapped, made] = [0, 1].map(|at| now.shared_bytes[at].saturating_sub(self.shared_bytes[at]));
        let taken = Some(private + mapped.min(made)).filter(|&taken| taken >= GROWTH_MIN_BYTES)?;
        self.census = self.census.take().or_else(|| now.census());
        now.available_bytes = now.available_bytes.or_else(memory::available_bytes);
        let of_machine = Weight { taken, left: now.available_bytes? };
        // Filling a shared mapping uses up none of the process's own limits.
        let of_limits = Weight { taken: private, left: now.process.room_in_limits(&self.process) };
        let is_tighter = u128::from(private) * u128::from(of_machine.left)
            > u128::from(taken) * u128::from(of_limits.left);
        Some(if is_tighter && private >= GROWTH_MIN_BYTES { of_limits } else { of_machine })
    }

    /// Threads share their memory, but each has its own count of pages that it touched first. Where turns have taken
    /// the most between them, each that took half as much as the greediest is a taker.
    pub(crate) fn taker(&self, now: &mut Reading) -> Option<Taker> {
        if self.own_share(now)? > 0.5 {
            return Some(Taker::Turn);
        }
        let (before, after) = (self.census.as_ref()?, now.census()?);
        let gained = |thread: &Pid| {
            let [before, after] = [before, &after].map(|it| it.threads.get(thread).copied().unwrap_or(0));
            after.saturating_sub(before)
        };
        let (all, turns) = (after.process - before.process, now.in_turns.iter().map(gained));
        if turns.clone().sum::<u64>() * 2 > all {
            return (gained(&self.thread) * 2 >= turns.max()?).then_some(Taker::Turn);
        }
        let others: u64 = after.threads.keys().filter(|&&it| it != self.thread).map(gained).sum();
        (others * 2 < after.process - before.process).then_some(Taker::ProgramsThreads)
    }

    /// Of the process's growth.
    pub(crate) fn own_share(&self, now: &Reading) -> Option<f64> {
        let own_faults = memory::faults(self.thread)?.saturating_sub(self.own_faults);
        Some((own_faults as f64 / (now.process.faults - self.process.faults).max(1) as f64).min(1.0))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use parking_lot::Mutex;
    use rustix::thread::gettid;

    use super::*;
    use crate::sys::{Rank, spawn};

    /// Whom a turn on this thread takes for the taker, while another thread takes memory.
    fn taker_beside(start: impl FnOnce(Box<dyn FnOnce() + Send>)) -> Option<Taker> {
        let now = || Reading::take(Vec::new()).unwrap();
        let (mut bystander, (said, heard)) =
            (Scale::new(gettid(), &now()).unwrap(), std::sync::mpsc::channel());
        start(Box::new(move || {
            let mut own = Scale::new(gettid(), &now()).unwrap();
            let first = std::hint::black_box(vec![1_u8; 64 << 20]);
            bystander.growth(&mut now());
            let second = std::hint::black_box(vec![1_u8; 128 << 20]);
            let Weight { taken, left } = own.growth(&mut now()).unwrap();
            assert!(taken > (first.len() + second.len()) as u64 / 2 && left > 0, "{taken}");
            assert_eq!(own.taker(&mut now()), Some(Taker::Turn));
            let taker = bystander.taker(&mut now());
            drop((first, second));
            said.send(taker).unwrap();
        }));
        heard.recv().unwrap()
    }

    #[test]
    fn memory_that_another_thread_of_the_runtime_took_is_not_held_against_a_turn() {
        memory::in_own_process(|| {
            assert_eq!(taker_beside(|body| drop(spawn("greedy", Rank::Background, body))), None);
        });
    }

    #[test]
    fn memory_that_the_programs_own_threads_took_is_held_against_a_turn() {
        memory::in_own_process(|| {
            assert_eq!(taker_beside(|body| drop(std::thread::spawn(body))), Some(Taker::ProgramsThreads));
        });
    }

    #[test]
    fn a_shared_mapping_counts_if_a_turn_fills_it_and_not_if_it_was_full() {
        memory::in_own_process(|| {
            const BYTES: u64 = 64 << 20;
            let file = std::fs::File::from(
                rustix::fs::memfd_create("shared", rustix::fs::MemfdFlags::empty()).unwrap(),
            );
            file.set_len(BYTES).unwrap();
            let before = Reading::take(Vec::new()).unwrap();
            let mut scale = Scale::new(gettid(), &before).unwrap();
            crate::sys::map_for_good(&file, BYTES as usize);
            let mut after = Reading::take(Vec::new()).unwrap();
            assert!(after.shared_bytes[1] > BYTES / 2);
            // Other processes change the machine's figure too, so its growth is made up.
            after.shared_bytes[1] = before.shared_bytes[1];
            assert!(scale.growth(&mut after).is_none());
            after.shared_bytes[1] += BYTES;
            assert!(scale.growth(&mut after).unwrap().taken > BYTES / 2);
        });
    }

    #[test]
    fn turns_that_take_memory_side_by_side_are_all_takers_and_their_neighbour_is_not() {
        memory::in_own_process(take_side_by_side);
    }

    fn take_side_by_side() {
        let (said, heard) = std::sync::mpsc::channel();
        let shared = Arc::new((Barrier::new(4), Mutex::new(Vec::new())));
        for megabytes in [64, 64, 64, 4] {
            let (shared, said) = (shared.clone(), said.clone());
            let turn = move || {
                let (step, threads) = &*shared;
                threads.lock().push(gettid());
                step.wait();
                let now = || Reading::take(threads.lock().clone()).unwrap();
                let mut scale = Scale::new(gettid(), &now()).unwrap();
                let _kept = [megabytes << 18, megabytes << 20].map(|bytes| {
                    step.wait();
                    let kept = std::hint::black_box(vec![1_u8; bytes]);
                    step.wait();
                    scale.growth(&mut now());
                    kept
                });
                let taker = scale.taker(&mut now());
                step.wait();
                said.send((megabytes, taker)).unwrap();
            };
            spawn("turn", Rank::Background, turn).unwrap();
        }
        for (megabytes, taker) in heard.iter().take(4) {
            assert_eq!(taker, (megabytes == 64).then_some(Taker::Turn));
        }
    }
}

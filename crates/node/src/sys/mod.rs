//! The system calls that no safe library offers in the shape needed. All `unsafe` code is here.
#![allow(unsafe_code)]

mod crash;
mod exits;
mod heap;
mod priority;
mod socket;

pub(crate) use crash::{
    Crash, HALTED_MAX, LastWords, Pulse, contain, last_halt, stack_mapped_bytes, stray_halt,
};
#[cfg(test)]
pub(crate) use heap::map_for_good;
pub use heap::refuse_unasked_huge_pages;
pub(crate) use heap::{trim_heap, warm_heap};
#[cfg(test)]
pub(crate) use priority::real_time_priority;
pub(crate) use priority::{
    Rank, RealTime, let_run_through, own_threads, spawn, spawn_for_jobs, time_sampled, time_worked,
};
pub(crate) use socket::{Inbound, Socket};

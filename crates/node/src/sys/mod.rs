//! The system calls that no safe library offers in the shape needed. All `unsafe` code is here.
#![allow(unsafe_code)]

mod heap;
mod priority;
mod socket;

pub(crate) use heap::warm_heap;
#[cfg(test)]
pub(crate) use priority::real_time_priority;
pub(crate) use priority::{Rank, RealTime, spawn};
pub(crate) use socket::{Inbound, Socket};

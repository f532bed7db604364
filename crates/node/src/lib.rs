//! Runs the protocol's state machines on Linux: sockets, threads, the clock and the disk.
//!
//! One thread per node or client does all its network I/O, in cycles of bounded length. Wake-ups and
//! system calls are what a busy machine runs out of, so a cycle makes as few as it can, and counts them.

mod alarm;
mod boost;
mod client;
mod clock;
mod crashed_turns;
mod device;
mod engine;
mod error;
mod hooks;
mod host;
mod hosts;
mod idle;
mod inbox;
mod inline_tasks;
mod layouts;
mod layouts_place;
mod light;
mod logging;
mod memory;
mod meter;
mod node;
mod outside;
mod overruns;
mod parkings;
mod recall;
mod restores;
mod restoring;
mod scales;
mod silent_hosts;
mod spare_worker;
mod standby;
mod sys;
mod threads;
mod trimming;
mod twin;
mod watchdog;
mod wire;
mod workers;

pub use client::{ClientHandle, ClientSetup, ClientTask, run_client};
pub use clock::host_now;
pub use engine::{JobCounters, OLD_SECRET_IN_USE};
pub use error::Error;
pub use hooks::{Direction, FaultHooks, Shaper};
pub use hosts::look_up;
pub use layouts::{Compiled, LayoutSource, LayoutView, RulesCompiler};
pub use layouts_place::{carry_over, default_layouts};
pub use logging::{LogGuard, is_steering, log_to_stderr, printable};
pub use node::{NodeHandle, NodeSetup, Starting, Status, marks_of, run_node};
pub use outside::{OutsideFiles, read_stored_layout};
pub use parkings::{note_parkings, noted_parkings};
pub use restores::{fit_for, restore_of, restore_record, settled_restore_of};
pub use sys::refuse_unasked_huge_pages;
pub use tidegate_layout as layout;
pub use tidegate_link as link;
pub use tidegate_store::{FileLock, Identity, LayoutFile, Opening, Record, Replacement};
pub use trimming::{OwnHeap, use_own_heap};
pub use wire::IoCounters;

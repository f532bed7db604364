//! Drills in virtual time. They are one program, since Cargo runs programs in turn and waits for the slowest test of each.

mod backups;
mod drills;
mod excuses;
mod flood;
mod heavy;
mod leaders;
mod narrow;
mod processors;
mod reports;
mod slack;
mod tuning;
mod workloads;

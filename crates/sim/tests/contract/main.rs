//! One scripted test for each behaviour that the runtime promises, on the production protocol code.

mod backlogs;
mod brakes;
mod delivery;
mod disks;
mod endpoints;
mod fuzz;
mod groups;
mod handlers;
mod lab;
mod lossy;
mod mayhem;
mod members;
mod memory;
mod observing;
mod order;
mod overload;
mod puppet;
mod recovery;
mod reports;
mod restore;
mod safety;
mod seats;
mod takeover;
mod time;
mod uneven;
mod wide_groups;

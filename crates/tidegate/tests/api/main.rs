//! The public API, used as a user would.

mod app;
mod changing_sets;
mod client;
mod cluster_file;
mod dropping;
mod faults;
mod handlers;
mod large;
mod order;
mod placement;
mod ports;
mod releases;
mod rule_edits;
mod rule_keys;
mod scratch;
mod simulated;
mod spawning;
mod stored;
mod terminal;
mod timer_sizes;
mod unreadable;
mod upgrades;

//! The public API, used as a user would.

mod app;
mod client;
mod cluster_file;
mod dropping;
mod dynamic_sets;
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

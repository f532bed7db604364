//! Runs a scenario, and reports whether every promise held.

mod drains;
pub mod hosts;
mod progress;
pub mod real;
pub mod report;
pub mod simulated;

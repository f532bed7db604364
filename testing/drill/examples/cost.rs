//! Simulates a scenario for `bench/cost.py`, and prints how many messages were delivered after its warm-up.

use anyhow::{Context, Result};
use tidegate_scenario::Scenario;

#[global_allocator]
static HEAP: tidegate::Heap = tidegate::Heap;

fn main() -> Result<()> {
    let file = std::env::args_os().nth(1).context("give it a scenario file")?;
    println!("{}", tidegate_drill::simulated::run_for_counting(&Scenario::load(file.as_ref())?)?);
    Ok(())
}

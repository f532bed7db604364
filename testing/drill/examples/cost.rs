//! Simulates a scenario for `bench/cost.py` and `bench/growth.py`, and prints its counts as JSON.

use anyhow::{Context, Result};
use tidegate_scenario::Scenario;

#[global_allocator]
static HEAP: tidegate::Heap = tidegate::Heap;

fn main() -> Result<()> {
    let file = std::env::args_os().nth(1).context("give it a scenario file")?;
    let counts = tidegate_drill::simulated::count(&Scenario::load(file.as_ref())?)?;
    println!("{}", serde_json::to_string(&counts)?);
    Ok(())
}

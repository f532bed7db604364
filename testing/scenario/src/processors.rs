//! The processors of a virtual drill.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    error::{Problem, require},
    values::Length,
};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Processors {
    /// Of each host.
    pub cores: u32,
    /// Whether all processes share one host.
    pub shared: bool,
    pub busy_loops: u32,
    /// Of the runtime's own work.
    pub slowdown: f64,
    pub spells: Option<Spells>,
    /// Whether processes may take real-time priority for a stop.
    pub real_time: bool,
}

/// Times in which every wake-up is late, by between `late_by` and twice that.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spells {
    pub every: Duration,
    pub lasts: Duration,
    pub late_by: Duration,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ProcessorsTable {
    cores: u32,
    shared: Option<bool>,
    #[serde(default)]
    busy_loops: u32,
    slowdown: Option<f64>,
    spells: Option<SpellsTable>,
    #[serde(default)]
    real_time: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SpellsTable {
    every: Length,
    lasts: Length,
    late_by: Length,
}

impl ProcessorsTable {
    pub(crate) fn check(self) -> Result<Processors, Problem> {
        let Self { cores, busy_loops, real_time, .. } = self;
        let slowdown = self.slowdown.unwrap_or(1.0);
        let spells =
            self.spells.map(|it| Spells { every: it.every.0, lasts: it.lasts.0, late_by: it.late_by.0 });
        require((1..=4096).contains(&cores), "cores", "must be from 1 to 4096")?;
        require(busy_loops <= 4096, "busy_loops", "must be at most 4096")?;
        require((0.01..=100.0).contains(&slowdown), "slowdown", "must be from 0.01 to 100")?;
        require(
            spells.is_none_or(|it| it.lasts < it.every),
            "spells",
            "must have `lasts` shorter than `every`",
        )?;
        Ok(Processors { cores, shared: self.shared.unwrap_or(true), busy_loops, slowdown, spells, real_time })
    }
}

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
    pub steal: Option<Steal>,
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

/// Time that a hypervisor takes from each host, in spells of short freezes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Steal {
    /// The share of all time, and of the worst spells.
    pub mean: f64,
    pub most: f64,
    /// The mean lengths.
    pub spell: Duration,
    pub freeze: Duration,
    /// Of the time after a freeze in which no packet passes yet.
    pub link: Duration,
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
    steal: Option<StealTable>,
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

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StealTable {
    mean: f64,
    most: f64,
    spell: Length,
    freeze: Length,
    link: Option<Length>,
}

impl StealTable {
    fn check(self) -> Result<Steal, Problem> {
        let Self { mean, most, spell: Length(spell), freeze: Length(freeze), link } = self;
        let link = link.map_or(Duration::ZERO, |it| it.0);
        let are_shares = 0.001 <= mean && mean <= most && most <= 0.95;
        require(are_shares, "steal", "must have 0.001 <= `mean` <= `most` <= 0.95")?;
        let are_lengths = Duration::from_micros(100) <= freeze && freeze <= spell;
        require(are_lengths, "steal", "must have 100us <= `freeze` <= `spell`")?;
        require(link <= spell, "steal", "must have `link` <= `spell`")?;
        Ok(Steal { mean, most, spell, freeze, link })
    }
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
        let (shared, steal) = (self.shared.unwrap_or(true), self.steal.map(StealTable::check).transpose()?);
        Ok(Processors { cores, shared, busy_loops, slowdown, spells, steal, real_time })
    }
}

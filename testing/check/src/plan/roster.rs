//! The terminal's actors, and where each one lives.

use std::ops::Range;

use tidegate_scenario::{Scenario, Sender, Target};

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum Role {
    Carrier,
    Crane,
    Planner,
}

/// Numbers the actors from 0: carriers, then cranes, then planners.
#[derive(Debug)]
pub struct Roster {
    carriers: u32,
    equipment: u32,
    homes: Vec<u32>,
    zones: Vec<u32>,
}

impl Roster {
    pub(crate) fn new(scenario: &Scenario) -> Self {
        let terminal = &scenario.terminal;
        let (mut homes, mut zones) = (Vec::new(), Vec::new());
        // Cranes are dealt on from where the carriers end, since the two share shards.
        for count in [terminal.carriers + terminal.cranes, terminal.planners] {
            for index in 0..count {
                homes.push(scenario.home(index));
                zones.push(index % terminal.zones);
            }
        }
        Self { carriers: terminal.carriers, equipment: terminal.carriers + terminal.cranes, homes, zones }
    }

    pub fn actors(&self) -> Range<u32> {
        0..self.homes.len() as u32
    }

    pub fn targets(&self, target: Target) -> Range<u32> {
        match target {
            Target::Carrier => 0..self.carriers,
            Target::Crane => self.carriers..self.equipment,
            Target::Equipment => 0..self.equipment,
            Target::Planner => self.equipment..self.actors().end,
        }
    }

    /// `None` for clients.
    pub fn senders(&self, sender: Sender) -> Option<Range<u32>> {
        match sender {
            Sender::Carrier => Some(self.targets(Target::Carrier)),
            Sender::Crane => Some(self.targets(Target::Crane)),
            Sender::Planner => Some(self.targets(Target::Planner)),
            Sender::Client => None,
        }
    }

    pub fn role(&self, actor: u32) -> Role {
        match actor {
            _ if actor < self.carriers => Role::Carrier,
            _ if actor < self.equipment => Role::Crane,
            _ => Role::Planner,
        }
    }

    pub fn home(&self, actor: u32) -> u32 {
        self.homes[actor as usize]
    }

    pub fn zone(&self, actor: u32) -> u32 {
        self.zones[actor as usize]
    }

    /// Such as `crane/7`. Each role counts from 0.
    pub fn name(&self, actor: u32) -> String {
        let role = self.role(actor);
        let first = match role {
            Role::Carrier => 0,
            Role::Crane => self.carriers,
            Role::Planner => self.equipment,
        };
        format!("{role}/{}", actor - first)
    }
}

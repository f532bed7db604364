//! A client calls on each actor of its zone, again and again until it answers.

use std::collections::BTreeSet;

use tidegate::{Session, Terms, secs};
use tidegate_check::{MILLISECOND, Nanos};

use crate::{messages::RollCall, site::Site};

const FIRST_PAUSE: Nanos = 100 * MILLISECOND;
const LONGEST_PAUSE: Nanos = 1000 * MILLISECOND;

pub(crate) struct Roll {
    pub(crate) call: RollCall,
    pub(crate) zones: Vec<u32>,
    absent: BTreeSet<u32>,
    next_round: Nanos,
    pause: Nanos,
}

impl Roll {
    pub(crate) fn new(site: &Site, zones: &[u32], call: RollCall) -> Self {
        let roster = &site.plan.roster;
        let absent = roster.actors().filter(|&actor| zones.contains(&roster.zone(actor))).collect();
        Self { call, zones: zones.to_vec(), absent, next_round: Nanos::MIN, pause: FIRST_PAUSE }
    }

    pub(crate) fn absent(&self) -> usize {
        self.absent.len()
    }

    /// Whether this is the actor's first answer to this call.
    pub(crate) fn tick_off(&mut self, actor: u32, call: RollCall) -> bool {
        call == self.call && self.absent.remove(&actor)
    }

    /// Returns the true time of the next round, if anyone is absent.
    pub(crate) fn advance(&mut self, site: &Site, session: &mut Session<'_>, now: Nanos) -> Option<Nanos> {
        self.absent.first()?;
        if now >= self.next_round {
            // The traffics' senders are numbered below this one.
            session.sender(site.plan.scenario.traffic.len() as u32);
            for &actor in &self.absent {
                let sent = session.send(site.address(actor), &self.call, Terms::control(secs(2)));
                sent.expect("a roll call can be encoded");
            }
            self.next_round = now + self.pause;
            self.pause = LONGEST_PAUSE.min(2 * self.pause);
        }
        Some(self.next_round)
    }
}

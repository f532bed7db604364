//! What each attachment of a gateway was told, in order.

use super::history::{History, Origin};
use crate::clock::{SECOND, Stamp};
use crate::order::{Order, Party};
use crate::record::{Event, Sign};
use std::collections::BTreeMap;

/// It was handed over between `since` and `at`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Heard {
    pub since: Stamp,
    pub at: Stamp,
    pub sign: Sign,
}

/// One attachment.
pub(super) struct Tenure {
    pub hoist: Party,
    pub process: usize,
    /// The first says when it asked to attach.
    pub heard: Vec<Heard>,
}

impl Tenure {
    pub(super) fn asked(&self) -> Stamp {
        self.heard[0].since
    }

    pub(super) fn last(&self) -> &Heard {
        &self.heard[self.heard.len() - 1]
    }

    /// Whether it was still the gateway when its load ended, well after this time.
    pub(super) fn outlasted(&self, history: &History, time: Stamp) -> bool {
        let session = &history.sessions[&self.process];
        session.ended
            && history.clocks.before(time + 2 * SECOND, session.last_sign)
            && !matches!(self.last().sign, Sign::Leaving | Sign::Detached)
    }

    /// The signals around one, for a story.
    pub(super) fn around(&self, index: usize) -> String {
        let near = &self.heard[index.saturating_sub(3)..self.heard.len().min(index + 4)];
        format!("{:?}, attached at {:?}, was told {near:?}", self.hoist, self.asked())
    }
}

pub(super) fn tenures(processes: &[Vec<Event>]) -> Vec<Tenure> {
    let mut all = BTreeMap::new();
    for (process, events) in processes.iter().enumerate() {
        for event in events {
            if let &Event::Signalled { hoist, attachment, since, at, sign } = event {
                let new = || Tenure { hoist, process, heard: Vec::new() };
                all.entry((process, attachment)).or_insert_with(new).heard.push(Heard { since, at, sign });
            }
        }
    }
    all.into_values().collect()
}

/// Where a command's turn stands among its actor's safety turns.
#[derive(Clone, Copy, Debug)]
pub(super) struct Rank {
    /// How many of them it had seen, counting itself.
    pub seen: u32,
    pub safety: bool,
}

pub(super) fn rank(history: &History, order: Order, hoist: Party) -> Option<Rank> {
    let message = history.message(order.id, hoist)?;
    let safety = matches!(message.origin, Origin::Actor { safety: true, .. });
    Some(Rank { seen: message.cause?.latch + u32::from(safety), safety })
}

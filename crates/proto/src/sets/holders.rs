//! Stops that stand side by side, because [rules pair](crate::rules) each with its own resume.

use serde::{Deserialize, Serialize};
use tidegate_base::name_hash_after;

use super::KeptStop;
use crate::{
    Address, ClientId, Kind, Moment,
    history::Source,
    name_hash,
    rules::Occupant,
    wire::{line::DEFAULT_STOP_SENDER, stop::Stopper},
};

/// A stop that is given again in a key's name has this sender.
const REPLAY_SENDER: u32 = DEFAULT_STOP_SENDER - 1;

impl Stopper {
    pub(crate) fn source(&self) -> Source {
        match self {
            Self::Nobody => Source::Default,
            Self::Actor(actor) => Source::Actor(*actor),
            Self::Key(name) | Self::OperatorKey(name) | Self::StopOnlyKey(name) | Self::UnmetKey(name) => {
                Source::Key((**name).into())
            }
            Self::Alarm(actor) => Source::Alarm(*actor),
            Self::Unknown => Source::Unknown,
        }
    }

    /// Whether its stop is a *lock-out* where no rule names a holder: no other key's resume ends that, but an operator's.
    pub(crate) fn locks_out(&self) -> bool {
        matches!(self, Self::Key(_) | Self::OperatorKey(_) | Self::UnmetKey(_) | Self::Unknown)
    }

    /// Whether its resume ends any key's lock-out.
    pub(crate) fn overrides_lock_outs(&self) -> bool {
        matches!(self, Self::OperatorKey(_) | Self::Actor(_) | Self::Alarm(_))
    }

    /// As a handler and the rules see it. A key's address is that of no running client.
    pub(crate) fn address(&self) -> Address {
        match self {
            Self::Nobody | Self::Unknown => {
                Address::Client { client: ClientId(0), sender: DEFAULT_STOP_SENDER }
            }
            Self::Actor(actor) | Self::Alarm(actor) => Address::Actor(*actor),
            Self::Key(name) | Self::OperatorKey(name) | Self::StopOnlyKey(name) | Self::UnmetKey(name) => {
                let halves = [name_hash(name), name_hash_after(name_hash("key "), name)].map(u64::from);
                let client = ClientId(halves[0] << 32 | halves[1]);
                Address::Client { client, sender: REPLAY_SENDER }
            }
        }
    }
}

impl From<Occupant<'_>> for Stopper {
    fn from(occupant: Occupant<'_>) -> Self {
        match occupant {
            Occupant::Actor(actor) => Self::Actor(actor),
            Occupant::Key(name) => Self::Key(name.into()),
        }
    }
}

/// Names the stops of a set that one resume ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Holder {
    pub stop: Kind,
    pub resume: Kind,
    /// A digest of what the rules pair the two by, and of the key that has locked others out. Without one, any resume of that kind ends the stop.
    pub name: Option<u64>,
}

/// One holder's stop of a set.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SetStop {
    pub holder: Holder,
    pub stop: KeptStop,
    /// When its latest was sent.
    pub sent: Moment,
    /// When that reached a shard. Only a resume that was surely sent afterwards ends it.
    pub came: Moment,
}

/// What a shard has learnt of a holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum HolderNews {
    Stopped,
    /// A member's turn for its resume has counted.
    Resumed,
    /// Its resume found nobody to take it here.
    Unheard,
}

/// The stops that a shard's members of a set are still under.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct MemberStops {
    /// Each with the resume that they lack.
    pub lacking: Vec<(Kind, Kind)>,
    /// Those that have holders.
    pub kept: Vec<KeptStop>,
    /// Those were too many to list.
    pub is_cut: bool,
}

impl MemberStops {
    pub(crate) fn add(&mut self, more: Self) {
        self.lacking.extend(more.lacking);
        self.kept.extend(more.kept);
        self.is_cut |= more.is_cut;
    }
}

/// All that a joiner must get.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct JoinerStops {
    pub defaults: Vec<super::JoinerDefault>,
    pub kept: Vec<KeptStop>,
}

impl JoinerStops {
    pub(crate) fn is_empty(&self) -> bool {
        self.defaults.is_empty() && self.kept.is_empty()
    }
}

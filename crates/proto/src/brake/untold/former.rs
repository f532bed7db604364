//! A witness's note as releases up to 0.8.0 wrote it. Its stops have no sender.

use serde::{Deserialize, Serialize};

use super::Written;
use crate::{
    Kind, Moment, SetId,
    net::frame::Stamp,
    sets::{Stop, Stopper},
    stream::MessageId,
    wire::stop::OwedStop,
};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FormerWritten(Stamp, Vec<FormerStop>);

#[derive(Debug, Serialize, Deserialize)]
struct FormerStop {
    id: MessageId,
    slot: u32,
    set: Option<SetId>,
    kind: Kind,
    sent: Moment,
    needs_latch: bool,
}

impl From<FormerWritten> for Written {
    fn from(FormerWritten(stamp, stops): FormerWritten) -> Self {
        let owed = |FormerStop { id, slot, set, kind, sent, needs_latch }| OwedStop {
            id,
            epoch: Default::default(),
            slot,
            stop: Stop { kind, from: Stopper::Nobody, payload: Default::default(), scope: set, given: sent },
            expires: sent.upper,
            holds_set: false,
            is_for_actor: needs_latch,
            is_late: false,
        };
        (stamp, stops.into_iter().map(owed).collect())
    }
}

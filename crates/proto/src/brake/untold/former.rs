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
            sender: 0,
            stop: Stop { kind, from: Stopper::Nobody, payload: Default::default(), scope: set, given: sent },
            lasted: Default::default(),
            expires: sent.upper,
            holds_set: false,
            is_for_actor: needs_latch,
            is_late: false,
        };
        (stamp, stops.into_iter().map(owed).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Instant, LowerTime, UpperTime};

    #[test]
    fn a_note_of_an_earlier_release_gives_its_stops_with_no_sender() {
        // A stamp, and then each stop's stream, number, slot, set, kind, time and `needs_latch`.
        let note =
            [&[2, 4, 6, 2][..], &[1, 9, 0, 5, 3, 1, 7, 8, 40, 20, 0], &[1, 9, 0, 6, 4, 0, 8, 40, 20, 1]];
        let (stamp, stops): Written = postcard::from_bytes::<FormerWritten>(&note.concat()).unwrap().into();
        assert_eq!(stamp.at, Instant(1));
        let given = Moment { upper: UpperTime(20), lower: LowerTime(10) };
        let stop =
            |scope| Stop { kind: Kind(8), from: Stopper::Nobody, payload: [][..].into(), scope, given };
        let read = Vec::from_iter(stops.into_iter().map(|it| (it.id.seq, it.slot, it.stop, it.is_for_actor)));
        assert_eq!(read, [(5, 3, stop(Some(SetId(7))), false), (6, 4, stop(None), true)]);
    }
}

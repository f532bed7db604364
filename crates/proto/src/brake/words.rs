//! What replicas and gateways say to each other. Any replica passes a word on, in either direction.

pub(crate) use crate::wire::gateway::{
    Addressed, CommandWord, Commands, DefaultStop, Departure, FromGateway, HandOver, ToGateway, TripWord,
    Welcome,
};

use crate::{
    Lane, LowerTime, Moment, UpperTime,
    net::{
        Net,
        frame::{Frame, Stamp},
    },
    wire::stop::{OwedStop, Stop},
};

/// Moves times from a sender's timeline to the receiver's, given the same moment on both.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Shift {
    pub theirs: Moment,
    pub ours: Moment,
}

impl Shift {
    pub(crate) fn moment(self, moment: Moment) -> Moment {
        self.ours.before(self.theirs.since(moment))
    }

    pub(crate) fn upper(self, time: UpperTime) -> UpperTime {
        self.ours.upper - (self.theirs.upper - time)
    }

    pub(crate) fn trip(self, trip: TripWord) -> TripWord {
        TripWord { stop: self.stop(trip.stop), expires: self.upper(trip.expires), ..trip }
    }

    pub(crate) fn owed(self, owed: OwedStop) -> OwedStop {
        OwedStop { stop: self.stop(owed.stop), expires: self.upper(owed.expires), ..owed }
    }

    fn stop(self, stop: Stop) -> Stop {
        Stop { given: self.moment(stop.given), ..stop }
    }

    pub(crate) fn lower(self, time: LowerTime) -> LowerTime {
        self.ours.lower - (self.theirs.lower - time)
    }
}

impl<Word> Addressed<Word> {
    pub(crate) fn shift(&self, net: &Net, ours: Moment) -> Shift {
        Shift { theirs: self.stamp.timeline(net.drift_ppm()).at(net.now()), ours }
    }

    /// A word for the other direction. It holds no times.
    pub(crate) fn answer<Other>(&self, net: &Net, word: Other) -> Addressed<Other> {
        let stamp = Stamp { at: net.now(), moment: Moment::default() };
        Addressed {
            shard: self.shard,
            client: self.client,
            endpoint: self.endpoint,
            stamp,
            is_repeat: false,
            word,
        }
    }
}

/// The safety lane raises the thread that reads it, so only what a stop needs goes there.
fn lane(is_urgent: bool) -> Lane {
    if is_urgent { Lane::Safety } else { Lane::Prompt }
}

impl FromGateway {
    pub(crate) fn lane(&self) -> Lane {
        lane(matches!(self, Self::Tripped { .. } | Self::Received { .. }))
    }
}

impl Addressed<ToGateway> {
    /// Sends it over this node's own link.
    pub(crate) fn send(self, net: &mut Net) {
        let is_urgent = matches!(
            self.word,
            ToGateway::Trips(_) | ToGateway::Commands(_) | ToGateway::GoSafe { .. } | ToGateway::Heard { .. }
        );
        self.send_on(net, lane(is_urgent));
    }

    pub(crate) fn send_on(self, net: &mut Net, lane: Lane) {
        net.send(crate::Peer::Client(self.client), net.step.at_once(lane), Frame::ToGateway(Box::new(self)));
    }

    /// Sends a copy on the prompt lane, since a filter or a policer may drop only what is on the safety lane.
    pub(crate) fn send_off_safety_lane(self, net: &mut Net) {
        net.send_alone(
            crate::Peer::Client(self.client),
            Lane::Prompt,
            Some(&Frame::ToGateway(Box::new(self))),
        );
    }

    /// Also sends it through the shard's other replicas, since this node's own link may be the fault.
    pub(crate) fn send_by_all(self, net: &mut Net, lane: Lane) {
        net.send_to_replicas(self.shard, net.step.at_once(lane), &Frame::ToGateway(Box::new(self)));
    }
}

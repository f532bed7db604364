//! A sender's answer to a shard that has lost the time.

use std::ops::Range;

use super::{MessageId, Outbound, outflow::Told};
use crate::{
    Lane, Peer, Timeline,
    net::{
        Net,
        frame::{Frame, SendTimes, Stamp, StreamId},
    },
};

impl Outbound {
    pub(crate) fn tell_send_times(
        &self,
        net: &mut Net,
        timeline: &Timeline,
        asker: Peer,
        stream: StreamId,
        range: Range<u64>,
    ) {
        // A shard that asks about a message with an outcome has lost that outcome.
        let sent = |seq| {
            let flight = self.flight(MessageId { stream: stream.at_sender(), seq })?;
            (flight.told != Told::Final).then_some(flight.message.sent)
        };
        let (first, times) = (range.start, range.take(SendTimes::COUNT_MAX as usize).map(sent).collect());
        let answer = SendTimes { stream, first, stamp: Stamp::of(timeline, net.now()), times };
        net.send(asker, net.step.at_once(Lane::Prompt), Frame::SendTimes(Box::new(answer)));
    }
}

//! The ordinary commands that a safety command has superseded. Their gateway would hand them over if they came first.

use rustc_hash::FxHashMap;

use crate::{
    Address, UpperTime,
    stream::{Message, local_part},
    wire::line::{Line, LineMark},
};

/// The latest safety command to each endpoint, by the target of its messages.
#[derive(Debug, Default)]
pub(super) struct Stops(FxHashMap<u32, Latest>);

#[derive(Debug)]
struct Latest {
    slot: u32,
    mark: LineMark,
    ended: UpperTime,
}

impl Stops {
    pub(super) fn note(&mut self, Line { endpoint, slot }: Line, mark: LineMark, ended: UpperTime) {
        let target = local_part(Address::Endpoint(endpoint));
        if self.0.get(&target).is_none_or(|known| known.slot == slot || known.ended <= ended) {
            self.0.insert(target, Latest { slot, mark, ended });
        }
    }

    /// For a message to a client.
    pub(super) fn supersede(&self, message: &Message) -> bool {
        let Some(latest) = self.0.get(&message.target) else { return false };
        if latest.slot == message.sender {
            let mark = LineMark::read(message.kind, &message.payload).map(|(mark, ..)| mark);
            mark.is_some_and(|mark| mark.epoch == latest.mark.epoch && mark.number < latest.mark.number)
        } else {
            message.sent.upper < latest.ended
        }
    }
}

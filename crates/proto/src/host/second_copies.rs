//! Tells a shard that this node has run a second copy of it, which has given way.
//!
//! That happens when an operator gives up nodes that were only cut off. The second copy may have confirmed a stop, so
//! the shard that goes on must treat it as a loss of turns.

use super::Host;
use crate::{Instant, NodeId, Peer, Position, ShardId, Span, operations::Operation};

const TELL_EVERY: Span = Span::millis(100);
/// The shard was serving when the two met, and takes the same word only once. So nothing is gained by an answer.
const TELL_FOR: Span = Span::secs(30);

#[derive(Debug)]
pub(crate) struct SecondCopy {
    shard: ShardId,
    last: Position,
    tell_at: Instant,
    until: Instant,
}

impl Host {
    pub(crate) fn note_second_copy(&mut self, shard: ShardId, last: Position) {
        let now = self.net.now();
        self.second_copies.push(SecondCopy { shard, last, tell_at: now, until: now + TELL_FOR });
    }

    /// Call it on each tick.
    pub(crate) fn tell_of_second_copies(&mut self) {
        let (now, mut words) = (self.net.now(), Vec::<(NodeId, ShardId, Position)>::new());
        self.second_copies.retain(|copy| now < copy.until);
        for copy in self.second_copies.iter_mut().filter(|copy| copy.tell_at <= now) {
            copy.tell_at = now + TELL_EVERY;
            words.extend(self.net.replicas(copy.shard).into_iter().map(|node| (node, copy.shard, copy.last)));
        }
        for (node, shard, last) in words {
            self.send_operation(Peer::Node(node), shard, Operation::RanBeside(last));
        }
    }
}

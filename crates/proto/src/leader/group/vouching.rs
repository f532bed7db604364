//! Lets a vote or a verdict skip the way back to its leader, where its receiver is a follower that can count for itself.

use super::{Committed, Said};
use crate::{
    Lane, Peer, ShardId,
    group::{GroupMessage, Vouched},
    leader::{LogWriter, commits::AfterCommit},
    net::{
        Net,
        frame::{Frame, Leadership, Stamp},
    },
    stream::Party,
};

/// Vouches for the words that rest on what has reached this disk since entry `before` did.
pub(in crate::leader) fn vouch_after(
    log: &LogWriter<'_>,
    net: &mut Net,
    (shard, leader): (ShardId, Leadership),
    before: u64,
) {
    let Some(index) = log.replica().vouched() else { return };
    for action in log.awaiting(before.max(log.committed()), index) {
        if let AfterCommit::Group(committed) = action
            && let Committed::Vouch(Said { to, word, .. }) = &**committed
            && let Some(peer) = net.peer_of(Party::Shard(*to))
            && log.replica().others().any(|node| Peer::Node(node) == peer)
        {
            let vouched = Vouched {
                index,
                to: *to,
                word: word.clone(),
                leader,
                stamp: Stamp { at: net.now(), moment: log.now() },
            };
            net.send(
                peer,
                net.step.at_once(Lane::Prompt),
                Frame::group(shard, GroupMessage::Vouched(Box::new(vouched))),
            );
        }
    }
}

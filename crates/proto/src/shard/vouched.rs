//! Words of a group that the shard's leader has vouched for, and that are for another shard on this node.
//!
//! Such a word is true once its entry is committed. If this follower vouches for the entry too, in the same term,
//! that makes two, and the word need not wait for the leader to hear of it.

use crate::{
    Lane,
    group::{GroupMessage, Vouched},
    net::{Net, frame::Frame},
    replication::Replica,
};

/// Each also comes the ordinary way.
const WAITING_MAX: usize = 64;

#[derive(Debug, Default)]
pub(super) struct VouchedWords(Vec<Vouched>);

impl VouchedWords {
    pub(super) fn add(&mut self, vouched: Vouched, replica: &Replica, net: &mut Net) {
        if self.0.len() < WAITING_MAX {
            self.0.push(vouched);
        }
        self.pass_on(replica, net);
    }

    #[inline]
    pub(super) fn pass_on(&mut self, replica: &Replica, net: &mut Net) {
        if self.0.is_empty() {
            return;
        }
        self.0.retain(|it| it.leader.term == replica.term());
        for Vouched { to, word, leader, stamp, .. } in
            self.0.extract_if(.., |it| Some(it.index) <= replica.vouched())
        {
            net.send(
                net.me,
                net.step.at_once(Lane::Prompt),
                Frame::group(to, GroupMessage::of(word, leader, stamp)),
            );
        }
    }
}

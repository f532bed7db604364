//! Decides which of a shard's replicas may run its turns while their programs differ.
//!
//! Any program can follow, since a follower only copies bytes. Turns run only under the program that the log has
//! *adopted*. A leader adopts its own program only if that can read all the shard's data, and a second replica has
//! the same one. So two replicas always have the adopted program, and any one failure leaves one that can run a
//! stop. While an operator replaces it on the second of them, the first new one becomes a pair.
//!
//! Three different programs have no pair. Once the adopted one is gone, any that can read the data may then lead,
//! since the failure that the pair was for has already happened.

pub(crate) use crate::operations::Build;

use crate::{Instant, NodeId, Span};

const ASK_EVERY: Span = Span::millis(20);
/// A replica that has not spoken for this long may since have been given another program.
const BELIEVED_FOR: Span = Span::secs(1);

#[derive(Debug, Default)]
pub(super) struct Succession {
    heard: Vec<(NodeId, Build, Instant)>,
    /// When the present run of questions began, and when the last was put.
    asking: Option<(Instant, Instant)>,
}

impl Succession {
    pub(super) fn hear(&mut self, now: Instant, node: NodeId, build: Build) {
        self.heard.retain(|&(other, _, at)| other != node && now - at < BELIEVED_FOR);
        self.heard.push((node, build, now));
    }

    /// What an earlier run of a node said is void.
    pub(super) fn forget(&mut self, node: NodeId) {
        self.heard.retain(|&(other, ..)| other != node);
    }

    /// Whether to ask the others now. Only a replica whose program is not the adopted one asks.
    pub(super) fn poll_question(&mut self, now: Instant) -> bool {
        let running = self.asking.filter(|&(_, last)| now - last < BELIEVED_FOR);
        let is_due = running.is_none_or(|(_, last)| now - last >= ASK_EVERY);
        if is_due {
            self.asking = Some((running.map_or(now, |(since, _)| since), now));
        }
        is_due
    }

    pub(super) fn build_of(&self, now: Instant, node: NodeId) -> Option<Build> {
        let recent = |&&(other, _, at): &&(NodeId, Build, Instant)| other == node && now - at < BELIEVED_FOR;
        self.heard.iter().find(recent).map(|&(_, build, _)| build)
    }

    /// Whether programs have been compared lately, as they are throughout an upgrade.
    pub(super) fn is_mixed(&self, now: Instant) -> bool {
        self.heard.last().is_some_and(|&(.., at)| now - at < BELIEVED_FOR)
    }

    /// Whether a replica with `build` may lead. `adopted` is `None` before any program has been.
    pub(super) fn allows(
        &self,
        now: Instant,
        adopted: Option<u64>,
        build: Build,
        others: [Option<Build>; 2],
    ) -> bool {
        let known = || others.iter().flatten();
        if adopted == Some(build.digest) || build.able && known().any(|other| other.digest == build.digest) {
            return true;
        }
        let has_waited = self
            .asking
            .is_some_and(|(since, last)| last - since >= BELIEVED_FOR && now - last < BELIEVED_FOR);
        let has_better = known().any(|other| adopted == Some(other.digest))
            || matches!(others, [Some(one), Some(two)] if one.digest == two.digest && one.able);
        let has_heard_enough =
            known().count() == 2 || known().count() == 1 && has_waited && adopted.is_some();
        build.able && !has_better && has_heard_enough
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn able(digest: u64) -> Build {
        Build { digest, able: true }
    }

    #[test]
    fn a_new_program_leads_with_a_second_or_as_the_last_resort() {
        let (mut succession, now) = (Succession::default(), Instant(0));
        let allows = |adopted, own, others: [Option<u64>; 2]| {
            succession.allows(now, adopted, own, others.map(|it| it.map(able)))
        };
        assert!(allows(Some(1), able(1), [None, None]));
        assert!(allows(Some(1), able(2), [Some(2), Some(1)]));
        assert!(allows(Some(1), able(2), [Some(3), Some(4)]));
        assert!(!allows(Some(1), Build { digest: 2, able: false }, [Some(2), Some(2)]));
        for others in [
            [Some(1), Some(1)],
            [Some(1), None],
            [Some(3), Some(1)],
            [Some(3), Some(3)],
            [Some(3), None],
            [None, None],
        ] {
            assert!(!allows(Some(1), able(2), others), "{others:?}");
        }
        assert!(!allows(None, able(2), [Some(1), Some(1)]));

        let later = now + BELIEVED_FOR;
        (0..=50).for_each(|step| _ = succession.poll_question(now + ASK_EVERY * step));
        assert!(succession.allows(later, Some(1), able(2), [Some(able(3)), None]));
        assert!(!succession.allows(later, None, able(2), [Some(able(3)), None]));
        assert!(!succession.allows(later, Some(1), able(2), [None, None]));
    }
}

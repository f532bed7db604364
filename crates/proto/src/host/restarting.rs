//! Nodes that must restart, and can wait, take turns. One message to every shard could otherwise end them all at once.
//!
//! Such a node tells its fellow replicas for a moment, and then goes. One that hears this waits until that node is back,
//! or has been voted out. Of two that begin together, the one with the higher number gives way. Lost words cost time only.

use crate::{Instant, NodeId, Span};

const TELLS_FOR: Span = Span::millis(250);
const TELLS_EVERY: Span = Span::millis(25);
/// Longer than it takes a node to hand over, and its shards to vote it out.
const WAITS_FOR: Span = Span::secs(3);

#[derive(Debug, Default)]
pub(crate) struct Restarting {
    /// When it began to tell the others, and when it last did.
    telling: Option<(Instant, Instant)>,
    /// When it last heard from a node that goes first.
    heard_at: Option<Instant>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Next {
    Wait,
    Tell,
    Go,
}

impl Restarting {
    /// Another node is about to restart.
    pub(crate) fn hear(&mut self, now: Instant, me: NodeId, other: NodeId) {
        if self.telling.is_none() || other < me {
            (self.telling, self.heard_at) = (None, Some(now));
        }
    }

    /// For a node that wants to restart.
    pub(crate) fn next(&mut self, now: Instant, can_be_spared: bool) -> Next {
        if !can_be_spared || self.heard_at.is_some_and(|at| now - at < WAITS_FOR) {
            self.telling = None;
            return Next::Wait;
        }
        match self.telling {
            Some((began, told)) if told - began >= TELLS_FOR => Next::Go,
            Some((_, told)) if now - told < TELLS_EVERY => Next::Wait,
            telling => {
                self.telling = Some((telling.map_or(now, |(began, _)| began), now));
                Next::Tell
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds at which three nodes go that want to from these on. Each word takes 5 ms.
    fn departures(wanted: [i64; 3]) -> [i64; 3] {
        let (mut nodes, mut gone, mut words) = (<[Restarting; 3]>::default(), [None; 3], Vec::new());
        for (ms, at) in (0..20_000).flat_map(|ms| (0..3).map(move |at| (ms, at))) {
            let now = Instant(0) + Span::millis(ms);
            for &(_, from) in words.iter().filter(|&&(sent, from)| sent + 5 == ms && from != at) {
                nodes[at].hear(now, NodeId(at as u32), NodeId(from as u32));
            }
            if wanted[at] <= ms && gone[at].is_none() {
                match nodes[at].next(now, true) {
                    Next::Wait => {}
                    Next::Tell => words.push((ms, at)),
                    Next::Go => gone[at] = Some(ms),
                }
            }
        }
        gone.map(|it| it.expect("each gets its turn"))
    }

    #[test]
    fn nodes_go_seconds_apart_whenever_each_wants_to() {
        for (first, second) in
            [0, 3, 6, 240, 260, 3_000].into_iter().flat_map(|it| [(it, 0), (0, it), (it, it)])
        {
            let mut gone = departures([first, second, 2]);
            gone.sort_unstable();
            assert!(
                gone[0] < 300 && gone.windows(2).all(|it| it[1] - it[0] >= 3_000),
                "{first} {second}: {gone:?}"
            );
        }
    }
}

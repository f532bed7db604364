//! The one way in which a node says that something is wrong.
//!
//! Whoever knows the fact declares a [`Trouble`] and reports it: an event once, and a condition again and
//! again while it holds. Nothing is cleared by hand, so no trouble can be left standing by mistake.

use std::fmt::Display;

use serde::{Deserialize, Serialize};

use crate::{Instant, ShardId, Span};

const DETAIL_CHARS_MAX: usize = 200;
/// So that a flood of reports costs little more than counting them.
const DETAIL_EVERY: Span = Span::millis(500);

/// A kind of trouble. While one stands on any node, the cluster is not healthy.
#[derive(Clone, Copy, Debug)]
pub struct Trouble {
    /// In snake case. It labels the metrics.
    name: &'static str,
    /// What an operator should do.
    advice: &'static str,
    /// How long it stands after its last report.
    lasts: Span,
    /// Where it is, if that need not be at the node that reports it.
    shard: Option<ShardId>,
}

impl Trouble {
    /// Something that happened. It stands for a minute, so that a slow scrape sees it.
    pub const fn event(name: &'static str, advice: &'static str) -> Self {
        Self { name, advice, lasts: Span::secs(60), shard: None }
    }

    /// Something that is so. Report it at least once a second while it is.
    pub const fn condition(name: &'static str, advice: &'static str) -> Self {
        Self { name, advice, lasts: Span::secs(2), shard: None }
    }

    pub(crate) const fn at(self, shard: ShardId) -> Self {
        Self { shard: Some(shard), ..self }
    }

    pub const fn name(&self) -> &'static str {
        self.name
    }
}

/// A kind of trouble that a node has had since it started.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TroubleReport {
    pub name: String,
    pub advice: String,
    /// Of a recent case. Any key may read it, so it quotes no payload and no handler's error.
    pub detail: String,
    /// Where that case was, if it need not be at this node.
    pub shard: Option<ShardId>,
    pub stands: bool,
    /// Since the last report.
    pub ago: Span,
}

struct Known {
    trouble: Trouble,
    detail: String,
    detailed: Instant,
    reported: Instant,
}

impl Known {
    fn stands(&self, now: Instant) -> bool {
        now - self.reported < self.trouble.lasts
    }
}

/// One entry for each kind, and kinds are constants, so it is bounded.
#[derive(Default)]
pub(crate) struct Troubles(Vec<Known>);

impl Troubles {
    /// Gives its name and detail if the trouble was not standing.
    pub(crate) fn report(
        &mut self,
        now: Instant,
        trouble: Trouble,
        detail: impl Display,
    ) -> Option<(String, String)> {
        let text = || detail.to_string().chars().take(DETAIL_CHARS_MAX).collect::<String>();
        let Some(known) = self.0.iter_mut().find(|known| known.trouble.name == trouble.name) else {
            self.0.push(Known { trouble, detail: text(), detailed: now, reported: now });
            return Some((trouble.name.into(), text()));
        };
        if now - known.detailed >= DETAIL_EVERY {
            (known.trouble, known.detail, known.detailed) = (trouble, text(), now);
        }
        let begins = !known.stands(now);
        known.reported = now;
        begins.then(|| (trouble.name.into(), text()))
    }

    pub(crate) fn reports(&self, now: Instant) -> Vec<TroubleReport> {
        let report = |known: &Known| TroubleReport {
            name: known.trouble.name.into(),
            advice: known.trouble.advice.into(),
            detail: known.detail.clone(),
            shard: known.trouble.shard,
            stands: known.stands(now),
            ago: now - known.reported,
        };
        self.0.iter().map(report).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trouble_stands_while_it_is_reported_and_begins_once() {
        let (mut troubles, hung) = (Troubles::default(), Trouble::condition("hung", "look"));
        let at = |seconds| Instant(Span::secs(seconds).0);
        let began = [1, 2, 3, 9].map(|time| troubles.report(at(time), hung, time).is_some());
        assert_eq!(began, [true, false, false, true]);
        let state = |time| {
            troubles.reports(at(time)).into_iter().map(|it| (it.stands, it.detail)).collect::<Vec<_>>()
        };
        assert_eq!([state(10), state(11)], [[(true, "9".into())], [(false, "9".into())]]);
    }
}

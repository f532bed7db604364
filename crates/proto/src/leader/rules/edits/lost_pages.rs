//! An owner that has gone back may know nothing of an interlock that has since left the file. Its claimants still do.
//!
//! # Why it is safe
//!
//! A claimant keeps its page until the owner says that the rule is over. An owner that has ever gone back says so, or
//! lends a pass without the rule, only if it has kept the rule since, or once it has asked that claimant for the page. It
//! takes the page up in [doubt](super::super::recounts), like every interlock that it still had.

use std::collections::BTreeMap;

use super::{Edits, RuleGate, across, log_page};
use crate::{
    ShardId,
    leader::{context::Context, schedule::Schedule},
    rules::{
        Page, Poll, RuleId, Touch,
        across::{Action, RuleMessage},
    },
    state::Fact,
};

/// The pages that this leader has asked each claimant for, and whether it still waits.
#[derive(Default)]
pub(super) struct LostPages(BTreeMap<(RuleId, ShardId), bool>);

impl Edits {
    pub(in crate::leader::rules) fn awaits_page(&self, from: ShardId, touches: &[Touch]) -> bool {
        touches.iter().any(|touch| self.lost.0.get(&(touch.rule(), from)) == Some(&true))
    }
}

impl RuleGate {
    /// A claimant has named this rule. True if it must show its page first.
    pub(super) fn asks_for_page(
        &mut self,
        cx: &mut Context,
        schedule: &mut Schedule,
        from: ShardId,
        id: RuleId,
    ) -> bool {
        let asked = &mut self.edits.lost.0;
        let waits = asked.get(&(id, from)).copied().unwrap_or_else(|| may_have_lost(cx, id));
        if waits {
            asked.insert((id, from), true);
            across::perform(cx, schedule, [Action::Say(from, RuleMessage::Poll(Poll::WantsPage(id)))], false);
        }
        waits
    }

    pub(super) fn take_page(
        &mut self,
        cx: &mut Context,
        schedule: &mut Schedule,
        from: ShardId,
        (id, page): (RuleId, Option<Box<Page>>),
    ) {
        let Some(waits) = self.edits.lost.0.get_mut(&(id, from)) else { return };
        *waits = false;
        if let Some(page) = page.filter(|page| page.rule.id == id && is_lost(cx, page)) {
            self.adopt_page(cx, schedule, Page { live: false, ..*page });
        }
        self.stir_owner();
    }

    /// Call it for each page that is adopted. The leader may fall at any point, so none is live before it is in doubt.
    pub(super) fn revive_if_lost(&mut self, cx: &mut Context, id: RuleId) {
        let page = cx.state().added.rulebook.pages()[&id].clone();
        if is_lost(cx, &page) {
            self.doubt(cx, id);
            log_page(cx, id, Some(Page { live: true, ..Page::clone(&page) }));
        }
    }
}

fn is_lost(cx: &Context, page: &Page) -> bool {
    page.rule.is_kept_in(cx.shard) && page.outlives(cx.host.rules) && may_have_lost(cx, page.rule.id)
}

pub(super) fn give_page(cx: &mut Context, schedule: &mut Schedule, to: ShardId, id: RuleId) {
    let page = cx.state().added.rulebook.pages().get(&id).filter(|page| page.outlives(cx.host.rules));
    let answer = Poll::Page(id, page.map(|page| Box::new(Page::clone(page))));
    across::perform(cx, schedule, [Action::Say(to, RuleMessage::Poll(answer))], false);
}

fn may_have_lost(cx: &Context, id: RuleId) -> bool {
    let added = &cx.state().added;
    if cx.host.rules.has(id) || added.rulebook.pages().get(&id).is_some_and(|page| page.live) {
        return false;
    }
    let is_trusted_since =
        |epoch| added.trust.get(&id).is_some_and(|it| it.compared_in >= epoch && it.doubted_at.is_none());
    added.set_facts.keys().any(|fact| matches!(*fact, Fact::WentBack(epoch) if !is_trusted_since(epoch)))
}

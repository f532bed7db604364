//! Posts what turns have [listed](crate::send_lists), a slice in each step.

use std::borrow::Cow;

use super::Router;
use crate::{
    Lane,
    leader::{context::Context, effects::compile_effect},
    meter::{self, Slice},
    state::{Author, Op, pack_alike},
};

impl Router {
    #[inline]
    pub(super) fn post_listed(&mut self, cx: &mut Context) {
        if !cx.state().added.send_lists.is_empty() {
            self.post_pages(cx);
        }
    }

    fn post_pages(&mut self, cx: &mut Context) {
        let slice = Slice::begin();
        // Half of the log is left to turns.
        while !slice.is_over() && cx.has_log_room() && cx.log.has_share(50) {
            // The shortest first, since each holds its actor.
            let lists = cx.state().added.send_lists.iter();
            let Some((&slot, list)) = lists.min_by_key(|(slot, it)| (it.bytes.len() - it.read, **slot))
            else {
                return;
            };
            let (mut list, mut ops) = (list.clone(), Vec::new());
            let author = (slot, Author::Body { saw: list.saw });
            let page = list.next_page().map(|page| ((page.at, page.asker, false), page.effects()));
            if let Some((turn, effects)) = &page {
                for effect in effects {
                    compile_effect(cx, &self.rules, &mut self.outbound, effect, author, *turn, &mut ops);
                }
                meter::add(effects.len() * meter::CHANGE / 2);
                self.schedule.expect_reports(effects.len());
                self.executor.late_sends.note(cx.now, slot, turn.0.upper, &ops);
            }
            let mut ops = Vec::from_iter(pack_alike(&ops).into_iter().map(Cow::into_owned));
            ops.push(Op::SendListRead { slot, read: list.read });
            cx.log.append_together(ops, 0);
            cx.log.seal_by(cx.host.net.step.at_once(Lane::Prompt));
            self.route(cx);
            if list.is_used_up() {
                page.into_iter().for_each(|(turn, _)| self.note_held(cx, slot, turn.0.upper));
                self.executor.unpark(cx, &mut self.schedule, slot);
            }
        }
        cx.urgency.again_if(slice.is_over());
    }
}

//! Tells gateways which of the ordinary commands that they hold still stand.
//!
//! # Why it is safe
//!
//! A gateway hands such a command over only [shortly](crate::timeouts::STANDS_FOR) after its turn began, or after a
//! leader last confirmed it. A confirmation names all that has been withdrawn, and leaves only once an entry that was
//! made with it is committed, so no later leader had withdrawn anything by then. Word of a withdrawal also leaves at
//! once, unasked, but nothing rests on its arrival. That names only commands whose turns count, since the next
//! leader gives the numbers of any others to new ones.

use std::collections::{BTreeMap, BTreeSet};

use super::{commits::AfterCommit, context::Context};
use crate::{
    Address, ClientId, EndpointId, Lane, LowerTime,
    brake::{Addressed, ToGateway},
    net::frame::Stamp,
    state::State,
    stream::{Message, MessageId, Outbound, Party},
};

/// A word that would name more confirms nothing, until those have settled.
const NAMED_MAX: usize = 1024;

#[derive(Debug, Default)]
pub(super) struct Standing {
    withdrawn: BTreeMap<(ClientId, EndpointId), Withdrawn>,
    has_news: bool,
}

#[derive(Debug, Default)]
struct Withdrawn {
    ids: BTreeSet<MessageId>,
    /// By then all of them have expired.
    until: Option<LowerTime>,
    is_news: bool,
}

impl Standing {
    pub(super) fn on_withdrawn(&mut self, state: &State, now: LowerTime, id: MessageId) {
        if let Some(message) = unexpired(state, now, id)
            && let (Party::Client(client), Address::Endpoint(endpoint)) =
                (id.stream.party, id.stream.party.address(message.target))
        {
            let withdrawn = self.withdrawn.entry((client, endpoint)).or_default();
            withdrawn.ids.insert(id);
            withdrawn.until = withdrawn.until.max(Some(message.expired()));
            (withdrawn.is_news, self.has_news) = (true, true);
        }
    }

    /// Sends word of what has just been withdrawn.
    pub(super) fn tell_news(&mut self, cx: &mut Context, outbound: &Outbound) {
        if !std::mem::take(&mut self.has_news) {
            return;
        }
        self.withdrawn.retain(|_, withdrawn| withdrawn.until > Some(cx.now.lower));
        for (&to, withdrawn) in &mut self.withdrawn {
            if std::mem::take(&mut withdrawn.is_news) {
                let word = withdrawn.word(cx, to, false, |id| outbound.is_published(id));
                word.send_by_all(cx.host.net, Lane::Prompt);
            }
        }
    }

    /// Answers a gateway whose commands have waited.
    pub(super) fn confirm(&mut self, cx: &mut Context, client: ClientId, endpoint: EndpointId) {
        let state = cx.state();
        if state.attached(endpoint).is_none_or(|(attached, _)| attached != client) {
            return;
        }
        // Only with every safety command does it know which of them are superseded.
        let lacks_any = state.added.open_lines.iter().any(|(&line, &received)| {
            line.endpoint == endpoint && state.last_issued(line).is_some_and(|(last, _)| received < last)
        });
        let (to, mut none) = ((client, endpoint), Withdrawn::default());
        let word = self.withdrawn.get_mut(&to).unwrap_or(&mut none).word(cx, to, !lacks_any, |_| true);
        cx.log.reply_when_committed(AfterCommit::Gateway(Box::new(word)));
        cx.log.seal_by(cx.host.net.step.at_once(Lane::Prompt));
    }
}

impl Withdrawn {
    fn word(
        &mut self,
        cx: &Context,
        (client, endpoint): (ClientId, EndpointId),
        confirms: bool,
        may_name: impl Fn(MessageId) -> bool,
    ) -> Addressed<ToGateway> {
        self.ids.retain(|&id| unexpired(cx.state(), cx.now.lower, id).is_some());
        let withdrawn = self
            .ids
            .iter()
            .filter(|&&id| may_name(id))
            .take(NAMED_MAX)
            .map(|id| (id.stream.track, id.seq))
            .collect();
        let as_of = (confirms && self.ids.len() <= NAMED_MAX).then_some(cx.now);
        let (stamp, word) =
            (Stamp { at: cx.host.net.now(), moment: cx.now }, ToGateway::Standing { withdrawn, as_of });
        Addressed { shard: cx.shard, client, endpoint, stamp, is_repeat: false, word }
    }
}

/// A command that has not settled, nor surely expired.
fn unexpired(state: &State, now: LowerTime, id: MessageId) -> Option<&Message> {
    let message = &state.outbox.item(id.stream, id.seq)?.as_ref()?.outgoing.message;
    (now < message.expired()).then_some(message)
}

//! Whether a message may be delivered at all, however much room there is.

use super::stops::{arrives_behind_late_stop, is_passed};
use crate::{
    BYTES_MAX, HORIZON, Part, Priority, Reason, SAFETY_BYTES_MAX, Span,
    leader::{
        context::Context,
        gateways::unwrap_default_stop,
        rules::RuleGate,
        schedule::{Cost, Costs},
        sets::{is_granted, unwrap_for_member},
        stops::{holds_stopped, overhear},
    },
    rules::Tightened,
    stream::{Inbound, Message, MessageId, Party},
};

#[derive(Clone, Copy, Debug)]
pub(in crate::leader) struct Vetted {
    pub priority: Priority,
    pub cost: Cost,
}

/// Also gives the message the terms that the rules demand.
#[inline]
pub(in crate::leader) fn vet(
    cx: &mut Context<'_>,
    rules: &mut RuleGate,
    costs: &mut Costs,
    id: MessageId,
    message: &mut Message,
) -> Result<Vetted, Reason> {
    if let Party::Client(_) = id.stream.party {
        // Whatever a client says, it had sent the message by now.
        message.sent.upper = message.sent.upper.min(cx.now.upper);
    }
    overhear(cx, id, message)?;
    let broadcast = unwrap_for_member(cx.view(), message)?;
    message.kind = cx.host.program.true_kind(message.kind, &message.payload);
    let is_default_stop = unwrap_default_stop(cx, id, message)?;
    let view = cx.view();
    let Some(actor_type) = view.state.actors.get(&message.target).map(|actor| actor.actor_type) else {
        return Err(view.state.absence(message.target));
    };
    let (asked, mut tightened) = (id.stream.track.priority(), Tightened::default());
    if message.group.is_some() {
        rules.bars_from_group(&rules.subject(view, id, message)).map_or(Ok(()), Err)?;
    }
    if rules.has_terms(message.kind) {
        tightened = rules.tighten(&rules.subject(view, id, message));
        if let Some(wait) = &mut tightened.release {
            *wait += Inbound::claimed_age(id.stream.party, message, view.now.lower);
        }
    }
    let priority = tightened.priority.map_or(asked, |priority| priority.min(asked));
    if let Party::Client(client) = id.stream.party
        && !is_default_stop
    {
        let claimed = if priority == Priority::Safety { priority } else { asked };
        let is_in_set = |set| is_granted(view, set, broadcast, message);
        let permit = view.host.permit(client);
        if !permit.is_some_and(|it| {
            let to = view.actor(message.target);
            let holds_it = || holds_stopped(view, rules, &it.name, message);
            let stops_leaver =
                || it.may_stop_leaver(view.host.net.now(), to) && view.host.rules.stops(to, message.kind);
            it.may_use(claimed, message.kind)
                && (it.reaches(to, actor_type, is_in_set) || holds_it() || stops_leaver())
                && !(it.grant.kinds.bar_every_resume() && view.host.rules.resumes(to, message.kind))
        }) {
            return Err(Reason::Forbidden);
        }
    }
    message.deadline = tightened.deadline.map_or(message.deadline, |deadline| deadline.min(message.deadline));
    message.release = message.release.max(tightened.release.unwrap_or_default());
    let (part, limit) =
        if priority == Priority::Safety { (Part::Latch, SAFETY_BYTES_MAX) } else { (Part::Body, BYTES_MAX) };
    let (handled_by, cost) = costs.plan(view, message.target, message.kind);
    if handled_by != Some(part) {
        Err(Reason::NoHandler)
    } else if crate::sizes::exceeds(limit, message.kind, &message.payload) {
        Err(Reason::TooLarge { limit: limit as u32 })
    } else if message.expires() - view.now.upper > HORIZON {
        Err(Reason::DeadlineTooFar)
    } else if part == Part::Latch && (message.group.is_some() || message.release > Span::ZERO) {
        Err(Reason::SafetyCannotWait)
    } else if (is_passed(view, id, message) || arrives_behind_late_stop(view, id, message))
        && !rules.only_stops(view.actor(message.target), message.kind)
    {
        Err(Reason::Superseded)
    } else {
        rules.vet_keys(cx, id, message, part).map(|()| Vetted { priority, cost })
    }
}

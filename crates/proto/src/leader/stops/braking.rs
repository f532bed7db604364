//! Every stop brakes: which lines get "go safe" from a turn, ahead of the commands that its handler sent.
//!
//! # Why it is safe
//!
//! A stop puts a safety command on each of its actor's lines, whatever its handler sends. That command never vanishes,
//! and no older command follows it. So nothing here needs to know which of the handler's commands is the brake.

use std::sync::Arc;

use smallvec::SmallVec;

use crate::leader::{
    context::{Context, View},
    gateways::{self, is_safety_command},
};
use crate::{
    Address, EndpointId, FIRST_SPAWNED_SLOT, Letter, Moment, Reason, Span, UpperTime,
    brake::{GO_SAFE, Line, StopMark},
    program::Effect,
    state::{Author, LineChange, Op, SafetyCommand, State},
};

/// A turn that is a stop, that sends one to an endpoint, or that a rule has permitted.
pub(in crate::leader) struct BrakingTurn<'a> {
    pub slot: u32,
    pub author: Author,
    pub is_stop: bool,
    /// A rule that can close has permitted it. All its commands are then ordinary, so that a closing can withdraw them.
    pub is_permitted: bool,
    pub effects: &'a [Effect],
    pub ended: Moment,
    /// Its commands may wait until then for the turn to count, as in a group.
    pub counts_by: UpperTime,
}

/// Begins a turn's changes with "go safe" wherever it must brake and has no safety command that does.
///
/// A stop must brake its actor's own endpoints, and all that it has commanded. A permitted turn must brake wherever it
/// has asked for a safety command, and any turn where its stop is too large to be one. An endpoint with no gateway is no
/// exception, since its next one must learn of the stop.
pub(in crate::leader) fn brake_first(cx: &mut Context, turn: &BrakingTurn<'_>, ops: &mut Vec<Op>) {
    let &BrakingTurn { slot, author, is_stop, is_permitted, .. } = turn;
    open_own_lines(cx, slot);
    let own = turn.effects.iter().take_while(|it| !matches!(it, Effect::NextTurn { .. }));
    let sends = own.filter_map(|effect| match effect {
        Effect::Send { letter: letter @ Letter { to: Address::Endpoint(to), .. }, terms, .. } => Some((
            *to,
            Some(is_safety_command(cx.view(), author, letter, terms)),
            commands_stop(cx.view(), effect),
        )),
        _ => None,
    });
    let commanded = cx.state().commanded(slot).iter().filter(|_| is_stop).map(|&to| (to, None, false));
    let mut all = SmallVec::<[_; 4]>::from_iter(sends.chain(commanded));
    all.sort_unstable();
    for alike in all.chunk_by(|a, b| a.0 == b.0) {
        let [has_safety, has_ordinary] = [true, false].map(|sort| alike.iter().any(|it| it.1 == Some(sort)));
        let has_large_stop = alike.iter().any(|&(_, is_safety, is_stop)| is_stop && is_safety == Some(false));
        // An edit of the rules can forbid a line on which commands have gone, or still wait.
        let (line, is_open) = (Line { endpoint: alike[0].0, slot }, alike[0].1.is_none());
        if (is_stop && (!has_safety || has_ordinary) || is_permitted && has_safety || has_large_stop)
            && gateways::line(cx.view(), slot, line.endpoint)
                .map_or_else(|reason| is_open && reason == Reason::Forbidden, |_| true)
        {
            let command = Arc::new(SafetyCommand::go_safe(line, turn.ended).leaving_by(turn.counts_by));
            ops.push(Op::Line(Box::new(LineChange::Issue { line, author, command })));
        }
    }
}

/// Whether the effect tells an endpoint to stop now. That brakes it at any priority, from any turn.
#[inline]
pub(in crate::leader) fn commands_stop(view: View, effect: &Effect) -> bool {
    matches!(effect, Effect::Send { letter: Letter { to: Address::Endpoint(_), kind, .. }, terms, .. }
        if terms.release <= Span::ZERO && view.host.rules.is_stop(*kind))
}

/// Gives the commands that are themselves stops the standing of a stop's, whatever turn has sent them.
pub(in crate::leader) fn mark_stop_commands(view: View, ops: &mut [Op]) {
    for op in ops {
        if gateways::issued(op).is_some_and(|(_, it)| view.host.rules.is_stop(it.outgoing.message.kind)) {
            mark_stop(std::slice::from_mut(op));
        }
    }
}

/// Marks the safety commands of a stop that no trip has marked, so that they wait behind no older one.
pub(in crate::leader) fn mark_stop(ops: &mut [Op]) {
    for op in ops {
        if let Op::Line(change) = op
            && let LineChange::Issue { line, author, ref command } = **change
            && command.stop.is_none()
        {
            let command =
                SafetyCommand { stop: Some(StopMark { id: None }), ..SafetyCommand::clone(command) };
            **change = LineChange::IssueForStop { line, author, command: Arc::new(command) };
        }
    }
}

/// Whether a safety command that found no gateway is no failure: nobody has sent its stop, and its endpoint has never had
/// a gateway to move. A new machine or set starts stopped, before any can attach.
pub(in crate::leader) fn is_needless(state: &State, line: Line, command: &SafetyCommand) -> bool {
    let is_go_safe = command.outgoing.message.kind == GO_SAFE && command.stop == Some(StopMark { id: None });
    is_go_safe && state.gateway(line.endpoint).is_none() || state.awaits_first_gateway(line)
}

/// Notes that an actor commands this endpoint. That is logged at once, since its turn may count after a stop's.
pub(in crate::leader) fn open_line(cx: &mut Context, line: Line) {
    open_own_lines(cx, line.slot);
    if cx.state().commanded(line.slot).binary_search(&line.endpoint).is_err() {
        cx.log.record(Op::Line(Box::new(LineChange::Open(line))));
    }
}

/// An actor's list of lines begins with its own endpoints, so that later stops need not search for them.
fn open_own_lines(cx: &mut Context, slot: u32) {
    if slot < FIRST_SPAWNED_SLOT && cx.state().commanded(slot).is_empty() {
        let (cluster, actor) = (cx.host.net.cluster.clone(), Some(cx.view().actor(slot)));
        for (endpoint, _) in
            (0..).map(EndpointId).zip(&cluster.endpoints).filter(|(_, spec)| spec.actor == actor)
        {
            cx.log.record(Op::Line(Box::new(LineChange::Open(Line { endpoint, slot }))));
        }
    }
}

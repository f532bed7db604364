//! Turns what a turn did into changes for the log. It keeps no state.

use super::{
    context::{Context, View},
    gateways::{self, go_safe, is_safety_command, issue},
    rules::RuleGate,
};
use crate::{
    Address, Letter, Moment, Reason, Span, Terms, Ticket, leader,
    program::Effect,
    sets,
    state::{Author, Life, Op, Outgoing, PendingReport, Reports, Timer, TimerTerms},
    stream::{Outbound, Party, Poster, Posting, Status, StreamKey},
    timer_lists::TimerList,
};

pub(super) fn compile_effect(
    cx: &mut Context,
    rules: &RuleGate,
    outbound: &mut Outbound,
    effect: &Effect,
    (slot, author): (u32, Author),
    at: Moment,
    ops: &mut Vec<Op>,
) {
    let line = match effect {
        Effect::Send { letter: Letter { to: Address::Endpoint(to), .. }, .. } => {
            Some(gateways::line(cx.view(), slot, *to))
        }
        _ => None,
    };
    let state = cx.state();
    let mut poster = Poster {
        from: Party::Shard(cx.shard).address(slot),
        at,
        cluster: &cx.host.net.cluster,
        outbound,
        attached: &|endpoint| state.attached(endpoint).map(|(client, _)| client),
    };
    let reports = |terms: &Terms| if terms.report_success { Reports::All } else { Reports::Failures };
    match effect {
        Effect::Send { ticket, letter, terms }
            if let Some(Ok(line)) = line
                && is_safety_command(author, letter, terms) =>
        {
            match poster.message(letter, terms) {
                Ok(message) => {
                    let outgoing = Outgoing { message, ticket: *ticket, reports: reports(terms) };
                    ops.push(issue(line, author, outgoing, at));
                }
                Err(reason) => {
                    cx.traces.note_unsent(&cx.log, slot, (letter.to, letter.kind), terms, &reason);
                    ops.extend([refusal(slot, *ticket, letter, reason), go_safe(line, author, at)]);
                }
            }
        }
        Effect::Send { ticket, letter, terms } => {
            match line.transpose().and_then(|_| poster.letter(letter, terms)) {
                Ok(posting) => {
                    let post = post(posting, *ticket, reports(terms));
                    match ops.last_mut() {
                        Some(Op::Send { whole: false, posts, .. }) => posts.push(post),
                        _ => ops.push(Op::Send { author, whole: false, posts: vec![post] }),
                    }
                }
                Err(reason) => {
                    cx.traces.note_unsent(&cx.log, slot, (letter.to, letter.kind), terms, &reason);
                    ops.push(refusal(slot, *ticket, letter, reason));
                }
            }
        }
        Effect::Group { ticket, letters, terms, ordered } => {
            match poster.group(*ticket, letters, *ordered, terms) {
                Ok(postings) => {
                    // The group is whole or nothing, so its first member's outcome speaks for all.
                    let reports = std::iter::once(reports(terms)).chain(std::iter::repeat(Reports::None));
                    let posts = postings
                        .into_iter()
                        .zip(reports)
                        .map(|(posting, reports)| post(posting, *ticket, reports));
                    ops.push(Op::Send { author, whole: true, posts: posts.collect() });
                }
                Err(reason) => {
                    letters.iter().for_each(|letter| {
                        cx.traces.note_unsent(&cx.log, slot, (letter.to, letter.kind), terms, &reason)
                    });
                    ops.extend(letters.first().map(|letter| refusal(slot, *ticket, letter, reason)))
                }
            }
        }
        Effect::SetTimer { .. } | Effect::TimerList(_) => {
            compile_timer(cx.view(), rules, slot, effect, at, ops)
        }
        Effect::CancelTimer { key } => ops.push(Op::Timer { slot, key: *key, timer: None }),
        Effect::Spawn { slot, actor_type, saved } => ops.push(Op::Life {
            slot: *slot,
            life: Life::Spawn { actor_type: *actor_type, saved: saved.clone() },
        }),
        Effect::Broadcast { ticket, set, payload, terms } => {
            ops.extend(leader::sets::broadcast_news(cx.view(), payload, terms, at));
            for to in leader::sets::recipients(cx.view(), *set, at) {
                let send = Effect::Send { ticket: *ticket, letter: sets::letter(to, payload), terms: *terms };
                compile_effect(cx, rules, outbound, &send, (slot, author), at, ops);
            }
        }
        Effect::Membership { set, wanted } => ops.push(leader::sets::want(cx.view(), slot, *set, *wanted)),
        &Effect::Shed { to, kind, ref terms, ref reason } => {
            cx.traces.note_unsent(&cx.log, slot, (to, kind), terms, reason)
        }
        // Retiring is logged after all else that the turn did.
        Effect::Retire | Effect::NextTurn { .. } => {}
    }
}

/// The changes that set a timer in a turn that started then.
pub(super) fn compile_timer(
    view: View,
    rules: &RuleGate,
    slot: u32,
    effect: &Effect,
    at: Moment,
    ops: &mut Vec<Op>,
) {
    if let Effect::TimerList(bytes) = effect {
        return ops.push(Op::TimerList { slot, list: TimerList { at, bytes: bytes.clone(), read: 0 } });
    }
    let &Effect::SetTimer { key, after, slack, deadline, kind, ref payload } = effect else { return };
    let timer = Timer { due: at.lower + after, slack: slack.max(Span::ZERO), kind, payload: payload.clone() };
    let waited =
        if rules.has_terms(kind) || gateways::is_resume(view, slot, kind) { after } else { Span::ZERO };
    let terms = TimerTerms { deadline, waited };
    ops.push(if terms == TimerTerms::default() {
        Op::Timer { slot, key, timer: Some(timer) }
    } else {
        Op::TimerWithTerms { slot, key, timer, terms }
    });
}

fn post(Posting { stream, message }: Posting, ticket: Ticket, reports: Reports) -> (StreamKey, Outgoing) {
    (stream, Outgoing { message, ticket, reports })
}

fn refusal(slot: u32, ticket: Ticket, letter: &Letter, reason: Reason) -> Op {
    let (kind, payload) = sets::as_written(letter.kind, &letter.payload, true);
    let notice = PendingReport {
        ticket,
        to: letter.to,
        kind,
        status: Status::refused(reason),
        payload: payload.unwrap_or_default(),
        logged: None,
    };
    Op::Notify { slot, notice }
}

//! Holds what the gateways were handed against the turns that count, and against the rules.

use std::collections::BTreeMap;

use tidegate_proto::{Outcome, Span};

use crate::{
    books::Books,
    judge::{DOUBT, History},
    record::*,
    spec::{Shape, Spec},
    stage::*,
};

/// A command that a gateway was handed.
#[derive(Clone, Copy, Debug)]
struct Order<'a> {
    note: u32,
    post: &'a Post,
    turn: &'a Run,
    /// Its place among all that was handed over.
    place: usize,
    expires: Span,
}

pub(crate) fn check(books: &Books<'_>, specs: &[Spec], tally: &mut Tally) {
    let mut orders = BTreeMap::new();
    for (place, handed) in books.record.handed.iter().enumerate() {
        let Signal::Command { note, expires } = handed.signal else { continue };
        let post = &books.record.posts[note as usize];
        let turn =
            books.author(post).filter(|turn| turn.actor == handed.actor && !orders.contains_key(&note));
        check!(
            tally,
            "a command comes once, from a turn that counts",
            turn.is_some(),
            "{handed:?}: {post:?}"
        );
        let mut limit = post.sent + post.deadline;
        let turn = turn.unwrap();
        if let Some(cause @ Post { way: Way::Group { .. }, .. }) = books.record.post(turn.note) {
            limit = limit.min(cause.sent + cause.deadline);
        }
        let is_fresh = handed.at <= expires && expires <= limit;
        check!(
            tally,
            "a command expires with its deadline and its group",
            is_fresh,
            "{handed:?}: {post:?} by {turn:?}"
        );
        orders.insert(note, Order { note, post, turn, place, expires });
    }
    check_reports(books, &orders, tally);
    let orders: Vec<Order<'_>> = orders.into_values().collect();
    for actor in 0..ACTORS {
        let mut own: Vec<_> = orders.iter().filter(|order| order.turn.actor == actor).copied().collect();
        own.sort_by_key(|order| order.place);
        check_order(books, &own, tally);
        check_trips(books, actor, &own, tally);
    }
    for spec in specs {
        let history = History { runs: &History { runs: books.turns }.seen_by(spec) };
        for order in orders.iter().filter(|order| !order.post.is_safety && spec.constrains(order.turn)) {
            let lasts = history.lasts(spec, order.turn, order.expires);
            check!(tally, "a command expires with its rule", lasts, "r{}: {order:?}", spec.number);
            check_closing(books, spec, history.runs, order, tally);
        }
    }
}

fn check_reports(books: &Books<'_>, orders: &BTreeMap<u32, Order<'_>>, tally: &mut Tally) {
    for (note, post) in books.posts().filter(|(_, post)| post.way == Way::Command) {
        let (order, reports) = (orders.get(&note), books.reports(note));
        let is_true = |(_, report): &(_, &tidegate_proto::Report)| match report.outcome {
            Outcome::Delivered(_) => order.is_some(),
            Outcome::Missed(_) | Outcome::Refused(_) => order.is_none(),
            _ => true,
        };
        let is_told = !reports.is_empty() && reports.iter().all(is_true);
        check!(
            tally,
            "an actor hears of its command",
            is_told,
            "{note}: {post:?} had {order:?} and {reports:?}"
        );
        if post.is_safety && order.is_none() {
            let stands_in =
                |it: &Handed| it.actor == post.to && it.at > post.sent && it.signal == Signal::GoSafe;
            let went_safe = books.record.handed.iter().any(stands_in);
            check!(tally, "a safety command never vanishes", went_safe, "{note}: {post:?} had {reports:?}");
        }
    }
}

fn check_order(books: &Books<'_>, own: &[Order<'_>], tally: &mut Tally) {
    for (at, order) in own.iter().enumerate() {
        let supersedes =
            |it: &Order<'_>| it.post.is_safety && !order.post.is_safety && order.turn.started < it.turn.ended;
        let ahead = own[..at].iter().find(|it| books.was_sent_before(order.note, it.note) || supersedes(it));
        check!(tally, "no command follows a later one", ahead.is_none(), "{order:?} follows {ahead:?}");
    }
}

/// The latch follows the brake, and nothing moves before it has.
fn check_trips(books: &Books<'_>, actor: u32, own: &[Order<'_>], tally: &mut Tally) {
    for (place, handed) in books.record.handed.iter().enumerate().filter(|(_, it)| it.actor == actor) {
        let sent = match handed.signal {
            Signal::Trip(ticket, from) => {
                let is_it = |(_, post): &(u32, &Post)| {
                    post.kind == STOP
                        && post.ticket == ticket
                        && books.author(post).map(|it| it.actor) == from
                };
                // The two clients count their tickets alike.
                books.posts().filter(is_it).map(|(_, post)| post.sent).min()
            }
            Signal::AlarmTrip(sent) => Some(sent),
            _ => continue,
        };
        let is_stop =
            |run: &&Run| run.actor == actor && run.is(STOP) && sent.is_some_and(|at| at <= run.started);
        let stop = books.turns.iter().find(is_stop);
        let next = own.iter().find(|order| order.place > place && !order.post.is_safety);
        let is_latched = stop.is_some_and(|stop| next.is_none_or(|next| stop.precedes(next.turn)));
        check!(
            tally,
            "a trip is latched before anything moves",
            is_latched,
            "{handed:?}, {stop:?}, {next:?}"
        );
    }
}

/// A shard's leader does not send a command for the first time once the rule that permitted it has closed, unless
/// it has been deposed without knowing.
fn check_closing(books: &Books<'_>, spec: &Spec, runs: &[Run], order: &Order<'_>, tally: &mut Tally) {
    let closer = match spec.shape {
        Shape::Interlock { at_most: None, .. } if spec.a != spec.b => spec.a,
        Shape::Requires { revocable: true, .. } if spec.c != spec.a && spec.c != spec.b => spec.c,
        _ => return,
    };
    let (left, node) = books.record.left[&order.note];
    let is_own = |run: &Run| actor(run.actor).shard == actor(order.turn.actor).shard;
    let is_current = |run: &Run| {
        let leads = |other: &&Run| is_own(other) && order.turn.precedes(other) && other.started < left;
        if is_own(run) {
            run.node == node.0
        } else {
            books.turns.iter().filter(leads).all(|it| it.node == node.0)
        }
    };
    let closes = |run: &&Run| spec.matches(closer, run) && spec.relates(run, order.turn) && is_current(run);
    for run in runs.iter().filter(closes).filter(|run| order.turn.precedes(run) && run.ended < spec.era.end) {
        let is_delivered = |(_, report): &&(_, &tidegate_proto::Report)| {
            report.to == tidegate_proto::Address::Actor(actor(run.actor))
                && matches!(report.outcome, Outcome::Delivered(_))
        };
        let delivered =
            books.reports(run.note).iter().find(is_delivered).filter(|_| spec.binds(run) == Some(true));
        if let Some((reported, _)) = delivered {
            let known = if spec.shared { &run.started } else { reported };
            let had_left = left <= *known + DOUBT / 10;
            let evidence = || format!("r{}: {order:?} left at {left:?}, after {run:?}", spec.number);
            if is_own(run) {
                check!(tally, "a closing withdraws commands", had_left, "{}", evidence());
            } else {
                check!(tally, "so does one in another shard", had_left, "{}", evidence());
            }
        }
    }
}

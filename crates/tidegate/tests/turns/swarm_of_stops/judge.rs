//! Holds a record against the three sentences of the rule. It reads nothing of the runtime's own.

use std::collections::BTreeMap;

use tidegate::Span;

use super::{
    cast::{ENDPOINTS, Order, Run, Sort},
    site::{Post, Record, Told},
};

/// Two shards' clocks can leave the order of turns in doubt that began this close together.
const DOUBT: Span = Span::millis(5);

/// How long after a button was told `Delivered` each promise must hold.
#[derive(Clone, Copy, Debug)]
pub(super) struct Bounds {
    /// None where faults may keep a gateway from hearing.
    pub(super) brake: Option<Span>,
    pub(super) withdrawal: Span,
}

/// How often each promise was put to the test, and the evidence of each time that it was broken.
#[derive(Debug, Default)]
pub(super) struct Verdict {
    pub(super) checked: BTreeMap<&'static str, usize>,
    pub(super) broken: Vec<(&'static str, String)>,
}

impl Verdict {
    fn check(&mut self, promise: &'static str, holds: bool, evidence: impl FnOnce() -> String) {
        *self.checked.entry(promise).or_default() += 1;
        if !holds {
            self.broken.push((promise, evidence()));
        }
    }
}

/// A stop or a closing that counts.
struct Counted<'a> {
    note: usize,
    post: &'a Post,
    /// When its handler first ran. A later run may be the one that counts.
    began: Span,
    delivered: Span,
}

pub(super) fn judge(record: &Record, bounds: Bounds) -> Verdict {
    let mut verdict = Verdict::default();
    for (note, post) in record.posts.iter().enumerate() {
        let Some(delivered) = post.delivered else { continue };
        let first_run = record.runs.iter().find(|run| run.note == Some(note)).expect("it never ran");
        let counted = Counted { note, post, began: first_run.began, delivered };
        for endpoint in 0..ENDPOINTS.len() {
            if post.sort.is_stop() {
                judge_stop(record, &counted, endpoint, bounds, &mut verdict);
            } else if post.sort == Sort::Close {
                judge_closing(record, &counted, endpoint, bounds, &mut verdict);
            }
        }
    }
    verdict
}

/// The commands that an endpoint was handed, each with its place among all its signals, its time and its run.
fn orders(record: &Record, endpoint: usize) -> impl Iterator<Item = (usize, Span, Order, Run)> {
    record.handed[endpoint].iter().enumerate().filter_map(|(place, &(at, told))| match told {
        Told::Order(order) => Some((place, at, order, record.runs[order.run])),
        _ => None,
    })
}

fn judge_stop(record: &Record, stop: &Counted<'_>, endpoint: usize, bounds: Bounds, verdict: &mut Verdict) {
    let (handed, cart) = (&record.handed[endpoint], stop.post.cart);
    let about = || {
        format!(
            "{}: post {} {:?}, which began at {:?}",
            ENDPOINTS[endpoint], stop.note, stop.post, stop.began
        )
    };
    let is_from_stop = |order: Order| record.runs[order.run].note == Some(stop.note);
    let must_brake = endpoint == cart as usize
        || orders(record, endpoint).any(|(_, at, _, run)| run.cart == cart && at < stop.began);
    let brake = handed.iter().position(|&(at, told)| match told {
        Told::Order(order) => is_from_stop(order) && stop.post.sort.brakes_with(order.way),
        Told::Trip(_) | Told::GoSafe => at >= stop.post.sent,
    });
    if must_brake {
        let is_in_time = |place: usize| bounds.brake.is_none_or(|it| handed[place].0 <= stop.delivered + it);
        verdict.check("every stop brakes", brake.is_some_and(is_in_time), about);
    }
    let heard = handed.iter().position(|&(_, told)| match told {
        Told::Order(order) => is_from_stop(order),
        Told::Trip(note) => note == stop.note,
        Told::GoSafe => false,
    });
    for (place, at, order, run) in orders(record, endpoint) {
        if run.cart != cart && !must_brake {
            continue;
        }
        let evidence = || format!("{}: {order:?} of {run:?} was handed over at {at:?}", about());
        if run.began + if run.cart == cart { Span::ZERO } else { DOUBT } < stop.began {
            let is_late = at > stop.delivered + bounds.withdrawal || heard.is_some_and(|heard| heard < place);
            verdict.check("nothing older follows", !is_late, evidence);
        } else if !run.sort.brakes_with(order.way)
            && must_brake
            && run.cart == cart
            && (is_from_stop(order) || run.began > stop.delivered)
        {
            verdict.check("the brake comes first", brake.is_some_and(|brake| brake < place), evidence);
        }
    }
}

fn judge_closing(
    record: &Record,
    closing: &Counted<'_>,
    endpoint: usize,
    bounds: Bounds,
    verdict: &mut Verdict,
) {
    for (_, at, order, run) in orders(record, endpoint) {
        if run.sort.is_permitted() && run.cart == closing.post.cart && run.began < closing.began {
            verdict.check("a closing withdraws", at <= closing.delivered + bounds.withdrawal, || {
                format!(
                    "{}: {:?}: {order:?} of {run:?} was handed over at {at:?}",
                    ENDPOINTS[endpoint], closing.post
                )
            });
        }
    }
}

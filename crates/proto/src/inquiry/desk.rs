//! A replica's open inquiries.
//!
//! # Why it is safe
//!
//! A leader that is asked for the present logs an entry, and reads only once that is committed in the same term. No
//! other leader can have committed anything before the inquiry came that this one lacks.
//!
//! A client has one case, and a replica a few. So no number of readers takes more than a few threads and replies. Cases
//! for kept answers are counted apart, so that no reader holds up a question.

use super::{Freshness, Inquiry, PART_BYTES, Query, Response};
use crate::{Blob, ClientId, Instant, Span, Term};

const CASES_MAX: usize = 4;
/// These take no thread.
const ANSWER_CASES_MAX: usize = 16;
/// A case of which its client has said nothing for this long is dropped.
const FORGET_AFTER: Span = Span::secs(2);

/// A client, and its attempt.
pub(crate) type Case = (ClientId, u64);

#[derive(Debug)]
enum Stage {
    Confirming { term: Term, index: u64, query: Query },
    Working,
    Ready(Blob),
}

#[derive(Debug, Default)]
pub(crate) struct Desk {
    cases: Vec<Open>,
}

#[derive(Debug)]
struct Open {
    case: Case,
    is_for_answers: bool,
    heard: Instant,
    stage: Stage,
}

pub(crate) enum Next {
    Ignore,
    Respond(Response),
    /// Log an entry, and tell [`Desk::confirm_by`].
    Confirm,
    /// Give the reply to [`Desk::handle_reply`].
    Read,
}

impl Desk {
    pub(crate) fn handle(&mut self, now: Instant, client: ClientId, inquiry: &Inquiry, leads: bool) -> Next {
        let case = (client, inquiry.attempt);
        if let Some(Open { heard, stage, .. }) = self.cases.iter_mut().find(|it| it.case == case) {
            *heard = now;
            return match *stage {
                Stage::Ready(ref reply) => Next::Respond(Response::part(reply, inquiry.offset)),
                Stage::Working => Next::Respond(Response::Working),
                Stage::Confirming { .. } => Next::Ignore,
            };
        }
        self.tend(now);
        let is_for_answers = matches!(inquiry.query, Query::Answers(_));
        let is_alike = |it: &Open| it.is_for_answers == is_for_answers;
        let is_own = |it: &Open| is_alike(it) && it.case.0 == client;
        self.cases
            .retain(|it| !is_own(it) || it.case.1 > inquiry.attempt || matches!(it.stage, Stage::Working));
        let may_answer = leads || inquiry.freshness == Freshness::Any;
        if !may_answer || inquiry.offset > 0 || self.cases.iter().any(is_own) {
            return Next::Ignore;
        }
        let most = if is_for_answers { ANSWER_CASES_MAX } else { CASES_MAX };
        if self.cases.iter().filter(|it| is_alike(it)).count() == most {
            return Next::Respond(Response::Working);
        }
        self.cases.push(Open { case, is_for_answers, heard: now, stage: Stage::Working });
        if inquiry.freshness == Freshness::Current { Next::Confirm } else { Next::Read }
    }

    /// For the case that was just opened.
    pub(crate) fn confirm_by(&mut self, term: Term, index: u64, query: Query) {
        self.cases.last_mut().expect("a case was opened").stage = Stage::Confirming { term, index, query };
    }

    /// A case that the leader of this term may read, now that it has committed this much.
    pub(crate) fn poll_confirmed(&mut self, led: Term, committed: u64) -> Option<(Case, Query)> {
        self.cases.iter_mut().find_map(|Open { case, stage, .. }| {
            let Stage::Confirming { term, index, query } = stage else { return None };
            let query = (*term == led && *index <= committed).then(|| query.clone())?;
            *stage = Stage::Working;
            Some((*case, query))
        })
    }

    /// Gives its first part.
    pub(crate) fn handle_reply(&mut self, now: Instant, case: Case, reply: Blob) -> Response {
        let first = Response::part(&reply, 0);
        let is_for_answers = self.cases.extract_if(.., |it| it.case == case).any(|it| it.is_for_answers);
        if reply.len() > PART_BYTES {
            self.cases.push(Open { case, is_for_answers, heard: now, stage: Stage::Ready(reply) });
        }
        first
    }

    pub(crate) fn tend(&mut self, now: Instant) {
        self.cases.retain(|it| now - it.heard < FORGET_AFTER || matches!(it.stage, Stage::Working));
    }
}

//! A client's open questions, and the fetching of their kept answers.
//!
//! It runs on the I/O thread, so an answer is fetched whether or not anybody polls its question yet.

use rustc_hash::FxHashMap;
use tidegate_proto::{
    self as proto, Address, Instant, KeptAnswer, Outcome, Priority, Span, Ticket,
    inquiry::{Fetcher, Freshness, NoReply, Question, Reply},
};

use crate::{Command, QuestionId, Report};

/// How long after a question with an id was delivered its answer is awaited, before the shard is asked for it.
const ANSWER_AWAITED: Span = Span::millis(100);

/// A question with an id.
pub(super) struct Repeatable {
    pub question: Question,
    pub sender: u32,
    pub priority: Priority,
    pub called: Instant,
    pub expires: Instant,
}

struct Open {
    answer: async_channel::Sender<Command>,
    repeatable: Option<(Ticket, Repeatable)>,
}

#[derive(Default)]
pub(super) struct Questions {
    numbered: u32,
    open: FxHashMap<QuestionId, Open>,
    /// Of those with ids.
    tickets: FxHashMap<Ticket, QuestionId>,
    fetcher: Fetcher,
}

impl Questions {
    pub(super) fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    /// The channel is closed once no answer can come.
    pub(super) fn open(&mut self) -> (QuestionId, async_channel::Receiver<Command>) {
        let (answer, answered) = async_channel::bounded(1);
        self.numbered = self.numbered.wrapping_add(1);
        self.open.insert(QuestionId(self.numbered), Open { answer, repeatable: None });
        (QuestionId(self.numbered), answered)
    }

    pub(super) fn note_sent(&mut self, id: QuestionId, ticket: Ticket, repeatable: Repeatable) {
        if let Some(open) = self.open.get_mut(&id) {
            open.repeatable = Some((ticket, repeatable));
            self.tickets.insert(ticket, id);
        }
    }

    pub(super) fn close(&mut self, id: QuestionId) {
        if let Some(Open { repeatable: Some((ticket, _)), .. }) = self.open.remove(&id) {
            self.tickets.remove(&ticket);
            self.fetcher.close(id.0);
        }
    }

    pub(super) fn answer(&mut self, id: QuestionId, answer: Command) {
        // Nobody may be waiting any more.
        _ = self.open.get(&id).map(|open| open.answer.try_send(answer));
        self.close(id);
    }

    #[inline]
    pub(super) fn hear_report(&mut self, now: Instant, report: &Report) {
        if let Outcome::Delivered(age) = report.outcome
            && let Some(id) = self.tickets.get(&report.ticket)
            && let Some(Open { repeatable: Some((_, it)), .. }) = self.open.get(id)
        {
            // The answer of a turn that may be this question's own is most likely on its way.
            let may_be_own = age.least <= now - it.called;
            let wait = if may_be_own { ANSWER_AWAITED.min((it.expires - it.called) / 4) } else { Span::ZERO };
            self.fetcher.open(id.0, it.question, now + wait);
        }
    }

    pub(super) fn hear_reply(
        &mut self,
        client: &proto::Client,
        inquiry: u64,
        result: Result<Reply, NoReply>,
    ) {
        for (number, kept) in self.fetcher.handle(inquiry, result) {
            let id = QuestionId(number);
            match (kept, self.open.get(&id).and_then(|open| open.repeatable.as_ref())) {
                (Some(KeptAnswer { kind, payload }), Some((_, it))) => {
                    let &Repeatable { question, sender, priority, expires, .. } = it;
                    let (from, to) = (question.actor, Address::Client { client: client.id(), sender });
                    self.answer(
                        id,
                        proto::Command { from, to, kind, priority, payload, expires, trip: None }.into(),
                    );
                }
                _ => self.close(id),
            }
        }
    }

    /// Says when it next has something to ask.
    pub(super) fn advance(&mut self, client: &mut proto::Client, now: Instant) -> Instant {
        self.fetcher.advance(now, |shard, query| client.inquire(shard, query, Freshness::Current))
    }
}

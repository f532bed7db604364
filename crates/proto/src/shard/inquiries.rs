//! A replica answers [inquiries](crate::inquiry).

use super::{
    Shard, history,
    inspector::{Inspector, Names},
};
use crate::{
    ActorId, ClientId, KeptAnswer, Peer, Priority, Role, Span, codec,
    history::{Page, Ring, RingMark, STOP},
    host::Host,
    inquiry::{Case, Finding, Inquiry, Next, Query, Question, Response},
    job::{Task, guarded},
    net::frame::Frame,
    operations::Operation,
    state::{History, Op, State},
};

/// A reply has no more answers than take this much, unless the first does.
const ANSWERS_BYTES: usize = 128 << 10;

type Reading = Box<dyn FnOnce() -> Finding + Send>;

impl Shard {
    pub(super) fn handle_inquiry(&mut self, host: &mut Host, client: ClientId, inquiry: Inquiry) {
        let case = (client, inquiry.attempt);
        if !host.permit(client).is_some_and(|permit| inquiry.query.is_allowed_by(&permit.grant)) {
            return self.respond(host, case, Response::Forbidden);
        }
        let leads = self.role() == Role::Leader;
        if !leads {
            self.redirect(host, Peer::Client(client));
        }
        if let Query::Records(request) = &inquiry.query {
            return self.handle_page_request(host, client, &inquiry, request);
        }
        match self.desk.handle(host.net.now(), client, &inquiry, leads) {
            Next::Ignore => {}
            Next::Respond(response) => self.respond(host, case, response),
            Next::Confirm => {
                let (term, index) = self.begin_confirming(host);
                self.desk.confirm_by(term, index, inquiry.query);
            }
            Next::Read => self.read(host, case, inquiry.query, false),
        }
    }

    /// Logs an entry whose commit shows that this replica still leads.
    pub(super) fn begin_confirming(&mut self, host: &mut Host) -> (crate::Term, u64) {
        self.lead(host).into_iter().for_each(|(router, ref mut cx)| router.record_now(cx, Op::Nothing));
        (self.replica.term(), self.replica.log().last().index)
    }

    pub(super) fn read_confirmed(&mut self, host: &mut Host) {
        while self.role() == Role::Leader
            && let Some((case, query)) =
                self.desk.poll_confirmed(self.replica.term(), self.replica.committed())
        {
            self.read(host, case, query, true);
        }
    }

    fn read(&mut self, host: &mut Host, case: Case, query: Query, is_current: bool) {
        match query {
            // Those who follow the history mostly find nothing new.
            Query::History { from, .. } if from == ends(&self.state, &self.state.added.history) => {
                let nothing = Finding::History(Page { end: from, ..Page::default() });
                self.handle_reply(host, case, codec::exactly(&nothing));
            }
            Query::Answers(questions) => {
                // Its asker has been told that the turns count, but a deposed leader may have run others.
                let key = host.permit(case.0).filter(|_| is_current);
                let answers = key.map_or(Vec::new(), |key| kept_answers(&self.state, &key.name, &questions));
                self.handle_reply(host, case, codec::exactly(&Finding::Answers(answers)));
            }
            Query::Held => self.handle_reply(host, case, codec::exactly(&self.held(host))),
            query => {
                let read = self.reading(host, query, is_current);
                // An empty reply cannot be decoded, which its asker takes for none.
                let read = move || guarded(|| Ok(codec::exactly(&read()))).unwrap_or_default();
                self.start_in_background(host, Task::Read(case, Box::new(read)));
            }
        }
    }

    pub(super) fn handle_reply(&mut self, host: &mut Host, case: Case, reply: crate::Blob) {
        let first = self.desk.handle_reply(host.net.now(), case, reply);
        self.respond(host, case, first);
    }

    pub(super) fn respond(&self, host: &mut Host, (client, attempt): Case, response: Response) {
        let what = Box::new(Operation::Response { attempt, response });
        let send_by = host.net.step.send_by(Priority::Control, Span::ZERO);
        host.net.send(Peer::Client(client), send_by, Frame::Operation { shard: self.id, what });
    }

    fn held(&self, host: &Host) -> Finding {
        let unknown = Finding::Held { holdups: Vec::new(), is_partial: true };
        self.leader.as_ref().map_or(unknown, |leader| leader.router.held(&**host.program()))
    }

    fn reading(&self, host: &Host, query: Query, is_current: bool) -> Reading {
        let (committed, program, shard) = (self.replica.committed(), host.program().clone(), self.id);
        let history = || self.state.added.history.as_of(committed);
        match query {
            Query::History { from, filter } => {
                let history = history();
                let seams = self.state.seams(&history);
                Box::new(move || {
                    Finding::History(history::turn_page(
                        (&history, &seams),
                        &*program,
                        is_current,
                        from,
                        filter,
                    ))
                })
            }
            Query::Stops => {
                let end = ends(&self.state, &history());
                self.inspecting(host, move |it| {
                    let mut actors = (0..).zip(it.cluster.shard(shard).map_or(&[][..], |spec| &spec.actors));
                    let are_declared = actors.any(|(slot, actor)| {
                        it.file.trips().of(ActorId { shard, slot }).next().is_some()
                            || program.handler(actor.actor_type, STOP).is_some()
                    });
                    let stops = it.actor_stops(None).into_iter().map(|it| it.stop).collect();
                    Finding::Stops { stops, end, are_declared }
                })
            }
            Query::Holders => self.inspecting(host, |it| {
                Finding::Holders([it.set_stops(), it.actor_stops(None), it.closed_interlocks()].concat())
            }),
            Query::Records(_) | Query::Answers(_) => unreachable!("those are served apart"),
            Query::Parking(slot) => self.inspecting(host, move |it| {
                let is_living = slot < crate::FIRST_SPAWNED_SLOT && it.state.actors.contains_key(&slot);
                Finding::Parking { is_living, mark: it.state.parking(slot) }
            }),
            Query::Fleet => self.inspecting(host, |it| Finding::Fleet(it.fleet())),
            Query::Pinned(version) => {
                self.inspecting(host, move |it| Finding::Pinned(it.state.pinned(version)))
            }
            Query::Held => {
                let held = self.held(host);
                Box::new(move || held)
            }
            Query::Actor(slot) => self.inspecting(host, move |it| {
                Finding::Actor(it.inspect(ActorId { shard, slot }).map(Box::new))
            }),
            Query::Rules(actor, rules) => {
                self.inspecting(host, move |it| Finding::Rules(it.shared_rules(actor, &rules)))
            }
        }
    }

    /// The state is copied as for a snapshot, and stepped back on the other thread.
    fn inspecting(&self, host: &Host, read: impl FnOnce(&Inspector) -> Finding + Send + 'static) -> Reading {
        let names: Names = host
            .permits()
            .clients()
            .filter_map(|id| Some((id, host.permits().get(&id)?.name.clone())))
            .collect();
        let mut inspector = Inspector {
            state: self.state.clone(),
            now: self.timeline.map_or(self.state.time(), |timeline| timeline.at(host.net.now())),
            shard: self.id,
            wall_time: host.observer.wall_time(host.net.now()),
            file: host.rules().clone(),
            epoch: self.replica.term().epoch(),
            program: host.program().clone(),
            rules: host.rules().clone(),
            cluster: host.net.cluster.clone(),
            names,
            revoked: host.permits().revoked().cloned().collect(),
        };
        let (shard, committed) = (self.id, self.replica.committed());
        Box::new(move || {
            inspector.state.undo(committed);
            inspector.state.doubt_cells();
            let pages = inspector.state.added.rulebook.pages();
            inspector.rules = inspector.rules.in_book(shard, &inspector.cluster, pages).into();
            read(&inspector)
        })
    }
}

/// To the first of these questions, until the reply is long enough.
fn kept_answers(state: &State, key: &str, questions: &[Question]) -> Vec<Option<KeptAnswer>> {
    let mut bytes = 0;
    let answers = questions.iter().map(|it| state.kept_answer(key, it.actor.slot, it.kind, it.id).cloned());
    let fits = |answer: &Option<KeptAnswer>| {
        let before = bytes;
        bytes += answer.as_ref().map_or(0, KeptAnswer::bytes);
        before == 0 || bytes <= ANSWERS_BYTES
    };
    answers.take_while(fits).collect()
}

fn ends(state: &State, history: &History) -> [RingMark; 2] {
    let seams = state.seams(history);
    Ring::ALL.map(|ring| seams.mark(ring, history.ring(ring).end()))
}

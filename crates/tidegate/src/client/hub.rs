//! Runs on the client's I/O thread, and passes what arrives to whoever waits for it.

use std::{
    any::Any,
    collections::VecDeque,
    convert::Infallible,
    sync::{Arc, Weak},
};

use rustc_hash::FxHashMap;
use tidegate_node::{ClientTask, layout::Reread, link::Refusal};
use tidegate_proto::{self as proto, Address, Instant, Ticket};

use super::{
    attachment::Post, directories::Directories, inquiries::OpenInquiries, questions::Questions,
    rereading::Rereading, sent::Progress,
};
use crate::{Command, Directory, Endpoint, Event, Session};

pub(super) struct Hub {
    directories: Arc<Directories>,
    /// Sends that have reports still to come.
    pub(super) tickets: FxHashMap<Ticket, Arc<Progress>>,
    /// Safety sends, oldest first, for as long as someone may wait for their brakes.
    stops: VecDeque<(Ticket, Weak<Progress>)>,
    pub(super) endpoints: FxHashMap<Endpoint, Arc<Post>>,
    /// Each sender's queue of replies.
    pub(super) replies: FxHashMap<u32, async_channel::Sender<Command>>,
    pub(super) questions: Questions,
    pub(super) inquiries: OpenInquiries,
    pub(super) next_sender: u32,
    rereading: Rereading,
    /// Closed when the I/O thread has ended, so that nothing more will arrive.
    open: async_channel::Sender<Infallible>,
}

impl Hub {
    pub(super) fn new(
        directories: Arc<Directories>,
        rereading: Rereading,
        open: async_channel::Sender<Infallible>,
    ) -> Self {
        Self {
            directories,
            tickets: FxHashMap::default(),
            stops: VecDeque::new(),
            endpoints: FxHashMap::default(),
            replies: FxHashMap::default(),
            questions: Questions::default(),
            inquiries: OpenInquiries::default(),
            next_sender: 0,
            rereading,
            open,
        }
    }

    pub(super) fn has_ended(&self) -> bool {
        self.open.is_closed()
    }

    pub(super) fn note_stop(&mut self, ticket: Ticket, progress: &Arc<Progress>) {
        if self.stops.len() == self.stops.capacity() {
            self.stops.retain(|(_, progress)| progress.strong_count() > 0);
            self.stops.reserve(self.stops.len());
        }
        self.stops.push_back((ticket, Arc::downgrade(progress)));
    }

    pub(super) fn pass_on_events(&mut self, session: &mut Session<'_>) {
        while let Some((ticket, actor)) = session.next_braked() {
            let at = self.stops.binary_search_by_key(&ticket, |(ticket, _)| *ticket);
            at.ok()
                .and_then(|at| self.stops[at].1.upgrade())
                .into_iter()
                .for_each(|it| it.record_brake(actor));
        }
        while let Some(event) = session.next_event() {
            match event {
                Event::Report(report) => {
                    let (ticket, now) = (report.ticket, session.now());
                    self.questions.hear_report(now, &report);
                    if self.tickets.get(&ticket).is_some_and(|progress| progress.record(now, report)) {
                        self.tickets.remove(&ticket);
                    }
                }
                Event::Attached(endpoint) => {
                    self.endpoints.get(&endpoint).into_iter().for_each(|post| post.attach())
                }
                Event::Detached(endpoint) => {
                    self.endpoints.remove(&endpoint).into_iter().for_each(|post| post.detach())
                }
            }
        }
    }

    /// A reply for which there is no room is left to expire, so that its sender hears of it.
    fn take_replies(&mut self, session: &mut Session<'_>, sender: u32) {
        let Some(replies) = self.replies.get(&sender).filter(|queue| !queue.is_closed()) else { return };
        let session = session.sender(sender);
        while let Some(reply) = match replies.is_full() {
            false => session.take_reply(),
            true if self.questions.is_empty() => None,
            true => session.take_answer(),
        } {
            match reply.answers() {
                Some(question) => self.questions.answer(question, reply),
                // Nobody may be waiting any more.
                None => _ = replies.try_send(reply),
            }
        }
    }
}

impl ClientTask for Hub {
    fn step(&mut self, client: &mut proto::Client, now: Instant) -> Instant {
        while let Some((number, result)) = client.poll_reply() {
            if self.inquiries.has(number) {
                self.inquiries.hear(now, number, result);
            } else {
                self.questions.hear_reply(client, number, result);
            }
        }
        let directory = self.directories.latest().clone();
        let mut session = Session::new(client, &directory, now);
        self.pass_on_events(&mut session);
        for to in session.addresses_with_commands() {
            match to {
                // A command is taken by the thread that will act on it, so that its expiry is checked there.
                Address::Endpoint(id) => {
                    self.endpoints.get(&Endpoint(id)).into_iter().for_each(|post| post.ring())
                }
                Address::Client { sender, .. } => self.take_replies(&mut session, sender),
                Address::Actor(_) => {}
            }
        }
        self.questions.advance(client, now).min(self.inquiries.advance(client, now))
    }

    fn take_layout(
        &mut self,
        client: &proto::Client,
        refusal: Option<Refusal>,
        now: Instant,
    ) -> Option<Reread> {
        self.rereading.step(client, refusal, now);
        let (reread, names) = self.rereading.take(client)?;
        names.into_iter().for_each(|names| self.directories.add(names));
        Some(reread)
    }

    fn prepare(cluster: &Arc<proto::Cluster>) -> Box<dyn Any + Send> {
        Box::new(Directory::new(cluster.clone()))
    }

    fn grow(&mut self, directory: Box<dyn Any + Send>) {
        self.directories.add(directory.downcast::<Directory>().expect("it was prepared here").into());
    }

    fn end(&mut self, client: &mut proto::Client, now: Instant) {
        self.open.close();
        let directory = self.directories.latest().clone();
        self.pass_on_events(&mut Session::new(client, &directory, now));
        for (due, report) in client.close() {
            if let Some(progress) = self.tickets.get(&report.ticket) {
                progress.record_later(now, due, report.into());
            }
        }
        self.tickets.drain().for_each(|(_, progress)| progress.wake());
        self.endpoints.drain().for_each(|(_, post)| post.end());
        self.replies.clear();
        self.inquiries.end();
    }
}

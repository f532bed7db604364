//! Brings a shard's rules into line with its leader's file. [`Book`](crate::rules::Book) says how, and why.

use std::{borrow::Cow, sync::Arc};

use super::Leading;
use crate::{
    ClientId, Instant, Part, Reason, ShardId, Span,
    net::frame::Leadership,
    observe::Trouble,
    rules::{
        Page, Poll, Polls, Question, READ_AT_ONCE_MAX, RuleId, Tightened,
        across::{Action, RuleMessage},
    },
    state::{Op, RulebookChange},
    stream::{Inbound, Message, MessageId, Party, StreamKey, Track},
};

const TEND_EVERY: Span = Span::millis(50);
/// Clients' names that are looked at each time.
const NAMES_SLICE: usize = 16;

const INTERLOCK_OUTLIVES_FILE: Trouble = Trouble::condition(
    "interlock_outlives_file",
    "it has left the rules file but is still closed; send its `until`, or name it in the file's `forget`",
);

#[derive(Default)]
pub(super) struct Edits {
    /// The pages that say more than the file.
    unsettled: Vec<RuleId>,
    polls: Polls,
    tend_at: Instant,
    /// Clients whose names may no longer be needed.
    named: Vec<ClientId>,
}

impl Leading<'_> {
    pub(super) fn take_up_rules(&mut self) {
        let (shard, file) = (self.leader.shard, self.host.rules.clone());
        let is_opened = self.state.added.rulebook.is_opened();
        self.state.doubt_cells();
        let seal = self.state.with_book(shard, |book| book.seal(&file));
        if !is_opened || self.state.rules.get(&()) != Some(&seal) {
            let revision = self.state.with_book(shard, |book| book.revise(&file));
            // If this leader falls halfway, the next must revise too, whichever file it has.
            if is_opened {
                self.record(Op::Rules { digest: !seal });
            }
            if self.state.added.rulebook.pages().keys().any(|&id| !file.has(id)) {
                self.withdraw_all_commands();
            }
            revision.cells.into_iter().for_each(|(key, cell)| self.record(Op::Cell { key, cell }));
            revision.pages.into_iter().for_each(|(id, page)| self.log_page(id, page));
            self.log_rulebook(RulebookChange::Opened);
            self.record(Op::Rules { digest: seal });
        }
        self.leader.edits.unsettled = self.state.added.rulebook.pages().keys().copied().collect();
        self.compose_rules();
    }

    /// Refuses an ordinary message whose keys cannot be read. Those of a large one are read later.
    pub(super) fn vet_keys(&mut self, id: MessageId, message: &Message, part: Part) -> Result<(), Reason> {
        let Some(keys) = self.leader.rules.keys_of(message.kind) else { return Ok(()) };
        let is_read_now =
            part == Part::Body && (keys.fields.is_empty() || message.payload.len() <= READ_AT_ONCE_MAX);
        if let (Party::Client(client), true) = (id.stream.party, keys.sender) {
            self.log_name(client);
        }
        let lack = || self.leader.rules.lacks_key(&*self.host.program, &self.subject(id, message));
        is_read_now.then(lack).flatten().map_or(Ok(()), Err)
    }

    /// A message that waited while the rules were edited gets the terms that it would get now.
    pub(super) fn with_present_terms(&self, id: MessageId, inbound: &Arc<Inbound>) -> Arc<Inbound> {
        let mut message = Cow::Borrowed(&inbound.message);
        // The gate does this for kinds whose rules follow a set.
        if self.leader.rules.has_terms(message.kind) && !self.leader.rules.follow_sets(message.kind) {
            let Tightened { deadline, release, .. } = self.leader.rules.tighten(&self.subject(id, &message));
            if let Some(deadline) = deadline.filter(|&deadline| deadline < message.deadline) {
                message.to_mut().deadline = deadline;
            }
            if let Some(release) = release.filter(|&release| release > message.release) {
                message.to_mut().release = release;
            }
        }
        match message {
            Cow::Borrowed(_) => inbound.clone(),
            Cow::Owned(message) => Arc::new(Inbound { message, ..**inbound }),
        }
    }

    fn log_name(&mut self, client: ClientId) {
        let permit =
            self.host.permit(client).filter(|_| !self.state.added.rulebook.names.contains_key(&client));
        if let Some(name) = permit.map(|permit| permit.name.clone()) {
            self.log_rulebook(RulebookChange::Name(client, Some(name)));
        }
    }

    pub(super) fn tend_rules(&mut self) {
        let now = self.host.net.now();
        if now < self.leader.edits.tend_at {
            return;
        }
        self.leader.edits.tend_at = now + TEND_EVERY;
        self.forget_names();
        self.forget_keys();
        let mut changed = false;
        for id in self.leader.edits.unsettled.clone() {
            changed |= self.tend_page(id);
        }
        if changed {
            self.compose_rules();
        }
    }

    pub(super) fn handle_poll(&mut self, (from, leader): (ShardId, Leadership), poll: Poll) {
        match poll {
            Poll::Ask(question) if self.can_affirm(question) => {
                self.record(Op::Nothing);
                self.perform(
                    [Action::Vouch(from, RuleMessage::Poll(Poll::Yes(question, leader.term)))],
                    false,
                );
            }
            Poll::Yes(question, term) if term == self.leader.leadership.term => {
                let next = self.leader.edits.polls.hear_yes(question, from);
                self.perform(
                    next.map(|shard| Action::Say(shard, RuleMessage::Poll(Poll::Ask(question)))),
                    false,
                );
                if next.is_none() && self.leader.edits.polls.is_answered(question) {
                    self.leader.edits.tend_at = Instant::LONG_AGO;
                    self.compose_rules();
                }
            }
            Poll::Ask(_) | Poll::Yes(..) => {}
        }
    }

    fn can_affirm(&self, question: Question) -> bool {
        let (pages, file) = (self.state.added.rulebook.pages(), &self.host.rules);
        match question {
            Question::WillReport(id) => pages.contains_key(&id) && file.has(id),
            Question::IsOver(id) => {
                pages.get(&id).is_none_or(|page| !page.live && !page.is_starting(self.leader.shard, file))
            }
            Question::IsOpen(id) => !self.state.cells.binds(id) && !self.awaits_old_pass(id),
        }
    }

    /// Whether an earlier leader has lent a pass of this rule, whose turn may have closed it before the edit.
    fn awaits_old_pass(&self, id: RuleId) -> bool {
        let mut old = self.state.loans.iter().filter(|(pass, _)| pass.term < self.leader.leadership.term);
        old.any(|(_, loan)| loan.cells().any(|cell| cell.rule == id))
    }

    /// Takes the page's next step, if it can. Gives whether it did.
    fn tend_page(&mut self, id: RuleId) -> bool {
        let (page, file) = (self.state.added.rulebook.pages()[&id].clone(), self.host.rules.clone());
        let next = if page.is_starting(self.leader.shard, &file) {
            // A turn on an earlier pass might have been undone by one that nobody reported.
            let is_lent = self.state.loans.values().any(|loan| loan.cells().any(|cell| cell.rule == id));
            if !self.poll(Question::WillReport(id), &page) || is_lent {
                return false;
            }
            if page.rule.is_interlock() {
                self.drop_closed_cells(id);
            }
            Some(Page { live: true, ..Page::clone(&page) })
        } else if file.has(id) {
            if page.lingering.is_empty() || !self.poll(Question::IsOpen(id), &page) {
                return false;
            }
            Some(Page { lingering: Vec::new(), ..Page::clone(&page) })
        } else if page.live {
            if self.state.cells.binds(id) {
                if page.rule.is_interlock() {
                    self.host.report_trouble(INTERLOCK_OUTLIVES_FILE, format_args!("{}", page.rule.name));
                }
                return false;
            } else if self.awaits_old_pass(id) {
                return false;
            }
            page.rule.is_shared().then(|| Page { live: false, ..Page::clone(&page) })
        } else if self.poll(Question::IsOver(id), &page) {
            None
        } else {
            return false;
        };
        self.log_page(id, next);
        true
    }

    /// Whether all whom it concerns have said yes. Otherwise it asks some of them.
    fn poll(&mut self, question: Question, page: &Page) -> bool {
        if !page.rule.is_shared() {
            return self.can_affirm(question);
        }
        let shards = || match question {
            Question::WillReport(id) => self.host.rules.shards_under(id, &self.host.net.cluster),
            _ => page.rule.keepers.iter().map(|keeper| keeper.shard).collect(),
        };
        let pending = self.leader.edits.polls.pending(question, shards);
        self.perform(
            pending.iter().map(|&shard| Action::Insist(shard, RuleMessage::Poll(Poll::Ask(question)))),
            false,
        );
        pending.is_empty()
    }

    /// A shared interlock has no other cells.
    fn drop_closed_cells(&mut self, id: RuleId) {
        if self.state.cells.binds(id) {
            let keys = self.state.cells.keys().filter(|key| key.rule == id).cloned().collect::<Vec<_>>();
            keys.into_iter().for_each(|key| self.record(Op::Cell { key, cell: None }));
        }
    }

    fn compose_rules(&mut self) {
        let (shard, file, pages) = (self.leader.shard, &self.host.rules, self.state.added.rulebook.pages());
        let Edits { unsettled, polls, .. } = &mut self.leader.edits;
        unsettled.retain(|id| pages.get(id).is_some_and(|page| !page.is_settled(shard, file)));
        let is_promised = |id| polls.is_answered(Question::WillReport(id));
        self.leader.rules = match &unsettled[..] {
            [] => file.clone(),
            ids => Arc::new(file.in_shard(shard, ids.iter().map(|id| &*pages[id]), is_promised)),
        };
        self.stir_keeper();
    }

    fn forget_names(&mut self) {
        let named = &mut self.leader.edits.named;
        if named.is_empty() {
            named.extend(self.state.added.rulebook.names.keys());
        }
        for client in named.split_off(named.len().saturating_sub(NAMES_SLICE)) {
            let has_stream =
                |track| self.state.inbox.contains_key(&StreamKey { party: Party::Client(client), track });
            if self.host.permit(client).is_none() && !Track::all().any(has_stream) {
                self.log_rulebook(RulebookChange::Name(client, None));
            }
        }
    }

    fn log_page(&mut self, id: RuleId, page: Option<Page>) {
        self.log_rulebook(RulebookChange::Page(id, page.map(Arc::new)));
    }

    fn log_rulebook(&mut self, change: RulebookChange) {
        self.log_together(vec![Op::Rulebook(change)], 0);
    }
}

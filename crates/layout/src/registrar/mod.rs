//! One node's part: it keeps the newest version, votes on the next, and passes both on.

mod awaiting;
mod files;
mod lease;
mod revoking;
mod tickets;

use std::collections::{BTreeMap, BTreeSet};

use tidegate_link::RestoreId;
use tidegate_proto::{Edition, Instant, LayoutNews, NodeId, Peer, Rights, Span};

use self::{files::OwnFiles, lease::Lease, tickets::Ticket};
use crate::{
    Enforced, Extent, Head, Mail, Stance, Stored, Version, VersionId, Word,
    download::{self, Download},
    handout::Handout,
    proposal::{Motion, Proposal, Verdict, blocking, slowness},
    words::{Ballot, Request, Vote},
};

/// Neighbours are told until they answer, at gaps that double.
const TELL_GAP_MIN: Span = Span::millis(100);
const TELL_GAP_MAX: Span = Span::secs(2);
/// Nodes that have the same reason to propose take turns, this far apart.
const TURN: Span = Span::millis(300);
/// Up to so many nodes have a turn each.
const TURNS: u32 = 16;
/// Of more, only the first few have, and the rest draw theirs, since the first nodes may all be down.
const FIXED_TURNS: u32 = 4;
/// A proposer that has been silent for this long is taken for dead.
const PROPOSER_SILENCE: Span = Span::secs(1);
/// A command has this long to take its second step, before the nodes take it.
const SECOND_STEP_AFTER: Span = Span::secs(2);
const FEW_NODES: usize = 64;
const NAMES_IN_A_WORD: usize = 100;
const OBJECTION_CHARS_MAX: usize = 2000;
const POLL_FOR: Span = Span::secs(1);
const PROPOSE_FOR: Span = Span::secs(20);

/// Where a starting node has its layout from.
pub enum Origin {
    /// Its own files, with which it would found its cluster.
    Files,
    /// It was given an agreed version.
    Agreed,
}

/// Feed it words, call [`advance`](Self::advance), and then take what it has to install, save and send, in that order.
pub struct Registrar {
    me: NodeId,
    run: u64,
    random: fastrand::Rng,
    stored: Stored,
    /// The one that the node is from. It takes no version from a later one.
    restore: RestoreId,
    /// How often that has changed, how many of those changes are being saved, and how many are on the disk.
    changes: u64,
    saving: Option<u64>,
    saved: u64,
    /// Its nodes, live settings and rules are in force, or about to be. A process takes only additions to its actors.
    running: Version,
    /// That is not an agreed version.
    runs_files: bool,
    /// What every turn here runs under, unless something else is being taken up.
    taken_rules: Option<Enforced>,
    is_uninstalled: bool,
    files: OwnFiles,
    /// Those who have had no vote to tell of since they saved this run's ticket. `None` once they are enough.
    witnesses: Option<BTreeSet<NodeId>>,
    ticket: Ticket,
    /// Neighbours that may lack the agreed version, or have a newer one.
    untold: BTreeSet<NodeId>,
    tell_at: Instant,
    tell_gap: Span,
    /// Of a newer agreed version.
    news: Option<Download>,
    /// Of a version that it is asked to accept under `offer_ballot`.
    offer: Option<Download>,
    offer_ballot: Ballot,
    /// Of a version that it is asked to vet, and then that version, with who asked.
    trial: Option<Download>,
    unvetted: Option<(Peer, Version)>,
    /// The last to which it had no objection.
    vetted: Option<Version>,
    /// Each peer's last round that had to wait for the disk or a download.
    unanswered: BTreeMap<Peer, u64>,
    proposal: Option<(Proposal, Instant)>,
    propose_at: Instant,
    /// A shard waits for the next version, to end a drain or a pin that a command has left. Any version will do.
    is_version_wanted: bool,
    /// Until then it [awaits a call](Self::await_call).
    call_due: Option<Instant>,
    /// It has no layout, and no operator has said that its cluster is new.
    awaits_founding: bool,
    lease: Lease,
    handout: Handout,
    mail: Mail,
}

impl Registrar {
    /// `run` is random. `started` is what the process was made from.
    pub fn new(now: Instant, me: NodeId, run: u64, stored: Stored, started: Version, origin: Origin) -> Self {
        let mut registrar = Self {
            me,
            run,
            random: fastrand::Rng::with_seed(run),
            restore: stored.agreed.as_ref().unwrap_or(&started).id().line.restore,
            stored,
            changes: 0,
            saving: None,
            saved: 0,
            running: started.clone(),
            runs_files: matches!(origin, Origin::Files),
            taken_rules: None,
            is_uninstalled: true,
            files: OwnFiles::default(),
            witnesses: Some(BTreeSet::new()),
            ticket: Ticket::NONE,
            untold: BTreeSet::new(),
            tell_at: now,
            tell_gap: TELL_GAP_MIN,
            news: None,
            offer: None,
            offer_ballot: Ballot::default(),
            trial: None,
            unvetted: None,
            vetted: None,
            unanswered: BTreeMap::new(),
            proposal: None,
            propose_at: now,
            is_version_wanted: false,
            call_due: None,
            awaits_founding: false,
            lease: Lease::NONE,
            handout: Handout::new(now),
            mail: Mail::new(),
        };
        match origin {
            Origin::Files => registrar.note_files(Some(started), true),
            Origin::Agreed => registrar.adopt(now, started),
        }
        registrar.follow(now);
        registrar
    }

    /// The node is known to have forgotten no vote: it was [sure](Stance::is_sure) at its last save, and has started with
    /// what that saved. Call it before any input.
    pub fn trust_disk(&mut self) {
        // Releases before 0.9.0 took no ticket.
        if self.stored.tickets.contains_key(&self.me) {
            (self.witnesses, self.ticket.is_held) = (None, true);
        }
    }

    /// The node's data is from this restore, or the node has none and follows that one.
    pub fn set_restore(&mut self, restore: RestoreId) {
        self.restore = restore;
    }

    /// Takes a whole version that another node knows to be agreed, and could not pass on by a session.
    pub fn take_agreed(&mut self, now: Instant, version: Version) {
        // Files that no version has had may be about to be applied, as those of a new zone are.
        let (head, files) = (version.head(), self.running.head());
        let is_ahead = self.is_founding() && !head.has_actors_of(files) && !head.has_replaced(files);
        if version.id().line.restore <= self.restore && !is_ahead {
            self.adopt(now, version);
        }
    }

    /// The agreed version, if this node would serve under it after a restart, and only then.
    pub fn awaits_restart(&self) -> Option<VersionId> {
        let agreed = self.stored.agreed.as_ref().filter(|it| it.id() != self.running.id())?;
        let [own, listed] = [&self.running, agreed].map(|it| it.head().nodes.get(self.me.0 as usize));
        let (own, listed) = own.zip(listed)?;
        (own.spec.name == listed.spec.name && !listed.is_retired).then(|| agreed.id())
    }

    fn agreed(&self) -> Option<VersionId> {
        self.stored.agreed.as_ref().map(Version::id)
    }

    fn adopt(&mut self, now: Instant, version: Version) {
        if Some(version.id()) <= self.agreed() {
            return;
        }
        let before = self.stored.agreed.replace(version.clone());
        // After a restore, a newer version need not descend from this node's last.
        self.stored.revoked.extend(before.iter().flat_map(|it| &it.head().revoked).cloned());
        self.stored.drop_agreed_revocations();
        self.is_version_wanted = false;
        self.stop_awaiting_founding();
        self.match_files();
        // Whichever version their nodes have inherited, all votes in a restored cluster are on its first version.
        let line = version.id().line;
        if !(line.is_inherited() && before.is_some_and(|it| it.id().line.restore == line.restore)) {
            (self.stored.promised, self.stored.accepted) = (Ballot::default(), None);
        }
        (self.offer, self.vetted) = (None, None);
        self.changes += 1;
        self.follow(now);
    }

    /// Call it when the agreed version has changed.
    fn follow(&mut self, now: Instant) {
        self.choose_running();
        self.tell_neighbours(now);
        self.stand_back(if self.is_halfway() { now + SECOND_STEP_AFTER } else { now });
    }

    /// It goes on to the agreed version, unless that takes a restart.
    fn choose_running(&mut self) {
        let own = self.running.head();
        // Its files may have further nodes, and do not say which full stop they are from.
        let fits_files = |next: &Head| {
            next.extends(own) && next.nodes.iter().zip(&own.nodes).all(|(new, old)| new.spec == old.spec)
        };
        let can_run = |next: &Head| if self.runs_files { fits_files(next) } else { own.can_become(next) };
        if let Some(agreed) = self.stored.agreed.as_ref().filter(|it| can_run(it.head())) {
            (self.running, self.runs_files) = (agreed.clone(), false);
        }
        self.taken_rules.take_if(|taken| *taken != self.running.head().enforced());
        self.is_uninstalled = true;
    }

    /// Whether the node must take no part in any shard. It needs a restart, or only its own files list it, so that no
    /// client knows its address.
    pub fn is_held(&self) -> bool {
        let lacks_node = |agreed: &Version| agreed.head().nodes.len() <= self.me.0 as usize;
        self.stored
            .agreed
            .as_ref()
            .is_some_and(|agreed| agreed.id() != self.running.id() || lacks_node(agreed))
    }

    /// Whether its files are what it proposes.
    fn is_founding(&self) -> bool {
        self.stored.agreed.is_none()
    }

    fn is_halfway(&self) -> bool {
        self.stored
            .agreed
            .as_ref()
            .map(Version::head)
            .is_some_and(|it| it.rules.len() > 1 && it.is_halfway() || it.growth().is_building())
    }

    fn tell_neighbours(&mut self, now: Instant) {
        let voters = self.voters();
        let own = voters.partition_point(|&node| node <= self.me);
        // So news reaches all in a few hops, by many ways, and a small cluster's nodes hear enough to be sure.
        let is_neighbour = |step: &usize| *step <= 4 || step.is_power_of_two();
        let neighbours =
            (1..=voters.len()).filter(is_neighbour).map(|step| voters[(own + step - 1) % voters.len()]);
        self.untold = neighbours.filter(|&node| node != self.me).collect();
        (self.tell_at, self.tell_gap) = (now, TELL_GAP_MIN);
    }

    fn voters(&self) -> Vec<NodeId> {
        self.stored.agreed.as_ref().unwrap_or(&self.running).head().in_service().collect()
    }

    fn stand_back(&mut self, until: Instant) {
        // A proposer calls every node, so the lots must lie as far apart in any cluster. Few know that a shard waits.
        let nodes = self.running.head().nodes.len() as u32;
        let rivals = if self.is_version_wanted { TURNS - FIXED_TURNS } else { nodes };
        let fixed = if nodes > TURNS { FIXED_TURNS } else { TURNS };
        let lot = Span(self.random.i64(0..TURN.0)) * i64::from(if self.me.0 < fixed { 0 } else { rivals });
        (self.proposal, self.propose_at) =
            (None, until + (TURN * i64::from(self.me.0.min(fixed)) + lot) * self.slowness());
    }

    fn slowness(&self) -> i64 {
        slowness(self.stored.agreed.as_ref(), &self.running)
    }

    pub fn take_news(&mut self, now: Instant, news: LayoutNews) {
        match news {
            LayoutNews::Abandoned(number) => {
                self.is_version_wanted |= self.agreed().is_some_and(|id| id.number == number);
                if self.is_version_wanted {
                    self.propose_at = self.propose_at.min(now + PROPOSER_SILENCE + TURN * i64::from(TURNS));
                }
            }
            LayoutNews::Newer(_) if self.news.is_some() => {}
            LayoutNews::Newer(node) => self.mail.push((Peer::Node(node), Word::tell(self.agreed()))),
            LayoutNews::OtherRun(node) => self.meet_other_run(now, node),
            LayoutNews::Read => self.want_lease(now),
            LayoutNews::Word { from, rights, bytes } => {
                Word::decode(&bytes).iter().for_each(|word| self.hear(now, from, rights, word))
            }
        }
    }

    fn hear(&mut self, now: Instant, from: Peer, rights: Rights, word: &Word) {
        [&mut self.news, &mut self.offer, &mut self.trial]
            .into_iter()
            .flatten()
            .for_each(|it| it.hear(now, from, word));
        if let (Some((proposal, _)), Peer::Node(node)) = (&mut self.proposal, from) {
            proposal.hear(now, node, word);
        }
        match (word, from) {
            (&Word::Ask { round, request }, _) => {
                if rights >= Rights::Change {
                    let is_busy = |it: &Self| (it.changes, it.news.is_some(), it.offer.is_some());
                    let before = is_busy(self);
                    self.obey(now, from, request);
                    if is_busy(self) != before
                        || self.saved < self.changes
                        || self.unanswered.contains_key(&from)
                    {
                        // Round 0 is no proposal's, so it must not displace one.
                        let owed = self.unanswered.entry(from).or_default();
                        *owed = if round == 0 { *owed } else { round };
                    }
                }
                self.mail.push((from, Word::Answer { round, stance: self.stance() }));
            }
            (Word::Answer { stance, .. }, Peer::Node(node)) if node != self.me => {
                self.compare(now, node, stance)
            }
            (&Word::Vet(version), _) if rights >= Rights::Change && self.trial.is_none() => {
                self.trial = Some(Download::new(now, from, version, Extent::Whole, Some(&self.running)))
            }
            (Word::Tickets(tickets), Peer::Node(node)) => self.hear_tickets(now, node, tickets),
            (Word::Found, _) if rights >= Rights::Change => self.stop_awaiting_founding(),
            (Word::Revoked(names), _) if rights >= Rights::Change => {
                self.revoke(now, names);
                if let Peer::Node(node) = from
                    && self.untold.insert(node)
                {
                    // It may lack some of this node's.
                    self.tell_at = self.tell_at.min(now + TELL_GAP_MIN);
                }
            }
            (&Word::AskLease { round, is_borrowing }, Peer::Node(_)) => {
                self.answer_about_lease(now, from, round, is_borrowing)
            }
            (&Word::Lease { round, ref stance, has_accepted, left }, Peer::Node(node)) => {
                if node != self.me {
                    self.compare(now, node, stance);
                }
                self.hear_of_lease(now, node, round, (stance, has_accepted), left)
            }
            (&Word::Fetch { part, .. }, _) => {
                // Every new client fetches the head, which needs no lease. Among many nodes one is too dear to get ahead of need.
                let is_head =
                    self.stored.agreed.iter().chain([&self.running]).any(|it| it.id().digest == part);
                let can_wait = is_head && self.running.head().nodes.len() > FEW_NODES;
                if matches!(rights, Rights::Read | Rights::Change) && !can_wait {
                    self.want_lease(now);
                }
                let Stored { agreed, accepted, .. } = &self.stored;
                let offered = self.proposal.as_ref().and_then(|(proposal, _)| proposal.offered());
                let versions = agreed.iter().chain(accepted.iter().map(|it| &it.1)).chain(offered);
                let may_read = rights == Rights::All || rights >= Rights::Read && now < self.readable_until();
                let allowed = if may_read { Extent::Whole } else { Extent::Actors };
                self.handout.hear(from, word, allowed, versions.chain([&self.running]));
            }
            _ => {}
        }
    }

    fn obey(&mut self, now: Instant, from: Peer, request: Request) {
        let (Request::Learn(parent) | Request::Promise { parent, .. } | Request::Accept { parent, .. }) =
            request;
        self.learn(now, from, parent);
        if let Peer::Node(node) = from
            && self.untold.contains(&node)
        {
            // It has only just started, perhaps.
            self.tell_at = self.tell_at.min(now + TELL_GAP_MIN);
        }
        let (Request::Promise { ballot, .. } | Request::Accept { ballot, .. }) = request else { return };
        if parent != self.agreed() || ballot < self.stored.promised {
            return;
        }
        self.promise(ballot);
        if from != Peer::Node(self.me) {
            self.stand_back(now + PROPOSER_SILENCE * self.slowness());
        }
        if let Request::Accept { version, .. } = request
            && self.stored.accepted.as_ref().is_none_or(|(accepted, _)| *accepted != ballot)
            && (self.offer.is_none() || self.offer_ballot != ballot)
        {
            let known = self.vetted.as_ref().unwrap_or(&self.running);
            self.offer = Some(Download::new(now, from, version, Extent::Whole, Some(known)));
            self.offer_ballot = ballot;
        }
    }

    fn promise(&mut self, ballot: Ballot) {
        if self.stored.promised < ballot {
            (self.stored.promised, self.changes, self.offer) = (ballot, self.changes + 1, None);
        }
    }

    fn learn(&mut self, now: Instant, from: Peer, agreed: Option<VersionId>) {
        let Some(id) = agreed.filter(|id| agreed > self.agreed() && id.line.restore <= self.restore) else {
            return;
        };
        if let Some((_, version)) = self.stored.accepted.clone().filter(|(_, version)| version.id() == id) {
            self.adopt(now, version);
        } else if self.news.is_none() {
            self.news = Some(Download::new(now, from, id.digest, Extent::Whole, Some(&self.running)));
        }
    }

    fn compare(&mut self, now: Instant, node: NodeId, stance: &Stance) {
        self.tend_call(now, true);
        self.learn(now, Peer::Node(node), stance.agreed);
        let is_level = stance.agreed == self.agreed();
        let has_same_tickets = self.compare_tickets(now, node, stance);
        let Some(vote) = stance.vote.filter(|_| has_same_tickets) else { return };
        if let Some(mut witnesses) = self.witnesses.take() {
            if is_level {
                self.promise(vote.promised);
            }
            if self.ticket.is_held && (stance.agreed < self.agreed() || is_level && vote.accepted.is_none()) {
                witnesses.insert(node);
            }
            let voters = self.voters();
            let heard = voters.iter().filter(|node| witnesses.contains(node)).count();
            self.witnesses = (heard < blocking(voters.len())).then_some(witnesses);
            // The next save records that it is sure.
            self.changes += u64::from(self.witnesses.is_none());
        }
        let is_no_witness =
            self.ticket.is_held && self.witnesses.as_ref().is_some_and(|it| !it.contains(&node));
        if is_level && stance.revoked != self.digest_of_revoked() {
            // Even an empty list makes that node compare in its turn.
            let names = Vec::from_iter(self.stored.revoked.iter().cloned());
            let lists = names.chunks(NAMES_IN_A_WORD).chain(names.is_empty().then_some(&[][..]));
            self.mail.extend(lists.map(|it| (Peer::Node(node), Word::Revoked(it.iter().cloned().collect()))));
        } else if is_level && !is_no_witness && !self.wants_ticket() {
            self.untold.remove(&node);
        }
    }

    pub fn stance(&self) -> Stance {
        let accepted = self.stored.accepted.as_ref().map(|(ballot, version)| (*ballot, version.id().digest));
        Stance {
            agreed: self.agreed(),
            running: self.running.id().digest,
            runs_files: self.runs_files,
            has_taken_rules: self
                .stored
                .agreed
                .as_ref()
                .is_some_and(|it| self.taken_rules == Some(it.head().enforced())),
            founding: self.is_founding().then(|| self.running.head().intent()),
            tickets: self.digest_of_tickets(),
            revoked: self.digest_of_revoked(),
            vote: (self.saved == self.changes).then_some(Vote { promised: self.stored.promised, accepted }),
            is_sure: self.witnesses.is_none(),
            run: self.run,
        }
    }

    /// Does all that is due.
    pub fn advance(&mut self, now: Instant) {
        self.tend_call(now, false);
        loop {
            self.finish_downloads(now);
            self.propose(now);
            self.ask_for_lease(now);
            self.handout.advance(now, &mut self.mail);
            if self.tell_at <= now {
                (self.tell_at, self.tell_gap) = (now + self.tell_gap, TELL_GAP_MAX.min(self.tell_gap * 2));
                let word = Word::tell(self.agreed());
                self.mail.extend(self.untold.iter().map(|&node| (Peer::Node(node), word.clone())));
            }
            let is_done = self.saved == self.changes && self.news.is_none() && self.offer.is_none();
            while is_done && let Some((to, round)) = self.unanswered.pop_first() {
                self.mail.push((to, Word::Answer { round, stance: self.stance() }));
            }
            let me = Peer::Node(self.me);
            let own = Vec::from_iter(self.mail.extract_if(.., |(to, _)| *to == me));
            if own.is_empty() {
                return;
            }
            own.iter().for_each(|(_, word)| self.hear(now, me, Rights::All, word));
        }
    }

    fn finish_downloads(&mut self, now: Instant) {
        let agreed = self.agreed();
        self.news.take_if(|news| agreed.is_some_and(|agreed| agreed.digest == news.version));
        if let Some(version) = download::finish(&mut self.news, now, &mut self.mail) {
            self.adopt(now, version);
        }
        let asker = self.trial.as_ref().map(|trial| trial.from);
        self.unvetted =
            asker.zip(download::finish(&mut self.trial, now, &mut self.mail)).or(self.unvetted.take());
        let is_from_node = self.offer.as_ref().is_some_and(|offer| matches!(offer.from, Peer::Node(_)));
        if let Some(version) = download::finish(&mut self.offer, now, &mut self.mail) {
            let parent = self.stored.agreed.as_ref();
            // A version on which the nodes do not start could not be undone, so each must have vetted a full stop.
            let is_vetted = self.vetted.as_ref().is_some_and(|it| it.id() == version.id());
            let is_allowed = is_from_node
                || is_vetted && version.head().full_stop == version.id().number
                || parent.is_some_and(|it| {
                    it.head().can_become(version.head()) && it.head().shares_rules_with(version.head())
                });
            let is_first_since_restore = |it: &Version| {
                it.id().line.is_inherited() && it.id().line.restore == version.id().line.restore
            };
            let is_next = version.head().parent == parent.map(|parent| parent.id().digest)
                || parent.is_some_and(is_first_since_restore);
            if is_allowed && is_next {
                (self.stored.accepted, self.changes) = (Some((self.offer_ballot, version)), self.changes + 1);
            }
        }
    }

    /// What it would propose. A version that it has accepted may be agreed already.
    fn motion(&mut self) -> Option<(Version, Motion)> {
        let founding = self.is_founding().then(|| Motion::Founding(self.running.head().intent()));
        if let Some((_, version)) = &self.stored.accepted {
            let is_own = |it: &Motion| *it == Motion::Founding(version.head().intent());
            return Some((version.clone(), founding.filter(is_own).unwrap_or(Motion::Plain)));
        }
        let first = founding.map(|motion| (self.running.clone(), motion));
        let agreed = self.stored.agreed.as_ref();
        let step = agreed.and_then(Version::second_step).map(|it| (it, Motion::SecondStep));
        let same = agreed.filter(|_| self.is_version_wanted).map(|it| (it.after(it), Motion::Plain));
        // Any may be unable to pass, and must not shut the others out.
        let mut motions = Vec::from_iter([first, step, same].into_iter().flatten());
        self.random.shuffle(&mut motions);
        motions.pop()
    }

    fn propose(&mut self, now: Instant) {
        if self.proposal.is_none() && self.propose_at <= now && !self.awaits_founding {
            let (nonce, parent) = (self.random.u64(..), self.stored.agreed.clone());
            self.proposal =
                self.motion().map(|(own, motion)| (Proposal::new(now, nonce, parent, own, motion), now));
        }
        let slowness = self.slowness();
        let Some((proposal, began)) = &mut self.proposal else { return };
        match proposal.advance(now, &mut self.mail) {
            Some(Verdict::Agreed(version)) => self.adopt(now, version),
            None if now - *began < if proposal.is_polling() { POLL_FOR } else { PROPOSE_FOR } * slowness => {}
            _ => {
                let pause = PROPOSER_SILENCE + Span(self.random.i64(0..TURN.0));
                self.stand_back(now + pause)
            }
        }
    }

    pub fn next_wake(&self) -> Instant {
        let has_motion = self.is_founding()
            || self.stored.accepted.is_some()
            || self.is_halfway()
            || self.is_version_wanted;
        let proposal = self.proposal.as_ref().map(|(it, _)| it.next_wake());
        let downloads = [&self.news, &self.offer, &self.trial].into_iter().flatten().map(Download::next_wake);
        downloads
            .chain(proposal.or((has_motion && !self.awaits_founding).then_some(self.propose_at)))
            .chain((!self.untold.is_empty()).then_some(self.tell_at))
            .chain(self.call_due)
            .chain(self.lease.next_wake())
            .fold(self.handout.next_wake(), Instant::min)
    }

    /// Whether [`running`](Self::running), [`edition`](Self::edition), [`revoked`](Self::revoked) or
    /// [`is_held`](Self::is_held) may have changed since the last call.
    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.is_uninstalled)
    }

    /// The version whose nodes, live settings and rules the node is to have.
    pub fn running(&self) -> &Version {
        &self.running
    }

    pub fn edition(&self) -> Edition {
        Edition {
            line: self.agreed().map_or(0, |id| id.line.brief()),
            number: self.agreed().map_or(0, |id| id.number),
            nodes: self.running.head().nodes.len() as u32,
            step: self.stored.agreed.as_ref().map_or(0, |it| it.head().growth().step),
            is_served: self.agreed() == Some(self.running.id()),
            branch: self.running.head().branch(),
        }
    }

    /// Every turn here now runs under these rules.
    pub fn handle_rules_taken(&mut self, rules: Enforced) {
        if self.taken_rules.is_none() && rules == self.running.head().enforced() {
            (self.taken_rules, self.is_uninstalled) = (Some(rules), true);
        }
    }

    /// If it has been asked whether the node could start on a version, `vet` says why not. That is also given the one in force.
    pub fn vet(&mut self, vet: impl FnOnce(&Version, &Version) -> Option<String>) {
        if let Some((asker, version)) = self.unvetted.take() {
            let objection = vet(&version, self.stored.agreed.as_ref().unwrap_or(&self.running));
            let objection = objection.map(|why| why.chars().take(OBJECTION_CHARS_MAX).collect());
            self.vetted = objection.is_none().then(|| version.clone());
            self.mail.push((asker, Word::Vetted { version: version.id().digest, objection }));
        }
    }

    /// What the node has on its disk, or is about to.
    pub fn stored(&self) -> &Stored {
        &self.stored
    }

    /// What is to replace the last on the disk. There is no more until [`handle_saved`](Self::handle_saved).
    pub fn take_unsaved(&mut self) -> Option<Stored> {
        (self.saving.is_none() && self.saved < self.changes).then(|| {
            self.saving = Some(self.changes);
            self.stored.clone()
        })
    }

    pub fn handle_saved(&mut self) {
        self.saved = self.saving.take().unwrap_or(self.saved);
    }

    pub fn take_mail(&mut self) -> Mail {
        std::mem::take(&mut self.mail)
    }
}

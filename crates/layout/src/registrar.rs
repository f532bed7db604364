//! One node's part: it keeps the newest version, votes on the next, and passes both on.
//!
//! A node's own files count only until a first version is agreed. The nodes also take a change from each step to the
//! next, so none is left half done by a command that dies.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use tidegate_link::Digest;
use tidegate_proto::{
    Cluster, Edition, Instant, LayoutNews, NodeId, Peer, Phase, Rights, Settings, ShardId, Span,
};

use crate::{
    Errand, Extent, Findings, Mail, Stance, Stored, Survey, Version, VersionId, Word,
    download::{self, Download},
    handout::Handout,
    proposal::{Proposal, Verdict, blocking},
    words::{Ballot, Request, Vote},
};

/// Neighbours are told until they answer, at gaps that double.
const TELL_GAP_MIN: Span = Span::millis(100);
const TELL_GAP_MAX: Span = Span::secs(2);
/// Nodes that have the same reason to propose take turns, this far apart.
const TURN: Span = Span::millis(300);
/// Further nodes draw their turns, since the first may all be down. A proposer speaks to every node, so a larger
/// cluster must not have more of them at a time.
const FIXED_TURNS: u32 = 4;
/// A proposer that has been silent for this long is taken for dead.
const PROPOSER_SILENCE: Span = Span::secs(1);
const OBJECTION_CHARS_MAX: usize = 2000;
const POLL_FOR: Span = Span::secs(1);
const PROPOSE_FOR: Span = Span::secs(20);
/// A node that is heard but hears nothing must leave others a turn.
const SURVEY_FOR: Span = Span::secs(4);
/// A command has at most so many versions vetted before it proposes the first.
const VETTED_MAX: usize = 4;

/// Feed it words, call [`advance`](Self::advance), and then take what it has to install, save and send, in that order.
pub struct Registrar {
    me: NodeId,
    run: u64,
    random: fastrand::Rng,
    stored: Stored,
    /// How often that has changed, how many of those changes are being saved, and how many are on the disk.
    changes: u64,
    saving: Option<u64>,
    saved: u64,
    /// As the node started with them. All but the live ones hold for its life.
    settings: Settings,
    /// It is in force, or about to be.
    running: Version,
    /// Of a change that is under way. Every node works it out, so none has to fetch it.
    next_step: Option<Version>,
    is_uninstalled: bool,
    /// The node's step, and its shards that have finished that.
    finished: (u32, Vec<ShardId>),
    has_data: bool,
    /// It has heard of an agreed version whose numbers would give its data another meaning.
    is_estranged: bool,
    /// Those who have had no vote to tell of since this node started. `None` once they are enough.
    witnesses: Option<BTreeSet<NodeId>>,
    /// Neighbours that may lack the agreed version, or have a newer one.
    untold: BTreeSet<NodeId>,
    tell_at: Instant,
    tell_gap: Span,
    /// Of a newer agreed version.
    news: Option<Download>,
    /// Of a version that it is asked to accept under `offer_ballot`.
    offer: Option<Download>,
    offer_ballot: Ballot,
    /// Of a version that `vetter` asks it to vet.
    trial: Option<Download>,
    vetter: Peer,
    unvetted: Option<Version>,
    vetted: VecDeque<Version>,
    /// The last request that had to wait for the disk or a download.
    unanswered: Option<(Peer, u64)>,
    proposal: Option<(Proposal, Instant)>,
    /// Comes before the proposal of a change's next step. Each is with when it began.
    survey: Option<(Survey, Instant)>,
    propose_at: Instant,
    handout: Handout,
    mail: Mail,
}

impl Registrar {
    /// `run` is random. The node starts with the newest agreed version that it has heard of, or else with its files.
    pub fn new(
        now: Instant,
        me: NodeId,
        run: u64,
        stored: Stored,
        version: Version,
        is_agreed: bool,
    ) -> Self {
        let mut registrar = Self {
            me,
            run,
            random: fastrand::Rng::with_seed(run),
            stored,
            changes: 0,
            saving: None,
            saved: 0,
            settings: version.head().settings.clone(),
            running: version.clone(),
            next_step: None,
            is_uninstalled: true,
            finished: Default::default(),
            has_data: true,
            is_estranged: false,
            witnesses: Some(BTreeSet::new()),
            untold: BTreeSet::new(),
            tell_at: now,
            tell_gap: TELL_GAP_MIN,
            news: None,
            offer: None,
            offer_ballot: Ballot::default(),
            trial: None,
            vetter: Peer::Node(me),
            unvetted: None,
            vetted: VecDeque::new(),
            survey: None,
            unanswered: None,
            proposal: None,
            propose_at: now,
            handout: Handout::new(now),
            mail: Mail::new(),
        };
        if is_agreed {
            registrar.adopt(now, version);
        } else if registrar.stored.agreed.is_none() {
            registrar.changes +=
                u64::from(registrar.stored.first.as_ref().map(Version::id) != Some(version.id()));
            registrar.stored.first = Some(version);
        }
        registrar.follow(now);
        registrar
    }

    /// Call it before any news, with what the node says of [its shards](tidegate_proto::Node::finished_shards) and
    /// [its data](tidegate_proto::Node::has_data).
    pub fn note_shards(&mut self, finished: (u32, Vec<ShardId>), has_data: bool) {
        (self.finished, self.has_data) = (finished, has_data);
    }

    /// Whether the node can go on to this version. One that began with files that were never the first version can, if
    /// they number all that they have alike.
    fn can_run(&self, version: &Version) -> bool {
        let (own, new) = (self.running.head(), version.head());
        own.can_become(new)
            || own.step == 0
                && self.settings.with_live(&new.settings) == new.settings
                && version.keeps_numbers_of(&self.running)
    }

    /// Whether the node must start again, with the version that it has saved.
    pub fn needs_restart(&self) -> bool {
        self.saved == self.changes && self.agreed().is_some_and(|agreed| agreed != self.running.id())
    }

    fn download(&self, now: Instant, from: Peer, version: Digest) -> Option<Download> {
        let known = self.vetted.iter().chain([&self.running]).chain(&self.next_step);
        Some(Download::new(now, from, version, Extent::Whole, known))
    }

    fn agreed(&self) -> Option<VersionId> {
        self.stored.agreed.as_ref().map(Version::id)
    }

    fn adopt(&mut self, now: Instant, version: Version) {
        if Some(version.id()) <= self.agreed() {
            return;
        }
        let is_alike = self.running.head().can_become(version.head())
            || version.keeps_numbers_of(&self.running)
            || self.running.keeps_numbers_of(&version);
        if self.has_data && !is_alike {
            self.is_uninstalled |= !std::mem::replace(&mut self.is_estranged, true);
            return;
        }
        (self.stored, self.offer) = (Stored { agreed: Some(version), ..Stored::default() }, None);
        (self.changes, self.is_estranged) = (self.changes + 1, false);
        self.follow(now);
    }

    /// Call it when the agreed version has changed.
    fn follow(&mut self, now: Instant) {
        if let Some(agreed) = self.stored.agreed.as_ref().filter(|agreed| self.can_run(agreed)) {
            self.running = agreed.clone();
        }
        self.next_step = self.stored.agreed.as_ref().and_then(Version::next_step);
        let voters = self.voters();
        let own = voters.partition_point(|&node| node <= self.me);
        // So news reaches all in a few hops, by many ways, and a small cluster's nodes hear enough to be sure.
        let is_neighbour = |step: &usize| *step <= 4 || step.is_power_of_two();
        let neighbours =
            (1..=voters.len()).filter(is_neighbour).map(|step| voters[(own + step - 1) % voters.len()]);
        self.untold = neighbours.filter(|&node| node != self.me).collect();
        (self.tell_at, self.tell_gap, self.is_uninstalled) = (now, TELL_GAP_MIN, true);
        self.stand_back(now);
    }

    fn voters(&self) -> Vec<NodeId> {
        self.stored.agreed.as_ref().unwrap_or(&self.running).head().in_service().collect()
    }

    fn stand_back(&mut self, until: Instant) {
        let drawn = Span(self.random.i64(0..TURN.0 * self.voters().len() as i64));
        let lot = drawn * i64::from(self.me.0 >= FIXED_TURNS);
        (self.proposal, self.survey) = (None, None);
        self.propose_at = until + TURN * i64::from(self.me.0.min(FIXED_TURNS)) + lot;
    }

    pub fn take_news(&mut self, now: Instant, news: LayoutNews) {
        match news {
            LayoutNews::Newer(_) if self.news.is_some() => {}
            LayoutNews::Newer(node) => self.mail.push((Peer::Node(node), Word::tell(self.agreed()))),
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
        if let (Some((survey, _)), Peer::Node(node)) = (&mut self.survey, from) {
            survey.hear(now, node, word);
        }
        match (word, from) {
            (&Word::Ask { round, request }, _) => {
                if rights == Rights::Change {
                    let is_busy = |it: &Self| (it.changes, it.news.is_some(), it.offer.is_some());
                    let before = is_busy(self);
                    self.obey(now, from, request);
                    if is_busy(self) != before || self.unanswered.is_some_and(|(peer, _)| peer == from) {
                        self.unanswered = Some((from, round));
                    }
                }
                self.mail.push((from, Word::Answer { round, stance: self.stance() }));
            }
            (Word::Answer { stance, .. }, Peer::Node(node)) if node != self.me => {
                self.compare(now, node, stance)
            }
            (&Word::Vet { version, source }, _) if rights == Rights::Change && self.trial.is_none() => {
                (self.vetter, self.trial) =
                    (from, self.download(now, source.map_or(from, Peer::Node), version));
            }
            (Word::Survey, _) => {
                let (step, shards) = self.finished.clone();
                self.mail.push((from, Word::Finished { step, shards }));
                let gives_way = |node| node < self.me || node > self.me && self.survey.is_none();
                if self.proposal.is_none() && matches!(from, Peer::Node(node) if gives_way(node)) {
                    self.stand_back(now + PROPOSER_SILENCE);
                }
            }
            (Word::Fetch { .. }, _) => {
                let Stored { agreed, accepted, .. } = &self.stored;
                let offered = self.proposal.as_ref().and_then(|(proposal, _)| proposal.offered());
                let versions = agreed.iter().chain(accepted.iter().map(|it| &it.1)).chain(offered);
                let allowed = if rights == Rights::Follow { Extent::Actors } else { Extent::Whole };
                self.handout.hear(from, word, allowed, versions.chain([&self.running]).chain(&self.vetted));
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
            self.stand_back(now + PROPOSER_SILENCE);
        }
        if let Request::Accept { version, source, .. } = request
            && self.stored.accepted.as_ref().is_none_or(|(accepted, _)| *accepted != ballot)
            && (self.offer.is_none() || self.offer_ballot != ballot)
        {
            self.offer = self.download(now, source.map_or(from, Peer::Node), version);
            self.offer_ballot = ballot;
        }
    }

    fn promise(&mut self, ballot: Ballot) {
        if self.stored.promised < ballot {
            (self.stored.promised, self.changes, self.offer) = (ballot, self.changes + 1, None);
        }
    }

    fn learn(&mut self, now: Instant, from: Peer, agreed: Option<VersionId>) {
        let Some(id) = agreed.filter(|_| agreed > self.agreed()) else { return };
        if let Some((_, version)) = self.stored.accepted.clone().filter(|(_, version)| version.id() == id) {
            self.adopt(now, version);
        } else if self.news.is_none() {
            self.news = self.download(now, from, id.digest);
        }
    }

    fn compare(&mut self, now: Instant, node: NodeId, stance: &Stance) {
        self.learn(now, Peer::Node(node), stance.agreed);
        let Some(vote) = stance.vote else { return };
        let is_level = stance.agreed == self.agreed();
        if let Some(mut witnesses) = self.witnesses.take() {
            if is_level {
                self.promise(vote.promised);
            }
            if stance.agreed < self.agreed() || is_level && vote.accepted.is_none() {
                witnesses.insert(node);
            }
            let voters = self.voters();
            let heard = voters.iter().filter(|node| witnesses.contains(node)).count();
            self.witnesses = (heard < blocking(voters.len())).then_some(witnesses);
        }
        if is_level && self.witnesses.as_ref().is_none_or(|witnesses| witnesses.contains(&node)) {
            self.untold.remove(&node);
        }
    }

    pub fn stance(&self) -> Stance {
        let accepted = self.stored.accepted.as_ref().map(|(ballot, version)| (*ballot, version.id().digest));
        Stance {
            agreed: self.agreed(),
            running: self.running.id().digest,
            first: self.stored.first.as_ref().map(|it| it.head().intent()),
            vote: (self.saved == self.changes).then_some(Vote { promised: self.stored.promised, accepted }),
            is_sure: self.witnesses.is_none(),
            run: self.run,
        }
    }

    /// Does all that is due.
    pub fn advance(&mut self, now: Instant) {
        loop {
            self.finish_downloads(now);
            self.propose(now);
            self.handout.advance(now, &mut self.mail);
            if self.tell_at <= now {
                (self.tell_at, self.tell_gap) = (now + self.tell_gap, TELL_GAP_MAX.min(self.tell_gap * 2));
                let word = Word::tell(self.agreed());
                self.mail.extend(self.untold.iter().map(|&node| (Peer::Node(node), word.clone())));
            }
            let is_done = self.saved == self.changes && self.news.is_none() && self.offer.is_none();
            if let Some((to, round)) = self.unanswered.take_if(|_| is_done) {
                self.mail.push((to, Word::Answer { round, stance: self.stance() }));
            }
            let me = Peer::Node(self.me);
            let own = Vec::from_iter(self.mail.extract_if(.., |(to, _)| *to == me));
            if own.is_empty() {
                return;
            }
            own.iter().for_each(|(_, word)| self.hear(now, me, Rights::Change, word));
        }
    }

    fn finish_downloads(&mut self, now: Instant) {
        let agreed = self.agreed();
        self.news.take_if(|news| agreed.is_some_and(|agreed| agreed.digest == news.version));
        if let Some(version) = download::finish(&mut self.news, now, &mut self.mail) {
            self.adopt(now, version);
        }
        self.unvetted = download::finish(&mut self.trial, now, &mut self.mail).or(self.unvetted.take());
        if let Some(version) = download::finish(&mut self.offer, now, &mut self.mail)
            && let parent = self.stored.agreed.as_ref()
            && version.head().parent == parent.map(|it| it.id().digest)
            && parent.is_none_or(|it| it.head().can_become(version.head()) && version.keeps_numbers_of(it))
        {
            (self.stored.accepted, self.changes) = (Some((self.offer_ballot, version)), self.changes + 1);
        }
    }

    /// Whether it has something to propose: a version that it has accepted, its own files, or a change's next step.
    fn has_motion(&self) -> bool {
        let is_changing = |it: &Version| it.head().phase() != Phase::Settled;
        self.stored.accepted.is_some() || self.stored.agreed.as_ref().is_none_or(is_changing)
    }

    fn begin_proposal(&mut self, now: Instant, version: Version) -> Proposal {
        Proposal::new(now, self.random.u64(..), self.stored.agreed.clone(), version)
    }

    fn propose(&mut self, now: Instant) {
        if self.proposal.is_none() && self.survey.is_none() && self.propose_at <= now && self.has_motion() {
            // A version that it has accepted may be agreed already.
            match (self.stored.accepted.clone(), &self.stored.agreed) {
                (Some((_, version)), _) => self.proposal = Some((self.begin_proposal(now, version), now)),
                (None, Some(agreed)) => self.survey = Survey::new(agreed).zip(Some(now)),
                (None, None) => {
                    self.proposal = Some((self.begin_proposal(now, self.running.clone()).of_files(), now))
                }
            }
        }
        if self.survey.take_if(|(survey, _)| survey.unfinished().len() == 0).is_some() {
            self.stand_back(now + PROPOSER_SILENCE);
            self.proposal = self.next_step.clone().map(|next| (self.begin_proposal(now, next), now));
        }
        match &mut self.survey {
            Some((_, began)) if now - *began >= SURVEY_FOR => self.stand_back(now + PROPOSER_SILENCE * 2),
            Some((survey, _)) => survey.advance(now, &mut self.mail),
            None => {}
        }
        let Some((proposal, began)) = &mut self.proposal else { return };
        match proposal.advance(now, &mut self.mail) {
            Some(Verdict::Agreed(version)) => self.adopt(now, version),
            None if now - *began < if proposal.is_polling() { POLL_FOR } else { PROPOSE_FOR } => {}
            _ => {
                let pause = PROPOSER_SILENCE + Span(self.random.i64(0..TURN.0));
                self.stand_back(now + pause)
            }
        }
    }

    pub fn next_wake(&self) -> Instant {
        let survey = self.survey.as_ref().map(|(it, _)| it.next_wake());
        let proposal = self.proposal.as_ref().map(|(it, _)| it.next_wake());
        let downloads = [&self.news, &self.offer, &self.trial].into_iter().flatten().map(Download::next_wake);
        downloads
            .chain(proposal.or(survey).or(self.has_motion().then_some(self.propose_at)))
            .chain((!self.untold.is_empty()).then_some(self.tell_at))
            .fold(self.handout.next_wake(), Instant::min)
    }

    /// Whether [`running`](Self::running), [`edition`](Self::edition) or [`revoked`](Self::revoked) may have changed since
    /// the last call.
    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.is_uninstalled)
    }

    /// The cluster that the node is to have.
    pub fn cluster(&self) -> Arc<Cluster> {
        let cluster = Arc::unwrap_or_clone(self.running.cluster().expect("a node has whole versions"));
        Arc::new(Cluster { settings: self.settings.with_live(&cluster.settings), ..cluster })
    }

    /// For [`Node::set_kinship`](tidegate_proto::Node::set_kinship).
    pub fn kinship(&self) -> u64 {
        self.running.head().kinship_of_nodes(&self.settings)
    }

    /// The version that the node is to have.
    pub fn running(&self) -> &Version {
        &self.running
    }

    pub fn edition(&self) -> Edition {
        Edition { number: self.agreed().map_or(0, |id| id.number) }
    }

    pub fn revoked(&self) -> impl Iterator<Item = &String> {
        self.stored.agreed.iter().flat_map(|version| &version.head().revoked)
    }

    /// If it has been asked whether the node could run a version, `vet` says so.
    pub fn vet(&mut self, vet: impl FnOnce(&Version) -> Result<Findings, String>) {
        if let Some(version) = self.unvetted.take() {
            let verdict = vet(&version).map_err(|why| why.chars().take(OBJECTION_CHARS_MAX).collect());
            self.mail.push((self.vetter, Word::Vetted { version: version.id().digest, verdict }));
            self.vetted.retain(|it| it.id() != version.id());
            self.vetted.push_front(version);
            self.vetted.truncate(VETTED_MAX);
        }
    }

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

    /// How the node falls short of the newest layout, if it does.
    pub fn remark(&self) -> Option<&'static str> {
        let head = self.running.head();
        if self.is_estranged {
            Some("has data whose numbers mean other things in the layout of some other nodes")
        } else if self.stored.agreed.is_none() {
            Some("runs its own files, until most nodes have started with the same")
        } else if head.phase() != Phase::Settled {
            Some("is at a step of a change, which goes on once every shard has taken it")
        } else {
            let needs_stop = self.settings.with_live(&head.settings) != head.settings;
            needs_stop.then_some("has settings that take effect once all nodes have been stopped and started")
        }
    }
}

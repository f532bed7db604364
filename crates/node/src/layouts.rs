//! A node's [`Registrar`] has a thread of its own, so that no stop waits while a layout is hashed, decoded or saved.

use std::{
    collections::BTreeSet,
    sync::{Arc, mpsc},
    thread::JoinHandle,
};

use tidegate_layout::{Head, Origin, Registrar, Stored, Texts, Version};
use tidegate_link::{Digest, Link, NodeKeys, RestoreId};
use tidegate_proto::{
    Cluster, Edition, Instant, Lane, LayoutNews, Node, NodeId, Program, Span, observe::Trouble, rules::Rules,
};
use tidegate_store::{DiskError, LayoutFile};

use crate::{
    Error, NodeSetup, OutsideFiles, host_now,
    inbox::{Inbox, Notice},
    sys::{Rank, spawn},
};

const INPUTS_MAX: usize = 2048;
const FIXED_RULES: &str = "it was started with no means to compile rules";
const SAVE_AGAIN: Span = Span::millis(500);
const LAYOUT_UNSAVED: Trouble = Trouble::condition(
    "layout_unsaved",
    "mend its disk; until then it votes on no change, and a restart makes it fetch the layout again",
);

const FILES_NOT_IN_FORCE: Trouble = Trouble::condition(
    "files_not_in_force",
    "only `apply` changes the layout; run that, or give the node the files that `layout` and `layout --rules` print",
);
const REPORT_EVERY: Span = Span::millis(500);

/// What a node's cluster, network and rules were made from.
#[derive(Clone)]
pub enum LayoutSource {
    /// Its own files, or code that stands for them.
    Files(Texts),
    /// An agreed version. The node may have `files` that say something else.
    Agreed { version: Version, files: Option<Version> },
}

/// Lets another thread read what a node knows of the layout.
pub struct LayoutView(pub(crate) mpsc::SyncSender<Input>);

impl LayoutView {
    /// The agreed version if there is one, and the node's keys. `None` once the node has stopped.
    pub fn read(&self) -> Option<(Option<Version>, NodeKeys)> {
        let (asker, answer) = mpsc::channel();
        self.0.send(Input::Agreed(asker)).ok().and_then(|()| answer.recv().ok())
    }

    /// Waits until a session with some node fails since their layouts differ. Gives that node, and the version that this
    /// one runs. `None` once the node has stopped.
    pub fn await_estranged(&self) -> Option<(NodeId, Version)> {
        let (asker, answer) = mpsc::channel();
        self.0.send(Input::AwaitEstranged(asker)).ok().and_then(|()| answer.recv().ok())
    }

    /// Gives the node a version that another knows to be agreed.
    pub fn offer(&self, agreed: Version) {
        _ = self.0.send(Input::Offer(agreed));
    }

    /// Waits until the node has saved a version that it can run only after a restart, and that no command has had it vet.
    /// So no operator knows that it needs one. False once the node has stopped.
    pub fn await_missed_restart(&self) -> bool {
        let (waiter, news) = mpsc::channel();
        self.0.send(Input::AwaitMissedRestart(waiter)).is_ok() && news.recv().is_ok()
    }
}

/// A version's rules and actors, as the node's program has them.
#[derive(Clone)]
pub struct Compiled {
    pub cluster: Arc<Cluster>,
    pub rules: Arc<Rules>,
    pub program: Arc<dyn Program>,
}

/// Makes those. An error is for an operator to read.
pub trait RulesCompiler: Send + Sync {
    /// Refuses a version on which the node would not start, if it came after the one `in_force`.
    fn vet(&self, version: &Version, in_force: &Version) -> Result<(), String>;

    /// For a version that is agreed.
    fn take_up(&self, version: &Version) -> Result<Compiled, String>;

    /// Notes beside the node's data what a later start must know of that. The version is on the disk by then: a start
    /// takes records that lag its version, but none that are ahead of it.
    fn record(&self, compiled: &Compiled);
}

pub(crate) enum Input {
    /// The I/O thread has carried out the renewal with this number, rules and all.
    Renewed(u64),
    News(LayoutNews),
    /// The one that the node is from.
    Restore(RestoreId),
    /// `None` if they cannot be read. With whether somebody relies on them.
    Files(Option<Version>, bool),
    Running(mpsc::Sender<Version>),
    Cluster(mpsc::Sender<Arc<Cluster>>),
    Agreed(mpsc::Sender<(Option<Version>, NodeKeys)>),
    /// No session opens with this node, since their layouts differ.
    Estranged(NodeId),
    AwaitEstranged(mpsc::Sender<(NodeId, Version)>),
    Offer(Version),
    AwaitMissedRestart(mpsc::Sender<()>),
    /// As the key file has them.
    Keys(NodeKeys),
    /// How the write to the data directory went, if there was one.
    Saved(Option<Result<(), DiskError>>),
    End,
}

/// For the I/O thread.
pub(crate) struct Renewal {
    pub(crate) head: Arc<Head>,
    pub(crate) before: Arc<Cluster>,
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) edition: Edition,
    /// The one that the agreed version is from.
    pub(crate) restore: RestoreId,
    /// If they differ.
    pub(crate) rules: Option<Arc<Rules>>,
    /// If the cluster has grown.
    pub(crate) program: Option<Arc<dyn Program>>,
    pub(crate) is_held: bool,
    pub(crate) number: u64,
}

pub(crate) struct LayoutKeeping {
    registrar: Registrar,
    file: LayoutFile,
    pub(crate) outside: OutsideFiles,
    /// The one in force, and the one before, which the I/O thread must not be left to free.
    clusters: [Arc<Cluster>; 2],
    /// Likewise.
    programs: [Arc<dyn Program>; 2],
    keys: NodeKeys,
    /// By any version that this run has had.
    revoked: BTreeSet<String>,
    number: u32,
    compiler: Option<Arc<dyn RulesCompiler>>,
    /// Of the rules that the I/O thread was last given.
    rules: Vec<Digest>,
    /// As the I/O thread was last told.
    is_held: bool,
    readable_until: Instant,
    renewals: u64,
    /// Whether it has started with the very vote that it last [noted](OutsideFiles::note_vote).
    is_vote_noted: bool,
    saver: Option<JoinHandle<()>>,
    /// With whether the node was sure of it.
    unsaved: Option<(Stored, bool)>,
    /// What it has taken up, until the saver is given that, and from then until it is [recorded](RulesCompiler::record).
    unrecorded: Option<Compiled>,
    recording: Option<Compiled>,
    /// `None` while the saver is at work.
    save_at: Option<Instant>,
    /// The detail of [`FILES_NOT_IN_FORCE`] while that stands, and when it is next reported.
    ignored_files: Option<(String, Instant)>,
    /// Whoever [waits](LayoutView::await_estranged) for a refusal.
    asker: Option<mpsc::Sender<(NodeId, Version)>>,
    restart: RestartWatch,
}

/// Tells a restart that the node has missed from one that an operator is about to give it.
#[derive(Default)]
struct RestartWatch {
    /// The last full stop that a command has had it vet.
    vetted: Option<Digest>,
    /// While a restart is awaited: whether it is for another version than that.
    is_missed: Option<bool>,
    waiter: Option<mpsc::Sender<()>>,
}

/// The thread, which ends when this is dropped.
pub(crate) struct Layouts {
    inputs: mpsc::SyncSender<Input>,
    thread: Option<JoinHandle<()>>,
    /// The renewal whose rules the node is taking up.
    pub(crate) renewing: Option<u64>,
    /// As the thread was last told.
    restore: Option<RestoreId>,
}

impl Layouts {
    /// What finds no room is lost, like any packet.
    fn pass_on(&self, news: LayoutNews) {
        _ = self.inputs.try_send(Input::News(news));
    }

    pub(crate) fn tend(&mut self, node: &mut Node, link: &mut Link) {
        if let Some(other) = link.poll_other_layout() {
            _ = self.inputs.try_send(Input::Estranged(other));
        }
        let restore = link.descent().restore;
        if self.restore != Some(restore) && self.inputs.try_send(Input::Restore(restore)).is_ok() {
            self.restore = Some(restore);
        }
        std::iter::from_fn(|| node.poll_layout_news()).for_each(|news| self.pass_on(news));
        self.renewing.take_if(|&mut number| {
            node.has_taken_rules() && self.inputs.try_send(Input::Renewed(number)).is_ok()
        });
    }
}

impl Drop for Layouts {
    fn drop(&mut self) {
        _ = self.inputs.send(Input::End);
        _ = self.thread.take().map(JoinHandle::join);
    }
}

impl NodeSetup {
    /// Its layout as a version.
    pub fn version(&self) -> Version {
        match &self.layout {
            LayoutSource::Agreed { version, .. } => version.clone(),
            LayoutSource::Files(texts) => {
                Version::draft(&self.cluster_name, &self.cluster, &self.network, texts)
            }
        }
    }
}

impl LayoutKeeping {
    /// Also brings the setup up to the nodes and live settings of the version on the node's disk.
    pub(crate) fn new(setup: &mut NodeSetup) -> Result<Self, Error> {
        let version = setup.version();
        let rules = version.head().rules.clone();
        let (files, origin) = match &setup.layout {
            LayoutSource::Agreed { files, .. } => (files.clone(), Origin::Agreed),
            LayoutSource::Files(_) => (None, Origin::Files),
        };
        let mut stored =
            setup.outside.read_layout(&setup.data_dir, files.as_ref().unwrap_or(&version).head())?;
        if let Origin::Agreed = origin {
            stored = stored.up_to(version.id().line.restore);
        }
        let is_vote_noted = setup.outside.has_noted_vote(&stored);
        let mut registrar = Registrar::new(host_now(), setup.id, fastrand::u64(..), stored, version, origin);
        if files.is_some() {
            registrar.note_files(files, true);
        }
        registrar.revoke(host_now(), &setup.keys.revoked);
        if setup.awaits_call {
            registrar.await_call(host_now());
        }
        let head = registrar.running().head();
        head.readdress(&setup.cluster.nodes, &mut setup.network);
        setup.cluster = head.renew(&setup.cluster);
        let (keys, revoked) = (setup.keys.clone(), BTreeSet::from_iter(registrar.revoked().cloned()));
        setup.keys.revoked.extend(revoked.iter().cloned());
        Ok(Self {
            number: registrar.edition().number,
            is_held: registrar.is_held(),
            // A further start would end the same way.
            restart: RestartWatch {
                is_missed: registrar.awaits_restart().map(|_| false),
                ..Default::default()
            },
            registrar,
            file: LayoutFile::inside(&setup.data_dir),
            outside: setup.outside.clone(),
            clusters: [setup.cluster.clone(), setup.cluster.clone()],
            programs: [setup.program.clone(), setup.program.clone()],
            keys,
            revoked,
            compiler: setup.compiler.clone(),
            rules,
            readable_until: Instant::LONG_AGO,
            renewals: 0,
            is_vote_noted,
            saver: None,
            unsaved: None,
            unrecorded: None,
            recording: None,
            save_at: Some(host_now()),
            ignored_files: None,
            asker: None,
        })
    }

    /// Whether the node must take no part in any shard.
    pub(crate) fn is_held(&self) -> bool {
        self.is_held || self.registrar.awaits_word()
    }

    /// Call it if the node has no log.
    pub(crate) fn await_founding(&mut self) {
        self.registrar.await_founding(self.outside.has_any_copy());
    }

    /// Call it if the data directory is the one that the node last ran on.
    pub(crate) fn trust_noted_vote(&mut self) {
        if self.is_vote_noted {
            self.registrar.trust_disk();
        }
    }

    pub(crate) fn lineage(&self) -> tidegate_link::Lineage {
        self.registrar.running().head().lineage()
    }

    pub(crate) fn restore_of_layout(&self) -> RestoreId {
        self.registrar.stored().agreed.as_ref().map(|it| it.id().line.restore).unwrap_or_default()
    }

    pub(crate) fn edition(&self) -> Edition {
        self.registrar.edition()
    }

    pub(crate) fn start(mut self, inbox: Inbox) -> Result<(Layouts, mpsc::SyncSender<Input>), Error> {
        let (inputs, received) = mpsc::sync_channel(INPUTS_MAX);
        let own = inputs.clone();
        let thread = spawn("tidegate-layout", Rank::Background, move || {
            let run = std::panic::AssertUnwindSafe(|| self.run(&inbox, &own, received));
            if std::panic::catch_unwind(run).is_err() {
                inbox.post(Lane::Prompt, Notice::Stop(Err(Error::Panicked)));
            }
            _ = self.saver.take().map(JoinHandle::join);
        })?;
        Ok((Layouts { inputs: inputs.clone(), thread: Some(thread), renewing: None, restore: None }, inputs))
    }

    fn run(&mut self, inbox: &Inbox, own: &mpsc::SyncSender<Input>, inputs: mpsc::Receiver<Input>) {
        loop {
            self.registrar.advance(host_now());
            if self.registrar.take_change() {
                self.install(inbox);
            }
            // After the revocations that it rests on.
            let until = self.registrar.readable_until();
            if std::mem::replace(&mut self.readable_until, until) != until {
                inbox.post(Lane::Prompt, Notice::ReadableUntil(until));
            }
            self.registrar.vet(|version, in_force| {
                if version.is_full_stop() {
                    self.restart.vetted = Some(version.id().digest);
                }
                let compiler = self.compiler.as_deref().ok_or_else(|| FIXED_RULES.to_owned());
                let (new, old) = (version.head(), in_force.head());
                let has_same_nodes = new.has_nodes_of(old)
                    && new.nodes.iter().zip(&old.nodes).all(|(a, b)| a.address == b.address);
                let is_alike = new.rules == self.rules && new.may_serve_for(old) && has_same_nodes;
                let vet = |()| if is_alike { Ok(()) } else { compiler?.vet(version, in_force) };
                self.outside.probe().and_then(vet).err()
            });
            self.save(own);
            self.watch_for_restart();
            let words =
                Vec::from_iter(self.registrar.take_mail().iter().map(|(to, word)| (*to, word.encode())));
            if !words.is_empty() {
                inbox.post(Lane::Prompt, Notice::LayoutWords(words));
            }
            if let Some((detail, at)) = self.ignored_files.as_mut().filter(|(_, at)| *at <= host_now()) {
                *at = host_now() + REPORT_EVERY;
                inbox.post(Lane::Lazy, Notice::Trouble(FILES_NOT_IN_FORCE, detail.clone()));
            }
            let due = self.save_at.into_iter().chain(self.ignored_files.as_ref().map(|(_, at)| *at));
            let wake = due.fold(self.registrar.next_wake(), Instant::min);
            let first = inputs.recv_timeout((wake - host_now()).max(Span::ZERO).to_duration()).ok();
            for input in first.into_iter().chain(inputs.try_iter().take(INPUTS_MAX)) {
                if !self.take(inbox, input) {
                    return;
                }
            }
        }
    }

    /// False at the end.
    fn take(&mut self, inbox: &Inbox, input: Input) -> bool {
        match input {
            Input::News(news) => self.registrar.take_news(host_now(), news),
            Input::Restore(restore) => self.registrar.set_restore(restore),
            Input::Renewed(number) if number == self.renewals => {
                self.registrar.handle_rules_taken((self.rules.clone(), self.clusters[0].growth.step))
            }
            Input::Renewed(_) => {}
            Input::Files(files, are_relied_on) => self.registrar.note_files(files, are_relied_on),
            Input::Running(asker) => _ = asker.send(self.registrar.running().clone()),
            Input::Cluster(asker) => _ = asker.send(self.clusters[0].clone()),
            Input::Agreed(asker) => {
                _ = asker.send((self.registrar.stored().agreed.clone(), self.keys.clone()))
            }
            Input::Estranged(node) => self
                .asker
                .take()
                .into_iter()
                .for_each(|it| _ = it.send((node, self.registrar.running().clone()))),
            Input::AwaitEstranged(asker) => self.asker = Some(asker),
            Input::Offer(agreed) => self.registrar.take_agreed(host_now(), agreed),
            Input::AwaitMissedRestart(waiter) => self.restart.waiter = Some(waiter),
            Input::Keys(keys) => {
                self.registrar.revoke(host_now(), &keys.revoked);
                self.keys = keys;
                self.post_keys(inbox);
            }
            Input::Saved(Some(Err(why))) => {
                inbox.post(Lane::Lazy, Notice::Trouble(LAYOUT_UNSAVED, why.to_string()));
                self.save_at = Some(host_now() + SAVE_AGAIN);
            }
            Input::Saved(_) => {
                if self.unsaved.take().is_some() {
                    self.registrar.handle_saved();
                }
                (self.recording, self.save_at) = (None, Some(Instant::NEVER));
            }
            Input::End => return false,
        }
        true
    }

    fn install(&mut self, inbox: &Inbox) {
        let (head, edition) = (self.registrar.running().head().clone(), self.edition());
        let (before, compiled) = (self.clusters[0].clone(), self.compile());
        let grown = compiled.as_ref().filter(|it| it.cluster.growth != before.growth);
        let (cluster, program) =
            (head.renew(grown.map_or(&before, |it| &it.cluster)), grown.map(|it| it.program.clone()));
        if let Some(program) = &program {
            self.programs = [program.clone(), self.programs[0].clone()];
        }
        self.clusters = [cluster.clone(), before.clone()];
        if let count @ 1.. = cluster.nodes.len() - before.nodes.len() {
            tracing::info!(event = "nodes_added", count, "the cluster has new nodes");
        }
        if std::mem::replace(&mut self.number, edition.number) != edition.number {
            tracing::info!(event = "layout_agreed", version = edition.number, "the layout has a new version");
        }
        let known = self.revoked.len();
        self.revoked.extend(self.registrar.revoked().cloned());
        if self.revoked.len() > known {
            self.post_keys(inbox);
        }
        self.renewals += 1;
        let (rules, number) = (compiled.map(|it| it.rules), self.renewals);
        let is_held = self.registrar.is_held();
        if !std::mem::replace(&mut self.is_held, is_held) && is_held {
            tracing::warn!(event = "not_ready", why = self.registrar.remark(), "taking no part in any shard");
        }
        self.note_ignored_files();
        let (is_held, restore) = (self.is_held(), self.restore_of_layout());
        inbox.post(
            Lane::Prompt,
            Notice::Layout(
                Renewal { head, before, cluster, edition, restore, rules, program, is_held, number }.into(),
            ),
        );
        inbox.post(Lane::Lazy, Notice::LayoutRemark(self.registrar.remark()));
    }

    fn watch_for_restart(&mut self) {
        let RestartWatch { vetted, is_missed, waiter } = &mut self.restart;
        let awaited = self.registrar.awaits_restart();
        *is_missed = awaited.map(|it| is_missed.unwrap_or(*vetted != Some(it.digest)));
        if *is_missed == Some(true) && self.save_at == Some(Instant::NEVER) {
            waiter.take().into_iter().for_each(|it| _ = it.send(()));
        }
    }

    fn note_ignored_files(&mut self) {
        let detail = self.registrar.ignored_files();
        if let Some(why) = detail.as_ref().filter(|_| self.ignored_files.is_none()) {
            tracing::warn!(
                event = "files_not_in_force",
                why,
                "running the agreed layout, which only `apply` changes"
            );
        }
        self.ignored_files = detail.map(|detail| (detail, host_now()));
    }

    /// The running version's rules and actors, if the node lacks them.
    fn compile(&mut self) -> Option<Compiled> {
        let version = self.registrar.running();
        let has_grown = *version.head().growth() != self.clusters[0].growth;
        if self.registrar.is_held() || version.head().rules == self.rules && !has_grown {
            return None;
        }
        let compiled =
            self.compiler.as_deref().ok_or_else(|| FIXED_RULES.into()).and_then(|it| it.take_up(version));
        let compiled = compiled
            .inspect_err(|why| tracing::error!(why, "cannot take up the agreed rules or actors"))
            .ok()?;
        (self.rules, self.unrecorded) = (version.head().rules.clone(), Some(compiled.clone()));
        Some(compiled)
    }

    fn post_keys(&self, inbox: &Inbox) {
        let revoked = &self.keys.revoked | &self.revoked;
        inbox.post(Lane::Prompt, Notice::Keys(NodeKeys { revoked, ..self.keys.clone() }));
    }

    /// On yet another thread, since no revocation may wait for the disk.
    fn save(&mut self, own: &mpsc::SyncSender<Input>) {
        let (now, Some(at)) = (host_now(), self.save_at) else { return };
        let news = self.registrar.take_unsaved().map(|stored| (stored, self.registrar.stance().is_sure));
        if news.is_none() && self.unrecorded.is_none() && now < at {
            return;
        }
        self.unsaved = news.or(self.unsaved.take());
        self.recording = self.unrecorded.take().or(self.recording.take());
        let records = self.compiler.clone().zip(self.recording.clone());
        let (unsaved, stored) = (self.unsaved.clone(), self.registrar.stored().clone());
        let (file, outside, own) = (self.file.clone(), self.outside.clone(), own.clone());
        let save = move || {
            outside.keep_layout(&stored);
            let write = |(stored, is_sure): (Stored, bool)| {
                file.write(&stored.encode()).and_then(|()| outside.note_vote(&stored, is_sure))
            };
            let written = unsaved.map(write);
            if let Some((compiler, compiled)) = records.filter(|_| written.as_ref().is_none_or(Result::is_ok))
            {
                compiler.record(&compiled);
            }
            _ = own.send(Input::Saved(written));
        };
        self.saver = spawn("tidegate-layout", Rank::Background, save).ok();
        self.save_at = self.saver.is_none().then_some(now + SAVE_AGAIN);
    }
}

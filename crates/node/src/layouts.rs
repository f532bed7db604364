//! A node's [`Registrar`] has a thread of its own, so that no stop waits while a layout is hashed, decoded or saved.

use std::{
    collections::BTreeSet,
    sync::{Arc, mpsc},
    thread::JoinHandle,
};

use tidegate_layout::{Findings, Head, Registrar, Stored, Texts, Version};
use tidegate_link::{Digest, NodeKeys};
use tidegate_proto::{
    Cluster, Edition, Instant, Lane, LayoutNews, Node, Program, ShardId, Span, observe::Trouble, rules::Rules,
};
use tidegate_store::{DiskError, LayoutFile};

use crate::{
    Error, LayoutCopy, NodeSetup, host_now,
    inbox::{Inbox, Notice},
    read_stored_layout,
    sys::{Rank, spawn},
};

const INPUTS_MAX: usize = 2048;
const NO_COMPILER: &str = "it was started with no means to take other actors or rules";
const SAVE_AGAIN: Span = Span::millis(500);
const LAYOUT_UNSAVED: Trouble = Trouble::condition(
    "layout_unsaved",
    "mend its disk; until then it votes on no change, and a restart makes it fetch the layout again",
);
const LAYOUT_UNCOPIED: Trouble = Trouble::condition(
    "layout_uncopied",
    "with an old or empty disk it would forget the newest layout; let it write there",
);
const FILES_NOT_IN_FORCE: Trouble =
    Trouble::condition("files_not_in_force", "run `apply` with them, or put back those that `layout` prints");
const LAYOUT_REFUSED: Trouble = Trouble::condition(
    "layout_refused",
    "its log says why; give it a program that fits, or call the change off with `apply --withdraw`",
);
const REPORT_AGAIN: Span = Span::secs(1);

/// What a node's cluster, network and rules were made from.
#[derive(Clone)]
pub enum LayoutSource {
    /// Its own files, or code that stands for them.
    Files(Texts),
    Agreed(Version),
}

/// Fits a version to the node's program. An error is for an operator to read.
pub trait Compiler: Send + Sync {
    /// Also refuses a version that would make the node's data forget something of what it has.
    fn vet(&self, version: &Version) -> Result<Findings, String>;

    fn compile(&self, version: &Version) -> Result<(Arc<Rules>, Arc<dyn Program>), String>;
}

/// Compares a node's own files with an agreed version.
pub type OwnFiles = Arc<dyn Fn(&Version) -> Option<Difference> + Send + Sync>;

pub struct Difference {
    /// Any key may read it.
    pub remark: String,
    /// They are merely old.
    pub were_applied: bool,
    /// The node was started or reloaded with them, so somebody may believe them to be in force.
    pub are_expected: bool,
}

pub(crate) enum Input {
    /// With the shards that have finished the node's step, and whether it has data.
    News(LayoutNews, (u32, Vec<ShardId>), bool),
    Files(OwnFiles),
    Running(mpsc::Sender<Version>),
    /// As the key file has them.
    Keys(NodeKeys),
    /// How the write to the data directory went, if there was one, and that of the copy.
    Saved(Option<Result<(), DiskError>>, Result<(), DiskError>),
    End,
}

/// For the I/O thread.
pub(crate) struct Renewal {
    pub(crate) head: Arc<Head>,
    pub(crate) before: Arc<Cluster>,
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) edition: Edition,
    pub(crate) kinship: u64,
    /// If it is of another step.
    pub(crate) compiled: Option<(Arc<Rules>, Arc<dyn Program>)>,
}

pub(crate) struct LayoutKeeping {
    registrar: Registrar,
    file: LayoutFile,
    copy: LayoutCopy,
    /// The one in force, and the one before, which the I/O thread must not be left to free.
    clusters: [Arc<Cluster>; 2],
    keys: NodeKeys,
    files: OwnFiles,
    difference: Option<Difference>,
    /// That has changed, and so may whether a copy is needed.
    has_new_difference: bool,
    report_at: Instant,
    /// By any version that this run has had.
    revoked: BTreeSet<String>,
    number: u32,
    compiler: Option<Arc<dyn Compiler>>,
    /// Of the rules and the program that the I/O thread was last given.
    step: Step,
    saver: Option<JoinHandle<()>>,
    unsaved: Option<Stored>,
    /// `None` while the saver is at work.
    save_at: Option<Instant>,
}

/// The thread, which ends when this is dropped.
pub(crate) struct Layouts {
    inputs: mpsc::SyncSender<Input>,
    thread: Option<JoinHandle<()>>,
}

impl Layouts {
    /// What finds no room is lost, like any packet.
    pub(crate) fn tend(&mut self, node: &mut Node) {
        while let Some(news) = node.poll_layout_news() {
            _ = self.inputs.try_send(Input::News(news, node.finished_shards(), node.has_data()));
        }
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
            LayoutSource::Agreed(version) => version.clone(),
            LayoutSource::Files(texts) => {
                Version::draft(&self.cluster_name, &self.cluster, &self.network, texts)
            }
        }
    }
}

/// All that rules and a program are compiled from. Files that are not agreed yet may differ in the first and the last.
type Step = (Digest, u32, Vec<Digest>);

fn step_of(version: &Version) -> Step {
    (version.head().kinship(), version.head().step, version.head().rules.clone())
}

fn compile(
    compiler: Option<&dyn Compiler>,
    version: &Version,
) -> Result<(Arc<Rules>, Arc<dyn Program>), String> {
    compiler.ok_or(NO_COMPILER)?.compile(version)
}

impl LayoutKeeping {
    /// Also brings the setup up to the agreed version on the node's disk.
    pub(crate) fn new(setup: &mut NodeSetup) -> Result<Self, Error> {
        let (given, stored) =
            (setup.version(), read_stored_layout(&setup.data_dir, Some(&setup.layout_copy.file))?);
        let seeded = matches!(setup.layout, LayoutSource::Agreed(_)).then_some(&given);
        let agreed = stored.agreed.iter().chain(seeded).max_by_key(|it| it.id()).cloned();
        let (is_agreed, version) = (agreed.is_some(), agreed.unwrap_or_else(|| given.clone()));
        let (head, step) = (version.head().clone(), step_of(&version));
        if step != step_of(&given) {
            (setup.rules, setup.program) =
                compile(setup.compiler.as_deref(), &version).map_err(Error::Unfit)?;
            setup.network.cluster = head.kinship();
        }
        let registrar = Registrar::new(host_now(), setup.id, fastrand::u64(..), stored, version, is_agreed);
        head.readdress(&setup.cluster.nodes, &mut setup.network);
        setup.network.nodes.truncate(head.nodes.len());
        setup.network.host_names.retain(|node, _| (node.0 as usize) < head.nodes.len());
        setup.cluster = registrar.cluster();
        let (keys, revoked) = (setup.keys.clone(), BTreeSet::from_iter(registrar.revoked().cloned()));
        setup.keys.revoked.extend(revoked.iter().cloned());
        Ok(Self {
            number: registrar.edition().number,
            registrar,
            file: LayoutFile::inside(&setup.data_dir),
            copy: setup.layout_copy.after(crate::restore_of(&setup.data_dir)?),
            clusters: [setup.cluster.clone(), setup.cluster.clone()],
            keys,
            files: setup.own_files.clone(),
            difference: None,
            has_new_difference: false,
            report_at: Instant::NEVER,
            revoked,
            compiler: setup.compiler.clone(),
            step,
            saver: None,
            unsaved: None,
            save_at: Some(host_now()),
        })
    }

    /// Call it before the node says anything.
    pub(crate) fn introduce(&self, node: &mut Node) {
        node.set_listed_nodes(self.registrar.running().head().nodes.len());
        node.set_layout(self.clusters[0].clone(), self.registrar.edition());
        node.set_kinship(self.registrar.kinship());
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
        Ok((Layouts { inputs: inputs.clone(), thread: Some(thread) }, inputs))
    }

    fn run(&mut self, inbox: &Inbox, own: &mpsc::SyncSender<Input>, inputs: mpsc::Receiver<Input>) {
        loop {
            self.registrar.advance(host_now());
            if self.registrar.take_change() {
                self.install(inbox);
            }
            self.registrar.vet(|version| {
                self.copy.probe()?;
                self.compiler.as_deref().ok_or(NO_COMPILER)?.vet(version)
            });
            if self.report_at <= host_now() {
                self.report_troubles(inbox);
            }
            if self.registrar.needs_restart() {
                inbox.post(Lane::Prompt, Notice::Stop(Err(Error::Renumbered)));
            }
            self.save(own);
            let words =
                Vec::from_iter(self.registrar.take_mail().iter().map(|(to, word)| (*to, word.encode())));
            if !words.is_empty() {
                inbox.post(Lane::Prompt, Notice::LayoutWords(words));
            }
            let wake =
                self.save_at.into_iter().fold(self.registrar.next_wake().min(self.report_at), Instant::min);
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
            Input::News(news, finished, has_data) => {
                self.registrar.note_shards(finished, has_data);
                self.registrar.take_news(host_now(), news);
            }
            Input::Files(files) => {
                self.files = files;
                self.compare_files(inbox);
            }
            Input::Running(asker) => _ = asker.send(self.registrar.running().clone()),
            Input::Keys(keys) => {
                self.keys = keys;
                self.post_keys(inbox);
            }
            Input::Saved(saved, copied) => {
                if matches!(saved, Some(Ok(()))) {
                    self.unsaved = None;
                    self.registrar.handle_saved();
                }
                self.save_at = Some(Instant::NEVER);
                for (trouble, result) in
                    [(LAYOUT_UNSAVED, saved.unwrap_or(Ok(()))), (LAYOUT_UNCOPIED, copied)]
                {
                    let Err(why) = result else { continue };
                    inbox.post(Lane::Lazy, Notice::Trouble(trouble, why.to_string()));
                    self.save_at = Some(host_now() + SAVE_AGAIN);
                }
            }
            Input::End => return false,
        }
        true
    }

    fn install(&mut self, inbox: &Inbox) {
        let (head, edition, compiled) =
            (self.registrar.running().head().clone(), self.registrar.edition(), self.compile());
        let (before, mut cluster) = (self.clusters[0].clone(), self.registrar.cluster());
        if self.is_behind() {
            let settings = cluster.settings.clone();
            cluster = Arc::new(Cluster { settings, ..Arc::unwrap_or_clone(head.renew(&before)) });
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
        let kinship = self.registrar.kinship();
        inbox.post(
            Lane::Prompt,
            Notice::Layout(Renewal { head, before, cluster, edition, kinship, compiled }.into()),
        );
        self.compare_files(inbox);
    }

    fn is_behind(&self) -> bool {
        self.step != step_of(self.registrar.running())
    }

    /// The running version's rules and program, if the node lacks them.
    fn compile(&mut self) -> Option<(Arc<Rules>, Arc<dyn Program>)> {
        let version = Some(self.registrar.running()).filter(|_| self.is_behind())?;
        let compiled = compile(self.compiler.as_deref(), version);
        let compiled =
            compiled.inspect_err(|why| tracing::error!(why, "cannot take up the agreed layout")).ok()?;
        self.step = step_of(version);
        Some(compiled)
    }

    fn compare_files(&mut self, inbox: &Inbox) {
        let agreed = self.registrar.stored().agreed.as_ref();
        let settled = agreed.filter(|it| it.head().phase() == tidegate_proto::Phase::Settled);
        (self.difference, self.has_new_difference) = (settled.and_then(&*self.files), true);
        let remark = self.difference.as_ref().map(|it| &*it.remark);
        if let Some(Difference { remark, are_expected: true, .. }) = &self.difference {
            tracing::warn!(event = "files_differ", "this node {remark}; only `apply` changes the layout");
        }
        inbox.post(Lane::Lazy, Notice::LayoutRemark(self.registrar.remark().or(remark).map(String::from)));
        self.report_troubles(inbox);
    }

    fn report_troubles(&mut self, inbox: &Inbox) {
        let files = self.difference.as_ref().filter(|it| it.are_expected && !it.were_applied);
        let files = files.map(|it| (FILES_NOT_IN_FORCE, format!("it {}", it.remark)));
        let refused =
            self.is_behind().then(|| (LAYOUT_REFUSED, "its program cannot run the agreed layout".into()));
        self.report_at = Instant::NEVER;
        for (trouble, detail) in files.into_iter().chain(refused) {
            inbox.post(Lane::Lazy, Notice::Trouble(trouble, detail));
            self.report_at = host_now() + REPORT_AGAIN;
        }
    }

    fn post_keys(&self, inbox: &Inbox) {
        let revoked = &self.keys.revoked | &self.revoked;
        inbox.post(Lane::Prompt, Notice::Keys(NodeKeys { revoked, ..self.keys.clone() }));
    }

    /// On yet another thread, since no revocation may wait for the disk.
    fn save(&mut self, own: &mpsc::SyncSender<Input>) {
        let (now, Some(at)) = (host_now(), self.save_at) else { return };
        let news = self.registrar.take_unsaved();
        if !std::mem::take(&mut self.has_new_difference) && news.is_none() && now < at {
            return;
        }
        self.unsaved = news.or(self.unsaved.take());
        let (unsaved, stored) = (self.unsaved.clone(), self.registrar.stored().copy());
        let (file, mut copy, own) = (self.file.clone(), self.copy.clone(), own.clone());
        copy.is_only_source |= self.difference.as_ref().is_some_and(|it| !it.were_applied);
        let save = move || {
            let copied = copy.keep(&stored);
            _ = own.send(Input::Saved(unsaved.map(|stored| file.write(&stored.encode())), copied));
        };
        self.saver = spawn("tidegate-layout", Rank::Background, save).ok();
        self.save_at = self.saver.is_none().then_some(now + SAVE_AGAIN);
    }
}

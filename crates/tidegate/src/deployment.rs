//! An app, a layout and rules that have been checked against each other.

mod adding_nodes;
#[cfg(feature = "cli")]
mod backups;

use std::{
    collections::BTreeSet,
    net::IpAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

use tidegate_node::{
    Compiled, LayoutSource, LayoutView, NodeHandle, NodeSetup, OutsideFiles, Record, RulesCompiler, Starting,
    layout::{Stored, Texts, Version},
    link::{Digest, KeyError, NodeKeys, Refusal},
};
use tidegate_proto::{FormerFiles, NodeId, Program, rules::Rules};
use tidegate_rules::{self as rules, PlainWords};

use crate::{
    ActorInfo, App, AppError, Catalogue, ClusterFile, FileError, Layout, Unknown,
    file_error::Source,
    layout::{
        PlanError, RecordError, meaning_of,
        record::{self, Basis, Records},
        strays, texts_of, upgrade,
    },
};

/// Why a node, a client or a simulation could not start.
#[derive(Debug, thiserror::Error, miette::Diagnostic)]
#[non_exhaustive]
pub enum Error {
    /// A cluster or rules file is wrong.
    #[error(transparent)]
    #[diagnostic(transparent)]
    File(#[from] FileError),
    /// A plan made in code is wrong.
    #[error(transparent)]
    Plan(#[from] PlanError),
    /// The app is wrong, or does not fit the cluster.
    #[error(transparent)]
    App(#[from] AppError),
    /// `next_rules` cannot replace `rules` in one go.
    #[error(transparent)]
    #[diagnostic(help("remove the old rule in one replacement, and add the new one in another"))]
    Replacement(#[from] tidegate_proto::rules::Incompatible),
    /// A name is not in the cluster.
    #[error(transparent)]
    Unknown(#[from] Unknown),
    /// A key cannot be used.
    #[error(transparent)]
    Key(#[from] KeyError),
    /// The data directory belongs to another layout.
    #[error(transparent)]
    #[diagnostic(transparent)]
    Record(#[from] RecordError),
    /// A socket, the disk or a thread failed.
    #[error(transparent)]
    Node(#[from] tidegate_node::Error),
    /// The program cannot run the layout that the nodes have agreed on.
    #[error("version {number} of the layout does not fit this program: {why}")]
    #[diagnostic(help(
        "only `apply` changes the layout. Run the program that ran before, `apply` files that fit both, and then upgrade"
    ))]
    Unfit {
        /// The version.
        number: u32,
        /// What does not fit.
        why: String,
    },
    /// The node is marked as gone for good.
    #[error("this node is marked `retired` in the layout, so no other would hear it")]
    #[diagnostic(help(
        "to take it back into service, `apply` a file without the mark, and start it with that file or from seeds"
    ))]
    Retired,
    /// The node's own host name gives it no address at which others could reach it.
    #[error("{0}")]
    #[diagnostic(help("mend the name, or give the address to listen on with `--listen`"))]
    OwnHost(String),
    /// A client reached no node.
    #[error("cannot connect to the cluster: {0}")]
    Unreachable(String),
    /// The live page or the metrics could not be served.
    #[error("cannot serve HTTP on {address}")]
    #[diagnostic(help("give another address, or stop what uses this one"))]
    Serve {
        /// Where.
        address: std::net::SocketAddr,
        /// Why not.
        #[source]
        cause: std::io::Error,
    },
}

const SILENCE: &str = "no node answered; check that they run, and that the key is this cluster's";
const UNFOUND: &str = "none of those hosts can be found";
const NO_AGREEMENT: &str = "the nodes that answer have not agreed on a layout yet; `status` says more";

impl Error {
    /// Whether no node answered, as when the cluster is not up yet. A refusal is no silence.
    pub(crate) fn is_silence(&self) -> bool {
        matches!(self, Self::Unreachable(why) if why == SILENCE || why == UNFOUND)
            || self.is_lack_of_agreement()
    }

    pub(crate) fn is_lack_of_agreement(&self) -> bool {
        matches!(self, Self::Unreachable(why) if why == NO_AGREEMENT)
    }

    pub(crate) fn lack_of_agreement() -> Self {
        Self::Unreachable(NO_AGREEMENT.into())
    }

    pub(crate) fn unfound_hosts() -> Self {
        Self::Unreachable(UNFOUND.into())
    }

    pub(crate) fn unreadable_layout() -> Self {
        Self::Unreachable("its layout cannot be read".into())
    }

    pub(crate) fn unreachable(refusal: Option<Refusal>) -> Self {
        Self::Unreachable(refusal.map_or_else(|| SILENCE.into(), |why| why.to_string()))
    }
}

/// Everything that the nodes of one cluster share, keys aside.
#[derive(Clone)]
pub struct Deployment {
    layout: Layout,
    program: Arc<dyn Program>,
    rules: Arc<Rules>,
    plain_words: Vec<PlainWords>,
    objection: Option<rules::Error>,
    app: App,
    source: LayoutSource,
    /// The nodes that the files, or else the seeds, call retired.
    told_retired: BTreeSet<NodeId>,
    layouts: Option<PathBuf>,
}

impl Deployment {
    /// `rules` is the text of a rules file, and may be empty.
    pub fn new(layout: Layout, app: &App, rules: &str) -> Result<Self, Error> {
        Self::of_texts(layout, app, texts_of(None, vec![rules.into()]), &[])
    }

    /// Reads the rules that a cluster file names.
    pub fn from_file(file: &ClusterFile, app: &App) -> Result<Self, Error> {
        Self::of_texts(file.layout.clone(), app, file.texts()?, &Vec::from_iter(file.rules_files()))
    }

    /// `layout` is the version's own, as this machine sees it. One that is not agreed stands for the node's files.
    pub(crate) fn of_version(
        layout: Layout,
        app: &App,
        version: &Version,
        is_agreed: bool,
    ) -> Result<Self, Error> {
        let own = Self::of_texts(layout, app, version.texts().ok_or_else(Error::unreadable_layout)?, &[])?;
        let source = LayoutSource::Agreed { version: version.clone(), files: None };
        Ok(if is_agreed { Self { source, ..own } } else { own })
    }

    fn of_texts(layout: Layout, app: &App, texts: Texts, paths: &[Option<&PathBuf>]) -> Result<Self, Error> {
        let compile = |layout: &Layout, at: usize| {
            let name = paths.get(at).copied().flatten().map_or("rules".into(), |path| path.to_string_lossy());
            let text = texts.rules.get(at).ok_or_else(Error::unreadable_layout)?;
            Self::compile(layout.clone(), app, Source { name: &name, text }, &texts)
        };
        // A shared rule has another identity once it names more actors, so an addition replaces the rules too.
        let (before, last) = (layout.before_building(), texts.rules.len().saturating_sub(1));
        let present = compile(before.as_ref().unwrap_or(&layout), 0)?;
        if before.is_none() && last == 0 {
            return Ok(present);
        }
        let next = compile(&layout, last)?;
        if last == 0 && present.rules.files() == next.rules.files() {
            Ok(next)
        } else {
            present.alongside(next)
        }
    }

    /// Enforces these rules and those of `next`, and serves with nodes that have either.
    fn alongside(mut self, next: Self) -> Result<Self, Error> {
        let rules = Arc::new(self.rules.alongside(&next.rules)?);
        self.plain_words.retain(|old| next.plain_words.iter().all(|new| new.text != old.text));
        self.plain_words.extend(next.plain_words);
        Ok(Self { rules, plain_words: self.plain_words, ..next })
    }

    fn compile(layout: Layout, app: &App, source: Source<'_>, texts: &Texts) -> Result<Self, Error> {
        let program = app.program(&layout)?;
        let compiled = rules::compile(source.text, layout.cluster(), &for_rules(app.catalogue()))
            .map_err(|why| source.error(Some(source.span_of_line(why.line)), why.problem, why.fix))?;
        let file = digest(source.text, &compiled.rules);
        Ok(Self {
            told_retired: layout.cluster().retired.clone(),
            layout,
            program,
            rules: Arc::new(compiled.rules.of_file(file)),
            app: app.clone(),
            source: LayoutSource::Files(texts.clone()),
            plain_words: compiled.plain_words,
            objection: compiled.objection,
            layouts: None,
        })
    }

    /// Fails for rules that only a stored layout may still have.
    pub(crate) fn check_as_new(&self) -> Result<(), Error> {
        let Some(rules::Error { line, problem, fix }) = self.objection.clone() else { return Ok(()) };
        let LayoutSource::Files(texts) = &self.source else { return Ok(()) };
        let source = Source { name: "rules", text: texts.rules.last().map_or("", |it| it) };
        Err(source.error(Some(source.span_of_line(line)), problem, fix).into())
    }

    /// Has its nodes keep what must outlive their data in this directory. Choose one on another volume than the data,
    /// and never restore it: only then can a node tell that its volume is not mounted, or was rolled back.
    #[must_use]
    pub fn with_layouts(self, directory: impl Into<PathBuf>) -> Self {
        Self { layouts: Some(directory.into()), ..self }
    }

    /// The nodes and what lives on them.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// The app, as the protocol runs it.
    pub fn program(&self) -> &Arc<dyn Program> {
        &self.program
    }

    /// The rules, as the protocol enforces them.
    pub fn rules(&self) -> &Arc<Rules> {
        &self.rules
    }

    /// Each rule, said back.
    pub fn plain_words(&self) -> &[PlainWords] {
        &self.plain_words
    }

    /// Starts a node in this process, unless the layout or the app contradicts the data in `data_dir`.
    /// A start that is refused changes no file.
    ///
    /// This layout and these rules only found a cluster. A node that has an agreed version runs that, which only `apply`
    /// changes, and takes just its addresses and MTU from here.
    /// A new cluster that is not on loopback serves nothing until `tidegate found`.
    /// It keeps a copy of the layout in a directory `layouts` beside `data_dir`, or in [another](Self::with_layouts).
    pub fn start_node(
        &self,
        id: NodeId,
        keys: NodeKeys,
        data_dir: impl Into<PathBuf>,
    ) -> Result<NodeHandle, Error> {
        let data_dir = data_dir.into();
        let stored = self.beside(&data_dir, id, &keys).read_layout(&data_dir, self.version().head())?;
        let own = self.brought_up_to(&stored)?;
        own.start(NodeSetup { awaits_founding: true, ..own.node_setup(id, keys, data_dir) })
    }

    fn beside(&self, data_dir: &Path, id: NodeId, keys: &NodeKeys) -> OutsideFiles {
        // A wrong number or an empty key is refused at the start, with a better error than could be given here.
        let node = self.layout.cluster().nodes.get(id.0 as usize).map_or("", |spec| &spec.name);
        let mark = keys.current().map(|secret| secret.mark()).unwrap_or_default();
        let layouts = self.layouts.clone().unwrap_or_else(|| OutsideFiles::layouts_beside(data_dir));
        OutsideFiles::new(&layouts, self.layout.name(), &mark, node)
    }

    /// The same app under another version of the layout.
    #[doc(hidden)]
    pub fn at(&self, version: &Version) -> Result<Self, Error> {
        Self::following(&self.layout, &self.app, version)
    }

    fn following(layout: &Layout, app: &App, version: &Version) -> Result<Self, Error> {
        let cluster = version.cluster().ok_or_else(Error::unreadable_layout)?;
        Self::of_version(layout.following(version.head(), cluster), app, version, false)
    }

    /// What a node that is started from it runs.
    #[doc(hidden)]
    pub fn version(&self) -> Version {
        match &self.source {
            LayoutSource::Files(texts) => self.layout.draft(texts),
            LayoutSource::Agreed { version, .. } => version.clone(),
        }
    }

    /// What a node that has kept this is to start with.
    pub(crate) fn brought_up_to(&self, stored: &Stored) -> Result<Self, Error> {
        let (LayoutSource::Files(_), Some(agreed)) = (&self.source, &stored.agreed) else {
            return Ok(self.clone());
        };
        let own = Self::of_agreed(&self.layout, &self.app, agreed, Some(self.version()))?;
        Ok(Self { layouts: self.layouts.clone(), ..own })
    }

    /// An agreed version, on a machine that has this layout from its `files` or its seeds.
    pub(crate) fn of_agreed(
        layout: &Layout,
        app: &App,
        version: &Version,
        files: Option<Version>,
    ) -> Result<Self, Error> {
        let unfit = |why| Error::Unfit { number: version.id().number, why: with_help(why) };
        let own = Self::following(layout, app, version).map_err(unfit)?;
        let source = LayoutSource::Agreed { version: version.clone(), files };
        Ok(Self { source, told_retired: layout.cluster().retired.clone(), ..own })
    }

    /// What a node with this file is to start with. If there is an agreed version, the file need not fit the app.
    #[cfg(feature = "cli")]
    pub(crate) fn from_own_file(
        file: &ClusterFile,
        app: &App,
        agreed: Option<&Version>,
    ) -> Result<Self, Error> {
        match agreed {
            Some(agreed) => Self::of_agreed(&file.layout, app, agreed, Some(file.draft()?)),
            None => Self::from_file(file, app),
        }
    }

    /// Whether a node could start on this deployment, by the records beside its data. A start, the vetting of a version
    /// and `check` all ask here. `next_after` is the agreed version, if this one is only proposed.
    fn admit(
        &self,
        read: impl Fn(&'static str, u32) -> Result<Record, tidegate_node::Error>,
        directory: &Path,
        id: NodeId,
        next_after: Option<&Version>,
    ) -> Result<(Records, Option<usize>), Error> {
        let agreed = next_after.map(|it| it.cluster().ok_or_else(Error::unreadable_layout)).transpose()?;
        let basis = match (&agreed, &self.source) {
            (Some(agreed), _) => Basis::After(agreed),
            (None, LayoutSource::Agreed { .. }) => {
                Basis::Agreed { program: self.program.manifest().digest() }
            }
            (None, LayoutSource::Files(_)) => Basis::Files,
        };
        let read =
            |name, since| Ok(upgrade::with_present_digest(read(name, since)?, self.program.manifest()));
        Records::check(read, directory, id, self.layout.cluster(), self.app.catalogue(), &self.rules, basis)
    }

    /// The same, of a node that may be running.
    pub(crate) fn check_data(&self, data_dir: &Path, next_after: Option<&Version>) -> Result<(), Error> {
        let read =
            |name, _| Record::peek(data_dir, name).map_err(|why| tidegate_node::Error::Open(why.into()));
        // Which node it is changes only what would be written.
        self.admit(read, data_dir, NodeId(0), next_after).map(drop)
    }

    pub(crate) fn start(&self, setup: NodeSetup) -> Result<NodeHandle, Error> {
        // One that is retired only by its stored layout must run, to hear if it has been taken back.
        if setup.cluster.retired.contains(&setup.id) && self.told_retired.contains(&setup.id) {
            return Err(Error::Retired);
        }
        if let Some(name) = setup.network.host_names.get(&setup.id).filter(|_| setup.listen.is_none()) {
            let in_service = (0..).map(NodeId).zip(&setup.network.nodes);
            let in_service = in_service.filter(|(node, _)| !setup.cluster.retired.contains(node));
            let all: Vec<_> = in_service.map(|(_, address)| address.ip()).collect();
            check_own_host(name, setup.network.nodes[setup.id.0 as usize].ip(), &all)?;
        }
        let (directory, cluster) = (setup.data_dir.clone(), setup.cluster.clone());
        let (id, program) = (setup.id, setup.program.manifest().digest());
        // Data from before 0.6.0 has no agreed version to say which zones have run.
        if matches!(self.source, LayoutSource::Files(_)) && !directory.join(record::LAYOUT).exists() {
            self.layout.check_zone_spelling(None)?;
        }
        let (mut starting, records) = Starting::new(setup, |disk| {
            let read =
                |name, since| disk.record(name, since).map_err(|why| tidegate_node::Error::Open(why.into()));
            self.admit(read, &directory, id, None)
        })?;
        starting.node().note_appended(records.appended());
        if !records.know(program) {
            starting.read_all()?;
        }
        records.check_seats(
            &directory,
            &cluster,
            &starting.node().status(tidegate_node::host_now()).shards,
        )?;
        let misfit = starting.node().examine();
        let mut records = records.for_program(&directory, program, misfit)?;
        if let Some((version, record)) = upgrade::former_layout(&directory)? {
            self.former_files(&version).into_iter().for_each(|it| starting.node().note_former_files(it));
            records.push(record);
        }
        let node = starting.run(&records)?;
        let spawn = |work: fn(&LayoutView, NodeId)| {
            let (view, thread) =
                (node.layout_view(), std::thread::Builder::new().name("tidegate-strays".into()));
            let spawned = thread.spawn(move || work(&view, id));
            spawned.map_err(|cause| tidegate_node::Error::System {
                action: "start a thread",
                cause: cause.into(),
            })
        };
        spawn(strays::keep_calling)?;
        spawn(|view, _| strays::keep_asking(view))?;
        Ok(node)
    }

    fn former_files(&self, version: &Version) -> Option<FormerFiles> {
        let cluster = version.cluster()?;
        let layout = self.layout.following(version.head(), cluster.clone());
        let rules = Self::of_version(layout, &self.app, version, true).ok().map(|it| it.rules);
        Some(FormerFiles { cluster, rules })
    }

    /// What [`start_node`](Self::start_node) would run, for drills that inject faults.
    pub fn node_setup(&self, id: NodeId, keys: NodeKeys, data_dir: impl Into<PathBuf>) -> NodeSetup {
        let data_dir = data_dir.into();
        NodeSetup {
            id,
            cluster: self.layout.cluster().clone(),
            network: self.layout.network(),
            compiler: Some(Arc::new(Compiler {
                id,
                layout: self.layout.clone(),
                app: self.app.clone(),
                data_dir: data_dir.clone(),
            })),
            layout: self.source.clone(),
            outside: self.beside(&data_dir, id, &keys),
            keys,
            rules: self.rules.clone(),
            program: self.program.clone(),
            data_dir,
            faults: None,
            listen: None,
            awaits_call: false,
            awaits_founding: false,
            cluster_name: self.layout.name().into(),
        }
    }
}

struct Compiler {
    id: NodeId,
    layout: Layout,
    app: App,
    data_dir: PathBuf,
}

impl RulesCompiler for Compiler {
    fn vet(&self, version: &Version, in_force: &Version) -> Result<(), String> {
        // A command may reach the node by a route that no other host has.
        let (at, own) = (self.id.0 as usize, self.layout.addresses()[self.id.0 as usize]);
        if let [Some(was), Some(is)] = [in_force, version].map(|it| it.head().nodes.get(at))
            && ![was.address, own].contains(&is.address)
            && was.place() != is.place()
        {
            return Err(format!(
                "it is running at {own}, and not at {}; keep the address that `layout` prints",
                is.place()
            ));
        }
        let next = Deployment::following(&self.layout, &self.app, version).map_err(with_help)?;
        if version.head().rules.last() != in_force.head().rules.last() {
            next.check_as_new().map_err(with_help)?;
        }
        next.check_data(&self.data_dir, Some(in_force)).map_err(with_help)
    }

    fn take_up(&self, version: &Version) -> Result<Compiled, String> {
        let Deployment { layout, rules, program, .. } =
            Deployment::following(&self.layout, &self.app, version).map_err(with_help)?;
        Ok(Compiled { cluster: layout.cluster().clone(), rules, program })
    }

    fn record(&self, Compiled { cluster, rules, .. }: &Compiled) {
        // A full disk must not leave the node out of the cluster.
        if let Err(why) = record::note_owners(&self.data_dir, cluster, rules) {
            tracing::error!(%why, "cannot record where the shared rules are kept; copy keepers.txt from another node");
        }
        if cluster.growth.has_grown()
            && let Err(why) = record::note_layout(&self.data_dir, cluster)
        {
            tracing::error!(%why, "cannot record the added actors; the node's next start does");
        }
    }
}

fn with_help(why: Error) -> String {
    miette::Diagnostic::help(&why).map_or_else(|| why.to_string(), |help| format!("{why}; {help}"))
}

/// A machine whose name server is down may find its own name at loopback, and no other name at all. A node never
/// listens anew, so it takes loopback only where most nodes are found there, and none elsewhere.
fn check_own_host(name: &str, own: IpAddr, all: &[IpAddr]) -> Result<(), Error> {
    let is_one_machine = all.iter().all(|it| it.is_loopback() || it.is_unspecified())
        && all.iter().filter(|it| it.is_loopback()).count() * 2 > all.len();
    if own.is_unspecified() {
        Err(Error::OwnHost(format!("this node's host, {name}, cannot be found")))
    } else if own.is_loopback() && !is_one_machine {
        Err(Error::OwnHost(format!("on this machine {name} is {own}, which other nodes cannot reach")))
    } else {
        Ok(())
    }
}

/// What two nodes must agree on: all that the file says but `history`, however it is laid out. The compiled rules
/// follow the program's handlers, which differ during an upgrade, so only the shared rules' identities count.
fn digest(text: &str, rules: &Rules) -> u64 {
    Digest::of(&(meaning_of(text, Some("history")), rules.shared_ids().collect::<Vec<_>>())).brief()
}

fn for_rules(catalogue: &Catalogue) -> rules::Catalogue {
    let handled = |actor: &ActorInfo, safety| {
        actor
            .handlers
            .iter()
            .filter(|handler| handler.safety == safety)
            .map(|handler| handler.kind.clone())
            .collect()
    };
    let actor_types = catalogue.actors.iter().map(|actor| rules::ActorTypeInfo {
        spawnable: actor.spawnable,
        name: actor.name.into(),
        ordinary: handled(actor, false),
        safety: handled(actor, true),
    });
    let kinds = catalogue.kinds.iter().map(|kind| rules::KindInfo {
        name: kind.name.clone(),
        fields: kind.fields.iter().map(|&field| field.into()).collect(),
        encode: kind.encode_table,
        own_kind: kind.own_kind,
        nameless: (!catalogue
            .kinds
            .iter()
            .any(|it| it.rust_type == kind.rust_type && it.name == kind.type_name))
        .then(|| crate::Kind(tidegate_proto::name_hash(kind.type_name))),
        key_type: kind.key_type,
    });
    rules::Catalogue { actor_types: actor_types.collect(), kinds: kinds.collect() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_takes_loopback_only_if_the_cluster_is_seen_to_be_on_its_machine() {
        let [own, local, unfound, far] =
            [[127, 0, 1, 1], [127, 0, 0, 1], [0; 4], [10, 0, 0, 7]].map(IpAddr::from);
        let starts = |second, third| check_own_host("edge-0:7400", own, &[own, second, third]).is_ok();
        assert!(starts(local, local) && starts(local, unfound));
        assert!(!starts(unfound, unfound) && !starts(local, far));
    }
}

//! An app, a layout and rules that have been checked against each other.

use std::{
    net::IpAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

use tidegate_node::{
    Compiler as _, Difference, LayoutCopy, LayoutSource, NodeHandle, NodeSetup, OwnFiles, Starting,
    layout::{Stored, Texts, Version, in_brief},
    link::{KeyError, NodeKeys, Refusal},
    read_stored_layout,
};
use tidegate_proto::{NodeId, Program, rules::Rules};
use tidegate_rules::PlainWords;

use crate::{
    App, AppError, ClusterFile, FileError, Layout, Unknown,
    compiler::Compiler,
    file_error::Source,
    joining,
    layout::{
        PlanError, RecordError, first,
        record::{Records, SHAPES},
        texts_of,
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
    /// New rules cannot replace the old ones in one go.
    #[error(transparent)]
    #[diagnostic(help("remove the old rule in one `apply`, and add the new one in another"))]
    Replacement(#[from] tidegate_proto::rules::Incompatible),
    /// A name is not in the cluster.
    #[error(transparent)]
    Unknown(#[from] Unknown),
    /// The shards could not be read.
    #[error(transparent)]
    #[diagnostic(transparent)]
    Read(#[from] crate::ReadError),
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
    /// A layout that came from the nodes was to be applied.
    #[error("only a layout from a file or a plan can be applied")]
    NoPlan,
    /// A change was refused, or is not finished. The text says which, and what to do.
    #[error("{0}")]
    Change(String),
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

impl Error {
    pub(crate) fn unreadable_layout() -> Self {
        Self::Unreachable("its layout cannot be read".into())
    }

    pub(crate) fn unreachable(refusal: Option<Refusal>) -> Self {
        let silence = || "no node answered; check that they run, and that the key is this cluster's".into();
        Self::Unreachable(refusal.map_or_else(silence, |why| why.to_string()))
    }
}

enum Start {
    Running(Box<NodeHandle>),
    /// The node at this address lists more nodes than the files do.
    Outgrown {
        seed: String,
    },
}

/// Everything that the nodes of one cluster share, keys aside.
#[derive(Clone)]
pub struct Deployment {
    layout: Layout,
    program: Arc<dyn Program>,
    rules: Arc<Rules>,
    plain_words: Vec<PlainWords>,
    app: App,
    pub(crate) source: LayoutSource,
}

impl Deployment {
    /// `rules` is the text of a rules file, and may be empty.
    pub fn new(layout: Layout, app: &App, rules: &str) -> Result<Self, Error> {
        Self::of_texts(layout, app, texts_of(None, rules), None)
    }

    /// Reads the rules that a cluster file names.
    pub fn from_file(file: &ClusterFile, app: &App) -> Result<Self, Error> {
        Self::of_texts(file.layout.clone(), app, file.texts()?, file.rules.as_deref())
    }

    /// For a node that has only seeds. A version that is not agreed stands for its files.
    pub(crate) fn of_version(app: &App, version: &Version, is_agreed: bool) -> Result<Self, Error> {
        let (rules, program) = Compiler(app.clone()).compile(version).map_err(tidegate_node::Error::Unfit)?;
        let source = match version.texts() {
            Some(texts) if !is_agreed => LayoutSource::Files(texts),
            _ => LayoutSource::Agreed(version.clone()),
        };
        Ok(Self {
            layout: Layout::of(version)?,
            program,
            rules,
            plain_words: Vec::new(),
            app: app.clone(),
            source,
        })
    }

    fn of_texts(layout: Layout, app: &App, texts: Texts, path: Option<&Path>) -> Result<Self, Error> {
        let (program, name) = (app.program(&layout)?, path.map_or("rules".into(), Path::to_string_lossy));
        let source = Source { name: &name, text: &texts.rules[0] };
        let compiled = Compiler(app.clone()).file(source, layout.cluster(), &texts.keepers)?;
        let (rules, plain_words) = (compiled.rules.into(), compiled.plain_words);
        Ok(Self { layout, program, rules, plain_words, app: app.clone(), source: LayoutSource::Files(texts) })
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
    /// Once the nodes have agreed on a layout, the node runs that one, and only `apply` changes it.
    /// It keeps a copy of that in a directory `layouts` beside `data_dir`, which must never be restored from a backup.
    ///
    /// The first node of a new cluster takes half a second longer. It listens for a running cluster that has more nodes,
    /// and then takes that one's layout.
    pub fn start_node(
        &self,
        id: NodeId,
        keys: NodeKeys,
        data_dir: impl Into<PathBuf>,
    ) -> Result<NodeHandle, Error> {
        let data_dir = data_dir.into();
        let setup = |it: &Self| Ok(it.node_setup(id, keys.clone(), &data_dir));
        let started = self.start_or_join(setup, true, || true)?;
        started.map(|(node, _)| node).ok_or_else(|| Error::unreachable(None))
    }

    /// If the node `listens` and hears a beacon, it starts with the sender's layout, for which it waits until it
    /// `is_stopped`. Also gives the layout that it has started with.
    pub(crate) fn start_or_join(
        &self,
        setup: impl Fn(&Self) -> Result<NodeSetup, Error>,
        listens: bool,
        mut is_stopped: impl FnMut() -> bool,
    ) -> Result<Option<(NodeHandle, Layout)>, Error> {
        let own = setup(self)?;
        let keys = own.keys.clone();
        match self.start(own, listens)? {
            Start::Running(node) => Ok(Some((*node, self.layout.clone()))),
            Start::Outgrown { seed } => joining::fetch(None, &seed, &keys, None, &self.app, &mut is_stopped)?
                .map_or(Ok(None), |joined| joined.start_or_join(setup, false, is_stopped)),
        }
    }

    fn copy_beside(&self, data_dir: &Path, id: NodeId) -> LayoutCopy {
        LayoutCopy::beside(
            data_dir,
            self.layout.cluster().nodes.get(id.0 as usize).map_or("", |spec| &spec.name),
        )
    }

    fn start(&self, setup: NodeSetup, listens: bool) -> Result<Start, Error> {
        let (directory, at) = (setup.data_dir.clone(), setup.id.0 as usize);
        let stored = read_stored_layout(&directory, Some(&setup.layout_copy.file))?;
        let agreed = stored.agreed.as_ref().filter(|_| matches!(self.source, LayoutSource::Files(_)));
        let entry = agreed.map(|it| it.head().nodes.get(at));
        // One that is retired only by its stored layout must run, to hear if it has been taken back.
        if setup.cluster.retired.contains(&setup.id) && entry.flatten().is_none_or(|it| it.is_retired) {
            return Err(Error::Retired);
        }
        if let Some((entry, own)) = entry.zip(setup.cluster.nodes.get(at))
            && let name = entry.map_or("none", |it| &it.spec.name)
            && name != own.name
        {
            let (stored, now) = (format!("node {at}: {name}"), format!("`node {at}: {}`", own.name));
            return Err(RecordError::Contradicted { directory, stored, now }.into());
        }
        if let Some(name) = setup.network.host_names.get(&setup.id).filter(|_| setup.listen.is_none()) {
            let in_service = (0..).map(NodeId).zip(&setup.network.nodes);
            let in_service = in_service.filter(|(node, _)| !setup.cluster.retired.contains(node));
            let all: Vec<_> = in_service.map(|(_, address)| address.ip()).collect();
            check_own_host(name, setup.network.nodes[setup.id.0 as usize].ip(), &all)?;
        }
        let (program, id, keys) = (setup.program.manifest().digest(), setup.id, setup.keys.clone());
        let (mut starting, records) = Starting::new(setup, |disk| {
            let read =
                |name, since| disk.record(name, since).map_err(|why| tidegate_node::Error::Open(why.into()));
            let if_old = |name, since| {
                if disk.is_of_earlier_release() { read(name, since) } else { peek(&directory, name) }
            };
            let (old_shards, shapes) = (self.check_first(&stored, &directory, if_old)?, read(SHAPES, 1)?);
            Ok::<_, Error>((Records::check(&shapes, &directory, self.app.catalogue())?, old_shards))
        })?;
        if !records.know(program) {
            starting.read_all()?;
        }
        let misfit = starting.node().examine();
        let records = records.for_program(&directory, program, misfit)?;
        if listens
            && stored.agreed.is_none()
            && matches!(self.source, LayoutSource::Files(_))
            && let Some(seed) = starting.listen_for_beacon(self.layout.cluster(), &keys)
        {
            return Ok(Start::Outgrown { seed });
        }
        let mut node = starting.run(&records)?;
        node.send_beacons(id, keys)?;
        Ok(Start::Running(node.into()))
    }

    /// Unless the node has an agreed version of this cluster, its data must be numbered like this layout. Gives the number
    /// of shards that may have run, if that is known.
    fn check_first(
        &self,
        stored: &Stored,
        directory: &Path,
        read: impl Fn(&'static str, u32) -> Result<tidegate_node::Record, tidegate_node::Error>,
    ) -> Result<Option<usize>, Error> {
        let (cluster, earlier) = (self.layout.cluster(), stored.agreed.as_ref().or(stored.first.as_ref()));
        let is_known = match &self.source {
            LayoutSource::Files(_) => stored.agreed.is_some(),
            LayoutSource::Agreed(own) => {
                earlier.map_or(own.head().step > 0, |it| it.head().kinship() == own.head().kinship())
            }
        };
        if is_known {
            return Ok(None);
        }
        earlier
            .and_then(Version::target)
            .iter()
            .try_for_each(|it| first::check_against(it, directory, cluster))?;
        let old_shards = first::check_records(&read, directory, cluster, &self.rules)?;
        if matches!(self.source, LayoutSource::Files(_)) {
            first::check_nothing_added(&read("layout.txt", 1)?, directory, cluster)?;
        }
        Ok(old_shards)
    }

    /// What a node with just these shards is to note beside them. Fails if the program does not fit them.
    #[cfg(feature = "cli")]
    pub(crate) fn records_for(
        &self,
        id: NodeId,
        source: &Path,
        shards: Vec<tidegate_proto::StoredShard>,
    ) -> Result<Vec<tidegate_node::Record>, Error> {
        let (cluster, none) = (self.layout.cluster(), tidegate_node::Record::new(SHAPES, String::new()));
        let records = Records::check(&none, source, self.app.catalogue())?;
        let (now, program) = (tidegate_node::host_now(), self.program.clone());
        let node = tidegate_proto::Node::new(now, id, cluster.clone(), self.rules.clone(), program, shards);
        let misfit = node.map_err(|why| tidegate_node::Error::Start(why.into()))?.examine();
        Ok(records.for_program(source, self.program.manifest().digest(), misfit)?)
    }

    /// Whether a node could start with these files on its `data_dir`, and `apply` would take them. That node may be running.
    #[cfg(feature = "cli")]
    pub(crate) fn check_data(&self, data_dir: &Path) -> Result<(), Error> {
        let read = |name, _| peek(data_dir, name);
        let stored = read_stored_layout(data_dir, None)?;
        self.check_first(&stored, data_dir, read)?;
        Records::check(&read(SHAPES, 1)?, data_dir, self.app.catalogue())?;
        let settled = stored.agreed.filter(|it| it.head().phase() == tidegate_proto::Phase::Settled);
        settled.iter().try_for_each(|agreed| self.first_step_from(agreed).map(drop))
    }

    /// The version with which `apply` would begin, as nodes with this app would vet it.
    #[cfg(any(feature = "cli", feature = "testing"))]
    pub(crate) fn first_step_from(&self, parent: &Version) -> Result<Version, Error> {
        let LayoutSource::Files(texts) = &self.source else { return Err(Error::NoPlan) };
        let (files, compiler) = (self.layout.draft_after(parent, texts)?, self.compiler());
        let (keepers, mut next) =
            (compiler.vet(parent).map_err(Error::Change)?.keepers(), parent.with_nodes_of(&files, &[]));
        if parent.needs_steps_to(&files) {
            next =
                if parent.head().changes_to(files.head()).is_empty() { Some(parent.clone()) } else { next };
            next = next.and_then(|it| it.changing_to(&files, keepers));
        }
        let next = next.ok_or_else(Error::unreadable_layout)?;
        compiler.vet(&next).map_err(Error::Change).map(|_| next)
    }

    #[cfg(feature = "testing")]
    pub(crate) fn draft(&self) -> Version {
        match &self.source {
            LayoutSource::Files(texts) => self.layout.draft(texts),
            LayoutSource::Agreed(version) => version.clone(),
        }
    }

    pub(crate) fn compiler(&self) -> Compiler {
        Compiler(self.app.clone())
    }

    /// What [`start_node`](Self::start_node) would run, for drills that inject faults.
    pub fn node_setup(&self, id: NodeId, keys: NodeKeys, data_dir: impl Into<PathBuf>) -> NodeSetup {
        let data_dir = data_dir.into();
        NodeSetup {
            id,
            cluster: self.layout.cluster().clone(),
            network: self.layout.network(),
            compiler: Some(Arc::new(self.compiler())),
            own_files: match &self.source {
                LayoutSource::Files(texts) => own_files(self.layout.clone(), texts.clone(), true),
                LayoutSource::Agreed(_) => Arc::new(|_| None),
            },
            layout: self.source.clone(),
            layout_copy: self.copy_beside(&data_dir, id),
            keys,
            rules: self.rules.clone(),
            program: self.program.clone(),
            data_dir,
            faults: None,
            listen: None,
            cluster_name: self.layout.name().into(),
        }
    }
}

/// A record that may be missing, or have no checksum.
fn peek(directory: &Path, name: &'static str) -> Result<tidegate_node::Record, tidegate_node::Error> {
    tidegate_node::Record::peek(directory, name).map_err(|why| tidegate_node::Error::Open(why.into()))
}

/// How these files differ from each agreed version.
pub(crate) fn own_files(layout: Layout, texts: Texts, are_expected: bool) -> OwnFiles {
    Arc::new(move |agreed| {
        let remark = match layout.draft_after(agreed, &texts).map(|files| agreed.changes_to(&files)) {
            Ok(changes) if changes.is_empty() => return None,
            Ok(changes) => format!("has files that are not in force, and would {}", in_brief(&changes)),
            Err(Error::Plan(why)) => {
                format!("has files that are not in force, and cannot be applied: {}", why.problem)
            }
            Err(_) => return None,
        };
        Some(Difference {
            remark,
            were_applied: agreed.head().has_applied(layout.draft(&texts).head()),
            are_expected,
        })
    })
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

//! Starting a node, and steering it from other threads.

use std::{
    collections::BTreeSet,
    net::IpAddr,
    path::PathBuf,
    sync::{Arc, atomic::AtomicBool, mpsc},
};

use serde::{Deserialize, Serialize};
use tidegate_layout::Version;
use tidegate_link::{Link, Network, NodeKeys, lane_address};
use tidegate_proto::{
    Clock, Cluster, Lane, Node, NodeId, NodeStatus, Program, ShardId,
    observe::{Observation, Trouble},
    rules::Rules,
};
use tidegate_store::{Identity, Opening, Record, Unread};

use crate::{
    Error, FaultHooks, IoCounters, JobCounters,
    engine::{Engine, Outcome},
    host,
    inbox::{Inbox, Notice},
    layouts::{Input, LayoutKeeping, LayoutSource, LayoutView, RulesCompiler},
    parkings::ParkingNote,
    recall::Recall,
    restores::RestoreWatch,
    restoring::{Read, Reading},
    wire::Wire,
};

pub struct NodeSetup {
    pub id: NodeId,
    /// Kept in the data directory with the node's name, so that no other node can start on it.
    pub cluster_name: String,
    pub cluster: Arc<Cluster>,
    pub network: Network,
    pub layout: LayoutSource,
    pub outside: crate::OutsideFiles,
    /// The local address to listen on, if not the one that the others know the node by.
    pub listen: Option<IpAddr>,
    /// Whether it first waits a moment to hear if it has been retired.
    pub awaits_call: bool,
    /// Whether, with no layout and no data, it waits for an operator to say that its cluster is new.
    pub awaits_founding: bool,
    pub keys: NodeKeys,
    pub rules: Arc<Rules>,
    /// Without one, the node keeps those rules for life.
    pub compiler: Option<Arc<dyn RulesCompiler>>,
    pub program: Arc<dyn Program>,
    pub data_dir: PathBuf,
    pub faults: Option<Arc<dyn FaultHooks>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub node: NodeStatus,
    pub observation: Observation,
    pub io: IoCounters,
    pub jobs: JobCounters,
}

/// Room for the sockets' buffers and the protocol's tables, which are made before the I/O thread is.
const SETUP_BYTES: usize = 6 << 20;

/// A running node. Dropping this [stops](Self::stop) it.
pub struct NodeHandle {
    identity: Identity,
    data_dir: PathBuf,
    inbox: Inbox,
    layouts: mpsc::SyncSender<Input>,
    outcome: Outcome,
    _directory_watch: mpsc::Sender<()>,
}

/// Both steps of [`Starting`], with nothing checked between them.
pub fn run_node(setup: NodeSetup) -> Result<NodeHandle, Error> {
    Starting::new(setup, |_| Ok::<_, Error>(((), None)))?.0.run(&[])
}

/// A node that has its ports, and has locked and read its disk. It has written and sent nothing.
pub struct Starting {
    identity: Identity,
    id: NodeId,
    node: Node,
    wire: Wire,
    restores: RestoreWatch,
    keeping: LayoutKeeping,
    opening: Opening,
    readings: Vec<Reading>,
    damaged: Vec<ShardId>,
    data_dir: PathBuf,
}

impl Starting {
    /// `check` is given the disk before its shards are decoded, which under a wrong layout could fail obscurely.
    /// It also gives the number of shards that the data was written under, if it knows.
    pub fn new<T, E: From<Error>>(
        mut setup: NodeSetup,
        check: impl FnOnce(&Opening) -> Result<(T, Option<usize>), E>,
    ) -> Result<(Self, T), E> {
        let mut keeping = LayoutKeeping::new(&mut setup)?;
        let NodeSetup {
            id,
            cluster_name,
            cluster,
            network,
            outside,
            listen,
            keys,
            rules,
            program,
            data_dir,
            faults,
            awaits_founding,
            ..
        } = setup;
        static IS_WARM: AtomicBool = AtomicBool::new(false);
        crate::sys::warm_heap(SETUP_BYTES, cluster.nodes.len(), &IS_WARM);
        let (marks, revoked) = (marks_of(&keys), keys.revoked.clone());
        let predates_tokens = keys.predate_tokens();
        let mut link = Link::node(id, network, keys.clone()).map_err(Error::setup)?;
        link.set_lineage(keeping.lineage());
        let mut address = link.network().nodes[id.0 as usize];
        address.set_ip(listen.unwrap_or(address.ip()));
        let disk_faults = faults.as_ref().map(|faults| faults.open_disk());
        let mut wire = Wire::bind(link, |lane| lane_address(address, lane), &cluster, faults)?;
        if crate::device::syncs_need_threads(&data_dir)
            && crate::device::nodes_on_host(id, &wire.link.network().nodes) > 1
        {
            tracing::info!(
                "the disk syncs through other threads, and several nodes here would starve them, so none is raised to real time for a stop"
            );
            wire.boost.switch_off();
        }

        let name = cluster.nodes[id.0 as usize].name.clone();
        let identity = Identity { cluster: cluster_name, node: name, keys: marks };
        let anchor = outside.anchor(cluster.shards.len(), predates_tokens);
        let mut opening = Opening::read(&data_dir, &identity, Some(anchor), disk_faults)
            .map_err(|error| Error::Open(error.into()))?;
        let (checked, old_shards) = check(&opening)?;
        let (mut stored, unread) = (opening.take_stored(), opening.take_unread());
        let has_log =
            !unread.is_empty() || stored.iter().any(|it| it.snapshot.is_some() || !it.entries.is_empty());
        stored.extend(unread.iter().map(Unread::outline));
        let old_shards = old_shards.max(opening.shards_in_doubt()).unwrap_or(cluster.shards.len());
        let node = Node::grown(wire.clock.now(), id, cluster.clone(), rules, program, stored, old_shards);
        let mut node = node.map_err(|error| Error::Start(error.into()))?;
        let set_aside =
            |unread: Unread| Some(Reading { restorer: node.set_aside(unread.outline().shard)?, unread });
        let readings = unread.into_iter().filter_map(set_aside).collect();
        if !has_log && (predates_tokens || outside.has_run_under_another_key(address.port())) {
            node.doubt_first_start();
        }
        if awaits_founding && !has_log {
            keeping.await_founding();
        }
        node.set_layout(cluster, keeping.edition());
        node.hold(keeping.is_held());
        node.allow_reads_until(tidegate_proto::Instant::LONG_AGO);
        if opening.shards_in_doubt().is_none() {
            keeping.trust_noted_vote();
        }
        node.set_revoked(wire.clock.now(), revoked);
        node.set_notary(keys);
        let restores = RestoreWatch::start(&data_dir, &mut wire.link, &node, keeping.restore_of_layout())?;
        host::tell_boot(&mut node, &wire.clock)?;
        Ok((
            Self {
                identity,
                id,
                node,
                wire,
                restores,
                keeping,
                opening,
                readings,
                damaged: Vec::new(),
                data_dir,
            },
            checked,
        ))
    }

    /// Also reads the large planning shards, which are otherwise left until the node runs.
    pub fn read_all(&mut self) -> Result<(), Error> {
        for reading in self.readings.drain(..) {
            let Read { restored, damaged } = reading.run()?;
            self.damaged.extend(damaged);
            self.node
                .handle_restored(self.wire.clock.now(), restored)
                .map_err(|why| Error::Start(why.into()))?;
        }
        Ok(())
    }

    /// The protocol's state, as the disk gave it.
    pub fn node(&mut self) -> &mut Node {
        &mut self.node
    }

    /// Writes these records, and runs the node on threads of its own.
    pub fn run(self, records: &[Record]) -> Result<NodeHandle, Error> {
        let Self { identity, id, mut node, wire, restores, keeping, opening, readings, damaged, data_dir } =
            self;
        let (sender, notices) = mpsc::channel();
        let inbox = Inbox { notices: sender, alarm: wire.alarm.clone() };
        let (disk_inbox, may_raise) = (inbox.clone(), !crate::device::syncs_need_threads(&data_dir));
        let report = move |event| {
            let (lane, notice) = Notice::of_disk(event);
            if matches!(notice, Notice::Synced(..)) {
                crate::boost::rank_log_thread(lane, may_raise);
            }
            disk_inbox.post(lane, notice);
        };
        // Before the store opens, since that makes sure that this is the directory which it has read.
        let known = host::identify(&data_dir).ok().flatten();
        keeping.outside.free_reserve();
        let records = Vec::from_iter(restores.record(&wire.link).into_iter().chain(records.iter().cloned()));
        let mut store = opening.open(&records, report).map_err(|error| Error::Open(error.into()))?;
        node.set_topic_disk(store.topic_disk());
        damaged.into_iter().for_each(|shard| store.forget(shard));
        readings.into_iter().try_for_each(|reading| reading.start(inbox.clone()))?;
        let (stopper, reporter, troubles) =
            (inbox.clone(), inbox.clone(), keeping.outside.troubles(&data_dir));
        let report_troubles = move || {
            for (trouble, detail) in troubles() {
                reporter.post(Lane::Lazy, Notice::Trouble(trouble, detail));
            }
        };
        let watch = host::watch_directory(&data_dir, known, report_troubles, move |error| {
            stopper.post(Lane::Prompt, Notice::Stop(Err(error)))
        })?;
        let parkings = ParkingNote::start(&data_dir, &keeping.outside, &mut node)?;
        let (thread, layouts) = keeping.start(inbox.clone())?;
        let outcome = Engine::start(
            id,
            node,
            wire,
            store,
            (Recall::start(&data_dir)?, restores, parkings),
            thread,
            (inbox.clone(), notices),
        )?;
        Ok(NodeHandle { identity, data_dir, inbox, layouts, outcome, _directory_watch: watch })
    }
}

/// What a directory's [`Identity`] has of these keys.
pub fn marks_of(keys: &NodeKeys) -> Vec<String> {
    keys.secrets.iter().map(|secret| secret.mark()).collect::<BTreeSet<_>>().into_iter().collect()
}

impl NodeHandle {
    /// `None` once the node has stopped.
    pub fn status(&self) -> Option<Status> {
        let (asker, answer) = mpsc::channel();
        self.inbox.post(Lane::Lazy, Notice::Status(asker));
        answer.recv().ok()
    }

    /// Ends every session that the new keys do not allow, and marks the data as theirs for the next start.
    pub fn set_keys(&self, keys: NodeKeys) -> Result<(), Error> {
        keys.current().map_err(Error::setup)?;
        let identity = Identity { keys: marks_of(&keys), ..self.identity.clone() };
        // First, since no revocation may wait for the disk.
        _ = self.layouts.send(Input::Keys(keys));
        identity.rewrite(&self.data_dir).map_err(|error| Error::Open(Arc::new(error.into())))
    }

    /// Any key may read the detail.
    pub fn report_trouble(&self, trouble: Trouble, detail: String) {
        self.inbox.post(Lane::Lazy, Notice::Trouble(trouble, detail));
    }

    /// The node's own files now say this, or cannot be read. It only tells its operators how they differ from the agreed
    /// layout. That is a trouble if they `are_relied_on`, as after a reload.
    pub fn note_files(&self, files: Option<Version>, are_relied_on: bool) {
        _ = self.layouts.send(Input::Files(files, are_relied_on));
    }

    /// The version whose nodes it works with. `None` once the node has stopped.
    pub fn layout(&self) -> Option<Version> {
        let (asker, answer) = mpsc::channel();
        self.layouts.send(Input::Running(asker)).ok().and_then(|()| answer.recv().ok())
    }

    /// With all that `apply` has added. `None` once the node has stopped.
    pub fn cluster(&self) -> Option<Arc<Cluster>> {
        let (asker, answer) = mpsc::channel();
        self.layouts.send(Input::Cluster(asker)).ok().and_then(|()| answer.recv().ok())
    }

    /// A view of the node's layout that does not keep the node running.
    pub fn layout_view(&self) -> LayoutView {
        LayoutView(self.layouts.clone())
    }

    /// Hands over every shard that the node leads. It goes on as a follower.
    pub fn resign(&self) {
        self.inbox.post(Lane::Prompt, Notice::Resign);
    }

    /// Resigns, waits up to a second for others to take the lead, and stops.
    pub fn shutdown(&self) -> Result<(), Error> {
        self.inbox.post(Lane::Prompt, Notice::Shutdown);
        self.wait()
    }

    /// Stops without a word to the other nodes, which see a crash.
    pub fn stop(&self) -> Result<(), Error> {
        self.inbox.post(Lane::Prompt, Notice::Stop(Ok(())));
        self.wait()
    }

    /// Waits until the node has stopped, and has freed its ports and its data directory.
    pub fn wait(&self) -> Result<(), Error> {
        self.outcome.wait().clone()
    }
}

impl Drop for NodeHandle {
    fn drop(&mut self) {
        // A failure has been logged.
        let _ = self.stop();
    }
}

//! Simulated processes keep and follow the layout as real ones do, once nodes have been given files of their own.

use std::{cell::RefCell, rc::Rc, sync::Arc};

use tidegate_layout::{Amendment, Errand, Follower, Mail, Registrar, Stored, Texts, Version};
use tidegate_link::{MTU_DEFAULT, Network};
use tidegate_proto::{ClientId, Cluster, Grant, Instant, NodeId, Peer, Phase, Program, rules::Rules};

use crate::{World, process::Core};

pub(crate) type Compiler = Box<dyn Fn(&Version) -> (Arc<Rules>, Arc<dyn Program>)>;

#[derive(Default)]
pub(crate) struct Layouts {
    pub(crate) registrar: Option<Box<Registrar>>,
    follower: Follower,
    errand: Option<Rc<RefCell<dyn Errand>>>,
}

/// The files of a simulated cluster. Its addresses are made up.
pub fn files_of(cluster: &Cluster) -> Version {
    let nodes = (1..=cluster.nodes.len() as u32).map(|node| (node.to_be_bytes(), 7100).into()).collect();
    let (host_names, digest) = Default::default();
    let network = Network { nodes, host_names, mtu: MTU_DEFAULT, cluster: digest };
    Version::draft("simulated", cluster, &network, &Texts::default())
}

impl World {
    /// From its next start the node has these files in place of the world's cluster, and agrees on versions with others.
    pub fn give_files(&mut self, node: NodeId, files: Version) {
        self.machines[node.0 as usize].files = Some(files);
    }

    /// Every node has these files from now on, which must be of the world's cluster. `compiler` makes each later step's
    /// rules and program.
    pub fn keep_layout(
        &mut self,
        files: &Version,
        compiler: impl Fn(&Version) -> (Arc<Rules>, Arc<dyn Program>) + 'static,
    ) {
        self.compiler = Some(Box::new(compiler));
        for node in self.nodes() {
            self.give_files(node, files.clone());
            let (index, registrar) = (node.0 as usize, self.new_registrar(node));
            if let Some(process) = &mut self.machines[index].process {
                process.layouts.registrar = registrar;
                self.wake_by(index, self.now());
            }
        }
    }

    /// The newest agreed version that a running node has.
    pub fn layout(&self) -> Option<Version> {
        let agreed = self.nodes().filter_map(|node| self.registrar(node)?.stored().agreed.as_ref());
        agreed.max_by_key(|it| it.id()).cloned()
    }

    /// A new client proposes this as the version after the [newest](Self::layout), as a command would.
    pub fn propose(&mut self, version: Version) -> ClientId {
        let (client, parent) =
            (self.add_client(Grant::everything()), self.layout().expect("a version is agreed"));
        self.send_on_errand(
            client,
            Amendment::new(self.local_now(Peer::Client(client)), client.0, parent, version),
        );
        client
    }

    /// Whether the newest version is the last of its change, and two replicas of each shard have finished that step.
    pub fn has_ended_change(&self) -> bool {
        let Some(cluster) =
            self.layout().filter(|it| it.head().phase() == Phase::Settled).and_then(|it| it.target())
        else {
            return false;
        };
        let cores = self.machines.iter().filter_map(|it| Some(&it.process.as_ref()?.core));
        let words = cores
            .filter_map(|core| if let Core::Node(node) = core { Some(node.finished_shards()) } else { None });
        let finished =
            Vec::from_iter(words.filter(|(step, _)| *step == cluster.step).flat_map(|(_, shards)| shards));
        cluster.shards_in_service().all(|(shard, _)| finished.iter().filter(|&&it| it == shard).count() >= 2)
    }

    /// `None` unless the node runs, and has [files](Self::give_files).
    pub fn registrar(&self, node: NodeId) -> Option<&Registrar> {
        self.machines[node.0 as usize].process.as_ref()?.layouts.registrar.as_deref()
    }

    /// A running client drives this errand, in place of its last.
    pub fn send_on_errand<E: Errand + 'static>(&mut self, client: ClientId, errand: E) -> Rc<RefCell<E>> {
        let (index, errand) = (self.index(Peer::Client(client)), Rc::new(RefCell::new(errand)));
        self.machines[index].process.as_mut().expect("the client runs").layouts.errand = Some(errand.clone());
        self.wake_by(index, self.now());
        errand
    }

    /// A running node takes up the [world's rules](Self::set_rules), as after `apply`.
    pub fn renew_rules(&mut self, node: NodeId) {
        let (index, now) = (node.0 as usize, self.local_now(Peer::Node(node)));
        if let Some(Core::Node(core)) = self.machines[index].process.as_mut().map(|it| &mut it.core) {
            core.set_rules(now, self.setup.rules.clone()).expect("the rules fit the data");
            self.wake_by(index, self.now());
        }
    }

    /// Whether every running node [has its last rules in force](tidegate_proto::Node::has_taken_rules).
    pub fn have_taken_rules(&self) -> bool {
        let mut cores = self.machines.iter().filter_map(|it| Some(&it.process.as_ref()?.core));
        cores.all(|core| !matches!(core, Core::Node(node) if !node.has_taken_rules()))
    }

    pub(crate) fn new_registrar(&mut self, node: NodeId) -> Option<Box<Registrar>> {
        let (now, machine) = (self.local_now(Peer::Node(node)), &self.machines[node.0 as usize]);
        let (files, stored) =
            (machine.files.clone()?, Stored::decode(&machine.disk.synced.layout).unwrap_or_default());
        let (version, is_agreed) = (stored.agreed.clone().unwrap_or(files), stored.agreed.is_some());
        Some(Box::new(Registrar::new(now, node, self.rng.u64(..), stored, version, is_agreed)))
    }

    pub(crate) fn compile(&self, index: usize, version: Option<&Version>) -> (Arc<Rules>, Arc<dyn Program>) {
        match self.compiler.as_ref().zip(version.filter(|it| it.head().step > 0)) {
            Some((compile, version)) => compile(version),
            None => (
                self.setup.rules.clone(),
                self.machines[index].program.as_ref().unwrap_or(&self.setup.program).clone(),
            ),
        }
    }

    fn tend_registrar(&mut self, index: usize, now: Instant) -> Option<Instant> {
        let (node, registrar) = self.node_with_registrar(index)?;
        let step = registrar.running().head().step;
        while let Some(news) = node.poll_layout_news() {
            registrar.note_shards(node.finished_shards(), node.has_data());
            registrar.take_news(now, news);
        }
        registrar.advance(now);
        registrar.vet(|_| Ok(Default::default()));
        let stepped = Some(registrar.running()).filter(|it| it.head().step != step).cloned();
        let compiled = stepped.map(|version| self.compile(index, Some(&version)));
        let (node, registrar) = self.node_with_registrar(index)?;
        if registrar.take_change() {
            node.set_listed_nodes(registrar.running().head().nodes.len());
            node.set_layout(registrar.cluster(), registrar.edition());
            node.set_kinship(registrar.kinship());
            node.remark_on_layout(registrar.remark().map(String::from));
        }
        if let Some((rules, program)) = compiled {
            node.set_program(program);
            node.set_rules(now, rules).expect("the rules fit the data");
        }
        registrar.take_mail().iter().for_each(|(to, word)| node.send_layout_word(now, *to, word.encode()));
        let (unsaved, wake) = (registrar.take_unsaved(), registrar.next_wake());
        unsaved.into_iter().for_each(|stored| self.save_layout(index, stored));
        Some(wake)
    }

    fn node_with_registrar(&mut self, index: usize) -> Option<(&mut tidegate_proto::Node, &mut Registrar)> {
        let process = self.machines[index].process.as_mut()?;
        let Core::Node(node) = &mut process.core else { return None };
        Some((node, process.layouts.registrar.as_deref_mut()?))
    }

    /// Call it before a process advances. Returns when it wants to be called again.
    pub(crate) fn tend_layout(&mut self, index: usize, now: Instant) -> Instant {
        let process = self.machines[index].process.as_mut().expect("only a running process acts");
        let Layouts { follower, errand, .. } = &mut process.layouts;
        match &mut process.core {
            Core::Node(_) => self.tend_registrar(index, now).unwrap_or(Instant::NEVER),
            Core::Client(client, _) => {
                let overhear =
                    |from, word| errand.iter().for_each(|it| it.borrow_mut().hear(now, from, &word));
                follower.step(now, client, &mut Vec::new(), overhear);
                if let Some(version) = follower.poll_undecoded() {
                    follower.take_decoded(client, version.cluster());
                }
                let Some(errand) = errand else { return follower.next_wake() };
                let mut mail = Mail::new();
                errand.borrow_mut().advance(now, &mut mail);
                tidegate_layout::post(now, client, &mail);
                now + tidegate_proto::Span::millis(2)
            }
        }
    }

    fn save_layout(&mut self, index: usize, stored: Stored) {
        let (machine, latency) = (&self.machines[index], self.setup.hardware.sync_latency);
        // The file and its directory are each synced.
        let done = machine.disk.stalled_until.max(self.now()) + (latency + machine.disk.extra_latency) * 2;
        let run = machine.run;
        self.at(done, move |world| {
            let machine = &mut world.machines[index];
            if let Some(process) = machine.process.as_mut().filter(|_| machine.run == run) {
                machine.disk.synced.layout = stored.encode();
                process.layouts.registrar.iter_mut().for_each(|it| it.handle_saved());
                world.wake_by(index, done);
            }
        });
    }
}

//! Simulated processes keep and follow the layout as real ones do, once nodes have been given files of their own.

use std::{cell::RefCell, rc::Rc, sync::Arc};

use tidegate_layout::{Errand, Follower, Head, Mail, Origin, Registrar, Stored, Texts, Version};
use tidegate_link::{MTU_DEFAULT, Network};
use tidegate_proto::{ClientId, Cluster, Instant, NodeId, Peer, Program, rules::Rules};

use crate::{World, process::Core};

/// Makes the rules and the program of a version.
pub(crate) type Compiler = Rc<dyn Fn(&Version) -> (Arc<Rules>, Arc<dyn Program>)>;

/// A registrar, with the cluster that its node has and the version that it last took up.
type Keeper = (Registrar, Arc<Cluster>, Arc<Head>);

#[derive(Default)]
pub(crate) struct Layouts {
    pub(crate) registrar: Option<Box<Keeper>>,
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

    /// Nodes that have files take their rules and programs from this, and so can follow additions and other rules.
    pub fn compile_with(&mut self, compiler: impl Fn(&Version) -> (Arc<Rules>, Arc<dyn Program>) + 'static) {
        self.compiler = Some(Rc::new(compiler));
    }

    /// From then on, a node that starts with files and no layout waits for the order that founds its cluster.
    pub fn demand_founding(&mut self) {
        self.machines.iter_mut().for_each(|machine| machine.awaits_founding = true);
    }

    /// `None` unless the node runs, and has [files](Self::give_files).
    pub fn registrar(&self, node: NodeId) -> Option<&Registrar> {
        Some(&self.machines[node.0 as usize].process.as_ref()?.layouts.registrar.as_ref()?.0)
    }

    /// The same, for what a node's other threads tell it.
    pub fn with_registrar<T>(
        &mut self,
        node: NodeId,
        act: impl FnOnce(&mut Registrar, Instant) -> T,
    ) -> Option<T> {
        let (index, now) = (node.0 as usize, self.local_now(Peer::Node(node)));
        let result = act(&mut self.machines[index].process.as_mut()?.layouts.registrar.as_mut()?.0, now);
        self.wake_by(index, self.now());
        Some(result)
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

    pub(crate) fn new_registrar(&mut self, node: NodeId) -> Option<Box<Keeper>> {
        let (now, machine) = (self.local_now(Peer::Node(node)), &self.machines[node.0 as usize]);
        let (files, stored) = (machine.files.clone()?, Stored::decode(&machine.disk.synced.layout));
        let stored = stored.unwrap_or_default();
        let (started, origin) =
            stored.agreed.clone().map_or((files.clone(), Origin::Files), |it| (it, Origin::Agreed));
        let cluster = started.cluster().expect("files are whole");
        let is_vote_noted = machine.vote_note == Some((machine.boots, stored.encode()));
        let mut registrar = Registrar::new(now, node, self.rng.u64(..), stored, started, origin);
        registrar.note_files(Some(files), true);
        if is_vote_noted {
            registrar.trust_disk();
        }
        if self.machines[node.0 as usize].awaits_founding {
            registrar.await_founding(false);
        }
        let head = registrar.running().head().clone();
        Some(Box::new((registrar, head.renew(&cluster), head)))
    }

    /// Call it before a process advances. Returns when it wants to be called again.
    pub(crate) fn tend_layout(&mut self, index: usize, now: Instant) -> Instant {
        let process = self.machines[index].process.as_mut().expect("only a running process acts");
        let Layouts { registrar, follower, errand } = &mut process.layouts;
        match (&mut process.core, registrar.as_deref_mut()) {
            (Core::Node(_), None) => Instant::NEVER,
            (Core::Node(node), Some((registrar, cluster, head))) => {
                std::iter::from_fn(|| node.poll_layout_news())
                    .for_each(|news| registrar.take_news(now, news));
                // With no compiler, rules come by `renew_rules`, and not with a version.
                if self.compiler.is_none() || node.has_taken_rules() {
                    registrar
                        .handle_rules_taken((registrar.running().head().rules.clone(), cluster.growth.step));
                }
                registrar.advance(now);
                registrar.vet(|_, _| None);
                if registrar.take_change() {
                    let version = registrar.running();
                    let is_edit = std::mem::replace(head, version.head().clone()).rules != head.rules;
                    let compiler =
                        self.compiler.as_ref().filter(|_| is_edit || *head.growth() != cluster.growth);
                    let grown = compiler.and_then(|_| version.cluster());
                    *cluster = version.head().renew(grown.as_ref().unwrap_or(cluster));
                    node.set_layout(cluster.clone(), registrar.edition());
                    if let Some((rules, program)) = compiler.map(|compile| compile(version)) {
                        node.set_program(program);
                        node.set_rules(now, rules).expect("the rules fit the data");
                    }
                    node.hold(registrar.is_held() || registrar.awaits_word());
                    node.set_revoked(now, registrar.revoked().cloned().collect());
                    node.remark_on_layout(registrar.remark());
                }
                node.allow_reads_until(registrar.readable_until());
                registrar
                    .take_mail()
                    .iter()
                    .for_each(|(to, word)| node.send_layout_word(now, *to, word.encode()));
                let (unsaved, wake) = (registrar.take_unsaved(), registrar.next_wake());
                let is_sure = registrar.stance().is_sure;
                unsaved.into_iter().for_each(|stored| self.save_layout(index, stored, is_sure));
                wake
            }
            (Core::Client(client, _), _) => {
                let overhear =
                    |from, word| errand.iter().for_each(|it| it.borrow_mut().hear(now, from, &word));
                follower.step(now, client, &mut Vec::new(), overhear);
                if let Some(version) = follower.take_grown() {
                    follower.grow(client, version.cluster().map(|cluster| (version.head().clone(), cluster)));
                }
                let Some(errand) = errand else { return follower.next_wake() };
                let mut mail = Mail::new();
                errand.borrow_mut().advance(now, &mut mail);
                tidegate_layout::post(now, client, &mail);
                now + tidegate_proto::Span::millis(2)
            }
        }
    }

    fn save_layout(&mut self, index: usize, stored: Stored, is_sure: bool) {
        let (machine, latency) = (&self.machines[index], self.setup.hardware.sync_latency);
        // The file and its directory are each synced.
        let done = machine.disk.stalled_until.max(self.now()) + (latency + machine.disk.extra_latency) * 2;
        let run = machine.run;
        self.at(done, move |world| {
            let machine = &mut world.machines[index];
            if let Some(process) = machine.process.as_mut().filter(|_| machine.run == run) {
                machine.disk.synced.layout = stored.encode();
                machine.vote_note = is_sure.then(|| (machine.boots, stored.encode()));
                process.layouts.registrar.iter_mut().for_each(|it| it.0.handle_saved());
                world.wake_by(index, done);
            }
        });
    }
}

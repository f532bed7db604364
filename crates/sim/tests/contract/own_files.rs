//! A node's own files found its cluster, and after that change nothing.

use std::{collections::BTreeSet, sync::Arc};

use tidegate_layout::{Extent, Lookup, Progress, Texts, Version, VersionId, Vetting, Wanted, Word};
use tidegate_link::Digest;
use tidegate_proto::*;
use tidegate_sim::{DiskImage, Rng, Setup, World, files_of};

use crate::{
    lab::*,
    layouts::{accept_loss, await_that, await_version, bare_world, propose, running, seeds},
    puppet::Puppets,
};

/// What one set of files says.
#[derive(Clone)]
struct Files {
    cluster: Cluster,
    /// The limit of each of three rules that they have.
    rules: [Option<u32>; 3],
}

fn meaning_of(text: &str) -> Digest {
    Digest::of(&text)
}

impl Files {
    fn new(nodes: u32) -> Self {
        Self {
            cluster: Cluster { nodes: cluster(nodes).nodes, ..Cluster::default() },
            rules: [Some(0), None, None],
        }
    }

    fn version(&self) -> Version {
        let rule = |(name, limit): (usize, &Option<u32>)| {
            limit.map(|limit| format!("[[synchronizer]]\nname = '{name}'\nlimit = {limit}\n"))
        };
        let text = String::from_iter(self.rules.iter().enumerate().filter_map(rule));
        let texts = Texts { cluster: None, meanings: vec![meaning_of(&text)], rules: vec![text.into()] };
        let network = files_of(&self.cluster).head().network();
        Version::draft("simulated", &self.cluster, &network, &texts)
    }

    fn content(&self) -> Digest {
        self.version().head().content()
    }

    fn start_world(&self, seed: u64, loss: f64) -> World {
        let mut setup = Setup::new(seed, Arc::new(self.cluster.clone()), Arc::new(Puppets::default()));
        setup.network.loss = loss;
        let (mut world, nodes) = (World::new(setup), 0..self.cluster.nodes.len() as u32);
        nodes.clone().for_each(|number| self.restart(&mut world, number));
        await_version(&mut world, nodes, 1);
        world
    }

    fn restart(&self, world: &mut World, number: u32) {
        world.kill(node(number));
        world.give_files(NodeId(number), self.version());
        world.restart(NodeId(number));
    }

    /// As on a SIGHUP.
    fn reload(&self, world: &mut World, number: u32) {
        world.give_files(NodeId(number), self.version());
        world.with_registrar(NodeId(number), |registrar, _| registrar.note_files(Some(self.version()), true));
    }
}

fn agreed(world: &World, number: u32) -> Version {
    world.registrar(NodeId(number)).unwrap().stored().agreed.clone().unwrap()
}

fn amend(world: &mut World, parent: &Version, files: &Version) -> Version {
    let version = files.applied_to(parent);
    let (client, amendment) = propose(world, parent, version.clone());
    await_that(world, |_| amendment.borrow().progress() == Progress::Agreed(Vec::new()));
    world.kill(Peer::Client(client));
    version
}

/// Six nodes stay in service, and the seventh is retired and taken back.
const SERVING: u32 = 6;

/// Commands, full stops, and restarts with any files or from seeds come in any order, while power is cut between writes.
struct Storm {
    world: World,
    rng: Rng,
    in_force: Files,
    /// The first version, and each that a command has proposed.
    proposed: Vec<Version>,
    /// A client that runs throughout.
    client: ClientId,
}

impl Storm {
    /// Each node must run a version that a command has made, and must be held unless that is the newest that it knows.
    fn watch(&mut self, span: Span) {
        let (end, world) = (self.world.now() + span, &mut self.world);
        let known = BTreeSet::from_iter(self.proposed.iter().map(Version::id));
        while world.now() < end {
            for number in 0..SERVING {
                let (own, is_held) =
                    (running(world, number), world.registrar(NodeId(number)).unwrap().is_held());
                assert!(known.contains(&own.id()), "node {number} runs what no command has proposed");
                assert_eq!(is_held, own.id() != agreed(world, number).id());
            }
            let followed = world.with_client(self.client, |client, _| client.cluster().settings.shard_memory);
            assert!(self.proposed.iter().any(|it| it.head().settings.shard_memory == followed));
            world.run_for(span.min(ms(50)));
        }
    }

    /// What a process that starts from this seed is given.
    fn fetch(&mut self, seed: u32) -> Version {
        let client = self.world.add_client(Grant::everything());
        let lookup = Lookup::new(vec![NodeId(seed)], Wanted::Agreed, Extent::Whole, None);
        let lookup = self.world.send_on_errand(client, lookup);
        await_that(&mut self.world, |_| lookup.borrow().found().is_some());
        self.world.kill(Peer::Client(client));
        let version = lookup.borrow().found().unwrap().0.clone();
        assert!(
            self.proposed.iter().any(|it| it.id() == version.id()),
            "a seed gives out what is not agreed"
        );
        version
    }

    /// One node loses its power at some point of the vote, or of the writes that follow.
    fn amend(&mut self, version: Version) {
        let (parent, began) = (self.proposed.last().unwrap().clone(), self.world.now());
        self.proposed.push(version.clone());
        let (mut client, mut amendment) = propose(&mut self.world, &parent, version.clone());
        let (lives, victim) = (Span::micros(self.rng.i64(0..12_000)), NodeId(self.rng.u32(..SERVING)));
        self.watch(lives);
        self.world.cut_power(victim);
        self.world.restart(victim);
        let has_it = |world: &World, number| agreed(world, number).id() == version.id();
        while !(0..SERVING).all(|number| has_it(&self.world, number)) {
            if amendment.borrow().progress() == Progress::Overtaken {
                self.world.kill(Peer::Client(client));
                (client, amendment) = propose(&mut self.world, &parent, version.clone());
            }
            self.watch(ms(50));
            assert!(self.world.now() - began < Span::secs(60), "it is never agreed");
        }
        self.world.kill(Peer::Client(client));
    }

    fn apply(&mut self) {
        let Files { cluster, rules } = &mut self.in_force;
        match self.rng.u32(..5) {
            0 => cluster.settings.takeover_delay = ms(self.rng.i64(4..7)),
            1 => cluster.settings.shard_memory = self.rng.usize(100..200) << 20,
            2 => cluster.retired = &cluster.retired ^ &[NodeId(SERVING)].into(),
            _ => rules[self.rng.usize(..3)] = self.rng.u32(..3).checked_sub(1),
        }
        for step in self.in_force.version().steps_from(self.proposed.last().unwrap()).unwrap() {
            self.amend(step.applied_to(self.proposed.last().unwrap()));
        }
    }

    fn stop_fully(&mut self, past: &[Files]) {
        self.in_force.cluster.settings.drift_ppm += self.rng.u32(..2);
        self.in_force.rules[0] = Some(self.rng.u32(..3));
        let version = self.in_force.version().at_full_stop_after(self.proposed.last().unwrap());
        let client = self.world.add_client(Grant::everything());
        let vetting = Vetting::new(
            self.world.local_now(Peer::Client(client)),
            version.clone(),
            (0..SERVING).map(NodeId).collect(),
        );
        let vetting = self.world.send_on_errand(client, vetting);
        await_that(&mut self.world, |_| vetting.borrow().unheard().is_empty());
        self.world.kill(Peer::Client(client));
        self.amend(version);
        self.watch(Span::secs(1));
        let held = (0..SERVING).filter(|&it| self.world.registrar(NodeId(it)).unwrap().is_held());
        assert!(held.count() >= SERVING as usize - 1, "only the one that has lost its power may serve");
        (0..=SERVING).for_each(|number| past[self.rng.usize(..past.len())].restart(&mut self.world, number));
    }

    /// Every node must come to serve exactly what is in force, and go on doing so.
    fn settle(&mut self) {
        self.watch(Span::secs(4));
        let newest: VersionId = self.proposed.last().unwrap().id();
        assert_eq!(self.proposed.last().unwrap().head().content(), self.in_force.content());
        assert!((0..SERVING).all(|number| running(&self.world, number).id() == newest));
        let seed = self.rng.u32(..SERVING);
        assert_eq!(self.fetch(seed).id(), newest);
    }
}

fn storm(seed: u64) {
    let (mut rng, in_force) = (Rng::with_seed(seed), Files::new(SERVING + 1));
    let mut world = in_force.start_world(seed, [0.0, 0.05][rng.usize(..2)]);
    world.run_for(Span::secs(1));
    let (proposed, client) = (vec![agreed(&world, 0)], world.add_client(Grant::everything()));
    let (mut past, mut storm) =
        (vec![in_force.clone()], Storm { world, rng: rng.fork(), in_force, proposed, client });
    for step in 1..=14 {
        let first = rng.u32(..SERVING - 2);
        let some = [first..first + rng.u32(1..=3), 0..SERVING][rng.usize(..2)].clone();
        match rng.u32(..8) {
            0..3 => storm.apply(),
            3 => storm.stop_fully(&past),
            4 => {
                let version = storm.fetch((first + 1) % SERVING);
                storm.world.kill(node(first));
                storm.world.give_files(NodeId(first), version);
                storm.world.restart(NodeId(first));
            }
            kind => {
                let mut files = past[rng.usize(..past.len())].clone();
                if kind > 5 {
                    files.rules[2] = Some(100 + step as u32);
                    files.cluster.settings.shard_memory = (300 + step) << 20;
                    files.cluster.settings.drift_ppm += rng.u32(..2);
                }
                let cut = storm.world.partition(some.clone().map(node));
                for number in some.clone() {
                    if rng.bool() {
                        files.reload(&mut storm.world, number)
                    } else {
                        files.restart(&mut storm.world, number)
                    }
                    let ignored = storm.world.registrar(NodeId(number)).unwrap().ignored_files();
                    assert!(kind == 5 || ignored.is_some(), "an edit passes for being in force");
                }
                storm.watch(ms([0, 3000][rng.usize(..2)]));
                storm.world.heal(cut);
            }
        }
        storm.settle();
        past.push(storm.in_force.clone());
    }
}

#[test]
fn every_process_runs_only_what_a_command_has_applied_and_every_node_starts() {
    for seed in seeds(30) {
        eprintln!("seed {seed}");
        storm(seed);
    }
}

#[test]
fn a_node_with_edited_rules_serves_the_agreed_ones_beside_the_only_other_that_runs() {
    let mut files = Files::new(3);
    let (world, agreed) = (&mut files.start_world(1, 0.0), files.content());
    world.run_for(Span::secs(1));
    world.kill(node(2));
    files.rules[0] = None;
    for number in 0..2 {
        files.restart(world, number);
        assert!(!world.registrar(NodeId(number)).unwrap().is_held());
        world.run_for(Span::secs(5));
        assert_eq!(running(world, number).head().content(), agreed);
    }
}

#[test]
fn a_few_nodes_cannot_retire_a_majority_of_which_any_answers() {
    let mut files = Files::new(7);
    let world = &mut files.start_world(1, 0.0);
    files.cluster.retired = (2..7).map(NodeId).collect();
    (0..2).for_each(|number| files.restart(world, number));
    (3..7).for_each(|number| world.kill(node(number)));
    world.run_for(Span::secs(5));
    let parent = agreed(world, 0);
    accept_loss(world, &parent, files.version().applied_to(&parent));
    world.run_for(Span::secs(10));
    assert!((0..3).all(|number| running(world, number).head().in_service().count() == 7));
}

#[test]
fn the_nodes_take_the_second_step_of_a_command_that_died_but_not_without_a_zone() {
    let mut files = Files::new(5);
    let world = &mut files.start_world(1, 0.0);
    files.rules[1] = Some(1);
    let parent = agreed(world, 0);
    amend(world, &parent, &files.version().steps_from(&parent).unwrap()[0]);
    let cut = world.partition([node(0), node(1)]);
    world.run_for(Span::secs(15));
    assert!((0..5).all(|number| agreed(world, number).head().is_halfway()));
    world.heal(cut);
    await_version(world, 0..5, 3);
    assert_eq!(agreed(world, 0).head().content(), files.content());
}

#[test]
fn a_revocation_reaches_every_running_node_with_no_vote_and_outlasts_a_power_cut() {
    let world = &mut bare_world(1, 7, |network| network.loss = 0.2);
    (3..7).for_each(|number| world.kill(node(number)));
    for (number, name) in [(0, "lost"), (2, "stolen")] {
        world.with_registrar(NodeId(number), |registrar, now| registrar.revoke(now, &[name.into()].into()));
    }
    let knows =
        |world: &World, number| world.registrar(NodeId(number)).unwrap().revoked().eq(["lost", "stolen"]);
    await_that(world, |world| (0..3).all(|number| knows(world, number)));
    world.run_for(Span::secs(1));
    world.cut_power(NodeId(1));
    world.restart(NodeId(1));
    assert!(knows(world, 1));
}

#[test]
fn retired_nodes_that_have_lost_everything_start_no_cluster_while_they_are_cut_off() {
    let mut files = Files::new(6);
    let world = &mut files.start_world(1, 0.0);
    files.cluster.retired = (0..3).map(NodeId).collect();
    amend(world, &agreed(world, 0), &files.version());
    world.partition((0..3).map(node));
    world.demand_founding();
    for number in 0..3 {
        world.kill(node(number));
        world.replace_disk(NodeId(number), DiskImage::default());
        Files::new(3).restart(world, number);
    }
    world.run_for(Span::secs(10));
    assert!(
        world.registrar(NodeId(0)).unwrap().stance().agreed.is_none(),
        "they have begun a second cluster"
    );
    assert!((0..3).all(|number| world.registrar(NodeId(number)).unwrap().awaits_word()));
}

#[test]
fn a_new_cluster_runs_no_shard_until_it_is_founded_and_a_wiped_node_needs_no_second_order() {
    let (new, files) = (cluster(3), files_of(&cluster(3)));
    let world = &mut World::new(Setup::new(1, Arc::new(new), Arc::new(Puppets::default())));
    world.demand_founding();
    let wipe = |world: &mut World, number| {
        world.kill(node(number));
        world.replace_disk(NodeId(number), DiskImage::default());
        world.give_files(NodeId(number), files.clone());
        world.restart(NodeId(number));
    };
    let leads = |world: &World, number| {
        world.status(NodeId(number)).unwrap().shards.iter().any(|it| it.role == Role::Leader)
    };
    (0..3).for_each(|number| wipe(world, number));
    world.run_for(Span::secs(10));
    assert!((0..3).all(|number| !leads(world, number)));
    assert!(world.registrar(NodeId(0)).unwrap().remark().unwrap().contains("tidegate found"));

    world.with_registrar(NodeId(2), |registrar, now| {
        let (from, bytes) = (Peer::Client(ClientId(1)), Word::Found.encode());
        registrar.take_news(now, LayoutNews::Word { from, rights: Rights::Read, bytes: bytes.clone() });
        assert!(registrar.awaits_word(), "only an operator founds a cluster");
        registrar.take_news(now, LayoutNews::Word { from, rights: Rights::Change, bytes });
    });
    await_that(world, |world| (0..3).all(|number| leads(world, number)));
    wipe(world, 0);
    await_that(world, |world| leads(world, 0));
}

#[test]
fn a_rule_that_a_command_took_out_stays_out_after_a_restart_with_files_that_never_lost_it() {
    let first = Files::new(3);
    let world = &mut first.start_world(1, 0.0);
    let (parent, without) = (agreed(world, 0), Files { rules: [None; 3], ..first.clone() });
    without
        .version()
        .steps_from(&parent)
        .unwrap()
        .iter()
        .fold(parent, |parent, step| amend(world, &parent, step));
    (0..3).for_each(|number| first.restart(world, number));
    world.run_for(Span::secs(10));
    assert_eq!(running(world, 0).head().content(), without.content());
    assert!(
        world.registrar(NodeId(0)).unwrap().remark().unwrap().contains("has files that are not in force")
    );
}

//! A node's own files are only a proposal, and whatever is old in them changes nothing.

use std::sync::Arc;

use tidegate_layout::{Progress, Texts, Version, Word};
use tidegate_link::Digest;
use tidegate_proto::*;
use tidegate_sim::{DiskImage, Rng, Setup, World, files_of};

use crate::{
    lab::*,
    layouts::{await_that, await_version, bare_world, propose, running, seeds},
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
        Version::draft("simulated", &self.cluster, &network, &texts).with_meanings_by(meaning_of)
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
        world.with_registrar(NodeId(number), |registrar, now| registrar.reload(now, self.version()));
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

/// No node may serve under other rules than those of its agreed version.
fn watch(world: &mut World, span: Span) {
    let end = world.now() + span;
    while world.now() < end {
        for number in 0..SERVING {
            let is_held = world.registrar(NodeId(number)).unwrap().is_held();
            let is_agreed = running(world, number).head().rules == agreed(world, number).head().rules;
            assert!(is_held || is_agreed, "node {number} serves under rules that are not agreed");
        }
        world.run_for(ms(50));
    }
}

/// Commands, old files, edits of old files and mistakes on a few nodes come in any order.
fn storm(seed: u64) {
    let (mut rng, mut in_force) = (Rng::with_seed(seed), Files::new(SERVING + 1));
    let world = &mut in_force.start_world(seed, [0.0, 0.05][rng.usize(..2)]);
    let (mut past, mut own) = (vec![in_force.clone()], vec![in_force.clone(); SERVING as usize]);
    for step in 1..=14 {
        match rng.u32(..6) {
            0..3 => {
                let Files { cluster, rules } = &mut in_force;
                match rng.u32(..5) {
                    0 => cluster.settings.takeover_delay = ms(rng.i64(4..7)),
                    1 => cluster.settings.replace_after = Span::secs(rng.i64(1..4)),
                    2 => cluster.retired = &cluster.retired ^ &[NodeId(SERVING)].into(),
                    _ => rules[rng.usize(..3)] = rng.u32(..3).checked_sub(1),
                }
                let parent = agreed(world, 0);
                let steps = in_force.version().steps_from(&parent).unwrap();
                steps.iter().fold(parent, |parent, step| amend(world, &parent, step));
            }
            kind @ (3 | 4) => {
                let is_edit = kind == 4;
                if is_edit {
                    in_force.cluster.settings.shard_memory = (300 + step) << 20;
                }
                let before = agreed(world, 0).head().content();
                for (number, files) in (0..).zip(&mut own) {
                    // Older files that follow those in force are a deliberate return to them.
                    if files.content() != before {
                        *files = past[rng.usize(..past.len())].clone();
                    }
                    if is_edit {
                        files.cluster.settings.shard_memory = in_force.cluster.settings.shard_memory;
                    }
                    if rng.bool() { files.reload(world, number) } else { files.restart(world, number) }
                }
            }
            _ => {
                let (mut mistaken, first) = (in_force.clone(), rng.u32(..SERVING - 2));
                mistaken.rules = [None, None, Some(100 + step as u32)];
                mistaken.cluster.settings.replace_after = Span::secs(100);
                let few = first..first + rng.u32(1..=3);
                let cut = world.partition(few.clone().map(node));
                few.clone().for_each(|number| mistaken.restart(world, number));
                watch(world, ms([0, 3000][rng.usize(..2)]));
                world.heal(cut);
                settle(world, &in_force);
                few.for_each(|number| own[number as usize].restart(world, number));
            }
        }
        settle(world, &in_force);
        past.push(in_force.clone());
    }
}

/// Every node must come to serve exactly what these files say, and go on doing so.
fn settle(world: &mut World, files: &Files) {
    let content = files.content();
    let is_settled = |world: &World| {
        (0..SERVING).all(|number| {
            !world.registrar(NodeId(number)).unwrap().is_held()
                && agreed(world, number).id() == agreed(world, 0).id()
                && [agreed(world, number), running(world, number)]
                    .iter()
                    .all(|it| it.head().content() == content)
        })
    };
    await_that(world, |world| {
        watch(world, ms(50));
        is_settled(world)
    });
    watch(world, Span::secs(3));
    assert!(is_settled(world), "old files have changed the layout");
}

#[test]
fn nodes_serve_only_agreed_rules_and_no_edit_changes_what_it_does_not_touch() {
    for seed in seeds(30) {
        eprintln!("seed {seed}");
        storm(seed);
    }
}

#[test]
fn a_node_with_edited_rules_serves_the_agreed_ones_beside_the_only_other_that_runs() {
    let mut files = Files::new(3);
    let (world, agreed) = (&mut files.start_world(1, 0.0), files.content());
    world.kill(node(2));
    files.rules[0] = None;
    for number in 0..2 {
        files.restart(world, number);
        await_that(world, |world| !world.registrar(NodeId(number)).unwrap().is_held());
        assert!(number > 0 || running(world, number).head().content() == agreed);
    }
}

#[test]
fn a_few_nodes_cannot_retire_a_majority_that_answers() {
    let mut files = Files::new(7);
    let world = &mut files.start_world(1, 0.0);
    files.cluster.retired = (3..7).map(NodeId).collect();
    (0..3).for_each(|number| files.restart(world, number));
    world.run_for(Span::secs(10));
    assert!((0..7).all(|number| running(world, number).head().in_service().count() == 7));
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

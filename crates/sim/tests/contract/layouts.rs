//! Nodes agree on one chain of layouts, whatever happens to them, to their disks or to the command that proposes.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, sync::Arc};

use tidegate_layout::{
    Amendment, Errand, Extent, Lookup, Mail, Progress, Stored, Version, VersionId, Wanted, Word,
};
use tidegate_link::RestoreId;
use tidegate_proto::*;
use tidegate_sim::{Conditions, DiskImage, Rng, Setup, World, files_of};

use crate::{lab::*, puppet::Puppets};

pub(crate) fn restart_with(world: &mut World, nodes: impl IntoIterator<Item = u32>, files: &Cluster) {
    let files = files_of(files);
    for number in nodes {
        world.kill(node(number));
        world.give_files(NodeId(number), files.clone());
        world.restart(NodeId(number));
    }
}

/// With no shards, nodes hear of each other only what their registrars say.
pub(crate) fn bare_world(seed: u64, nodes: u32, network: impl FnOnce(&mut Conditions)) -> World {
    let files = Cluster { nodes: cluster(nodes).nodes, ..Cluster::default() };
    let mut setup = Setup::new(seed, Arc::new(files.clone()), Arc::new(Puppets::default()));
    network(&mut setup.network);
    let mut world = World::new(setup);
    restart_with(&mut world, 0..nodes, &files);
    await_version(&mut world, 0..nodes, 1);
    world
}

fn agreed(world: &World, number: u32) -> Option<VersionId> {
    world.registrar(NodeId(number))?.stance().agreed
}

pub(crate) fn running(world: &World, number: u32) -> Version {
    world.registrar(NodeId(number)).unwrap().running().clone()
}

#[track_caller]
pub(crate) fn await_that(world: &mut World, mut holds: impl FnMut(&mut World) -> bool) -> Span {
    let began = world.now();
    while !holds(world) {
        assert!(world.now() - began < Span::secs(60), "it never came to hold");
        world.run_for(ms(5));
    }
    world.now() - began
}

#[track_caller]
pub(crate) fn await_version(
    world: &mut World,
    nodes: impl Iterator<Item = u32> + Clone,
    number: u32,
) -> Span {
    await_that(world, |world| nodes.clone().all(|it| agreed(world, it).is_some_and(|id| id.number == number)))
}

pub(crate) fn propose(
    world: &mut World,
    parent: &Version,
    version: Version,
) -> (ClientId, Rc<RefCell<Amendment>>) {
    propose_as(world, Grant::everything(), parent, version)
}

pub(crate) fn accept_loss(world: &mut World, parent: &Version, version: Version) {
    let client = world.add_client(Grant::everything());
    let amendment = Amendment::new(world.local_now(Peer::Client(client)), client.0, parent.clone(), version);
    world.send_on_errand(client, amendment.accepting_loss(true));
}

fn propose_as(
    world: &mut World,
    grant: Grant,
    parent: &Version,
    version: Version,
) -> (ClientId, Rc<RefCell<Amendment>>) {
    let client = world.add_client(grant);
    let amendment = Amendment::new(world.local_now(Peer::Client(client)), client.0, parent.clone(), version);
    (client, world.send_on_errand(client, amendment))
}

#[test]
fn two_of_three_nodes_agree_though_one_has_restarted_since_the_third_died() {
    let world = &mut bare_world(1, 3, |_| {});
    world.kill(node(2));
    world.kill(node(1));
    world.restart(NodeId(1));
    let parent = running(world, 0);
    propose(world, &parent, parent.revoking("key"));
    world.run_for(Span::secs(30));
    assert_eq!(agreed(world, 0).map(|it| it.number), Some(2), "known-21");
}

/// The two that run cannot tell this from a mere power cut of node 1, so they must wait after that too.
#[test]
fn a_machine_that_has_booted_makes_no_majority_with_a_node_that_ran_on() {
    for has_gone_back in [false, true] {
        let world = &mut bare_world(1, 3, |_| {});
        world.run_for(Span::secs(1));
        let (first, old) = (running(world, 0), world.copy_disk(NodeId(1)));
        let cut = world.partition([node(0)]);
        if has_gone_back {
            let (client, _) = propose(world, &first, first.revoking("kept"));
            await_version(world, 1..3, 2);
            world.kill(Peer::Client(client));
        }
        world.kill(node(2));
        world.cut_power(NodeId(1));
        world.replace_disk(NodeId(1), old);
        world.restart(NodeId(1));
        world.heal(cut);
        let (client, rival) = propose(world, &first, first.revoking("rival"));
        world.run_for(Span::secs(10));
        assert_eq!(rival.borrow().progress(), Progress::Asking(vec![NodeId(2)]));
        world.kill(Peer::Client(client));
        world.restart(NodeId(2));
        world.run_for(Span::secs(10));
        assert!((0..3).all(|it| running(world, it).head().revoked.contains("kept") == has_gone_back));
    }
}

/// Commands race to revoke keys, and die at any point. One disk at a time is emptied or put back. A node's machine
/// `boots` whenever its process ends, or else never.
fn storm(seed: u64, boots: bool) -> usize {
    let end = |world: &mut World, it| if boots { world.cut_power(it) } else { world.kill(Peer::Node(it)) };
    let mut rng = Rng::with_seed(seed);
    let nodes = [3, 3, 4, 5][rng.usize(..4)];
    let (loss, jitter) = ([0.0, 0.05, 0.2][rng.usize(..3)], ms([0, 5, 40][rng.usize(..3)]));
    let world = &mut bare_world(seed, nodes, |network| (network.loss, network.jitter) = (loss, jitter));
    let (mut chain, mut commands, mut confirmed) = (BTreeMap::new(), Vec::new(), Vec::new());
    let mut copies = Vec::from_iter((0..nodes).map(|it| world.copy_disk(NodeId(it))));
    let (mut cuts, mut forgetful) = (Vec::new(), None);
    for step in 0..400 {
        let (victim, other) = (rng.u32(..nodes), rng.u32(..nodes));
        forgetful.take_if(|it| world.registrar(*it).is_some_and(|it| it.stance().has_recovered()));
        match rng.u32(..12) {
            0 | 1 if world.registrar(NodeId(victim)).is_some_and(|it| it.stance().runs_agreed()) => {
                let (parent, name) = (running(world, victim), format!("key-{step}"));
                let version = parent.revoking(&name);
                let (client, amendment) = propose(world, &parent, version.clone());
                commands.push((client, amendment, version.id(), name));
                if rng.bool() {
                    let ends = [Peer::Client(client), node(other)];
                    world.impair_each(move |from, to| cut_if(ends.contains(&from) && ends.contains(&to)));
                }
            }
            2 if !commands.is_empty() => {
                world.kill(Peer::Client(commands.swap_remove(rng.usize(..commands.len())).0))
            }
            3 => end(world, NodeId(victim)),
            4 | 5 => {
                let node = *forgetful.get_or_insert(NodeId(victim));
                end(world, node);
                let old = copies[node.0 as usize].clone();
                world.replace_disk(node, if rng.u32(..4) == 0 { DiskImage::default() } else { old });
                world.restart(node);
            }
            6 => copies[victim as usize] = world.copy_disk(NodeId(victim)),
            7 => world.pause(node(victim)),
            8 => {
                let ends = [node(victim), node(other)];
                cuts.push(
                    world.impair_each(move |from, to| cut_if(ends.contains(&from) && ends.contains(&to))),
                );
            }
            _ => {
                cuts.pop().into_iter().for_each(|cut| world.heal(cut));
                world.nodes().for_each(|it| _ = (world.resume(Peer::Node(it)), world.restart(it)));
            }
        }
        if commands.len() > 3 {
            world.kill(Peer::Client(commands.remove(0).0));
        }
        for _ in 0..[1, 3, 10, 100][rng.usize(..4)] {
            world.run_for(ms(2));
            let done = commands.extract_if(.., |it| matches!(it.1.borrow().progress(), Progress::Agreed(_)));
            let done = Vec::from_iter(done);
            for id in (0..nodes).filter_map(|it| agreed(world, it)).chain(done.iter().map(|it| it.2)) {
                assert_eq!(
                    *chain.entry(id.number).or_insert(id),
                    id,
                    "seed {seed}: two versions have one number"
                );
            }
            for (client, .., name) in done {
                world.kill(Peer::Client(client));
                confirmed.push(name);
            }
        }
    }
    commands.into_iter().for_each(|it| world.kill(Peer::Client(it.0)));
    cuts.into_iter().for_each(|cut| world.heal(cut));
    world.nodes().for_each(|it| _ = (world.resume(Peer::Node(it)), world.restart(it)));
    await_that(world, |world| {
        let has_all = |it| confirmed.iter().all(|name| running(world, it).head().revoked.contains(name));
        (0..nodes).all(|it| agreed(world, it) == agreed(world, 0) && has_all(it))
    });
    confirmed.len()
}

/// `LAYOUT_SEEDS` gives another count, and `LAYOUT_FIRST_SEED` another start.
pub(crate) fn seeds(count: u64) -> std::ops::Range<u64> {
    let read = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let first = read("LAYOUT_FIRST_SEED", 0);
    first..first + read("LAYOUT_SEEDS", count)
}

pub(crate) fn cut_if(is_cut: bool) -> Conditions {
    Conditions { loss: f64::from(u8::from(is_cut)), ..Conditions::PERFECT }
}

#[test]
fn no_two_versions_have_one_number_and_no_confirmed_revocation_is_lost() {
    let seeds = seeds(40);
    let confirmed: usize =
        seeds.clone().inspect(|seed| eprintln!("seed {seed}")).map(|seed| storm(seed, true)).sum();
    eprintln!("{confirmed} revocations were confirmed");
    assert!(confirmed > seeds.count());
}

#[test]
fn nor_where_only_processes_end_and_so_may_trust_their_votes() {
    let seeds = seeds(40);
    let confirmed: usize =
        seeds.clone().inspect(|seed| eprintln!("seed {seed}")).map(|seed| storm(seed, false)).sum();
    eprintln!("{confirmed} revocations were confirmed");
    assert!(confirmed > seeds.count());
}

#[test]
fn a_change_whose_command_dies_is_soon_in_force_everywhere_or_never() {
    let mut outcomes = [0, 0];
    for lives in 0..30 {
        let world = &mut bare_world(lives, 5, |_| {});
        let parent = running(world, 0);
        let (client, _) = propose(world, &parent, parent.revoking("first"));
        world.run_for(Span::micros(500) * lives as i64);
        world.kill(Peer::Client(client));
        world.run_for(Span::secs(5));
        let settled = running(world, 0);
        assert!((0..5).all(|it| agreed(world, it) == Some(settled.id())));
        outcomes[settled.head().revoked.len()] += 1;
        let (_, next) = propose(world, &settled, settled.revoking("second"));
        await_that(world, |_| next.borrow().progress() == Progress::Agreed(Vec::new()));
    }
    assert!(outcomes.iter().all(|&count| count > 0), "{outcomes:?}");
}

#[test]
fn a_node_with_an_old_or_empty_disk_makes_no_majority_with_one_that_missed_a_version() {
    for is_empty in [false, true] {
        let world = &mut bare_world(1, 3, |_| {});
        world.run_for(Span::secs(1));
        let (first, old) = (running(world, 0), world.copy_disk(NodeId(1)));
        world.kill(node(2));
        let (client, _) = propose(world, &first, first.revoking("kept"));
        await_version(world, 0..2, 2);
        [Peer::Client(client), node(1)].into_iter().for_each(|it| world.kill(it));
        let cut = world.partition([node(0)]);
        world.replace_disk(NodeId(1), if is_empty { DiskImage::default() } else { old });
        (1..3).for_each(|it| world.restart(NodeId(it)));
        let (_, rival) = propose(world, &first, first.revoking("rival"));
        world.run_for(Span::secs(10));
        assert_eq!(rival.borrow().progress(), Progress::Asking(vec![NodeId(0)]));
        world.heal(cut);
        await_version(world, 0..3, 2);
        assert!((0..3).all(|it| running(world, it).head().revoked.iter().eq(["kept"])));
    }
}

#[test]
fn no_edit_of_the_nodes_own_files_is_a_version_and_old_files_undo_nothing() {
    let world = &mut bare_world(1, 5, |_| {});
    let (old, mut new) = (world.cluster().clone(), world.cluster().clone());
    new.settings.replace_after = Span::secs(7);
    restart_with(world, 0..5, &new);
    world.run_for(Span::secs(10));
    for number in 0..5 {
        assert_eq!(running(world, number).head().settings, old.settings);
        assert!(
            world
                .registrar(NodeId(number))
                .unwrap()
                .ignored_files()
                .unwrap()
                .contains("only `apply` would change")
        );
    }
    let parent = running(world, 0);
    propose(world, &parent, files_of(&new).applied_to(&parent));
    await_version(world, 0..5, 2);
    world.kill(node(4));
    world.replace_disk(NodeId(4), DiskImage::default());
    for _ in 0..2 {
        restart_with(world, 3..5, &old);
        world.run_for(Span::secs(10));
        assert!((0..5).all(|it| running(world, it).id() == agreed(world, 0).unwrap()));
        let remark = world.observation(NodeId(4)).unwrap().layout_remark.unwrap();
        assert!(remark.contains("would change replace_after from 7s to 1s"), "{remark}");
    }
}

#[test]
fn an_edit_of_old_files_takes_back_no_retirement_or_revocation() {
    let world = &mut bare_world(1, 5, |_| {});
    let (mut files, first) = (world.cluster().clone(), running(world, 0));
    let second = files_of(&Cluster { retired: [NodeId(4)].into(), ..files.clone() }).applied_to(&first);
    propose(world, &first, second.clone());
    await_version(world, 0..5, 2);
    propose(world, &second, second.revoking("lost"));
    await_version(world, 0..4, 3);
    files.settings.takeover_delay = ms(9);
    restart_with(world, 0..4, &files);
    world.run_for(Span::secs(10));
    assert!((0..4).all(|it| running(world, it).id() == second.revoking("lost").id()));
}

#[test]
fn the_nodes_that_are_left_retire_a_lost_majority_only_if_all_of_them_answer() {
    let world = &mut bare_world(1, 7, |_| {});
    (0..4).for_each(|it| world.kill(node(it)));
    let files = Cluster { retired: (0..4).map(NodeId).collect(), ..world.cluster().clone() };
    restart_with(world, 4..7, &files);
    let parent = running(world, 4);
    let (client, _) = propose(world, &parent, files_of(&files).applied_to(&parent));
    world.run_for(Span::secs(10));
    [Peer::Client(client), node(6)].into_iter().for_each(|it| world.kill(it));
    accept_loss(world, &parent, files_of(&files).applied_to(&parent));
    world.run_for(Span::secs(10));
    assert_eq!(agreed(world, 4).unwrap().number, 1);
    world.restart(NodeId(6));
    await_version(world, 4..7, 2);
    let parent = running(world, 4);
    propose(world, &parent, parent.revoking("next"));
    await_version(world, 4..7, 3);
}

#[test]
fn only_an_operator_changes_the_layout_and_only_in_what_needs_no_restart() {
    let world = &mut bare_world(1, 3, |_| {});
    let (parent, plain) = (running(world, 0), Grant { operator: false, ..Grant::everything() });
    propose_as(world, plain.clone(), &parent, parent.revoking("anyone"));
    let mut other = cluster(3);
    other.settings.tick = ms(5);
    propose(world, &parent, files_of(&other).applied_to(&parent));
    world.run_for(Span::secs(3));
    // No node has vetted this.
    propose(world, &parent, files_of(&other).at_full_stop_after(&parent));
    let lookups = [Extent::Actors, Extent::Whole].map(|extent| {
        let client = world.add_client(plain.clone());
        world.send_on_errand(client, Lookup::new(vec![NodeId(0)], Wanted::Running, extent, None))
    });
    world.run_for(Span::secs(10));
    assert!((0..3).all(|it| agreed(world, it) == Some(parent.id())));
    assert_eq!(lookups.map(|it| it.borrow().found().is_some()), [true, false]);
}

#[test]
fn stops_are_on_time_while_a_node_is_added_and_while_no_change_can_be_agreed() {
    let with_spare = |setup: &mut Setup| {
        let cluster = Arc::make_mut(&mut setup.cluster);
        cluster.nodes.push(NodeSpec { name: "spare".into(), ..cluster.nodes[0].clone() });
    };
    Lab::new(1, with_spare).run(|lab| {
        let (before, after) = (cluster(NODES), lab.cluster().clone());
        lab.kill(node(NODES));
        restart_with(lab, 0..NODES, &before);
        await_version(lab, 0..NODES, 1);
        *lab.cluster_mut() = before;
        let gateway = lab.attach_gateway();
        *lab.cluster_mut() = after.clone();
        lab.run_for(Span::secs(3));

        let (cut, parent) = (lab.partition((3..NODES).map(node)), running(lab, 0));
        let (_, amendment) = propose(lab, &parent, files_of(&after).applied_to(&parent));
        lab.keep_stopping(0, Span::secs(1));
        assert!(matches!(amendment.borrow().progress(), Progress::Asking(_)));
        lab.heal(cut);
        lab.keep_stopping(0, Span::secs(3));
        assert_eq!(amendment.borrow().progress(), Progress::Agreed(Vec::new()));
        assert_eq!(lab.with_client(gateway, |client, _| client.cluster().nodes.clone()), after.nodes);

        restart_with(lab, [NODES], &after);
        lab.order_all(Order::Replace { old: NodeId(0), new: NodeId(NODES) });
        await_that(lab, |world| world.leaders(ShardId(0)) == [NodeId(NODES)]);
        lab.run_for(Span::secs(2));
        lab.keep_stopping(0, ms(100));
    });
}

#[test]
fn a_layout_that_does_not_change_costs_no_packet() {
    let world = &mut bare_world(1, 12, |_| {});
    world.run_for(Span::secs(10));
    let before = world.totals().bytes;
    world.run_for(Span::secs(60));
    assert_eq!(world.totals().bytes, before);
}

#[test]
fn a_change_reaches_hundreds_of_nodes_in_seconds() {
    let nodes = std::env::var("LAYOUT_NODES").map_or(200, |count| count.parse().unwrap());
    let world = &mut bare_world(1, nodes, |_| {});
    eprintln!("the first version took {:?} and {} bytes", world.now(), world.totals().bytes);
    let (parent, bytes) = (running(world, 0), world.totals().bytes);
    let (_, amendment) = propose(world, &parent, parent.revoking("key"));
    let took = await_that(world, |_| amendment.borrow().progress() == Progress::Agreed(Vec::new()));
    eprintln!("the second took {took:?} and {} bytes", world.totals().bytes - bytes);
    assert!(took < Span::secs(5));
}

#[test]
fn clients_that_ask_for_the_layout_together_are_all_answered_at_once_and_served_in_turn() {
    struct AskOnce(Option<Word>, Vec<Word>);
    impl Errand for AskOnce {
        fn hear(&mut self, _: Instant, _: NodeId, word: &Word) {
            self.1.push(word.clone());
        }

        fn advance(&mut self, _: Instant, mail: &mut Mail) {
            mail.extend(self.0.take().map(|word| (node(0), word)));
        }
    }
    let world = &mut bare_world(1, 3, |_| {});
    let (parent, large) = (running(world, 0), running(world, 0).revoking(&"k".repeat(20_000)));
    propose(world, &parent, large.clone());
    let clients = Vec::from_iter((0..60).map(|_| world.add_client(Grant::everything())));
    world.run_for(Span::secs(3));
    let fetch = Word::Fetch { part: large.id().digest, offset: 0, most: usize::MAX };
    let askers = Vec::from_iter(
        clients.iter().map(|&it| world.send_on_errand(it, AskOnce(Some(fetch.clone()), Vec::new()))),
    );
    let served =
        || askers.iter().filter(|it| matches!(it.borrow().1.last(), Some(Word::Piece { .. }))).count();
    world.run_for(ms(50));
    assert!(askers.iter().all(|it| !it.borrow().1.is_empty()) && served() < 30);
    world.run_for(ms(500));
    assert_eq!(served(), 60);
}

fn renew_rules(lab: &mut Lab, nodes: impl IntoIterator<Item = u32>, files: [u64; 2]) {
    let [present, next] = files.map(|file| rules::Rules::default().of_file(file));
    lab.set_rules(present.alongside(&next).unwrap());
    nodes.into_iter().for_each(|number| lab.renew_rules(NodeId(number)));
}

fn in_lab_with_files(test: impl Fn(&mut Lab)) {
    in_lab(|lab| {
        restart_with(lab, 0..NODES, &cluster(NODES));
        lab.run_for(Span::secs(4));
        test(lab);
    });
}

#[test]
fn stops_are_on_time_while_all_nodes_take_up_other_rules_at_once() {
    in_lab_with_files(|lab| {
        for files in [[0, 1], [1, 1]] {
            renew_rules(lab, 0..NODES, files);
            assert!(!lab.have_taken_rules());
            lab.keep_stopping(0, ms(300));
            assert!(lab.have_taken_rules());
        }
        lab.keep_stopping(0, Span::secs(2));
        assert!(lab.is_settled());
    });
}

#[test]
fn a_node_serves_only_with_those_that_have_one_of_its_rules_files() {
    for (files, serves) in [([0, 1], true), ([1, 0], true), ([1, 1], false)] {
        in_lab_with_files(|lab| {
            renew_rules(lab, [0], files);
            lab.run_for(Span::secs(5));
            assert_eq!(lab.leaders(ShardId(0)) == [NodeId(0)], serves);
            let troubles = lab.observation(NodeId(0)).unwrap().troubles;
            assert_eq!(troubles.iter().all(|it| it.name != "rules_differ"), serves);
            lab.keep_stopping(0, ms(50));
            renew_rules(lab, 1..NODES, files);
            lab.await_settled(Span::secs(10));
        });
    }
}

const RESTORE: RestoreId = RestoreId { number: 1_800_000_000, backup: 1 };

fn start_in_restore(world: &mut World, number: u32) {
    world.restart(NodeId(number));
    world.with_registrar(NodeId(number), |registrar, _| registrar.set_restore(RESTORE));
}

/// Each host is restored from a past of its own, and a minority of them returns only after further changes.
#[test]
fn no_change_after_a_restore_is_undone_whatever_past_each_host_has() {
    for seed in 0..40 {
        let mut rng = Rng::with_seed(seed);
        let (nodes, loss) = (rng.u32(3..8), [0.0, 0.1][rng.usize(..2)]);
        let world = &mut bare_world(seed, nodes, |network| (network.loss, network.jitter) = (loss, ms(5)));
        // Unlike a revocation, a setting does not pass from one version into a rival.
        let change = |world: &mut World, through: u32, seconds: i64| {
            let parent = running(world, through);
            let mut cluster = Cluster::clone(&parent.cluster().unwrap());
            cluster.settings.keep_ids_for = Some(Span::secs(seconds));
            let (client, _) = propose(world, &parent, files_of(&cluster).applied_to(&parent));
            await_that(world, |world| running(world, through).id() > parent.id());
            world.kill(Peer::Client(client));
            running(world, through).head().settings.keep_ids_for == Some(Span::secs(seconds))
        };
        let (backup, mut pasts) = (running(world, 0), vec![DiskImage::default()]);
        for seconds in 1..6 {
            assert!(change(world, 0, seconds));
            world.run_for(Span::secs(1));
            pasts.push(world.copy_disk(NodeId(0)));
        }
        let mut order = Vec::from_iter(0..nodes);
        rng.shuffle(&mut order);
        // One more than a majority, since none of them is sure of its votes.
        let (first, late) = order.split_at(nodes.min(nodes / 2 + 2) as usize);
        let newest_of_first = rng.usize(..pasts.len());
        for &number in &order {
            let past =
                if late.contains(&number) { rng.usize(..pasts.len()) } else { rng.usize(..=newest_of_first) };
            let past = Stored::decode(&pasts[past].layout).unwrap_or_default();
            // A late node may start empty instead, with only its own copy of the layout.
            let stored = match late.contains(&number) && rng.bool() {
                true => past.copy(),
                false => Stored::restored_with([past], &backup).inherited_by(RESTORE, None),
            };
            world.cut_power(NodeId(number));
            world.replace_disk(NodeId(number), DiskImage { layout: stored.encode(), ..DiskImage::default() });
        }
        for &number in first {
            start_in_restore(world, number);
            world.run_for(ms(rng.i64(0..500)));
        }
        world.run_for(Span::secs(rng.i64(0..4)));
        while !change(world, first[0], 77) {}
        late.iter().for_each(|&it| start_in_restore(world, it));
        world.run_for(Span::secs(20));
        let kept = Vec::from_iter((0..nodes).map(|it| running(world, it).head().settings.keep_ids_for));
        assert!(kept.iter().all(|&it| it == Some(Span::secs(77))), "seed {seed}: {kept:?}");
    }
}

/// What a node has stored that has only this version.
fn storing(version: &Version) -> Stored {
    Stored::restored_with([], version)
}

/// A trial of this backup, after so many changes of its own.
fn trial_of(backup: &Version, changes: usize) -> Stored {
    let mut trial = storing(backup).inherited_by(RESTORE, None);
    trial.agreed = trial.agreed.map(|first| (0..changes).fold(first, |it, _| it.revoking("tried")));
    trial
}

#[test]
fn no_node_takes_the_layout_of_a_trial_from_a_node_or_from_a_command() {
    let world = &mut bare_world(1, 5, |_| {});
    let (first, trial) = (running(world, 0), trial_of(&running(world, 0), 5));
    world.cut_power(NodeId(4));
    world.replace_disk(NodeId(4), DiskImage { layout: trial.encode(), ..DiskImage::default() });
    world.restart(NodeId(4));
    let (client, tried) = (world.add_client(Grant::everything()), trial.agreed.unwrap());
    world.send_on_errand(client, Amendment::telling(world.local_now(Peer::Client(client)), tried, NodeId(0)));
    world.run_for(Span::secs(10));
    assert!((0..4).all(|it| agreed(world, it) == Some(first.id())));
}

#[test]
fn a_restore_keeps_a_hosts_layout_only_if_that_descends_from_the_backups() {
    let monday = files_of(&cluster(3));
    let friday = monday.revoking("lost");
    let kept = |had: Stored, backup| Stored::restored_with([had], backup).agreed.unwrap().id();
    assert_eq!(kept(storing(&friday), &monday), friday.id());
    for changes in [0, 5] {
        assert_eq!(kept(trial_of(&monday, changes), &friday), friday.id());
    }
    // A second restore of one backup keeps what was applied after the first, and none takes a backup's layout back.
    let applied = trial_of(&monday, 1).agreed.unwrap();
    assert_eq!(kept(storing(&applied), &monday), applied.id());
    assert_eq!(kept(storing(&friday.revoking("more")), &applied), applied.id());
}

/// A late node's layout reaches the voters while they vote.
#[test]
fn the_first_version_after_a_restore_has_no_rival_though_the_inherited_one_changes() {
    for lives in 0..30 {
        let world = &mut bare_world(lives, 5, |_| {});
        let backup = running(world, 0);
        let inherit = |version: &Version| storing(version).inherited_by(RESTORE, None);
        let late = inherit(&backup.revoking("late")).agreed.unwrap();
        for number in 0..5 {
            world.cut_power(NodeId(number));
            world.replace_disk(
                NodeId(number),
                DiskImage { layout: inherit(&backup).encode(), ..DiskImage::default() },
            );
            start_in_restore(world, number);
        }
        world.run_for(Span::secs(3));
        let parent = running(world, 0);
        let (client, _) = propose(world, &parent, parent.revoking("first"));
        world.run_for(Span::micros(500) * lives as i64);
        world.kill(Peer::Client(client));
        let teller = world.add_client(Grant::everything());
        world.run_for(ms(20));
        let votes = (0..5).filter(|&it| world.registrar(NodeId(it)).unwrap().stance().is_undecided()).count();
        world.send_on_errand(
            teller,
            Amendment::telling(world.local_now(Peer::Client(teller)), late, NodeId(0)),
        );
        world.run_for(Span::secs(10));
        assert!((0..5).all(|it| agreed(world, it) == agreed(world, 0)));
        assert!(votes < 3 || running(world, 0).head().revoked.contains("first"), "{lives}");
    }
}

//! Files that are old or edited change nothing, and keep no node from starting.

use std::{fs, process::Command};

use rustix::process::Signal;
use tidegate::{Client, ClientKey, Layout, prelude::*};

use super::{
    Crane, Running, Site, append_node,
    applying::{
        apply, await_version, await_version_despite_files, from_seed, read, retiring, status,
        stop_with_change, with_fourth_node,
    },
    eventually, four_nodes, lift, note, ports, terminal,
};

pub(crate) const NO_RULES: &str = "# None.\n";
pub(crate) const OTHER_RULE: &str = "\n[[synchronizer]]\nname = 'other'\nscope = ['crane']\nrequires = [{ message = 'query', after = 'note' }]\n";
const PLANNER: &str = "\n[[actors]]\ntype = 'planner'\ncount = 1\n";

pub(crate) fn write(site: &Site, name: &str, text: impl AsRef<str>) {
    fs::create_dir_all(site.path(name).parent().unwrap()).unwrap();
    fs::write(site.path(name), text.as_ref()).unwrap();
}

pub(crate) fn copy(site: &Site, from: &str, to: &str) {
    _ = fs::remove_dir_all(site.path(to));
    assert!(
        Command::new("cp").arg("-r").args([from, to].map(|it| site.path(it))).status().unwrap().success()
    );
}

pub(crate) fn lifts_unlocked(site: &Site, patience: Duration) -> bool {
    let client = site.client("operator").unwrap();
    let crane = client.directory().nth::<Crane>(0).unwrap();
    client.send(crane, &lift("never"), Terms::normal(patience)).unwrap().blocking_outcome().is_delivered()
}

pub(crate) fn restart(site: &Site, nodes: &mut [Running]) {
    nodes.iter_mut().for_each(|node| node.ends_well_on(Signal::TERM));
    nodes.iter_mut().enumerate().for_each(|(number, node)| *node = site.node(number));
}

/// The layout that the node on this port gives to this key.
fn fetch(site: &Site, port: u16, key: &str) -> Result<Layout, tidegate::Error> {
    let key = ClientKey::load(&site.path(&format!("keys/{key}.key"))).unwrap();
    futures_lite::future::block_on(Layout::fetch(&[&format!("127.0.0.1:{port}")], &key))
}

pub(crate) fn nodes_that_restart_without_a_rule_deliver_nothing_that_it_forbids(site: &Site) {
    let (port, _ports) = ports::reserve(12);
    (0..4).for_each(|new| append_node(site, new + 3, port + 3 * new as u16, "zone = 'far'\n"));
    let mut nodes = Vec::from_iter((0..7).map(|number| site.node(number)));
    await_version(site, 1);
    write(site, "rules.toml", NO_RULES);
    nodes[3..].iter().for_each(Running::pause);
    restart(site, &mut nodes[..3]);
    assert!(!lifts_unlocked(site, secs(4)));
    nodes[3..].iter().for_each(|node| node.signal(Signal::CONT));
    assert_eq!(note(&site.client("operator").unwrap(), 1), [1]);
    assert!(!lifts_unlocked(site, secs(1)));
    eventually(|| status(site).contains("only `apply` would leave out synchronizer twistlock"));

    restart(site, &mut nodes);
    await_version_despite_files(site, 1);
    assert!(!lifts_unlocked(site, secs(1)));
    site.run("apply").unwrap();
    await_version(site, 3);
    assert!(lifts_unlocked(site, secs(20)));
}

pub(crate) fn apply_undoes_nothing_that_came_from_another_directory_until_that_is_seen(site: &Site) {
    let file = read(site, "cluster.toml");
    write(site, "rules.toml", NO_RULES);
    let _nodes = site.nodes();
    write(site, "other/cluster.toml", format!("{file}\n[settings]\nreplace_after = '5s'\n"));
    write(site, "other/rules.toml", terminal::RULES);
    site.run("apply other/cluster.toml --key keys/operator.key").unwrap();

    write(site, "rules.toml", terminal::RULES);
    site.fails("apply", "whose cluster file you have not seen");
    let file = site.run("layout").unwrap();
    for (cluster, rules) in
        [(with_fourth_node(site)(file.clone()), NO_RULES), (file.clone(), OTHER_RULE), (file, NO_RULES)]
    {
        write(site, "new.toml", cluster);
        write(site, "rules.toml", rules);
        site.fails("apply new.toml --dry-run", "whose rules you have not seen");
        site.fails("apply new.toml", "whose rules you have not seen");
    }
    site.fails("apply new.toml --base 1", "version 3 is in force");
    site.run("apply new.toml --base 3 --dry-run").unwrap();
    assert!(!lifts_unlocked(site, millis(300)));
    site.run("layout --rules").unwrap();
    site.run("apply new.toml").unwrap();
    assert!(lifts_unlocked(site, secs(20)));
}

pub(crate) fn an_edit_of_old_files_changes_nothing_that_was_applied(site: &Site) {
    site.append_fourth_node();
    write(site, "rules.toml", NO_RULES);
    let (first, mut nodes) = (read(site, "cluster.toml"), four_nodes(site));
    write(site, "applied.toml", terminal::RULES);
    let settings = "\n[settings]\ntakeover_delay = '9ms'\n";
    apply(site, |file| retiring(3)(file).replace("rules.toml", "applied.toml") + settings).unwrap();

    write(site, "rules.toml", OTHER_RULE);
    write(site, "cluster.toml", format!("mtu = 1400\n{first}\n[settings]\nshard_memory_mib = 300\n"));
    assert!(site.run("check").unwrap().contains("these files are not in force"));
    restart(site, &mut nodes[..3]);
    await_version_despite_files(site, 3);
    assert!(!lifts_unlocked(site, millis(300)));
    let (file, rules) = (site.run("layout").unwrap(), site.run("layout --rules").unwrap());
    assert_eq!(
        [&file, &rules].map(|it| it.trim_end()),
        [&read(site, "new.toml"), terminal::RULES].map(str::trim_end)
    );
    write(site, "printed/cluster.toml", file);
    write(site, "printed/applied.toml", rules);
    assert!(
        site.run("apply printed/cluster.toml --key keys/operator.key").unwrap().contains("Nothing to change")
    );
}

pub(crate) fn every_file_that_was_in_force_or_is_put_back_starts_a_node(site: &Site) {
    let (first, mut nodes) = (read(site, "cluster.toml"), site.nodes());
    await_version(site, 1);
    note(&site.client("operator").unwrap(), 1);
    write(site, "mistake.toml", with_fourth_node(site)(first.clone()).replace("node-3", "oops") + PLANNER);
    nodes[0].ends_well_on(Signal::TERM);
    nodes[0] = site.spawn("node node-0 --log error -c mistake.toml");
    await_version_despite_files(site, 1);
    site.run("check").unwrap();
    restart(site, &mut nodes[..1]);
    await_version(site, 1);

    let second = with_fourth_node(site)(first.clone()) + "retired = true\n";
    apply(site, |_| second.clone()).unwrap();
    let third = format!("{second}{PLANNER}node = 'node-1'\n");
    write(site, "cluster.toml", &third);
    site.run("apply --full-stop").unwrap();
    for file in [third.clone(), second, first] {
        write(site, "cluster.toml", file);
        site.run("check").unwrap();
        restart(site, &mut nodes);
        nodes.iter_mut().for_each(|node| node.says("is ready"));
        assert_eq!(site.run("layout").unwrap(), third);
    }
    write(site, "cluster.toml", third);
    assert_eq!(note(&site.client("operator").unwrap(), 2), [1, 2]);
}

pub(crate) fn status_says_what_became_of_an_edit_of_the_actors_and_a_restart(site: &Site) {
    let mut nodes = site.nodes();
    await_version(site, 1);
    write(site, "cluster.toml", read(site, "cluster.toml") + PLANNER);
    assert!(site.run("check").unwrap().contains("only `apply` would add actor planner/2"));
    restart(site, &mut nodes);
    await_version_despite_files(site, 1);
    assert!(status(site).contains("only `apply` would add actor planner/2"));
    site.fails("status", "refuse clients that have this one");
    site.run("apply").unwrap();
    await_version(site, 3);
}

pub(crate) fn check_and_layout_know_what_a_restored_node_knows(site: &Site) {
    let (first, mut nodes) = (read(site, "cluster.toml"), site.nodes());
    await_version(site, 1);
    nodes[0].ends_well_on(Signal::TERM);
    copy(site, "data/node-0", "backup");
    nodes[0] = site.node(0);
    await_version(site, 1);
    site.run("layout --rules").unwrap();
    write(site, "none.toml", NO_RULES);
    apply(site, |file| with_fourth_node(site)(file).replace("rules.toml", "none.toml")).unwrap();
    drop(nodes);
    copy(site, "backup", "data/node-0");
    assert!(site.run("layout --data data/node-0").unwrap().contains("node-3"));
    site.fails("check --data data/node-0", "would not enforce synchronizer twistlock");
    write(site, "cluster.toml", first + PLANNER);
    site.fails("check --data data/node-0", "node 3: node-3");
    fs::remove_dir_all(site.path("data")).unwrap();
    site.fails("check", "node 3: node-3");
}

pub(crate) fn a_rule_that_is_put_back_in_every_file_is_a_trouble_until_it_is_applied(site: &Site) {
    let nodes = site.nodes();
    await_version(site, 1);
    assert!(site.run("found").unwrap().contains("founded already"));
    site.run("layout --rules").unwrap();
    write(site, "none.toml", NO_RULES);
    apply(site, |file| file.replace("rules.toml", "none.toml")).unwrap();
    drop(nodes);
    let mut nodes = site.nodes();
    for _ in 0..2 {
        await_version_despite_files(site, 3);
        assert!(status(site).contains("its rules file has synchronizer twistlock"));
        site.run("status").unwrap_err();
        write(site, "rules.toml", format!("# Put back.\n{}", terminal::RULES));
        restart(site, &mut nodes);
    }
    nodes.iter_mut().for_each(|node| node.says("is ready"));
    site.run("apply --base 3").unwrap();
    eventually(|| site.run("status").is_ok());
}

pub(crate) fn apply_fails_while_a_silent_zone_may_serve_under_the_old_rules(site: &Site) {
    let (port, _ports) = ports::reserve(12);
    (0..4).for_each(|new| append_node(site, new + 3, port + 3 * new as u16, "zone = 'far'\n"));
    let nodes = Vec::from_iter((0..7).map(|number| site.node(number)));
    // After a change that all have stored, each node is sure that it has forgotten no vote.
    site.run("key revoke nobody --key keys/operator.key --timeout 30").unwrap();
    await_version(site, 2);
    nodes[..3].iter().for_each(Running::pause);
    let why = apply(site, |file| file + "\n[settings]\nreplace_after = '5s'\n").unwrap_err();
    assert!(why.contains("version 3 is agreed, but there is no word from node-0, node-1, node-2"), "{why}");
    site.fails("apply new.toml", "may go on under an older one");
    nodes[..3].iter().for_each(|node| node.signal(Signal::CONT));
    await_version(site, 3);

    // Silent nodes that hold no shard can act on nothing.
    nodes[5..].iter().for_each(Running::pause);
    write(site, "rules.toml", NO_RULES);
    assert!(site.run("apply new.toml").unwrap().contains("No word from node-5, node-6"));
}

pub(crate) fn apply_refuses_rules_whose_second_step_could_not_be_agreed(site: &Site) {
    let (_nodes, (port, _ports)) = (site.nodes(), ports::reserve(9));
    await_version(site, 1);
    (0..3).for_each(|new| append_node(site, new + 3, port + 3 * new as u16, ""));
    write(site, "rules.toml", format!("{}{OTHER_RULE}", terminal::RULES));
    site.fails("apply --dry-run", "two votes");
    site.fails("apply", "two votes");
    assert!(!site.run("layout").unwrap().contains("node-3"));
}

pub(crate) fn a_dry_run_says_that_a_new_trip_can_stop_a_dynamic_set(_: &Site) {
    let site = &Site::of("resuming");
    let set = "\n[[set]]\nname = 'lane'\nmembers = ['gate']\nmay_join = ['gate']\n";
    write(
        site,
        "cluster.toml",
        read(site, "cluster.toml") + set + "[[endpoint]]\nname = 'motor'\neach = 'gate'\n",
    );
    let _nodes = site.nodes();
    let rule = |line| format!("[[synchronizer]]\nname = 'brake'\nscope = ['gate']\n{line}\n");
    let trip = rule("trips = [{ message = 'halt', resume = 'resume' }]");
    for (rules, needs_resume) in [("forget = ['gone/interlock']".into(), false), (trip, true)] {
        write(site, "rules.toml", rules);
        let said = site.run("apply --dry-run").unwrap();
        assert_eq!(said.contains("No machine would need a resume"), !needs_resume, "{said}");
        assert_eq!(said.contains("need the set's resume"), needs_resume, "{said}");
    }
}

pub(crate) fn a_key_that_one_node_has_shut_out_works_through_no_other(site: &Site) {
    copy(site, "keys", "other");
    let _others =
        [1, 2].map(|number| site.spawn(&format!("node node-{number} --log error --keys other/cluster.key")));
    let told = site.node(0);
    await_version(site, 1);
    site.run("key issue lost --target crane").unwrap();
    let keys = read(site, "keys/cluster.key").replace("revoked = []", "revoked = ['lost']");
    write(site, "keys/cluster.key", keys);
    told.signal(Signal::HUP);
    for port in [0, 3, 6].map(|offset| site.port + offset) {
        eventually(|| fetch(site, port, "lost").is_err_and(|why| why.to_string().contains("revoked")));
    }
}

pub(crate) fn a_retired_node_that_returns_with_an_old_or_empty_disk_is_told_the_newest_layout(site: &Site) {
    let mut nodes = site.nodes();
    apply(site, with_fourth_node(site)).unwrap();
    let mut added = site.spawn("node node-3 --log error -c new.toml");
    await_version(site, 2);
    // Even a file from before it was added starts a node.
    site.run("apply new.toml").unwrap();
    added.ends_well_on(Signal::TERM);
    let _added = site.node(3);
    await_version_despite_files(site, 2);
    nodes[0].ends_well_on(Signal::TERM);
    apply(site, retiring(0)).unwrap();
    site.run("key issue lost --read").unwrap();
    site.run("key revoke lost --key keys/operator.key --timeout 30").unwrap();
    for options in ["", " --data empty --layouts nothing"] {
        let _stray = site.spawn(&format!("node node-0 --log error{options}"));
        eventually(|| fetch(site, site.port, "operator").is_ok_and(|it| it.cluster().retired.len() == 1));
        eventually(|| fetch(site, site.port, "lost").is_err_and(|why| why.to_string().contains("revoked")));
    }
}

pub(crate) fn a_starting_node_leaves_time_for_that_before_it_begins_a_shard_or_lets_a_key_read(site: &Site) {
    site.run("key issue reader --read").unwrap();
    let (began, nodes) = (std::time::Instant::now(), site.nodes());
    assert!(began.elapsed() >= secs(1));
    site.run("apply").unwrap();
    drop(nodes);
    let _alone = site.node(0);
    let ask = |command, key| {
        let line = format!("{command} -c tidegate://127.0.0.1:{} --key keys/{key}.key", site.port);
        !site.command(&line).output().unwrap().stdout.is_empty()
    };
    std::thread::scope(|scope| {
        for command in ["layout", "inspect crane/0"] {
            eventually(|| ask(command, "cluster"));
            for key in ["reader", "operator"] {
                scope.spawn(move || assert!(!ask(command, key), "{command} with {key}.key"));
            }
        }
    });
    let _second = site.node(1);
    eventually(|| ask("layout", "reader") && ask("inspect crane/0", "reader"));
}

pub(crate) fn wiped_nodes_on_loopback_start_no_second_cluster_beside_one_that_is_down(site: &Site) {
    let (nodes, layouts) = (site.nodes(), site.path("keys/layouts"));
    let clusters = || fs::read_dir(&layouts).into_iter().flatten().flatten().map(|it| it.path());
    let with_copy = || clusters().find(|it| it.join("node-2.version").exists());
    // A node can be ready before the first version is agreed and saved.
    eventually(|| with_copy().is_some());
    drop(nodes);
    let files = fs::read_dir(with_copy().unwrap()).unwrap().flatten();
    for file in files.filter(|it| !it.file_name().to_string_lossy().starts_with("node-2")) {
        fs::remove_file(file.path()).unwrap();
    }
    (0..2).for_each(|n| fs::remove_dir_all(site.path(&format!("data/node-{n}"))).unwrap());
    let _wiped = [0, 1].map(|n| site.node(n));
    eventually(|| status(site).contains("run `tidegate found`"));
    let _third = site.node(2);
    eventually(|| status(site).contains("at version 1") && !status(site).contains("tidegate found"));
}

pub(crate) fn one_nodes_edit_reaches_no_client_command_or_node_that_starts_from_it(site: &Site) {
    let mut nodes = site.nodes();
    await_version(site, 1);
    write(site, "edited.toml", read(site, "cluster.toml") + PLANNER);
    nodes[2].ends_well_on(Signal::TERM);
    nodes[2] = site.spawn("node node-2 --log error -c edited.toml");
    await_version_despite_files(site, 1);
    assert!(
        fetch(site, site.port + 6, "operator").unwrap().cluster()
            == fetch(site, site.port, "operator").unwrap().cluster()
    );
    nodes[1].ends_well_on(Signal::TERM);
    nodes[1] = from_seed(site, 1, 2);
    await_version_despite_files(site, 1);

    // The edited node answers first.
    let seed = format!("tidegate://127.0.0.1:{},127.0.0.1:{}", site.port, site.port + 6);
    nodes[0].pause();
    let client = std::thread::scope(|scope| {
        let opening = scope.spawn(|| Client::open_when_up(&seed, site.path("keys/operator.key"), || true));
        std::thread::sleep(secs(2));
        nodes[0].signal(Signal::CONT);
        opening.join().unwrap().unwrap()
    });
    assert_eq!(note(&client, 1), [1]);
    assert_eq!(site.run(&format!("layout -c {seed}")).unwrap(), site.run("layout").unwrap());
    site.run("key issue lost --target crane").unwrap();
    site.run(&format!("key revoke lost --key keys/operator.key --timeout 30 -c {seed}")).unwrap();
    eventually(|| fetch(site, site.port, "lost").is_err_and(|why| why.to_string().contains("revoked")));
}

pub(crate) fn a_client_takes_no_layout_from_nodes_that_have_not_agreed_on_it(site: &Site) {
    let refusal = |port| fetch(site, port, "operator").err().map(|why| why.to_string()).unwrap_or_default();
    let mut nodes = vec![site.node(0)];
    eventually(|| refusal(site.port).contains("have not agreed"));
    let seeded_status =
        site.command(&format!("status -c tidegate://127.0.0.1:{}", site.port)).output().unwrap();
    assert!(String::from_utf8(seeded_status.stdout).unwrap().contains("runs its own files"));
    nodes.extend([1, 2].map(|number| site.node(number)));
    await_version(site, 1);

    // Before a full stop's restarts, a client is already given the layout that comes after them.
    let before = fetch(site, site.port, "operator").unwrap();
    write(site, "cluster.toml", read(site, "cluster.toml") + PLANNER);
    site.run("apply --full-stop").unwrap();
    let after = fetch(site, site.port, "operator").unwrap();
    assert!(after.cluster() != before.cluster());
    stop_with_change(site, nodes);
    let _first = site.node(0);
    eventually(|| {
        fetch(site, site.port, "operator").inspect(|it| assert!(it.cluster() == after.cluster())).is_ok()
    });
}

pub(crate) fn a_node_that_only_one_other_has_been_told_of_gets_no_seat_and_reaches_no_client(site: &Site) {
    let (first, nodes) = (read(site, "cluster.toml"), [1, 2].map(|number| site.node(number)));
    write(site, "own.toml", &first);
    let told = site.spawn("node node-0 --log error -c own.toml");
    await_version(site, 1);
    let (client, (port, _ports)) = (site.client("operator").unwrap(), ports::reserve(3));
    write(site, "own.toml", format!("{first}\n[[node]]\nname = 'node-3'\naddress = '127.0.0.1:{port}'\n"));
    told.signal(Signal::HUP);
    let unagreed =
        site.spawn("node node-3 --log error -c own.toml --data unagreed --layouts unagreed-layouts");
    eventually(|| status(site).contains("only `apply` would add node node-3"));
    // Until that node is up, the move fails for its silence.
    let refusal = || site.run("move crane/0 --to node-3 -c own.toml --timeout 2").unwrap_err();
    eventually(|| refusal().contains("is still on node-0, node-1, node-2"));
    assert_eq!(note(&client, 1), [1]);
    assert_eq!(client.layout().addresses().len(), 3);

    drop((unagreed, told));
    let _running = (nodes, site.node(0));
    await_version(site, 1);
    apply(site, with_fourth_node(site)).unwrap();
    let _added = site.spawn("node node-3 --log error -c new.toml");
    eventually(|| client.nodes_connected() == 4);
}

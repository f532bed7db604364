//! Layouts that earlier releases stored, which remember less than later ones.

use std::{collections::BTreeSet, fs, path::PathBuf};

use rustix::process::Signal;
use tidegate::prelude::*;
use tidegate_node::{Record, layout::Head, link::Digest, read_stored_layout};

use super::{
    Running, Site,
    applying::{apply, await_version, read, retiring, status, with_fourth_node},
    eventually, four_nodes, note,
    proposing::{NO_RULES, OTHER_RULE, copy, lifts_unlocked, restart, write},
    terminal,
};

const SETTING: &str = "\n[settings]\ntakeover_delay = '9ms'\n";

fn stop(nodes: &mut [Running]) {
    nodes.iter_mut().for_each(|node| node.ends_well_on(Signal::TERM));
}

fn stored_path(site: &Site, node: usize) -> PathBuf {
    site.path(&format!("data/node-{node}/layout.version"))
}

fn copy_path(site: &Site, node: usize) -> PathBuf {
    let mut entries = fs::read_dir(site.path("keys/layouts")).unwrap().map(|it| it.unwrap().path());
    entries.find(|it| it.is_dir()).unwrap().join(format!("node-{node}.version"))
}

/// All that 0.6.0 remembers of the rules in force once a command has replaced them.
fn trace_of_rules(site: &Site) -> Digest {
    Digest::of(&read_stored_layout(&site.path("data/node-0")).unwrap().agreed.unwrap().head().rules)
}

/// Makes a stopped node's layout what 0.6.0 would have stored, with this trace of the past and no copy.
fn store_as_0_6_0(site: &Site, node: usize, trace: Digest) {
    let path = stored_path(site, node);
    let (_, fields): (Digest, Vec<u8>) = postcard::from_bytes(&fs::read(&path).unwrap()).unwrap();
    let (mut agreed, rest): (Option<Vec<Vec<u8>>>, _) = postcard::take_from_bytes(&fields).unwrap();
    let first_part = &mut agreed.as_mut().unwrap()[0];
    let mut head = serde_json::to_value(postcard::from_bytes::<Head>(first_part).unwrap()).unwrap();
    head["past"] = serde_json::to_value(BTreeSet::from([trace])).unwrap();
    *first_part = postcard::to_stdvec(&serde_json::from_value::<Head>(head).unwrap()).unwrap();
    let fields = [&postcard::to_stdvec(&agreed).unwrap(), rest].concat();
    fs::write(path, postcard::to_stdvec(&(Digest::of(&fields), fields)).unwrap()).unwrap();
    fs::remove_file(copy_path(site, node)).unwrap();
}

pub(crate) fn older_files_undo_nothing_that_was_applied_before_the_upgrade(site: &Site) {
    site.append_fourth_node();
    write(site, "rules.toml", NO_RULES);
    let (first, mut nodes) = (read(site, "cluster.toml"), four_nodes(site));
    await_version(site, 1);
    site.run("apply").unwrap();
    let trace = trace_of_rules(site);
    write(site, "other/cluster.toml", first.clone() + SETTING);
    write(site, "other/rules.toml", terminal::RULES);
    site.run("apply other/cluster.toml --key keys/operator.key").unwrap();
    stop(&mut nodes);
    (0..4).for_each(|node| store_as_0_6_0(site, node, trace));
    nodes = four_nodes(site);
    // A version that this release makes knows no more of the time before.
    site.run("key revoke nobody --key keys/operator.key --timeout 30").unwrap();

    write(site, "rules.toml", OTHER_RULE);
    write(site, "new.toml", first.clone() + SETTING);
    site.fails("apply new.toml", "in synchronizer twistlock");
    write(site, "third/cluster.toml", &first);
    write(site, "third/rules.toml", terminal::RULES);
    site.fails("apply third/cluster.toml --key keys/operator.key", "in `takeover_delay`");

    // The mark may be from before the node was taken back.
    write(site, "cluster.toml", retiring(3)(first));
    restart(site, &mut nodes[..3]);
    await_version(site, 5);
    assert!(!lifts_unlocked(site, millis(300)));
    let (file, rules) = (site.run("layout").unwrap(), site.run("layout --rules").unwrap());
    assert!(file.contains("9ms") && !file.contains("retired = true"), "{file}");
    assert!(rules.contains("twistlock") && rules.contains("other"), "{rules}");

    apply(site, |file| file).unwrap();
    assert!(!site.run("layout --rules").unwrap().contains("twistlock"));
}

pub(crate) fn a_second_upgrade_goes_on_from_what_was_agreed_after_going_back(site: &Site) {
    write(site, "rules.toml", NO_RULES);
    let keys = ["early", "late"];
    keys.iter().for_each(|name| _ = site.run(&format!("key issue {name} --target crane")).unwrap());
    let mut nodes = site.nodes();
    site.run("apply").unwrap();
    stop(&mut nodes);
    copy(site, "data/node-0/layout.version", "first.version");
    let trace = trace_of_rules(site);
    let change = |all_rules: &[&str], key: &str| {
        let mut nodes = site.nodes();
        for rules in all_rules {
            write(site, "applied.toml", rules);
            apply(site, |file| file.replace("rules.toml", "applied.toml")).unwrap();
        }
        site.run(&format!("key revoke {key} --key keys/operator.key --timeout 30")).unwrap();
        stop(&mut nodes);
    };

    change(&[OTHER_RULE, NO_RULES], "early");
    let abandoned = fs::read(copy_path(site, 0)).unwrap();
    for node in 0..3 {
        fs::copy(site.path("first.version"), stored_path(site, node)).unwrap();
        fs::remove_file(copy_path(site, node)).unwrap();
    }
    change(&[terminal::RULES], "late");
    for node in 0..3 {
        store_as_0_6_0(site, node, trace);
        fs::write(copy_path(site, node), &abandoned).unwrap();
    }
    // This node missed all that was changed in between.
    fs::copy(site.path("first.version"), stored_path(site, 2)).unwrap();

    let _nodes = site.nodes();
    await_version(site, 1004);
    assert!(!lifts_unlocked(site, millis(300)));
    assert!(keys.iter().all(|key| site.client(key).is_err()));
}

pub(crate) fn a_zone_that_is_not_on_record_cannot_lose_a_node_that_holds_a_shard(site: &Site) {
    site.append_fourth_node();
    let (first, mut nodes) = (read(site, "cluster.toml"), four_nodes(site));
    site.run("apply").unwrap();
    site.run("move crane/0 --to node-3").unwrap();
    note(&site.client("operator").unwrap(), 1);
    stop(&mut nodes);
    // Release 0.5.0 kept no version of the layout, and no zones.
    for node in 0..4 {
        [stored_path(site, node), copy_path(site, node)].iter().for_each(|it| fs::remove_file(it).unwrap());
        let data = site.path(&format!("data/node-{node}"));
        let text = Record::peek(&data, "layout.txt").unwrap().text;
        let facts = text.split_inclusive('\n').filter(|fact| !fact.starts_with("one zone"));
        Record::new("layout.txt", facts.collect()).rewrite(&data).unwrap();
    }
    write(site, "cluster.toml", first.clone() + "zone = 'south'\n");
    let mut moved = site.node(3);
    eventually(|| moved.child.try_wait().unwrap().is_some());
    site.fails("node node-3", "split a zone");
    write(site, "cluster.toml", first);
    let _nodes = four_nodes(site);
    assert_eq!(note(&site.client("operator").unwrap(), 2), [1, 2]);
}

/// Puts the three backups in place, with no token, as 0.6.0 would have made them.
fn restore_old_backups(site: &Site) {
    for node in 0..3 {
        copy(site, &format!("backup/node-{node}"), &format!("data/node-{node}"));
        fs::remove_file(site.path(&format!("data/node-{node}/token.txt"))).unwrap();
    }
}

pub(crate) fn a_second_upgrade_retires_no_node_that_has_run_since_going_back(site: &Site) {
    let rewrite_copy = |site: &Site, node| {
        fs::copy(stored_path(site, node), site.path(&format!("keys/layouts/node-{node}.version"))).unwrap();
    };
    let note_start = |site: &Site, node| {
        let now = std::time::UNIX_EPOCH.elapsed().unwrap() + secs(1);
        write(site, &format!("data/node-{node}/created.txt"), now.as_nanos().to_string());
    };
    go_back_and_upgrade(site, rewrite_copy);
    go_back_and_upgrade(&Site::new(), note_start);
}

/// `leave_trace` does one of the things that a start of 0.6.0 would.
fn go_back_and_upgrade(site: &Site, leave_trace: fn(&Site, usize)) {
    let mut nodes = Vec::from(site.nodes());
    site.run("apply").unwrap();
    note(&site.client("operator").unwrap(), 1);
    stop(&mut nodes);
    copy(site, "data", "backup");
    for node in 0..3 {
        copy(site, &format!("data/node-{node}/layout.version"), &format!("keys/layouts/node-{node}.version"));
    }
    let start_old = || Vec::from_iter((0..3).map(|node| site.node(node)));
    let start_added = || site.spawn("node node-3 --log error -c new.toml");
    nodes = site.nodes().into();
    apply(site, with_fourth_node(site)).unwrap();
    nodes.push(start_added());
    await_version(site, 2);
    apply(site, retiring(0)).unwrap();
    await_version(site, 3);
    note(&site.client("operator").unwrap(), 2);
    stop(&mut nodes);

    // A backup from before the first upgrade is only a restore.
    restore_old_backups(site);
    nodes = start_old();
    let number_on = |node| {
        read_stored_layout(&site.path(&format!("data/node-{node}"))).unwrap().agreed.unwrap().id().number
    };
    eventually(|| site.run("layout").is_ok_and(|file| file.contains("\"node-0\"\nretired = true")));
    stop(&mut nodes);

    restore_old_backups(site);
    (0..3).for_each(|node| leave_trace(site, node));
    let mut first = site.node(1);
    eventually(|| status(site).contains("whether most nodes went back"));
    first.ends_well_on(Signal::TERM);
    let _nodes = (start_old(), start_added());
    eventually(|| (0..4).all(|node| number_on(node) == 1002));
    assert_eq!(note(&site.client("operator").unwrap(), 3), [1, 3]);
    let file = site.run("layout").unwrap();
    assert!(file.find("retired = true").unwrap() > file.find("node-3").unwrap(), "{file}");
}

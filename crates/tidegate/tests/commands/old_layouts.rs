//! Layouts that earlier releases stored, which remember less than later ones.

use std::{collections::BTreeSet, fs, path::PathBuf, process::Command};

use rustix::process::Signal;
use tidegate::prelude::*;
use tidegate_node::{Record, layout::Head, link::Digest, read_stored_layout};

use super::{
    Running, Site,
    applying::{apply, await_version, await_version_despite_files, read, retiring, with_fourth_node},
    eventually, four_nodes, note,
    proposing::{NO_RULES, OTHER_RULE, copy, lifts_unlocked, restart, write},
    restoring::doubts_only_copies,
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
    site.fails("apply new.toml", "whose rules you have not seen");
    write(site, "third/cluster.toml", &first);
    write(site, "third/rules.toml", terminal::RULES);
    site.fails("apply third/cluster.toml --key keys/operator.key", "whose cluster file you have not seen");

    write(site, "cluster.toml", retiring(3)(first));
    restart(site, &mut nodes[..3]);
    await_version_despite_files(site, 4);
    assert!(!lifts_unlocked(site, millis(300)));
    let (file, rules) = (site.run("layout").unwrap(), site.run("layout --rules").unwrap());
    assert!(file.contains("9ms") && !file.contains("retired = true"), "{file}");
    assert!(rules.contains("twistlock") && !rules.contains("other"), "{rules}");

    apply(site, |file| file).unwrap();
    assert!(!site.run("layout --rules").unwrap().contains("twistlock"));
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

/// Puts the three backups in place, as 0.6.0 would have made them: in its format, and with no token.
fn restore_old_backups(site: &Site) {
    for node in 0..3 {
        let data = format!("data/node-{node}");
        copy(site, &format!("backup/node-{node}"), &data);
        fs::remove_file(site.path(&format!("{data}/token.txt"))).unwrap();
        let identity = read(site, &format!("{data}/identity.toml"));
        let format = identity.lines().find(|line| line.starts_with("format =")).unwrap();
        write(site, &format!("{data}/identity.toml"), identity.replace(format, "format = 5"));
    }
}

pub(crate) fn an_upgrade_after_going_back_is_refused_until_layouts_is_deleted(site: &Site) {
    let mut nodes = Vec::from(site.nodes());
    site.run("apply").unwrap();
    note(&site.client("operator").unwrap(), 1);
    stop(&mut nodes);
    copy(site, "data", "backup");
    let start_old = || Vec::from_iter((0..3).map(|node| site.node(node)));
    nodes = site.nodes().into();
    apply(site, with_fourth_node(site)).unwrap();
    nodes.push(site.spawn("node node-3 --log error -c new.toml"));
    await_version(site, 2);
    apply(site, retiring(0)).unwrap();
    await_version(site, 3);
    note(&site.client("operator").unwrap(), 2);
    stop(&mut nodes);

    // A backup from before the first upgrade is only a restore.
    restore_old_backups(site);
    nodes = start_old();
    eventually(|| site.run("layout").is_ok_and(|file| file.contains("\"node-0\"\nretired = true")));
    stop(&mut nodes);

    // A start of 0.6.0 leaves its time.
    restore_old_backups(site);
    let now = std::time::UNIX_EPOCH.elapsed().unwrap() + secs(1);
    (0..3).for_each(|node| write(site, &format!("data/node-{node}/created.txt"), now.as_nanos().to_string()));
    ["data", "keys"].iter().for_each(|it| copy(site, it, &format!("{it}-before")));
    (0..3).for_each(|node| site.fails(&format!("node node-{node}"), "delete that directory on each"));
    for it in ["data", "keys"] {
        let same =
            Command::new("diff").arg("-r").args([site.path(it), site.path(&format!("{it}-before"))]).status();
        assert!(same.unwrap().success());
    }

    ["data/node-3", "keys/layouts"].iter().for_each(|it| fs::remove_dir_all(site.path(it)).unwrap());
    let _nodes = site.nodes();
    eventually(|| doubts_only_copies(site));
    site.run("release shards").unwrap();
    await_version(site, 1);
    assert_eq!(note(&site.client("operator").unwrap(), 3), [1, 3]);
}

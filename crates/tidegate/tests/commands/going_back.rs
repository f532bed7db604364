//! Nodes that start on other directories than they last ran on.

use std::fs;

use rustix::process::Signal;
use tidegate::{Grant, NodeKeys, prelude::*};

use super::{Crane, Note, Site, eventually, note};

fn status(site: &Site) -> String {
    String::from_utf8(site.command("status").output().unwrap().stdout).unwrap()
}

/// Mounts or unmounts a node's volume. What lies under the mount point is only hidden.
fn switch_mount(site: &Site, number: usize) {
    let [seen, hidden] = ["data", "hidden"].map(|it| site.path(&format!("{it}/node-{number}")));
    fs::create_dir_all(&hidden).unwrap();
    let between = site.path("between");
    for (from, to) in [(&seen, &between), (&hidden, &seen), (&between, &hidden)] {
        fs::rename(from, to).unwrap();
    }
}

/// Gives the cluster a secret as 0.6.0 would have drawn it.
fn use_older_key(site: &Site) {
    let path = site.path("keys/cluster.key");
    fs::write(&path, format!("version = 1\nsecrets = ['{}']\nrevoked = []\n", "5e".repeat(32))).unwrap();
    let operator = NodeKeys::load(&path).unwrap().issue("operator", Grant::everything()).unwrap();
    operator.save(&site.path("keys/operator.key")).unwrap();
}

pub(crate) fn nodes_that_start_before_their_volumes_wait_and_overrule_nothing(site: &Site) {
    let nodes = site.nodes();
    note(&site.client("operator").unwrap(), 1);
    drop(nodes);
    mount_all_late(site);
    mount_all_late(&after_the_key_was_made_anew());
    mount_all_late(&after_two_late_mounts());
    mount_all_late(&after_a_release_without_tokens());
}

pub(crate) fn two_nodes_that_start_before_their_volumes_need_no_order_once_they_have_them(site: &Site) {
    let [_first, others @ ..] = site.nodes();
    let client = site.client("operator").unwrap();
    note(&client, 1);
    others.iter().for_each(|node| node.pause());
    // The first node alone logs this.
    let crane = client.directory().nth::<Crane>(0).unwrap();
    assert!(
        !client.send(crane, &Note(2), Terms::control(millis(500))).unwrap().blocking_outcome().is_delivered()
    );
    drop(others);
    let restart = |number| {
        switch_mount(site, number);
        site.node(number)
    };
    let bare = [1, 2].map(restart);
    eventually(|| status(site).contains("its data is missing on"));
    drop(bare);
    let _mounted = [1, 2].map(restart);
    let notes = note(&site.client("operator").unwrap(), 3);
    assert!(notes == [1, 3] || notes == [1, 2, 3], "{notes:?}");
}

fn after_two_late_mounts() -> Site {
    let site = Site::new();
    let mut nodes = site.nodes();
    for number in [0, 0, 1, 1] {
        nodes[number].ends_well_on(Signal::TERM);
        switch_mount(&site, number);
        nodes[number] = site.node(number);
        nodes[number].says("is ready");
    }
    note(&site.client("operator").unwrap(), 1);
    site
}

fn after_a_release_without_tokens() -> Site {
    let site = Site::new();
    use_older_key(&site);
    let mut nodes = [0, 1, 2].map(|number| site.node(number));
    eventually(|| status(&site).contains("its data is missing on"));
    eventually(|| {
        _ = site.run("go-on-without node-0 --accept-loss");
        !status(&site).contains("SHARDS")
    });
    nodes.iter_mut().for_each(|node| node.says("is ready"));
    note(&site.client("operator").unwrap(), 1);
    drop(nodes);
    fs::remove_dir_all(site.path("keys/layouts")).unwrap();
    (0..3).for_each(|number| fs::remove_file(site.path(&format!("data/node-{number}/token.txt"))).unwrap());
    site
}

fn after_the_key_was_made_anew() -> Site {
    let site = Site::new();
    let nodes = site.nodes();
    note(&site.client("operator").unwrap(), 1);
    let own = fs::read_dir(site.path("keys/layouts")).unwrap().next().unwrap().unwrap().path();
    eventually(|| own.join("node-0.version").exists());
    drop(nodes);
    let keys = NodeKeys::generate();
    keys.save(&site.path("keys/cluster.key")).unwrap();
    keys.issue("operator", Grant::everything()).unwrap().save(&site.path("keys/operator.key")).unwrap();
    for path in (0..3).map(|number| site.path(&format!("data/node-{number}/identity.toml"))) {
        let text = fs::read_to_string(&path).unwrap();
        fs::write(path, &text[..text.find("keys =").unwrap()]).unwrap();
    }
    site
}

/// The volumes have note 1.
fn mount_all_late(site: &Site) {
    (0..3).for_each(|number| switch_mount(site, number));
    let mut nodes = [0, 1, 2].map(|number| Some(site.node(number)));
    eventually(|| status(site).contains("its data is missing on"));
    for (number, node) in nodes.iter_mut().enumerate() {
        *node = None;
        switch_mount(site, number);
        *node = Some(site.node(number));
    }
    assert_eq!(note(&site.client("operator").unwrap(), 2), [1, 2]);
}

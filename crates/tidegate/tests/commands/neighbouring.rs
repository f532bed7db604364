//! What a node keeps outside its data belongs to one cluster, and needs no writable key directory.

use std::{fs, os::fd::AsRawFd};

use rustix::process::Signal;

use super::{Running, Site, applying::await_version, eventually};

fn start_with(site: &Site, options: &str) -> [Running; 3] {
    [0, 1, 2].map(|number| site.spawn(&format!("node node-{number} --log error {options}")))
}

fn name_cluster(site: &Site, name: &str) {
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    let named = file.replacen("\nname = ", &format!("\nname = '{name}' # "), 1);
    fs::write(site.path("cluster.toml"), named).unwrap();
}

/// A trial cluster, with its key in the live one's directory, drops its rules. Gives the trial's directory there.
fn drop_the_rules_next_door(live: &Site, shares_key: bool) -> std::path::PathBuf {
    let (trial, key) = (Site::new(), live.path("keys/trial.key"));
    for name in ["keys/cluster.key", "keys/operator.key"].into_iter().filter(|_| shares_key) {
        fs::copy(live.path(name), trial.path(name)).unwrap();
    }
    name_cluster(&trial, if shares_key { "trial" } else { "port" });
    fs::copy(trial.path("keys/cluster.key"), &key).unwrap();
    let list =
        || Vec::from_iter(fs::read_dir(live.path("keys/layouts")).unwrap().map(|it| it.unwrap().path()));
    let (before, _nodes) = (list(), start_with(&trial, &format!("--keys {}", key.display())));
    await_version(&trial, 1);
    fs::write(trial.path("rules.toml"), "# None.").unwrap();
    trial.run("apply").unwrap();
    list().into_iter().find(|it| !before.contains(it)).unwrap()
}

pub(crate) fn a_cluster_takes_no_layout_from_another_whose_key_is_in_the_same_directory(site: &Site) {
    name_cluster(site, "port");
    let mut nodes = site.nodes();
    await_version(site, 1);
    let own = fs::read_dir(site.path("keys/layouts")).unwrap().next().unwrap().unwrap().path();
    for shares_key in [false, true] {
        let trial = drop_the_rules_next_door(site, shares_key);
        nodes.iter_mut().for_each(|node| node.ends_well_on(Signal::TERM));
        // One node finds the other cluster's copy where release 0.6.0 would have left it.
        fs::rename(trial.join("node-0.version"), site.path("keys/layouts/node-0.version")).unwrap();
        fs::remove_file(own.join("node-0.version")).unwrap();
        nodes = site.nodes();
        await_version(site, 1);
        assert!(site.run("layout --rules").unwrap().contains("twistlock"));
    }

    let twin = Site::new();
    name_cluster(&twin, "port");
    twin.fails(&format!("node node-0 --keys {}", site.path("keys/cluster.key").display()), "another `name`");
}

pub(crate) fn a_key_in_a_directory_that_cannot_be_written_hinders_no_change(site: &Site) {
    // Not even root can make a directory there.
    let key = fs::File::open(site.path("keys/cluster.key")).unwrap();
    let keys = format!("--keys /proc/{}/fd/{}", std::process::id(), key.as_raw_fd());
    let _nodes = [(0, ""), (1, ""), (2, " --layouts elsewhere")]
        .map(|(number, more)| site.spawn(&format!("node node-{number} --log error {keys}{more}")));
    await_version(site, 1);
    site.run("key revoke lost --key keys/operator.key --timeout 30").unwrap();
    fs::write(site.path("rules.toml"), "# None.").unwrap();
    site.run("apply").unwrap();
    await_version(site, 4);
    assert!(site.path("keys/layouts").is_dir() && site.path("elsewhere").is_dir());
}

pub(crate) fn a_node_that_waits_for_its_seeds_starts_with_the_newest_key_file(site: &Site) {
    site.append_fourth_node();
    site.run("key issue old --read").unwrap();
    ["add", "switch"].into_iter().for_each(|step| _ = site.run(&format!("key rotate {step}")).unwrap());
    site.run("key issue new --read").unwrap();
    let mut waiting = site.command(&format!("node node-3 -c tidegate://127.0.0.1:{}", site.port));
    let mut child = waiting
        .stdout(std::process::Stdio::piped())
        .stderr(fs::File::create(site.path("log")).unwrap())
        .spawn()
        .unwrap();
    let mut waiting = Running { output: std::io::BufReader::new(child.stdout.take().unwrap()), child };
    eventually(|| fs::read_to_string(site.path("log")).unwrap().contains("waiting for a seed"));
    site.run("key rotate retire --force").unwrap();
    waiting.signal(Signal::HUP);
    // A further warning shows that the node has taken the signal while it waited.
    let warnings = || fs::read_to_string(site.path("log")).unwrap().matches("waiting for a seed").count();
    let before = warnings();
    eventually(|| warnings() > before);
    let _nodes = [0, 1, 2].map(|number| site.node(number));
    waiting.says("is ready");
    let fetch = |name: &str| {
        let key = tidegate::ClientKey::load(&site.path(&format!("keys/{name}.key"))).unwrap();
        futures_lite::future::block_on(tidegate::Layout::fetch(
            &[&format!("127.0.0.1:{}", site.port + 9)],
            &key,
        ))
    };
    eventually(|| fetch("new").is_ok());
    assert!(fetch("old").is_err());
}

pub(crate) fn a_node_with_an_mtu_of_its_own_keeps_a_revocation_through_the_loss_of_its_data(site: &Site) {
    let mut nodes = site.nodes();
    await_version(site, 1);
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    fs::write(site.path("narrow.toml"), format!("mtu = 1400\n{file}")).unwrap();
    let start = || site.spawn("node node-0 --log error -c narrow.toml");
    nodes[0].ends_well_on(Signal::TERM);
    nodes[0] = start();
    site.run("key issue lost --target crane").unwrap();
    site.run("key revoke lost --key keys/operator.key --timeout 30").unwrap();
    drop(nodes);
    fs::remove_dir_all(site.path("data/node-0")).unwrap();
    let _alone = start();
    eventually(|| site.client("operator").is_ok());
    assert!(site.client("lost").is_err());
}

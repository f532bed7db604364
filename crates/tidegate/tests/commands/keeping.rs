//! A node keeps its files in `layouts/` whole, and says when it cannot.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

use rustix::process::Signal;

use super::{
    Running, Site,
    applying::{await_version, read, status},
    eventually,
    proposing::copy,
};

/// The names of all files under this directory, but for those that are being written.
fn files_in(directory: &Path) -> BTreeSet<String> {
    let paths = fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
    let names = |path: PathBuf| match path.is_dir() {
        true => files_in(&path),
        false => [path.file_name().unwrap().to_str().unwrap().into()].into(),
    };
    paths.flat_map(names).filter(|name| !name.ends_with(".draft") && !name.ends_with(".probe")).collect()
}

/// Does this to `layouts/` while no node can write there.
fn meanwhile(nodes: &[Running], act: impl FnOnce()) {
    nodes.iter().for_each(Running::pause);
    act();
    nodes.iter().for_each(|node| node.signal(Signal::CONT));
}

pub(crate) fn files_that_are_deleted_from_layouts_come_back_and_no_reserve_with_them(site: &Site) {
    site.run("key issue lost --target crane").unwrap();
    site.run("key rotate add").unwrap();
    drop(site.nodes());
    copy(site, "data", "backup");
    let (nodes, layouts) = (site.nodes(), site.path("keys/layouts"));
    site.run("key revoke lost --key keys/operator.key --timeout 30").unwrap();
    let count = |kind: &str| files_in(&layouts).iter().filter(|name| name.ends_with(kind)).count();
    eventually(|| [".version", ".token", ".token-stop", ".vote", ".rotations.json"].map(count) == [3; 5]);
    let files = files_in(&layouts);
    assert!(files.iter().all(|name| name.starts_with("node-")), "{files:?}");

    meanwhile(&nodes, || fs::remove_dir_all(&layouts).unwrap());
    eventually(|| files_in(&layouts).is_superset(&files));
    drop(nodes);
    fs::remove_dir_all(site.path("data")).unwrap();
    copy(site, "backup", "data");
    let _nodes = site.nodes();
    assert!(site.client("operator").is_ok() && site.client("lost").is_err());
}

pub(crate) fn layouts_that_fail_under_a_running_node_are_a_trouble_until_they_are_mended(site: &Site) {
    let (nodes, layouts) = (site.nodes(), site.path("keys/layouts"));
    await_version(site, 1);
    meanwhile(&nodes, || {
        fs::remove_dir_all(&layouts).unwrap();
        fs::write(&layouts, "not a directory").unwrap();
    });
    eventually(|| status(site).contains("layout_uncopied"));
    assert!(site.run("status").is_err());
    fs::remove_file(&layouts).unwrap();
    await_version(site, 1);
}

pub(crate) fn layouts_follow_no_key_into_memory_and_are_a_trouble_there(site: &Site) {
    let [memory, disk] =
        ["/dev/shm", env!("CARGO_TARGET_TMPDIR")].map(|it| tempfile::tempdir_in(it).unwrap());
    let (memory, disk) = (memory.path(), disk.path());
    fs::copy(site.path("keys/cluster.key"), memory.join("cluster.key")).unwrap();
    let line = format!("node node-0 --keys {}/cluster.key --data {}/data", memory.display(), disk.display());
    let mut nodes = [site.spawn(&format!("{line} --log error")), site.node(1), site.node(2)];
    await_version(site, 1);
    assert!(!memory.join("layouts").exists());

    nodes[0].ends_well_on(Signal::TERM);
    nodes[0] = site.spawn(&format!("{line} --log error --layouts {}/layouts", memory.display()));
    eventually(|| status(site).contains("layouts_in_memory"));
}

pub(crate) fn layouts_that_are_given_a_new_place_bring_their_files_along(site: &Site) {
    site.run("key rotate add").unwrap();
    let mut nodes = site.nodes();
    await_version(site, 1);
    nodes[0].ends_well_on(Signal::TERM);
    let own =
        |place| Vec::from_iter(files_in(&site.path(place)).into_iter().filter(|it| it.starts_with("node-0")));
    let files = own("keys/layouts");

    let log = fs::File::create(site.path("log")).unwrap();
    let mut moved = site.command("node node-0 --layouts elsewhere");
    let mut child = moved.stdout(std::process::Stdio::piped()).stderr(log).spawn().unwrap();
    nodes[0] = Running { output: std::io::BufReader::new(child.stdout.take().unwrap()), child };
    nodes[0].says("is ready");
    nodes[0].ends_well_on(Signal::TERM);
    assert!(!read(site, "log").contains("is a copy"), "{}", read(site, "log"));
    assert_eq!(own("elsewhere"), files);
    assert!(!own("keys/layouts").contains(&"node-0.token".into()));
}

pub(crate) fn a_node_that_has_only_restarted_votes_though_another_is_dead(site: &Site) {
    let [_first, mut second, third] = site.nodes();
    await_version(site, 1);
    // This returns once every node has voted and saved, long after each has heard the others.
    site.run("key revoke early --timeout 30").unwrap();
    drop(third);
    for (name, signal) in [("lost", Signal::TERM), ("stolen", Signal::KILL)] {
        second.signal(signal);
        second.child.wait().unwrap();
        second = site.node(1);
        let line = format!("key revoke {name} --key keys/operator.key --timeout 3");
        eventually(|| {
            site.run(&line).unwrap_err().contains(&format!("shut {name} out: node-2. It may read"))
        });
    }

    // A copy of its directory may lack a vote, even if the note of that was put back with it.
    second.ends_well_on(Signal::TERM);
    copy(site, "data/node-1", "copy");
    copy(site, "copy", "data/node-1");
    let _second = site.node(1);
    site.fails("key revoke late --key keys/operator.key --timeout 3", "no version says so yet");
}

//! Nodes that start on other directories than they last ran on.

use std::fs;

use super::{Site, eventually, note};

fn status(site: &Site) -> String {
    String::from_utf8(site.command("status").output().unwrap().stdout).unwrap()
}

pub(crate) fn nodes_that_start_before_their_volumes_wait_and_overrule_nothing(site: &Site) {
    let nodes = site.nodes();
    note(&site.client("operator").unwrap(), 1);
    drop(nodes);
    fs::rename(site.path("data"), site.path("volumes")).unwrap();
    let mut nodes = [0, 1, 2].map(|number| Some(site.node(number)));
    eventually(|| status(site).contains("its data is missing on"));
    for (number, node) in nodes.iter_mut().enumerate() {
        *node = None;
        let mount_point = site.path(&format!("data/node-{number}"));
        fs::remove_dir_all(&mount_point).unwrap();
        fs::rename(site.path(&format!("volumes/node-{number}")), mount_point).unwrap();
        *node = Some(site.node(number));
    }
    assert_eq!(note(&site.client("operator").unwrap(), 2), [1, 2]);
}

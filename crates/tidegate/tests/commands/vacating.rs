//! An `apply` that retires a node, and gets no further than its drain.

use std::{
    io::{BufRead, BufReader, Read},
    os::{fd::OwnedFd, unix::net::UnixStream},
};

use serde_json::Value;
use tidegate::prelude::*;

use super::{
    Site, append_node,
    applying::{read, retiring},
    eventually, note, ports,
    proposing::write,
};

fn is_seated(site: &Site) -> Option<bool> {
    let status: Value =
        serde_json::from_slice(&site.command("status --json").output().unwrap().stdout).ok()?;
    Some(status["shards"][0]["members"].as_array()?.contains(&"node-0".into()))
}

pub(crate) fn the_drain_of_an_apply_that_falls_silent_ends_and_is_made_again_before_its_vote(site: &Site) {
    // With one shard the first move ends the drain, and that shard halts if both nodes are retired in their seats.
    let file = read(site, "cluster.toml").replace("[[actors]]\ntype = \"planner\"\ncount = 2\n", "");
    write(site, "cluster.toml", file.replace("count = 3", "count = 1"));
    let (port, _ports) = ports::reserve(6);
    (0..2).for_each(|new| append_node(site, new + 3, port + 3 * new as u16, ""));
    let mut nodes = [0, 1, 2, 3, 4].map(|number| site.node(number));
    nodes.iter_mut().for_each(|node| node.says("is ready"));
    write(site, "new.toml", retiring(1)(retiring(0)(read(site, "cluster.toml"))));
    let (output, input) = UnixStream::pair().unwrap();
    output.set_read_timeout(Some(secs(60))).unwrap();
    let stdout = OwnedFd::from(input.try_clone().unwrap());
    let mut applying = site.command("apply new.toml").stdout(stdout).spawn().unwrap();
    let mut output = BufReader::new(output);
    assert!((&mut output).lines().any(|line| line.unwrap().contains("first moved off")));
    // With its output full, the command stands still at its next line, which says that a shard has moved.
    while rustix::net::send(&input, &[b' '; 4096], rustix::net::SendFlags::DONTWAIT).is_ok() {}
    drop(input);

    // On a crowded machine the command may have been quicker than that.
    let is_retired = || site.run("layout").is_ok_and(|file| file.contains("retired = true"));
    eventually(|| super::applying::status(site).contains("at version 2."));
    eventually(|| is_seated(site) == Some(true) || is_retired());

    output.read_to_end(&mut Vec::new()).unwrap();
    assert!(applying.wait().unwrap().success() && is_retired());
    assert_ne!(is_seated(site), Some(true));
    assert_eq!(note(&site.client("operator").unwrap(), 1), [1]);
}

//! Nodes that are drained or retired, and names that lead astray.

use std::fs;

use rustix::process::Signal;

use super::{
    Running, Site, append_node,
    applying::{await_version, stop_with_change},
    eventually, note, ports,
};

const MORE_ACTORS: &str = "\n[[actors]]\ntype = \"planner\"\ncount = 1\nnode = \"node-3\"\n";

fn edit(site: &Site, change: impl FnOnce(String) -> String) {
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    fs::write(site.path("cluster.toml"), change(file)).unwrap();
}

pub(crate) fn four_nodes(site: &Site) -> [Running; 4] {
    let mut nodes = [0, 1, 2, 3].map(|number| site.node(number));
    nodes.iter_mut().for_each(|node| node.says("is ready"));
    nodes
}

pub(crate) fn up_leaves_a_retired_node_out(site: &Site) {
    site.append_fourth_node();
    edit(site, |file| file + "retired = true\n");
    site.up().ends_well_on(Signal::INT);
}

pub(crate) fn actors_that_are_appended_on_a_retired_node_start_without_it(site: &Site) {
    site.append_fourth_node();
    let nodes = four_nodes(site);
    site.run("drain node-3").unwrap();
    let hoists = "\n[[endpoint]]\nname = \"hoist\"\neach = \"crane\"\n";
    let cranes =
        "\n[[actors]]\ntype = \"crane\"\ncount = 1\nequipment = true\nnode = \"node-3\"\nsets = [\"new\"]\n";
    edit(site, |file| file + "retired = true\n" + MORE_ACTORS);
    stop_with_change(site, nodes);
    let _nodes = [0, 1, 2].map(|number| site.node(number));
    eventually(|| site.run("status").is_ok());

    edit(site, |file| file + cranes + hoists);
    assert!(site.run("check --shards").unwrap().contains("(Equipment) on node-3"));
    site.fails("apply --full-stop", "would not start stopped");
    site.run("apply").unwrap();
    eventually(|| site.run("status").is_ok());
    eventually(|| site.run("send new stop --broadcast --priority safety --within 20s").is_ok());
}

pub(crate) fn actors_that_are_appended_on_three_retired_nodes_start_though_a_node_restarts(site: &Site) {
    let (port, _ports) = ports::reserve(9);
    (0..3).for_each(|new| append_node(site, new + 3, port + 3 * new as u16, "retired = true\n"));
    let nodes = site.nodes();
    edit(site, |file| file + MORE_ACTORS);
    stop_with_change(site, nodes);
    assert!(site.run("check --shards").unwrap().contains("on node-3, node-4, node-5"));
    let alone = site.node(0);
    eventually(|| fs::read_to_string(site.path("data/node-0/layout.txt")).unwrap().contains("on node-3"));
    drop(alone);
    let _nodes = site.nodes();
    eventually(|| site.run("status").is_ok());
}

pub(crate) fn actors_that_are_appended_on_a_drained_node_leave_it(site: &Site) {
    site.append_fourth_node();
    let nodes = four_nodes(site);
    site.run("drain node-3").unwrap();
    edit(site, |file| file + MORE_ACTORS);
    stop_with_change(site, nodes);
    fs::remove_dir_all(site.path("data/node-3")).unwrap();
    let _nodes = four_nodes(site);
    eventually(|| {
        let Ok(status) = site.run("status --json") else { return false };
        serde_json::from_str::<serde_json::Value>(&status).unwrap()["nodes"][3]["holds"] == 0
    });
}

pub(crate) fn the_first_shard_of_a_zone_leaves_a_node_that_was_drained_before_it(site: &Site) {
    let (port, _ports) = ports::reserve(12);
    (0..4).for_each(|new| append_node(site, new + 3, port + 3 * new as u16, "zone = 'far'\n"));
    let _nodes = Vec::from_iter((0..7).map(|number| site.node(number)));
    await_version(site, 1);
    site.run("drain node-3").unwrap();
    edit(site, |file| file + MORE_ACTORS);
    site.run("apply").unwrap();
    let holds = || {
        let status = serde_json::from_str::<serde_json::Value>(&site.run("status --json").ok()?).ok()?;
        status["nodes"][3]["holds"].as_u64()
    };
    eventually(|| holds() == Some(0));
    site.run("undrain node-3").unwrap();
    eventually(|| holds() == Some(1));
}

pub(crate) fn a_shard_that_a_full_stop_appends_starts_although_one_node_has_lost_its_register(site: &Site) {
    site.append_fourth_node();
    let nodes = four_nodes(site);
    edit(site, |file| file + MORE_ACTORS);
    stop_with_change(site, nodes);
    fs::remove_file(site.path("data/node-0/planning/shard-4294967295.checkpoint")).unwrap();
    let _nodes = four_nodes(site);
    eventually(|| site.run("inspect planner/2").is_ok() && site.run("status").is_ok());
}

pub(crate) fn no_node_that_holds_a_shard_changes_its_zone(site: &Site) {
    site.append_fourth_node();
    let nodes = four_nodes(site);
    site.run("move crane/0 --to node-3").unwrap();
    edit(site, |file| file + "zone = \"south\"\n");
    site.fails("apply --full-stop", "split a zone");
    drop(nodes);
    let _nodes = four_nodes(site);
    assert!(!site.run("layout").unwrap().contains("south"));
}

pub(crate) fn a_name_that_leads_to_another_nodes_address_is_no_mistake_in_the_file(site: &Site) {
    let entry = |name| format!("\n[[node]]\nname = \"{name}\"\naddress = \"localhost:{}\"\n", site.port);
    edit(site, |file| file + &entry("node-3") + "retired = true\n");
    let _nodes = site.nodes();
    site.run("send crane/0 stop --priority safety --within 20s").unwrap();
    edit(site, |file| file + &entry("node-4"));
    site.fails("check", "would both use port");
}

pub(crate) fn a_backup_from_before_two_nodes_were_retired_goes_on_without_both(site: &Site) {
    let mut nodes = site.nodes();
    note(&site.client("operator").unwrap(), 1);
    // The one copy that is left must have it.
    nodes[0].ends_well_on(Signal::TERM);
    note(&site.client("operator").unwrap(), 2);
    nodes[0] = site.node(0);
    await_version(site, 1);
    drop(nodes);

    // The directories stand for the backup, and the file is of a later day.
    let (port, _ports) = ports::reserve(6);
    for old in 0..2 {
        append_node(site, old + 3, port + 3 * old as u16, "");
        let name = format!("name = \"node-{old}\"\n");
        edit(site, |file| file.replace(&name, &format!("{name}retired = true\n")));
    }
    let _nodes = [2, 3, 4].map(|number| site.node(number));
    eventually(|| site.run("apply --accept-loss --key keys/cluster.key").is_ok());
    let status = || String::from_utf8(site.command("status").output().unwrap().stdout).unwrap();
    eventually(|| status().contains("take `retired` off"));
    eventually(|| site.run("go-on-without node-0").unwrap_err().contains("nothing was changed"));
    assert!(site.run("go-on-without node-0 --accept-loss").unwrap().contains("a stop may be forgotten"));
    assert_eq!(note(&site.client("operator").unwrap(), 3), [1, 2, 3]);
}

//! Nodes that are drained or retired, and names that lead astray.

use std::fs;

use rustix::process::Signal;

use super::{Running, Site, eventually};

const MORE_ACTORS: &str = "\n[[actors]]\ntype = \"planner\"\ncount = 1\nnode = \"node-3\"\n";

fn edit(site: &Site, change: impl FnOnce(String) -> String) {
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    fs::write(site.path("cluster.toml"), change(file)).unwrap();
}

fn four_nodes(site: &Site) -> [Running; 4] {
    let mut nodes = [0, 1, 2, 3].map(|number| site.node(number));
    nodes.iter_mut().for_each(|node| node.says("is ready"));
    nodes
}

pub(crate) fn up_leaves_a_retired_node_out(site: &Site) {
    site.append_fourth_node();
    edit(site, |file| file + "retired = true\n");
    site.up().ends_well_on(Signal::INT);
}

pub(crate) fn actors_are_not_appended_on_a_retired_node_and_leave_a_drained_one(site: &Site) {
    site.append_fourth_node();
    let nodes = four_nodes(site);
    site.run("drain node-3").unwrap();
    drop(nodes);
    edit(site, |file| file + "retired = true\n" + MORE_ACTORS);
    site.fails("check", "node-3, which is retired");

    // As the refusal advises.
    edit(site, |file| file.replace("retired = true\n", ""));
    fs::remove_dir_all(site.path("data/node-3")).unwrap();
    let _nodes = four_nodes(site);
    eventually(|| {
        let Ok(status) = site.run("status --json") else { return false };
        serde_json::from_str::<serde_json::Value>(&status).unwrap()["nodes"][3]["holds"] == 0
    });
}

pub(crate) fn a_drain_sees_the_shards_of_a_node_whose_zone_was_changed(site: &Site) {
    site.append_fourth_node();
    let nodes = four_nodes(site);
    site.run("move crane/0 --to node-3").unwrap();
    drop(nodes);
    edit(site, |file| file + "zone = \"south\"\n");
    let _nodes = four_nodes(site);
    site.fails("drain node-3", "no running node can take node-3's place");
}

pub(crate) fn a_name_that_leads_to_another_nodes_address_is_no_mistake_in_the_file(site: &Site) {
    let entry = |name| format!("\n[[node]]\nname = \"{name}\"\naddress = \"localhost:{}\"\n", site.port);
    edit(site, |file| file + &entry("node-3") + "retired = true\n");
    let _nodes = site.nodes();
    site.run("send crane/0 stop --priority safety --within 20s").unwrap();
    edit(site, |file| file + &entry("node-4"));
    site.fails("check", "would both use port");
}

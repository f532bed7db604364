//! Nodes that are drained or retired, and names that lead astray.

use std::fs;

use rustix::process::Signal;

use super::{Running, Site, append_node, eventually, note, ports};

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

pub(crate) fn new_actors_keep_off_a_retired_node(site: &Site) {
    site.append_fourth_node();
    let _nodes = four_nodes(site);
    edit(site, |file| file + "retired = true\n" + MORE_ACTORS);
    site.fails("apply", "could only live on retired nodes");
    edit(site, |file| file.replace("count = 1\nnode = \"node-3\"", "count = 4"));
    site.run("apply").unwrap();
    let cluster = site.client("operator").unwrap().layout().cluster().clone();
    assert!(cluster.shards.iter().flat_map(|it| it.members).all(|node| node.0 < 3));
    site.run("send planner/5 note 1 --within 20s").unwrap();
}

pub(crate) fn actors_that_are_appended_on_a_drained_node_leave_it(site: &Site) {
    site.append_fourth_node();
    let nodes = four_nodes(site);
    site.run("drain node-3").unwrap();
    drop(nodes);
    edit(site, |file| file + MORE_ACTORS);
    fs::remove_dir_all(site.path("data/node-3")).unwrap();
    let _nodes = four_nodes(site);
    site.run("apply").unwrap();
    eventually(|| {
        let Ok(status) = site.run("status --json") else { return false };
        serde_json::from_str::<serde_json::Value>(&status).unwrap()["nodes"][3]["holds"] == 0
    });
}

pub(crate) fn a_node_that_holds_a_shard_cannot_change_its_zone(site: &Site) {
    site.append_fourth_node();
    let _nodes = four_nodes(site);
    site.run("move crane/0 --to node-3").unwrap();
    edit(site, |file| file + "zone = \"south\"\n");
    site.fails("apply", "split a zone");
}

pub(crate) fn a_zone_is_added_with_its_actors_and_then_retired_with_them(site: &Site) {
    zone_comes_and_goes(site, false);
}

pub(crate) fn a_zone_that_is_lost_can_be_given_up(site: &Site) {
    zone_comes_and_goes(site, true);
}

fn zone_comes_and_goes(site: &Site, is_lost: bool) {
    let (nodes, (port, _ports)) = (site.nodes(), ports::reserve(9));
    let client = site.client("operator").unwrap();
    note(&client, 1);
    (0..3).for_each(|new| append_node(site, new + 3, port + 3 * new as u16, "zone = 'south' #"));
    edit(site, |file| file + "[[actors]]\ntype = 'planner'\ncount = 2\nzone = 'south'\n");
    let mut applying = site.spawn("apply");
    applying.says("The new shards need node-3, node-4, node-5");
    let south = [3, 4, 5].map(|number| site.node(number));
    applying.says("is in force");
    site.run("send planner/3 note 1 --within 20s").unwrap();

    edit(site, |file| file.replace("'south' #", "'south'\nretired = true"));
    site.fails("apply", "no running node can take");
    edit(site, |file| file + "retired = ['planner/2', 'planner/3']\n");
    south.iter().filter(|_| is_lost).for_each(|node| node.signal(Signal::KILL));
    let said = site.run(if is_lost { "apply --gone" } else { "apply" }).unwrap();
    assert!(said.contains("lose their state for good: planner/2, planner/3"));
    drop(south);
    eventually(|| site.run("status").is_ok());
    assert!(site.run("send planner/3 note 1").is_err());
    edit(site, |file| file + "[[actors]]\ntype = 'planner'\ncount = 1\n");
    assert!(site.run("apply").unwrap().contains("add actor planner/4\n"));
    assert_eq!(note(&client, 2), [1, 2]);

    site.run("backup backup").unwrap();
    note(&client, 3);
    drop(nodes);
    site.run("restore backup").unwrap();
    let _nodes = site.nodes();
    assert_eq!(note(&site.client("operator").unwrap(), 4), [1, 2, 4]);
    site.run("send planner/4 note 1 --within 20s").unwrap();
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
    eventually(|| site.run("status").is_ok());
    drop(nodes);

    // The directories stand for the backup, and the file is of a later day.
    let (port, _ports) = ports::reserve(6);
    for old in 0..2 {
        append_node(site, old + 3, port + 3 * old as u16, "");
        let name = format!("name = \"node-{old}\"\n");
        edit(site, |file| file.replace(&name, &format!("{name}retired = true\n")));
    }
    let _left = site.node(2);
    site.fails("apply", "apply --gone");
    site.run("apply --gone").unwrap();
    let _new = [3, 4].map(|number| site.node(number));
    let status = || String::from_utf8(site.command("status").output().unwrap().stdout).unwrap();
    eventually(|| status().contains("take `retired` off"));
    eventually(|| site.run("go-on-without node-0").unwrap_err().contains("nothing was changed"));
    assert!(site.run("go-on-without node-0 --accept-loss").unwrap().contains("a stop may be forgotten"));
    assert_eq!(note(&site.client("operator").unwrap(), 3), [1, 2, 3]);
}

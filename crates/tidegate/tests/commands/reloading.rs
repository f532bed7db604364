//! No edit of the files passes for valid, or for being in force, when it is not.

use std::fs;

use rustix::process::Signal;

use crate::{Site, eventually, terminal};

pub(crate) fn check_refuses_files_that_the_data_here_contradicts(site: &Site) {
    fs::write(site.path("rules.toml"), format!("{}shared = true\n", terminal::RULES)).unwrap();
    let _nodes = site.nodes();
    site.run("check").unwrap();
    let cluster = fs::read_to_string(site.path("cluster.toml")).unwrap();
    let more = format!("{cluster}\n[[actors]]\ntype = 'crane'\ncount = 5\nequipment = true\n");
    for (edited, why) in
        [(more, "would forget"), (cluster.replace("node-1", "other"), "contradicts the data")]
    {
        fs::write(site.path("cluster.toml"), &edited).unwrap();
        site.fails("check", why);
        fs::write(
            site.path("cluster.toml"),
            format!("data = 'elsewhere'\n{}", edited.replace("data =", "#")),
        )
        .unwrap();
        site.run("check --layouts elsewhere").unwrap();
        site.fails("check --data data/node-0", why);
    }
    site.fails("check --data nowhere", "cannot read nowhere");
}

pub(crate) fn a_reload_that_cannot_take_an_edit_is_a_trouble_until_it_is_undone(site: &Site) {
    let nodes = site.nodes();
    let cluster = fs::read_to_string(site.path("cluster.toml")).unwrap();
    let more = format!("{cluster}\n[[actors]]\ntype = 'crane'\ncount = 5\nequipment = true\n");
    let edits = [
        ("rules.toml", terminal::RULES.replace("150ms", "50ms"), "the rules have been edited"),
        ("rules.toml", "no rules at all".into(), "its last reload failed"),
        ("cluster.toml", more, "needs a restart"),
    ];
    fs::write(site.path("first.toml"), &cluster).unwrap();
    for (name, edited, why) in edits {
        let before = fs::read_to_string(site.path(name)).unwrap();
        fs::write(site.path(name), edited).unwrap();
        nodes[0].signal(Signal::HUP);
        eventually(|| {
            let said = site.command("status --cluster first.toml").output().unwrap();
            !said.status.success() && String::from_utf8_lossy(&said.stdout).contains(why)
        });
        fs::write(site.path(name), before + "\n# A comment changes nothing.\n").unwrap();
        nodes[0].signal(Signal::HUP);
        eventually(|| site.run("status").is_ok());
    }
}

pub(crate) fn status_names_the_rules_for_which_a_node_is_refused(site: &Site) {
    let [first, _second, _third] = site.nodes();
    drop(first);
    fs::write(site.path("rules.toml"), terminal::RULES.replace("150ms", "50ms")).unwrap();
    let first = site.node(0);
    eventually(|| {
        let said = String::from_utf8(site.command("status").output().unwrap().stdout).unwrap();
        said.contains("different synchronizers") && !said.contains("check the network")
    });
    drop(first);
    fs::write(site.path("rules.toml"), terminal::RULES).unwrap();
    let _first = site.node(0);
    eventually(|| site.run("status").is_ok());
}

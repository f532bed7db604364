//! No edit of the files passes for valid, or for being in force, when it is not.

use std::fs;

use rustix::process::Signal;

use crate::{
    Site,
    applying::{await_version, status},
    eventually, terminal,
};

pub(crate) fn check_refuses_files_that_the_data_here_contradicts(site: &Site) {
    fs::write(site.path("rules.toml"), format!("{}shared = true\n", terminal::RULES)).unwrap();
    let _nodes = site.nodes();
    await_version(site, 1);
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
        ("rules.toml", terminal::RULES.replace("150ms", "50ms"), "its rules file has synchronizer twistlock"),
        ("rules.toml", "no rules at all".into(), "its files cannot be read"),
        ("cluster.toml", more, "only `apply` would add actor crane/3"),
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
    // With too few nodes to agree on either file, each runs its own.
    let mut second = site.node(1);
    eventually(|| status(site).contains("runs its own files"));
    fs::write(site.path("rules.toml"), terminal::RULES.replace("150ms", "50ms")).unwrap();
    let first = site.node(0);
    eventually(|| {
        let said = status(site);
        said.contains("different synchronizers")
            && !said.contains("check the network")
            && second.child.try_wait().unwrap().is_none()
    });
    drop(first);
    fs::write(site.path("rules.toml"), terminal::RULES).unwrap();
    let _others = [0, 2].map(|number| site.node(number));
    eventually(|| site.run("status").is_ok());
}

//! No edit of the files passes for valid, or for being in force, when it is not.

use std::fs;

use rustix::process::Signal;

use crate::{Site, eventually, terminal};

pub(crate) fn check_refuses_files_that_the_data_here_contradicts(site: &Site) {
    fs::write(site.path("rules.toml"), format!("{}shared = true\n", terminal::RULES)).unwrap();
    let _nodes = site.nodes();
    site.run("check").unwrap();
    let cluster = fs::read_to_string(site.path("cluster.toml")).unwrap();
    site.run("layout").unwrap();
    let fewer = cluster.replace("count = 3", "count = 2");
    for (edited, why) in
        [(fewer, "leaves out crane/2"), (cluster.replace("node-1", "other"), "node-1 is missing")]
    {
        fs::write(site.path("cluster.toml"), &edited).unwrap();
        site.fails("check", why);
        fs::write(
            site.path("cluster.toml"),
            format!("data = 'elsewhere'\n{}", edited.replace("data =", "#")),
        )
        .unwrap();
        site.run("check").unwrap();
        site.fails("check --data data/node-0", why);
    }
    site.fails("check --data nowhere", "cannot read nowhere");
}

pub(crate) fn a_reload_that_cannot_take_an_edit_is_a_trouble_until_it_is_undone(site: &Site) {
    let nodes = site.nodes();
    let cluster = fs::read_to_string(site.path("cluster.toml")).unwrap();
    let more = format!("{cluster}\n[[actors]]\ntype = 'crane'\ncount = 5\nequipment = true\n");
    let edits = [
        ("rules.toml", terminal::RULES.replace("150ms", "50ms"), "would change synchronizer twistlock"),
        ("rules.toml", "no rules at all".into(), "cannot be read"),
        ("cluster.toml", more, "would add actor crane/3"),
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

pub(crate) fn a_node_with_other_settings_serves_once_all_have_restarted(site: &Site) {
    let [first, second, third] = site.nodes();
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    fs::write(site.path("cluster.toml"), file + "[settings]\ntick = '5ms'\n").unwrap();
    assert!(site.run("apply").unwrap().contains("stop all nodes"));
    drop(first);
    let _first = site.node(0);
    eventually(|| {
        let said = String::from_utf8(site.command("status").output().unwrap().stdout).unwrap();
        ["different synchronizers, actors or settings", "once all nodes have been stopped"]
            .iter()
            .all(|it| said.contains(it))
            && !said.contains("check the network")
    });
    drop((second, third));
    let _others = [site.node(1), site.node(2)];
    eventually(|| site.run("status").is_ok());
}

pub(crate) fn up_applies_files_that_were_edited_while_it_was_down(site: &Site) {
    let mut up = site.up();
    site.run("layout").unwrap();
    up.ends_well_on(Signal::INT);
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    fs::write(site.path("cluster.toml"), file.replace("count = 3", "count = 5")).unwrap();
    site.append_fourth_node();
    let mut up = site.spawn("up --log error");
    up.says("All 4 nodes are ready");
    site.run("send crane/4 stop --priority safety --within 20s").unwrap();
}

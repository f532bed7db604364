//! `release`, and the files of a node whose program has changed.

use rustix::process::Signal;

use super::{
    Running, Site, append_node,
    applying::{apply, await_version, await_version_despite_files, read},
    eventually, ports,
    proposing::{NO_RULES, write},
};

pub(crate) fn release_fails_while_a_shard_that_may_be_in_doubt_is_silent(site: &Site) {
    let (port, _ports) = ports::reserve(9);
    (0..3).for_each(|new| append_node(site, new + 3, port + 3 * new as u16, "zone = 'far'\n"));
    let far_crane = "\n[[actors]]\ntype = 'crane'\ncount = 1\nequipment = true\nzone = 'far'\n";
    write(site, "cluster.toml", read(site, "cluster.toml") + far_crane);
    let rule = |(name, owners)| {
        format!(
            "[[synchronizer]]\nname = '{name}'\nscope = ['crane']\ninterlock = [{{ message = 'lift', after = 'lift', \
             until = 'locked', key = 'container', shared = true, kept_by = '{owners}' }}]\n"
        )
    };
    write(site, "rules.toml", [("all", "crane"), ("near", "crane/0")].map(rule).concat());
    let start = || {
        let mut nodes = Vec::from_iter((0..6).map(|number| site.node(number)));
        nodes.iter_mut().for_each(|node| node.says("is ready"));
        nodes
    };
    let nodes = start();
    site.run("apply").unwrap();
    drop(nodes);
    (0..6).for_each(|number| write(site, &format!("data/node-{number}/created.txt"), "restored"));
    let nodes = start();
    eventually(|| site.run("release other").unwrap_err().contains("all/interlock, machines, near/interlock"));

    nodes[3..].iter().for_each(Running::pause);
    for name in ["machines", "all/interlock"] {
        site.fails(&format!("release {name} --timeout 1"), "does not answer");
    }
    eventually(|| site.run("release near/interlock").is_ok());
    nodes[3..].iter().for_each(|node| node.signal(Signal::CONT));
    // The nodes may find the first order in their sockets.
    eventually(|| {
        site.run("release machines").is_err_and(|why| why.contains("no machine waits for this order"))
    });
}

pub(crate) fn a_replaced_rules_file_need_not_fit_the_next_release(_: &Site) {
    let mut site = Site::of("resuming");
    write(
        &site,
        "rules.toml",
        "[[synchronizer]]\nname = 'old'\nscope = ['gate']\ndeadline = [{ message = 'resume', within = '1s' }]\n",
    );
    let nodes = site.nodes();
    await_version(&site, 1);
    drop(nodes);
    // Not even files that fit start a program which the agreed rules do not fit.
    site.program = "releasing";
    write(&site, "none.toml", NO_RULES);
    write(&site, "new.toml", read(&site, "cluster.toml").replace("rules.toml", "none.toml"));
    site.fails("node node-0 -c new.toml", "Run the program that ran before");
    site.program = "resuming";
    let nodes = site.nodes();
    site.run("layout --rules").unwrap();
    apply(&site, |file| file.replace("rules.toml", "none.toml")).unwrap();
    drop(nodes);
    site.program = "releasing";
    site.fails("check", "no message called");
    let _up = site.up();
    await_version_despite_files(&site, 3);
}

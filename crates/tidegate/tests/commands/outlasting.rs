//! What the commands write, and what keys allow, when files and pipes change under them.

use std::{
    fs::{self, File},
    io::{self, Write},
    process::{Command, Stdio},
};

use rustix::process::Signal;

use super::{Running, Site, eventually};

fn stops_in(site: &Site, file: &str) -> usize {
    let text = fs::read_to_string(site.path(file)).unwrap_or_default();
    text.lines().filter(|line| line.contains(r#""stop""#) && line.contains(r#""delivered""#)).count()
}

fn stop(site: &Site) {
    site.run("send crane/0 stop --priority safety --within 20s").unwrap();
}

pub(crate) fn a_rotated_history_goes_on_in_the_new_file(site: &Site) {
    let (_up, _follower) = (site.up(), site.spawn("history --follow --append events --cursor cursor"));
    stop(site);
    eventually(|| stops_in(site, "events") == 1 && site.path("cursor").exists());
    fs::rename(site.path("events"), site.path("events.1")).unwrap();
    stop(site);
    eventually(|| stops_in(site, "events") == 1);
    assert_eq!(stops_in(site, "events.1"), 1);
}

pub(crate) fn an_archive_that_an_editor_or_a_power_cut_has_left_keeps_every_event(site: &Site) {
    let (_up, export) = (site.up(), || site.run("history --append events --cursor cursor").unwrap());
    stop(site);
    export();
    let whole = fs::read_to_string(site.path("events")).unwrap();
    let saved_on_windows = format!("\u{feff}{}", whole.trim_end().replace('\n', "\r\n"));
    let torn = [format!("{whole}{}", "\0".repeat(5000)), format!("{whole}{{\"id\":\"1.\0\0\0")];
    for text in [whole.trim_end().into(), saved_on_windows].into_iter().chain(torn) {
        fs::write(site.path("events"), text).unwrap();
        export();
        let text = fs::read_to_string(site.path("events")).unwrap().replace(['\r', '\u{feff}'], "");
        assert!(text.starts_with(&whole) && !text.contains('\0'), "{text:?}");
    }
}

pub(crate) fn a_follower_outlasts_an_outage_that_it_cannot_tell_of(site: &Site) {
    let mut child = site.command("history --follow --append events");
    let mut child = child.stdout(Stdio::piped()).stderr(io::pipe().unwrap().1).spawn().unwrap();
    let _follower = Running { output: io::BufReader::new(child.stdout.take().unwrap()), child };
    // Until it warns of the shards that do not answer.
    std::thread::sleep(tidegate::secs(7));
    let _up = site.up();
    stop(site);
    eventually(|| stops_in(site, "events") == 1);
}

pub(crate) fn a_command_fails_if_its_output_is_lost(site: &Site) {
    let full = File::options().write(true).open("/dev/full").unwrap();
    let check = |out: Stdio| site.command("check").stdout(out).stderr(Stdio::null()).status().unwrap().code();
    assert_eq!(check(full.into()), Some(1));
    assert_eq!(check(io::pipe().unwrap().1.into()), Some(0));
}

pub(crate) fn a_node_that_has_failed_exits_though_nobody_reads_its_log(site: &Site) {
    let (_reader, mut log) = io::pipe().unwrap();
    log.write_all(&vec![b'\n'; rustix::pipe::fcntl_getpipe_size(&log).unwrap()]).unwrap();
    let mut child = site.command("node node-0").stdout(Stdio::piped()).stderr(log).spawn().unwrap();
    let mut node = Running { output: io::BufReader::new(child.stdout.take().unwrap()), child };
    let _others = [site.node(1), site.node(2)];
    node.says("is ready");
    fs::rename(site.path("data/node-0"), site.path("gone")).unwrap();
    eventually(|| node.child.try_wait().unwrap().is_some());
}

pub(crate) fn an_older_key_file_undoes_no_revocation(site: &Site) {
    let (nodes, path) = (site.nodes(), site.path("keys/cluster.key"));
    site.run("key issue lost --target crane").unwrap();
    site.run("key issue marker --target crane").unwrap();
    let older = fs::read(&path).unwrap();
    let revoke = |name: &str| {
        site.run(&format!("key revoke {name}")).unwrap();
        nodes.iter().for_each(|node| node.signal(Signal::HUP));
        eventually(|| site.client(name).is_err());
    };
    revoke("lost");
    fs::write(&path, &older).unwrap();
    revoke("marker");
    assert!(site.client("lost").is_err());

    drop(nodes);
    fs::write(&path, &older).unwrap();
    let _nodes = site.nodes();
    assert!(site.client("lost").is_err() && site.client("operator").is_ok());
}

pub(crate) fn an_older_key_file_undoes_no_rotation(site: &Site) {
    let path = site.path("keys/cluster.key");
    let first = fs::read(&path).unwrap();
    site.run("key rotate add").unwrap();
    site.run("key rotate switch").unwrap();
    site.run("key issue fresh --target crane").unwrap();
    let (nodes, midway) = (site.nodes(), fs::read(&path).unwrap());
    site.run("key rotate retire").unwrap();
    nodes.iter().for_each(|node| node.signal(Signal::HUP));
    let kept = |number| fs::read_to_string(site.path(&format!("data/node-{number}/rotations.json")));
    eventually(|| {
        site.client("operator").is_err() && (0..3).all(|n| kept(n).is_ok_and(|it| it.contains("true")))
    });

    drop(nodes);
    fs::write(&path, &midway).unwrap();
    let nodes = site.nodes();
    assert!(site.client("operator").is_err() && site.client("fresh").is_ok());
    drop(nodes);
    fs::write(&path, &first).unwrap();
    site.fails("node node-0", "was rotated out");
    fs::remove_dir_all(site.path("data/node-0")).unwrap();
    let mut emptied = site.node(0);
    eventually(|| emptied.child.try_wait().unwrap().is_some());
    site.fails("node node-0", "was rotated out");
}

pub(crate) fn a_cluster_file_that_is_slow_to_read_holds_up_no_signal(site: &Site) {
    let mut nodes = site.nodes();
    // Opening a pipe waits for a writer, as a look-up waits for a name server.
    fs::remove_file(site.path("cluster.toml")).unwrap();
    assert!(Command::new("mkfifo").arg(site.path("cluster.toml")).status().unwrap().success());
    nodes[0].signal(Signal::HUP);
    std::thread::sleep(tidegate::millis(200));
    nodes[0].signal(Signal::TERM);
    eventually(|| nodes[0].child.try_wait().unwrap().is_some());
}

pub(crate) fn a_binary_that_cannot_read_the_rules_issues_no_default_safety_key(site: &Site) {
    let rules =
        "[[synchronizer]]\nname = 'b'\nscope = ['crane']\ntrips = [{ message = 'stop', resume = 'clear' }]";
    fs::write(site.path("rules.toml"), rules).unwrap();
    site.fails("key issue button --priority safety --target crane", "which messages are stops");
    site.run("key issue button --priority safety --target crane --kind stop").unwrap();
}

pub(crate) fn a_key_keeps_to_its_endpoint_when_endpoints_are_numbered_anew(site: &Site) {
    site.run("key issue gateway --endpoint hoist/0").unwrap();
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    let earlier = "[[endpoint]]\nname = 'boom'\neach = 'crane'\n\n[[endpoint]]";
    fs::write(site.path("cluster.toml"), file.replacen("[[endpoint]]", earlier, 1)).unwrap();
    let (_up, gateway) = (site.up(), site.client("gateway").unwrap());
    let may = |name| gateway.attach(gateway.directory().endpoint(name).unwrap()).blocking_attached().is_ok();
    assert_eq!(["hoist/0", "boom/0"].map(may), [true, false]);
}

pub(crate) fn a_key_may_name_a_type_that_the_cluster_file_does_not_list(site: &Site) {
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    let unlisted = file.replace("[[actors]]\ntype = \"planner\"\ncount = 2\n", "");
    assert_ne!(file, unlisted);
    fs::write(site.path("cluster.toml"), unlisted).unwrap();
    site.run("key issue desk --target planner").unwrap();
    site.fails("key issue other --target plannet", "plannet");
}

//! Nodes and failure domains that are lost.

use std::os::unix::{fs::symlink, process::CommandExt};

use rustix::process::kill_process_group;

use super::*;

fn status(site: &Site) -> String {
    String::from_utf8(site.command("status").output().unwrap().stdout).unwrap()
}

fn four_nodes(site: &Site, edit: impl FnOnce(String) -> String) -> [Running; 4] {
    site.append_fourth_node();
    let path = site.path("cluster.toml");
    fs::write(&path, edit(fs::read_to_string(&path).unwrap())).unwrap();
    let nodes = [0, 1, 2, 3].map(|number| site.node(number));
    eventually(|| site.run("status").is_ok());
    nodes
}

/// Runs a page's shell commands, which must all succeed, and gives what they printed.
pub(crate) fn run_page(site: &Site, page: &str) -> String {
    let script: String = page.split("```sh\n").skip(1).map(|it| it.split("```").next().unwrap()).collect();
    let (port, _ports) = ports::reserve(15);
    ["bin", "empty"].into_iter().for_each(|name| fs::create_dir(site.path(name)).unwrap());
    symlink(env::current_exe().unwrap(), site.path("bin/tidegate")).unwrap();
    let log = fs::File::create(site.path("log")).unwrap();
    let mut shell = Command::new("timeout")
        .args(["180", "bash", "-exc", &script])
        .env(AS_BINARY, site.program)
        .env("PORT", port.to_string())
        .env("PATH", format!("{}:{}", site.path("bin").display(), env::var("PATH").unwrap()))
        .current_dir(site.path("empty"))
        .stdin(Stdio::null())
        .stdout(log.try_clone().unwrap())
        .stderr(log)
        .process_group(0)
        .spawn()
        .unwrap();
    let ended = shell.wait().unwrap();
    _ = kill_process_group(Pid::from_child(&shell), Signal::KILL);
    let log = fs::read_to_string(site.path("log")).unwrap();
    assert!(ended.success(), "{log}");
    log
}

pub(crate) fn the_page_on_failures_runs_as_written(site: &Site) {
    let log = run_page(site, include_str!("../../../../docs/failures.md"));
    assert!(log.matches(r#""outcome":"delivered""#).count() == 2, "{log}");
    assert!(log.contains("would have one replica: crane/0"), "{log}");
}

#[track_caller]
fn follow_advice(site: &Site, command: &str) {
    eventually(|| status(site).contains(&format!("`{command}`")));
    site.run(command).unwrap();
}

pub(crate) fn the_command_that_status_prints_ends_a_halt_with_one_spare(site: &Site) {
    let mut nodes = four_nodes(site, |file| file);
    // So that the survivor has the note.
    site.run("move crane/0 --to node-2").unwrap();
    note(&site.client("operator").unwrap(), 1);
    nodes[..2].iter().for_each(|node| node.signal(Signal::KILL));
    follow_advice(site, "go-on-without node-0 node-1 --accept-loss");
    assert_eq!(note(&site.client("operator").unwrap(), 2), [1, 2]);
    (0..2).for_each(|number| nodes[number] = site.node(number));
    (0..2).for_each(|number| eventually(|| site.run(&format!("undrain node-{number}")).is_ok()));
    assert_eq!(note(&site.client("operator").unwrap(), 3), [1, 2, 3]);
}

pub(crate) fn the_command_that_status_prints_ends_the_halt_of_a_pair(site: &Site) {
    let nodes = four_nodes(site, |file| file + "[settings]\nreplace_after = \"1h\"\n");
    nodes[0].signal(Signal::KILL);
    eventually(|| status(site).contains("while node-3 copies it to stand in for node-0"));
    note(&site.client("operator").unwrap(), 1);
    nodes[1].signal(Signal::KILL);
    follow_advice(site, "go-on-without node-0 node-1 --accept-loss");
    assert_eq!(note(&site.client("operator").unwrap(), 2), [1, 2]);
}

pub(crate) fn failure_domains_are_kept_by_a_move_and_shown_by_check_and_status(site: &Site) {
    site.fails("check --lose-domain rack-1", "give each [[node]] a `domain`");
    let in_rack = |file: String, number: usize| {
        let name = format!("name = \"node-{number}\"\n");
        file.replace(&name, &format!("{name}domain = \"rack-{}\"\n", [0, 1, 2, 1][number]))
    };
    let _nodes = four_nodes(site, |file| (0..4).fold(file, in_rack));
    site.fails("check --lose-domain rack-7", "rack-0, rack-1, rack-2");
    site.fails("check --lose node-7", "no node named");
    assert!(site.run("check --lose-domain rack-1").unwrap().contains("node-1, node-3 would halt 0 of 5"));
    assert!(site.run("check --lose-domain rack-1 --lose node-0").unwrap().contains("would halt 5 of 5"));
    assert!(site.run("check --lose node-0,node-1,node-2").unwrap().contains("no replica: crane/0"));

    let moved = site.run("move crane/0 --to node-3").unwrap();
    assert!(moved.contains("is on node-0, node-3, node-2, led by node-3"), "{moved}");
    assert!(!status(site).contains("two members"));
    site.run("drain node-2").unwrap();
    eventually(|| status(site).contains("two members are in rack-1"));
    // No better seat will come by itself, so a drain holds up no work that waits for `status`.
    eventually(|| site.run("status").is_ok());
}

pub(crate) fn status_fails_after_a_racks_return_until_its_shards_have_moved_back(site: &Site) {
    let in_rack = |file: String, number: usize| {
        let name = format!("name = \"node-{number}\"\n");
        file.replace(&name, &format!("{name}domain = \"rack-{}\"\n", [0, 1, 2, 1][number]))
    };
    let mut nodes = four_nodes(site, |file| (0..4).fold(file, in_rack));
    nodes[2].signal(Signal::KILL);
    nodes[2].child.wait().unwrap();
    eventually(|| status(site).contains("two members are in rack-1"));
    nodes[2] = site.node(2);
    eventually(|| {
        site.run("status").inspect(|healthy| assert!(!healthy.contains("two members"), "{healthy}")).is_ok()
    });
}

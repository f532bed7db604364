//! `actors`, `tap`, and what `status` and `history` say of the fleet, against real nodes.

use std::io::BufRead;

use rustix::process::Signal;
use serde_json::{Value, json};
use tidegate::{ClientKey, ClusterFile, Error, ReadError, observe::Watcher};

use super::{Running, Site, eventually};

/// What it prints, whether or not it succeeds.
fn output(site: &Site, line: &str) -> String {
    String::from_utf8(site.command(line).output().unwrap().stdout).unwrap()
}

fn prints(site: &Site, line: &str, texts: &[&str]) -> bool {
    let output = output(site, line);
    texts.iter().all(|text| output.contains(text))
}

fn gateway(site: &Site) -> Running {
    site.run("key issue gateway --endpoint hoist/1").unwrap();
    let mut gateway = site.spawn("watch --as hoist/1 --key keys/gateway.key");
    gateway.says("attached");
    gateway
}

fn tell(site: &Site, what: &str) {
    eventually(|| site.run(&format!("send {what} --priority safety --within 20s")).is_ok());
}

pub(crate) fn actors_and_status_name_what_is_stopped_and_what_is_in_doubt(_: &Site) {
    let site = &Site::of("looking-back");
    let (nodes, _gateway) = (site.nodes(), gateway(site));
    site.run("key issue dashboard --read").unwrap();
    let stopped = || {
        let mut printed = Err(String::new());
        eventually(|| {
            printed = site.run("actors --stopped --json --key keys/dashboard.key");
            printed.is_ok()
        });
        let fleet: Value = serde_json::from_str(&printed.unwrap()).unwrap();
        let brief = |it: &Value| json!([it["actor"], it["stops"][0]["key"], it["gateways"][0]["endpoint"]]);
        fleet["actors"].as_array().unwrap().iter().map(brief).collect::<Vec<_>>()
    };
    let crane = |number| json!([format!("crane/{number}"), "operator", format!("hoist/{number}")]);
    assert!(stopped().is_empty());
    assert!(!output(site, "status").contains("STOPPED"));

    tell(site, "quay stop --broadcast");
    assert_eq!(stopped(), [0, 1, 2].map(crane));
    eventually(|| prints(site, "status", &["Zone main is STOPPED: 3 of 3", "stopped in these sets: quay."]));

    tell(site, "crane/0 resume");
    assert_eq!(stopped(), [1, 2].map(crane));
    eventually(|| prints(site, "status", &["Zone main is partly STOPPED: 2 of 3 machines.\nThe layout"]));
    let listed = [
        "running",
        "hoist/1 heard",
        "hoist/2 absent",
        "stop from key operator",
        "2 of 3 actors are stopped.",
    ];
    eventually(|| prints(site, "actors", &listed));

    nodes[1..].iter().for_each(Running::pause);
    let doubts = ["crane/2", "(may be out of date)", "are known to be stopped", "OUT OF DATE: 0 1 2"];
    eventually(|| prints(site, "actors --stopped", &doubts));
    assert!(site.run("actors").is_err());
}

pub(crate) fn a_tap_shows_commands_beside_their_gateway_until_its_key_is_revoked(_: &Site) {
    let site = &Site::of("looking-back");
    let (_nodes, mut gateway) = (site.nodes(), gateway(site));
    site.run("key issue dashboard --read").unwrap();
    let mut tap = site.spawn("tap crane/1 --json --key keys/dashboard.key");
    tap.says(r#""event":"tapped""#);
    // A change of leader can hide a command, and the tap then says so.
    let command = std::iter::repeat_with(|| {
        tell(site, "crane/1 stop");
        gateway.says(r#""kind":"stop""#);
        serde_json::from_str::<Value>(&(&mut tap.output).lines().next().unwrap().unwrap()).unwrap()
    })
    .find(|event| event["event"] != "gap")
    .unwrap();
    let fields = ["event", "actor", "endpoint", "kind", "priority"].map(|field| &command[field]);
    assert_eq!(fields, ["command", "crane/1", "hoist/1", "stop", "safety"]);

    eventually(|| site.run("key revoke dashboard").is_ok());
    eventually(|| tap.child.try_wait().unwrap().is_some_and(|status| !status.success()));
    assert!(gateway.child.try_wait().unwrap().is_none(), "the gateway was detached");
}

pub(crate) fn actors_and_tap_refuse_bad_names_and_keys_that_may_not_read(_: &Site) {
    let site = &Site::of("looking-back");
    site.fails("actors", "no node answered");
    let _nodes = site.nodes();
    site.fails("tap hoist/9", "no endpoint named \"hoist/9\"");
    site.fails("tap quay", "no endpoint named \"quay\"");
    site.run("key issue gateway --endpoint hoist/1 --any-target").unwrap();
    site.fails("tap hoist/1 --key keys/gateway.key", "--read");
    site.fails("actors --key keys/gateway.key", "--read");

    // The nodes decide that too.
    let mut tap = site.client("gateway").unwrap().tap("hoist/1").unwrap();
    assert_eq!(tap.blocking_next().unwrap_err(), ReadError::Forbidden);
    let layout = ClusterFile::load(site.path("cluster.toml")).unwrap().layout;
    let watcher = Watcher::start(&layout, ClientKey::load(&site.path("keys/gateway.key")).unwrap()).unwrap();
    eventually(|| matches!(watcher.fleet(), Err(Error::Read(ReadError::Forbidden))));
}

pub(crate) fn an_actors_history_tells_of_its_shards_outage(_: &Site) {
    let site = &Site::of("looking-back");
    let nodes = site.nodes();
    tell(site, "crane/1 stop");
    nodes.iter().for_each(|node| node.signal(Signal::KILL));
    drop(nodes);
    let _nodes = site.nodes();
    eventually(|| {
        let history = output(site, "history --actor crane/1");
        let after_stop = history.split_once("stop from key operator").map_or("", |(_, after)| after);
        after_stop.contains("OUTAGE: the shard serves again after a restart")
    });
}

//! Stop buttons as processes: how soon a new one stops, and what operators see of several.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    process::{Command, Stdio},
    thread,
    time::Instant,
};

use rustix::process::Signal;
use serde_json::{Value, json};
use tidegate::{Json, prelude::*};

use super::{
    Running, Site, append_node, eventually, ports,
    seeing::{LivePage, json_of},
};

/// Starts `send`, and gives it its key through a pipe. So the time that is returned leaves out the program's start.
fn send_from_now(site: &Site, line: &str, input: &str) -> (Running, Instant) {
    let path = site.path("keys/piped.key");
    _ = Command::new("mkfifo").arg("-m600").arg(&path).stderr(Stdio::null()).status().unwrap();
    let mut command = site.command(&format!("send {line} --key keys/piped.key"));
    let mut child =
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
    let (mut pipe, began) = (fs::File::create(path).unwrap(), Instant::now());
    pipe.write_all(&fs::read(site.path("keys/operator.key")).unwrap()).unwrap();
    (Running { output: BufReader::new(child.stdout.take().unwrap()), child }, began)
}

pub(crate) fn a_new_button_does_not_wait_for_a_zone_that_its_stop_does_not_touch(site: &Site) {
    let (port, _ports) = ports::reserve(9);
    (0..3).for_each(|n| append_node(site, 3 + n, port + 3 * n as u16, "zone = 'rail'"));
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    let file = file.replace("equipment = true", "equipment = true\nzone = 'main'");
    let file = file.replace("count = 2", "count = 2\nzone = 'main'");
    let rail = "[[actors]]\ntype = 'crane'\ncount = 3\nequipment = true\nzone = 'rail'
                [[set]]\nname = 'yard'\nmembers = ['crane/0']\nmay_join = ['crane']";
    fs::write(site.path("cluster.toml"), file + rail).unwrap();
    let mut nodes = Vec::from_iter((0..6).map(|number| site.node(number)));
    nodes.iter_mut().for_each(|node| node.says("is ready"));
    nodes.truncate(3);

    // Waiting for that zone took half a second every time, so one quick run shows that it did not.
    let line = r#"{"broadcast": "yard", "kind": "stop"}"#;
    for (arguments, input) in [("yard stop --broadcast ", ""), ("", line)] {
        eventually(|| {
            let (mut send, began) =
                send_from_now(site, &format!("{arguments}--priority safety --within 2s"), input);
            send.says("delivered");
            began.elapsed() < millis(500) && send.child.wait().unwrap().success()
        });
    }
    // Python and C open their clients with the same call.
    eventually(|| {
        let (began, client) = (Instant::now(), site.client("operator").unwrap());
        let (yard, stop) = (client.directory().set("yard").unwrap(), Json { kind: "stop", text: "null" });
        let reports = client.broadcast_json(yard, stop, Terms::safety(secs(2))).unwrap().blocking_outcomes();
        reports.iter().all(|report| report.is_delivered()) && began.elapsed() < millis(500)
    });
}

pub(crate) fn one_command_brakes_every_machine_even_in_a_zone_that_is_down(_: &Site) {
    let (site, (port, _ports)) = (Site::of("looking-back"), ports::reserve(9));
    (0..3).for_each(|n| append_node(&site, 3 + n, port + 3 * n as u16, "zone = 'rail'"));
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    let file = file.replace("equipment = true", "equipment = true\nzone = 'main'");
    let rail = "[[actors]]\ntype = 'crane'\ncount = 2\nequipment = true\nzone = 'rail'
                [[set]]\nname = 'terminal'\nmembers = ['crane']\n";
    // An endpoint is made for each actor above it.
    let hoists = "[[endpoint]]\nname = \"hoist\"\neach = \"crane\"\n";
    fs::write(site.path("cluster.toml"), file.replace(hoists, "") + rail + hoists).unwrap();
    let mut nodes = Vec::from_iter((0..6).map(|number| site.node(number)));
    nodes.iter_mut().for_each(|node| node.says("is ready"));
    let watch = |number| site.spawn(&format!("watch --as hoist/{number} --key keys/operator.key"));
    let mut gateways = Vec::from_iter((0..5).map(watch));
    gateways.iter_mut().for_each(|gateway| gateway.says("go_safe"));
    // A gateway confirms nothing to a fallback node before a quorum has answered it again, which it asks each second.
    let line = "send terminal stop --broadcast --braked --priority safety --within 500ms";
    thread::sleep(secs(2));
    nodes.truncate(3);

    // The dead zone's stops stay unconfirmed, so the command fails. Its gateways may have yet to call their fallback nodes.
    eventually(|| {
        let output = site.command(line).output().unwrap();
        assert!(!output.status.success());
        String::from_utf8(output.stdout).unwrap().contains(r#""not_braked":[]"#)
    });
    gateways.iter_mut().for_each(|gateway| gateway.says("trip"));
}

pub(crate) fn a_stop_that_waited_for_its_nodes_runs_and_is_reported_late(site: &Site) {
    let nodes = site.nodes();
    let line = r#"{"to": "crane/0", "kind": "stop"}"#;
    for (arguments, input) in [("crane/0 stop ", ""), ("", line), ("", &format!("\n{line}"))] {
        eventually(|| {
            nodes.iter().for_each(Running::pause);
            let (mut send, _) =
                send_from_now(site, &format!("{arguments}--priority safety --within 1s"), input);
            thread::sleep(secs(2));
            nodes.iter().for_each(|node| node.signal(Signal::CONT));
            let lines = Vec::from_iter((&mut send.output).lines().map(Result::unwrap));
            !send.child.wait().unwrap().success()
                && matches!(&lines[..], [first, second] if first.contains("delivered") && second.contains("late_ms"))
        });
    }
}

pub(crate) fn stops_inspect_status_and_the_page_agree_on_who_is_left(_: &Site) {
    let site = Site::of("looking-back");
    let rules = "[[synchronizer]]\nname = 'quay'\nscope = ['crane']\ntrips = [{ message = 'stop', resume = 'resume' }]
                 interlock = [{ message = 'lift', after = 'stop', until = 'resume', paired_by = '@sender' }]";
    fs::write(site.path("rules.toml"), rules).unwrap();
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    let yard = "[[set]]\nname = 'yard'\nmembers = ['crane/0', 'crane/1']\nmay_join = ['crane']";
    fs::write(site.path("cluster.toml"), file + yard).unwrap();
    let mut nodes = site.nodes();
    let mut gateway = site.spawn("watch --as hoist/0 --key keys/operator.key");
    gateway.says("go_safe");
    let live = LivePage::start(&site);

    let press = |key: &str, kind: &str| {
        let line = format!("send yard {kind} --broadcast --priority safety --within 5s --key keys/{key}.key");
        eventually(|| site.run(&line).is_ok());
    };
    let expect = |keys: &[&str]| {
        let holders = json!(Vec::from_iter(keys.iter().map(|key| format!("key {key}"))));
        let senders = |all: &Value| {
            let mut senders =
                Vec::from_iter(all.as_array().into_iter().flatten().map(|it| it["from"].clone()));
            senders.dedup();
            json!(senders)
        };
        eventually(|| {
            let page = live.state();
            let braked = if keys.is_empty() { json!([]) } else { json!(["crane/0"]) };
            senders(&json_of(&site, "stops --json")["stops"]) == holders
                && senders(&json_of(&site, "inspect crane/0 --json")["stops"]) == holders
                && senders(&page["equipment"]["stopped"]) == holders
                && json_of(&site, "status --json")["gateways"][0]["braked"] == braked
        });
    };
    // With no holder, the set and its members are still one line.
    eventually(|| {
        let all = json_of(&site, "stops --json");
        matches!(all["stops"].as_array().map(Vec::as_slice), Some([it]) if it["set"] == "yard" && it["actors"][1] == "crane/1")
    });
    // The set starts stopped, and its members may get their default stops after the first resume.
    eventually(|| {
        press("operator", "resume");
        site.run("stops").is_ok_and(|text| text == "No stop stands.\n")
    });
    for key in ["east", "west"] {
        site.run(&format!("key issue {key} --target yard --priority safety --kind stop --kind resume"))
            .unwrap();
        press(key, "stop");
    }
    expect(&["east", "west"]);
    press("east", "resume");
    expect(&["west"]);
    let stop = &json_of(&site, "stops --json")["stops"][0];
    assert_eq!(
        [&stop["set"], &stop["holder"], &stop["actors"]],
        [&json!("yard"), &json!({ "@sender": "key west" }), &json!(["crane/0", "crane/1"])]
    );
    assert!(
        site.run("stops").unwrap().contains("yard  stop  key west  @sender = key west     crane/0 crane/1")
    );
    assert_eq!(site.client("operator").unwrap().blocking_stops().unwrap().stops[0].from, "key west");
    site.fails("stops --key keys/west.key", "may not read");
    press("west", "resume");
    expect(&[]);

    nodes[1..].iter_mut().for_each(|node| node.child.kill().unwrap());
    site.fails("stops", "no leader answered");
}

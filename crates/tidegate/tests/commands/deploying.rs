//! Host names, seeds, builds, and what a service manager is told.

use std::{
    fs,
    io::{BufReader, ErrorKind::Interrupted},
    os::unix::net::UnixDatagram,
    process::Stdio,
};

use rustix::process::Signal;
use serde_json::Value;
use tidegate::{Client, Terms, secs};

use super::{Running, Site, eventually, note, note_on};

pub(crate) fn a_service_manager_hears_of_readiness_only_once_the_node_can_serve(site: &Site) {
    let socket = UnixDatagram::bind(site.path("notify")).unwrap();
    socket.set_read_timeout(Some(secs(60))).unwrap();
    let hear = || {
        let mut bytes = [0; 4096];
        // With a timeout, the call ends early if this process is paused.
        let mut calls = std::iter::repeat_with(|| socket.recv(&mut bytes));
        let length = calls.find(|it| !matches!(it, Err(why) if why.kind() == Interrupted)).unwrap().unwrap();
        String::from_utf8_lossy(&bytes[..length]).into_owned()
    };
    let mut command = site.command("node node-0 --log error");
    let mut child = command.env("NOTIFY_SOCKET", site.path("notify")).stdout(Stdio::piped()).spawn().unwrap();
    let mut first = Running { output: BufReader::new(child.stdout.take().unwrap()), child };
    // A slow node has not got as far as its shards by the first of these.
    eventually(|| {
        let waiting = hear();
        assert!(waiting.starts_with("STATUS=") && !waiting.contains("READY"), "{waiting}");
        waiting.starts_with("STATUS=shard")
    });
    let _others = [1, 2].map(|number| site.node(number));
    while !hear().contains("READY=1") {}
    assert_eq!(note(&site.client("operator").unwrap(), 1), [1]);

    let mut status = Value::Null;
    eventually(|| {
        site.run("status --json").map(|json| status = serde_json::from_str(&json).unwrap()).is_ok()
    });
    let build = status["nodes"][2]["build"].as_str().unwrap();
    assert!(build.starts_with(&format!("7.1 on {}", env!("CARGO_PKG_VERSION"))), "{build}");
    first.ends_well_on(Signal::TERM);
    assert!(hear().contains("STOPPING=1"));
}

pub(crate) fn nodes_go_by_host_names_and_clients_by_a_few_addresses(site: &Site) {
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    // Enough actors for a layout of several parts.
    let file = file.replace("127.0.0.1", "localhost") + "\n[[actors]]\ntype = \"planner\"\ncount = 3000\n";
    fs::write(site.path("cluster.toml"), &file).unwrap();
    // While so many start, a host with no core to spare refuses lower priorities.
    let note = |client: &Client, note| note_on(Terms::control(secs(20)), client, note);
    site.run("key issue tool --target crane --priority control").unwrap();
    let mut nodes = site.nodes();
    assert_eq!(note(&site.client("tool").unwrap(), 1), [1]);

    nodes[2].ends_well_on(Signal::TERM);
    fs::remove_file(site.path("cluster.toml")).unwrap();
    let seeds = format!("tidegate://127.0.0.1:{},localhost:{}", site.port + 6, site.port + 3);
    let client = Client::open(&seeds, site.path("keys/tool.key")).unwrap();
    assert_eq!(note(&client, 2), [1, 2]);
    assert!(client.directory().actor("planner/3001").is_ok());
    assert!(site.run(&format!("inspect crane/0 -c {seeds}")).unwrap().contains("[1,2]"));

    site.fails("status -c tidegate://localhost", "write tidegate://HOST:PORT");
    site.fails(&format!("check -c {seeds}"), "needs the cluster file");
    let other = Site::new();
    let refused = Client::open(&seeds, other.path("keys/operator.key")).err().unwrap().to_string();
    assert!(refused.contains("the key is not from"), "{refused}");
}

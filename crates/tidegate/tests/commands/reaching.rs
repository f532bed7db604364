//! Clients that must find their nodes.

use std::{fs, io::Write, process::Command, time::Instant};

use rustix::process::Signal;

use super::{Running, Site, eventually, ports};

pub(crate) fn append_node(site: &Site, number: usize, port: u16, more: &str) {
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    let entry = format!("[[node]]\nname = \"node-{number}\"\naddress = \"127.0.0.1:{port}\"\n{more}");
    fs::write(site.path("cluster.toml"), format!("{file}\n{entry}\n")).unwrap();
}

/// Nodes 0 to 2 are replaced while a gateway that reads this file is paused. It must then get a stop.
fn gateway_misses_the_replacement(site: &Site, file: &str, mut nodes: Vec<Running>) {
    site.run("key issue gateway --endpoint hoist/0").unwrap();
    let line = format!("watch --cluster {file} --as hoist/0 --key keys/gateway.key --count 1");
    let mut gateway = site.spawn(&line);
    gateway.says("go_safe");
    gateway.pause();
    let (port, _ports) = ports::reserve(9);
    for old in 0..3 {
        let new = nodes.len();
        append_node(site, new, port + 3 * old as u16, "");
        site.run("apply").unwrap();
        nodes.push(site.node(new));
        nodes[new].says("is ready");
        site.run(&format!("replace node-{old} --with node-{new}")).unwrap();
        nodes[old].ends_well_on(Signal::TERM);
    }
    gateway.signal(Signal::CONT);
    eventually(|| {
        _ = site.run("send crane/0 stop --priority safety --within 1s");
        gateway.child.try_wait().unwrap().is_some()
    });
    gateway.says("\"command\"");
}

pub(crate) fn a_gateway_that_missed_the_replacement_of_all_nodes_reads_its_file_again(site: &Site) {
    gateway_misses_the_replacement(site, "cluster.toml", site.nodes().into());
}

pub(crate) fn a_gateway_that_missed_the_replacement_of_its_zone_asks_another(site: &Site) {
    append_node(site, 3, site.port + 9, "zone = \"south\"");
    fs::copy(site.path("cluster.toml"), site.path("old.toml")).unwrap();
    let mut nodes = Vec::from([0, 1, 2, 3].map(|number| site.node(number)));
    nodes.iter_mut().for_each(|node| node.says("is ready"));
    gateway_misses_the_replacement(site, "old.toml", nodes);
}

pub(crate) fn a_stop_from_the_command_line_does_not_wait_for_a_dead_node(site: &Site) {
    let mut nodes = site.nodes();
    nodes[2].ends_well_on(Signal::TERM);
    // Its key comes through a pipe, so the time to load and end the program is left out.
    assert!(Command::new("mkfifo").arg("-m600").arg(site.path("keys/piped.key")).status().unwrap().success());
    let key = fs::read(site.path("keys/operator.key")).unwrap();
    // Waiting for it takes half a second every time, so one quick run shows that it did not.
    eventually(|| {
        let mut send =
            site.spawn("send quay stop --broadcast --priority safety --within 20s --key keys/piped.key");
        let mut pipe = fs::File::create(site.path("keys/piped.key")).unwrap();
        let began = Instant::now();
        pipe.write_all(&key).unwrap();
        drop(pipe);
        send.says("delivered");
        let took = began.elapsed();
        assert!(send.child.wait().unwrap().success());
        took < tidegate::millis(500)
    });
}

/// A key that comes through a pipe holds the command up as seeds do that cannot be reached.
pub(crate) fn a_stop_is_dated_before_its_layout_and_key_are_loaded(site: &Site) {
    let _nodes = site.nodes();
    assert!(Command::new("mkfifo").arg("-m600").arg(site.path("keys/piped.key")).status().unwrap().success());
    // A slow machine may fail to deliver it at all.
    eventually(|| {
        let mut send = site.spawn("send crane/0 stop --priority safety --within 1s --key keys/piped.key");
        let mut pipe = fs::File::create(site.path("keys/piped.key")).unwrap();
        std::thread::sleep(tidegate::secs(2));
        pipe.write_all(&fs::read(site.path("keys/operator.key")).unwrap()).unwrap();
        drop(pipe);
        assert!(!send.child.wait().unwrap().success());
        std::io::read_to_string(&mut send.output).unwrap().contains("late_ms")
    });
}

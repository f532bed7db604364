//! A node in a process whose allocator is `Heap`. It measures the whole process, so it has one of its own.

#[path = "api/ports.rs"]
mod ports;

use std::{fs, hint::black_box, thread, time::Duration};

use serde::{Deserialize, Serialize};
use tidegate::{ClusterFile, Deployment, NodeId, NodeKeys, prelude::*};

#[global_allocator]
static HEAP: tidegate::Heap = tidegate::Heap;

#[derive(Default, Serialize, Deserialize)]
struct Idler;

impl Actor for Idler {
    const NAME: &'static str = "idler";
    type Latch = ();
}

fn resident_mib() -> usize {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("RssAnon:")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap() >> 10
}

#[test]
fn freed_pages_are_given_back_at_once_when_a_node_passes_its_bound() {
    tidegate::commands::prepare_process();
    drop(black_box(Vec::from_iter((0..150).map(|_| vec![1_u8; 4 << 20]))));
    assert!(resident_mib() > 500);

    let ((first, _ports), data) = (ports::reserve(9), tempfile::tempdir().unwrap());
    let node = |n: u16| format!("[[node]]\nname = 'n{n}'\naddress = '127.0.0.1:{}'\n", first + 3 * n);
    let text = (0..3).map(node).collect::<String>() + "[[actors]]\ntype = 'idler'\ncount = 1\n";
    let layout = ClusterFile::parse("cluster.toml", &text).unwrap().layout;
    let deployment = Deployment::new(layout, &App::new().actor(ActorDef::<Idler>::default()), "").unwrap();
    let _node = deployment.start_node(NodeId(0), NodeKeys::generate(), data.path()).unwrap();
    // After a minute they would be given back anyway.
    assert!((0..300).any(|_| {
        thread::sleep(Duration::from_millis(100));
        resident_mib() < 300
    }));
}

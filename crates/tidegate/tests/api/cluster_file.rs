//! The cluster file, right and wrong.

use std::{ops::Range, path::Path};

use tidegate::{ClusterFile, Deployment, Error, NodeId, NodeKeys, Span, layout::RecordError};

use crate::terminal::{ENTRIES, app};

/// Four lines for each node.
pub(crate) fn nodes(numbers: Range<u16>, zone: &str) -> String {
    let entry =
        |n| format!("[[node]]\nname = 'n{n}'\naddress = '127.0.0.1:{}'\nzone = '{zone}'\n", 20_000 + 3 * n);
    numbers.map(entry).collect()
}

fn parse(text: &str) -> ClusterFile {
    ClusterFile::parse("site/cluster.toml", text).unwrap()
}

#[test]
fn settings_and_paths_are_read() {
    let head =
        "rules = 'r.toml'\ndata = '/var/t'\nmtu = 9000\n[settings]\ntick = '2ms'\nshard_memory_mib = 64\n";
    let file = parse(&format!("{head}{}", nodes(0..3, "a")));
    let settings = &file.layout.cluster().settings;
    assert_eq!(
        (settings.tick, settings.shard_memory, file.layout.network().mtu),
        (Span::millis(2), 64 << 20, 9000)
    );
    let paths = [file.rules.unwrap(), file.keys, file.data];
    assert_eq!(paths, ["site/r.toml", "site/keys/cluster.key", "/var/t"].map(Path::new));
}

#[test]
fn a_byte_order_mark_and_crlf_change_nothing() {
    let text = nodes(0..3, "a") + ENTRIES;
    let windows = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    assert_eq!(parse(&windows).layout.cluster(), parse(&text).layout.cluster());
}

#[test]
fn sets_and_endpoints_select_by_actor_type_and_zone() {
    let entries = "
        [[set]]\nname = 'west'\nmembers = ['crane', 'planner/0', 'crane/0']\nzone = 'b'
        [[endpoint]]\nname = 'siren'\nfrom = ['west', 'crane/0']
        [[actors]]\ntype = 'crane'\ncount = 1\nzone = 'a'
        [[actors]]\ntype = 'crane'\ncount = 2\nzone = 'b'
        [[actors]]\ntype = 'planner'\ncount = 2\nnode = 'n5'";
    let layout = parse(&(nodes(0..3, "a") + &nodes(3..6, "b") + entries)).layout;
    let directory = layout.directory();
    let west = directory.members(directory.set("west").unwrap());
    assert_eq!(west, ["crane/1", "crane/2", "planner/0"].map(|name| directory.actor(name).unwrap()));
    assert_eq!(layout.cluster().endpoints[0].shards.len(), 4);
}

#[test]
fn each_mistake_gets_its_line_and_a_fix() {
    // The nodes take lines 1 to 12.
    let cases = [
        ("[[actors]]\ntype = 'crane'\ncuont = 3", 15, "use one of those keys"),
        ("[[actors]]\ntype =\u{a0}'crane'\ncount = 3", 14, "retype the spaces"),
        ("[[actors]]\ntype = 'crane'\ncount\u{a0}= 3", 15, "retype the spaces"),
        ("[[actors]]\ntype = 'crane'\ncount =\u{202f}3", 15, "retype the spaces"),
        ("[[actors]]\ntype = 'crane'", 13, "add that key"),
        ("[[actors]]\ntype = 'crane'\ncount = '3'", 15, "go without"),
        ("[[actors]]\ntype = 'crane'\ncount = 4000000000", 15, "fewer"),
        ("[[actors]]\ntype = 'a/b'\ncount = 1", 14, "`-`"),
        ("[[actors]]\ntype = 'crane'\ncount = 3\nzone = 'b'", 16, "one of: a"),
        ("[[actors]]\ntype = 'crane'\ncount = 3\nnode = 'n9'", 16, "before these actors"),
        ("[[actors]]\ntype = 'crane'\ncount = 3\nzone = 'a'\nnode = 'n0'", 17, "keep one"),
        ("[[actors]]\ntype = 'crane'\ncount = 3\nsets = ['crane']", 16, "rename the set"),
        (
            "[[actors]]\ntype = 'a'\ncount = 1\nsets = ['b/0']\n[[actors]]\ntype = 'b'\ncount = 1",
            16,
            "rename the set",
        ),
        (
            "[[set]]\nname = 'crane/7'\nmembers = ['crane']\n[[actors]]\ntype = 'crane'\ncount = 3",
            14,
            "rename the set",
        ),
        ("[[node]]\nname = 'n1'\naddress = '127.0.0.1:9'", 14, "rename"),
        ("[[node]]\nname = '../x'\naddress = '127.0.0.1:9'", 14, "letters"),
        ("[[node]]\nname = 'x'\naddress = '127.0.0.1:20008'", 15, "3 apart"),
        ("[[node]]\nname = 'x'\naddress = '127.0.0.1:65534'", 15, "65533"),
        ("[[node]]\nname = 'x'\naddress = '0.0.0.0:9'", 15, "other nodes use"),
        ("[[node]]\nname = 'x'\naddress = '[::1]:9'", 15, "one kind"),
        ("[[node]]\nname = 'x'\naddress = 'edge'", 15, "an IP address and a port"),
        ("[[node]]\nname = 'x'\naddress = '10.0.7:9'", 15, "an IP address and a port"),
        ("[[set]]\nname = 's'\nmembers = ['crane/0']", 15, "TYPE/NUMBER"),
        ("[[set]]\nname = 's'\nmembers = 'crane'", 15, "square brackets"),
        ("[[endpoint]]\nname = 'e'", 14, "either"),
        ("[[endpoint]]\nname = 'e'\neach = 'crane'", 15, "those actors first"),
        ("[settings]\ntick = 5", 14, "a unit"),
        ("[settings]\ntick = '5'", 14, "a unit"),
        ("[settings]\ntick = '5s'", 14, "to 100ms"),
        ("[settings]\nreport_bound = '5ms'", 14, "use 20ms"),
        ("[settings]\nsettle_within = '100ms'", 14, "use 1.05s"),
        ("[settings]\nshard_memory_mib = 0", 14, "use 16"),
        ("mtu = 9000", 13, "above the first"),
    ];
    for (entry, line, fix) in cases {
        let error = ClusterFile::parse("c.toml", &(nodes(0..3, "a") + entry)).expect_err(entry);
        assert!(error.line() == Some(line) && error.fix().contains(fix), "{entry}\n{error}\n{}", error.fix());
    }
    for (text, fix) in [("", "three nodes"), ("version = 2", "reads version 1"), ("mtu = 1", "576")] {
        assert!(ClusterFile::parse("c.toml", text).unwrap_err().fix().contains(fix), "{text}");
    }
}

#[test]
fn a_node_refuses_data_that_the_file_contradicts() {
    let data = tempfile::tempdir().unwrap();
    let ((text, _ports), keys) = (crate::client::nodes_on_free_ports(), NodeKeys::generate());
    let start = |text: &str| {
        let deployment = Deployment::new(parse(text).layout, &app(), "").unwrap();
        deployment.start_node(NodeId(0), keys.clone(), data.path()).map(drop)
    };
    let first = text + ENTRIES;
    start(&first).unwrap();
    let appended = first.clone() + &nodes(3..4, "main") + "[[actors]]\ntype = 'planner'\ncount = 5\n";
    start(&appended).unwrap();
    for changed in [
        first,
        appended.replace("count = 2", "count = 3"),
        appended.replace("count = 3", "count = 2"),
        appended.replace("'n1'", "'m1'"),
    ] {
        let refusal = start(&changed).unwrap_err();
        assert!(matches!(refusal, Error::Record(RecordError::Contradicted { .. })), "{refusal}");
    }
    start(&appended).unwrap();
}

#[test]
fn a_zone_can_be_renamed_or_joined_with_another_but_not_split() {
    let data = tempfile::tempdir().unwrap();
    let ((text, _ports), keys) = (crate::client::nodes_on_free_ports(), NodeKeys::generate());
    let start = |third: &str, fourth: &str| {
        let text = text.clone() + ENTRIES + &nodes(3..4, third) + &nodes(4..5, fourth);
        let deployment = Deployment::new(parse(&text).layout, &app(), "").unwrap();
        deployment.start_node(NodeId(0), keys.clone(), data.path()).map(drop)
    };
    let is_split = |result| matches!(result, Err(Error::Record(RecordError::ZoneSplit { .. })));
    start("north", "north").unwrap();
    assert!(is_split(start("north", "south")));
    start("south", "south").unwrap();
    start("main", "main").unwrap();
    assert!(is_split(start("north", "north")));
    start("main", "main").unwrap();
}

#[test]
fn a_node_starts_again_under_the_keys_that_it_was_last_given() {
    let (data, (text, _ports)) = (tempfile::tempdir().unwrap(), crate::client::nodes_on_free_ports());
    let deployment = Deployment::new(parse(&(text + ENTRIES)).layout, &app(), "").unwrap();
    let start = |keys: &NodeKeys| deployment.start_node(NodeId(0), keys.clone(), data.path());
    let (old, new) = (NodeKeys::generate(), NodeKeys::generate());
    start(&old).unwrap().set_keys(new.clone()).unwrap();
    start(&new).map(drop).unwrap();
    assert!(start(&old).is_err());
}

#[test]
fn shards_that_are_appended_start_although_one_node_has_lost_its_register() {
    let (data, keys) = (tempfile::tempdir().unwrap(), NodeKeys::generate());
    let (text, _ports) = crate::client::nodes_on_free_ports();
    let run_until_led = |entries: &str| {
        let layout = parse(&(text.clone() + entries)).layout;
        let (shards, deployment) =
            (layout.cluster().shards.len(), Deployment::new(layout, &app(), "").unwrap());
        let start =
            |n| deployment.start_node(NodeId(n), keys.clone(), data.path().join(format!("n{n}"))).unwrap();
        let (nodes, began) = ([0, 1, 2].map(start), std::time::Instant::now());
        let led = || nodes[1].status().unwrap().node.shards.iter().filter(|it| it.leader.is_some()).count();
        while led() < shards {
            assert!(began.elapsed().as_secs() < 60, "{} of {shards} shards have a leader", led());
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
        shards
    };
    let before = run_until_led(ENTRIES);
    std::fs::remove_file(data.path().join("n0/planning/shard-4294967295.checkpoint")).unwrap();
    // Files count only for nodes that have no agreed layout, as those of 0.5.0 have none.
    let copies = std::fs::read_dir(data.path().join("layouts")).unwrap().next().unwrap().unwrap().path();
    for n in 0..3 {
        _ = std::fs::remove_file(copies.join(format!("n{n}.version")));
        _ = std::fs::remove_file(data.path().join(format!("n{n}/layout.version")));
    }
    assert!(run_until_led(&format!("{ENTRIES}\n[[actors]]\ntype = 'planner'\ncount = 5\n")) > before);
}

#[test]
fn a_node_that_was_away_while_shards_were_appended_and_their_node_retired_starts() {
    let (data, keys) = (tempfile::tempdir().unwrap(), NodeKeys::generate());
    let (text, _ports) = crate::client::nodes_on_free_ports();
    let start = |text: &str| {
        let deployment = Deployment::new(parse(text).layout, &app(), "").unwrap();
        deployment.start_node(NodeId(0), keys.clone(), data.path()).map(drop).unwrap()
    };
    let first = text + ENTRIES;
    start(&first);
    let appended = "retired = true\n[[actors]]\ntype = 'planner'\ncount = 1\nnode = 'n3'\n";
    start(&(first + &nodes(3..4, "main") + appended));
}

#[test]
fn a_layout_made_in_code_gets_further_nodes_by_a_vote_and_by_no_restart() {
    let (data, keys) = (tempfile::tempdir().unwrap(), NodeKeys::generate());
    let (text, _ports) = crate::client::nodes_on_free_ports();
    let [first, second, third] =
        [3, 4, 5].map(|end| parse(&(text.clone() + ENTRIES + &nodes(3..end, "main"))).layout);
    let start = |deployment: &Deployment| {
        [0, 1, 2].map(|n| {
            deployment.start_node(NodeId(n), keys.clone(), data.path().join(format!("n{n}"))).unwrap()
        })
    };
    let mut deployment = Deployment::new(first, &app(), "").unwrap();
    let running = start(&deployment);
    assert_eq!(deployment.add_nodes(&running[0], data.path(), second.clone()).unwrap(), 1);
    for node in &running {
        assert_eq!(deployment.add_nodes(node, data.path(), second.clone()).unwrap(), 0);
    }
    drop(running);
    let running = start(&Deployment::new(third, &app(), "").unwrap());
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert!(running.iter().all(|node| node.cluster().unwrap().nodes.len() == 4));
}

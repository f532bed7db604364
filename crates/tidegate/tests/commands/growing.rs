//! `apply` adds, moves and retires machines, endpoints and zones, among running processes.

use std::fs;

use tidegate::{Client, prelude::*};

use super::{
    Crane, Note, Site,
    applying::{apply, await_version, await_version_despite_files, read, status, stop_with_change},
    eventually, lift, locked, ports,
    proposing::write,
    retiring::four_nodes,
    terminal::Stop,
};

const HOISTS: &str = "\n[[endpoint]]\nname = 'hoist'\neach = 'crane'\n";

#[derive(Default, serde::Serialize, serde::Deserialize)]
struct Tug;
#[derive(serde::Serialize, serde::Deserialize)]
struct Leave;
messages!(Leave = "leave");

impl Actor for Tug {
    const NAME: &str = "tug";
    type Latch = ();
}

impl Handle<Leave> for Tug {
    const BUDGET: Duration = millis(1);
    fn handle(&mut self, _: Leave, cx: &mut Context<Self>) -> Handled {
        cx.retire();
        Ok(())
    }
}

pub(crate) fn app(name: &str) -> Option<App> {
    let entries = "\n[[actors]]\ntype = 'tug'\ncount = 1\nequipment = true\n";
    (name == "retiring")
        .then(|| App::new().actor(ActorDef::<Tug>::default().handles::<Leave>()).starter(entries, ""))
}

fn cranes(count: u32, zone: &str) -> String {
    format!(
        "\n[[actors]]\ntype = 'crane'\ncount = {count}\nequipment = true\nzone = '{zone}'\nsets = ['quay']\n{HOISTS}"
    )
}

/// How many machines a stop of the quay has reached, if it has failed for none.
fn stop_quay(client: &Client) -> Option<usize> {
    let quay = client.directory().set("quay").unwrap();
    let reports = client.broadcast(quay, &Stop, Terms::safety(secs(20))).unwrap().blocking_outcomes();
    reports.iter().all(Report::is_delivered).then_some(reports.len())
}

fn takes_note(client: &Client, crane: u32) -> bool {
    let crane = client.directory().nth::<Crane>(crane);
    crane.is_ok_and(|it| {
        client.send(it, &Note(1), Terms::normal(secs(20))).unwrap().blocking_outcome().is_delivered()
    })
}

pub(crate) fn machines_and_a_zone_are_added_while_clients_and_gateways_run(site: &Site) {
    let (_nodes, (port, _ports)) = (site.nodes(), ports::reserve(9));
    site.run("key issue button --target quay --priority safety --kind stop").unwrap();
    let (operator, button) = (site.client("operator").unwrap(), site.client("button").unwrap());
    let mut old_gateway = site.spawn("watch --as hoist/0 --key keys/operator.key");
    old_gateway.says("go_safe");
    let mut history = site.spawn("history --follow");

    let entry = |n: u16| {
        format!("\n[[node]]\nname = 'far-{n}'\naddress = '127.0.0.1:{}'\nzone = 'far'\n", port + 3 * n)
    };
    let file = read(site, "cluster.toml")
        + &cranes(2, "main")
        + &String::from_iter((0..3).map(entry))
        + &cranes(3, "far");
    write(site, "new.toml", &file);
    assert!(
        site.run("apply new.toml --dry-run")
            .unwrap()
            .contains("add actor crane/3, crane/4, crane/5 and 2 more")
    );
    let _far = [0, 1, 2].map(|n| site.spawn(&format!("node far-{n} --log error -c new.toml")));
    assert!(site.run("apply new.toml").unwrap().contains("Version 3 of the layout is in force"));
    assert!(site.run("apply new.toml").unwrap().contains("Nothing to change"));
    assert!((0..8).all(|crane| takes_note(&operator, crane)));

    // This gateway has only the first file. Its machine has no trip, so it is held.
    site.run("key issue gateway-7 --endpoint hoist/7").unwrap();
    assert!(site.run("key issue gateway-8 --endpoint hoist/8").unwrap_err().contains("hoist/8"));
    let mut new_gateway = site.spawn("watch --as hoist/7 --key keys/gateway-7.key");
    new_gateway.says("go_safe");
    site.run("inspect crane/7").unwrap();
    assert!(status(site).contains("release machines"));
    site.run("release machines").unwrap();
    for (crane, gateway) in [(0, &mut old_gateway), (7, &mut new_gateway)] {
        let (crane, terms) = (operator.directory().nth::<Crane>(crane).unwrap(), Terms::control(secs(1)));
        eventually(|| {
            operator.send(crane, &locked("box"), terms).unwrap();
            operator.send(crane, &lift("box"), terms).unwrap().blocking_outcome().is_delivered()
        });
        gateway.says("box");
    }

    assert_eq!(stop_quay(&button), Some(8));
    history.says("crane/7");
    let said =
        site.run("send quay stop --broadcast --priority safety --within 20s --key keys/button.key").unwrap();
    assert_eq!(said.matches("\"delivered\"").count(), 8, "{said}");
}

pub(crate) fn parked_machines_move_and_retire_and_so_does_their_zone(site: &Site) {
    let (nodes, (port, _ports)) = (site.nodes(), ports::reserve(9));
    let client = site.client("operator").unwrap();
    let entry = |n: u16| {
        format!("\n[[node]]\nname = 'far-{n}'\naddress = '127.0.0.1:{}'\nzone = 'far'\n", port + 3 * n)
    };
    let far = String::from_iter((0..3).map(entry)) + &cranes(2, "far").replace("quay", "yard");
    write(site, "new.toml", read(site, "cluster.toml") + &far);
    let far = [0, 1, 2].map(|n| site.spawn(&format!("node far-{n} --log error -c new.toml")));
    site.run("apply new.toml").unwrap();
    // `apply` waits for the nodes, and not for this client.
    eventually(|| client.directory().nth::<Crane>(3).is_ok());
    assert!(takes_note(&client, 3));

    let entries = "\n[[set]]\nname = 'yard'\nwithout = ['crane/3']\n[[set]]\nname = 'quay'\nmembers = ['crane/3']\n\
        [[retired]]\nactors = ['crane/0', 'crane/4']\n";
    let refusal = apply(site, |file| file + entries).unwrap_err();
    assert!(refusal.contains("run `tidegate park crane/0 crane/3 crane/4`"), "{refusal}");
    site.run("park crane/0 crane/3 crane/4").unwrap();
    let said = apply(site, |file| file + entries).unwrap();
    assert!(
        said.contains("put in set quay: crane/3") && said.contains("retire endpoint hoist/0, hoist/4"),
        "{said}"
    );
    site.run("unpark crane/3").unwrap();
    assert!(site.run("history").unwrap().contains("pin crane/3"));
    eventually(|| stop_quay(&client) == Some(3));
    assert!(!takes_note(&client, 0));
    // These have the first file, and the newest.
    for file in ["cluster.toml", "new.toml"] {
        let said = site
            .run(&format!("send quay stop --broadcast --priority safety --within 20s -c {file}"))
            .unwrap();
        assert!(said.contains("crane/3") && !said.contains("crane/0"), "{said}");
    }

    let without_nodes = |file: String| file.replace("zone = 'far'\n\n", "zone = 'far'\nretired = true\n\n");
    let zone = "\n[[retired]]\nzone = 'far'\ninto = 'main'\n";
    assert!(apply(site, |file| without_nodes(file) + zone).unwrap_err().contains("entry first"));
    apply(site, |file| file + zone).unwrap();
    assert!(apply(site, without_nodes).unwrap().contains("moved off far-0, far-1"));
    drop(far);
    site.run("backup after.tgb").unwrap();
    drop(nodes);
    let _nodes = site.nodes();
    eventually(|| status(site).contains("3 of 3 nodes"));
    assert!(site.run("inspect crane/3 --json").unwrap().contains("\"notes\":[1]"));
    assert_eq!(stop_quay(&client), Some(3));
    let listed = site.run("actors").unwrap();
    assert!(
        listed.contains("crane/3") && !["crane/0", "far"].iter().any(|it| listed.contains(it)),
        "{listed}"
    );
    assert!(status(site).contains("of 3 machines"), "retired endpoints are left out");

    // Somebody who has not seen a set does not take it out.
    let before = site.run("layout").unwrap();
    apply(site, |file| file + "\n[[set]]\nname = 'pier'\nmembers = ['crane/1']\n").unwrap();
    fs::remove_file(site.path(".tidegate-seen")).unwrap();
    write(site, "new.toml", &before);
    assert!(site.run("apply new.toml").unwrap_err().contains("whose cluster file you have not seen"));
    assert!(apply(site, |_| before).unwrap().contains("leave out set pier"));
}

pub(crate) fn additions_outlast_old_files_and_the_restore_of_an_earlier_backup(site: &Site) {
    let nodes = site.nodes();
    site.run("backup before.tgb").unwrap();
    apply(site, |file| file + &cranes(2, "main")).unwrap();
    let client = site.client("operator").unwrap();
    assert!(takes_note(&client, 4));
    drop(nodes);

    // An edit of the first file takes no addition back.
    write(site, "cluster.toml", read(site, "cluster.toml") + "\n[settings]\nreplace_after = '7s'\n");
    let nodes = site.nodes();
    await_version_despite_files(site, 3);
    assert!(site.run("layout").is_ok_and(|it| !it.contains("7s") && it.matches("hoist").count() == 2));
    assert!(site.run("inspect crane/4 --json").unwrap().contains("\"notes\":[1]"));
    assert_eq!(stop_quay(&client), Some(5));
    drop(nodes);

    fs::remove_dir_all(site.path("data")).unwrap();
    site.run("restore before.tgb").unwrap();
    let _nodes = site.nodes();
    let client = site.client("operator").unwrap();
    // Each shard brings its added crane to life by itself, and until then that one is no member.
    eventually(|| takes_note(&client, 3) && takes_note(&client, 4));
    assert_eq!(stop_quay(&client), Some(5));
}

pub(crate) fn a_full_stop_moves_and_retires_only_parked_machines(site: &Site) {
    let yard = "\n[[set]]\nname = 'yard'\nmembers = ['crane/1']\n";
    write(site, "cluster.toml", read(site, "cluster.toml") + yard);
    let nodes = site.nodes();
    await_version(site, 1);
    let entries = "\n[[set]]\nname = 'yard'\nmembers = ['crane/2']\n[[retired]]\nactors = ['crane/0']\n\
        [settings]\ntick = '5ms'\n";
    write(site, "new.toml", read(site, "cluster.toml") + entries);
    for line in ["apply new.toml --full-stop --dry-run", "apply new.toml --full-stop"] {
        site.fails(line, "run `tidegate park crane/0 crane/2`");
    }
    site.run("park crane/0 crane/2").unwrap();
    site.run("apply new.toml --full-stop").unwrap();
    // Until the restart no shard serves, so a correction can touch only those that are pinned.
    write(site, "further.toml", read(site, "new.toml") + "\n[[set]]\nname = 'yard'\nwithout = ['crane/1']\n");
    site.fails("apply further.toml --full-stop", "none can keep crane/1 parked");
    write(
        site,
        "cluster.toml",
        read(site, "new.toml").replace("[[set]]\nname = 'yard'\nmembers = ['crane/2']\n", ""),
    );
    stop_with_change(site, nodes);
    let _nodes = site.nodes();
    eventually(|| site.run("history").is_ok_and(|it| it.contains("pin crane/2")));
    site.run("unpark crane/2").unwrap();
}

pub(crate) fn a_full_stop_waits_for_no_added_machine_that_has_retired_by_itself(_: &Site) {
    let site = &Site::of("retiring");
    let _nodes = site.nodes();
    apply(site, |file| file + "\n[[actors]]\ntype = 'tug'\ncount = 1\nequipment = true\nnode = 'node-0'\n")
        .unwrap();
    let leave = "send tug/1 leave --within 20s -c new.toml";
    eventually(|| site.run(leave).is_ok());
    eventually(|| site.run("actors").is_ok_and(|it| !it.contains("tug/1")));
    write(site, "new.toml", read(site, "new.toml") + "\n[settings]\ntick = '5ms'\n");
    site.run("apply new.toml --full-stop --timeout 20").unwrap();
}

pub(crate) fn a_client_with_seeds_follows_an_addition_at_a_full_stop(site: &Site) {
    site.append_fourth_node();
    write(
        site,
        "cluster.toml",
        read(site, "cluster.toml") + "\n[[set]]\nname = 'office'\nmembers = ['planner']\n",
    );
    let nodes = four_nodes(site);
    let client =
        Client::open(format!("tidegate://127.0.0.1:{}", site.port), site.path("keys/operator.key")).unwrap();
    let reached = || {
        let office = client.directory().set("office").unwrap();
        let reports =
            client.broadcast(office, &Note(1), Terms::normal(secs(20))).unwrap().blocking_outcomes();
        reports.iter().all(Report::is_delivered).then_some(reports.len())
    };
    assert_eq!(reached(), Some(2));
    let crane = cranes(1, "main").replace("zone = 'main'", "node = 'node-3'");
    write(site, "new.toml", read(site, "cluster.toml") + &crane);
    site.fails("apply new.toml --full-stop", "would not start stopped");
    write(site, "cluster.toml", read(site, "cluster.toml") + "\n[[actors]]\ntype = 'planner'\ncount = 1\n");
    stop_with_change(site, nodes);
    let _nodes = four_nodes(site);
    // It is sent while the nodes refuse the client, and lands after the client has read the layout again.
    assert_ne!(reached(), Some(2));
    eventually(|| reached() == Some(3));
    eventually(|| stop_quay(&client) == Some(3));
}

pub(crate) fn a_parked_machine_raises_no_alert_and_is_listed(site: &Site) {
    let _nodes = site.nodes();
    let [_first, _second, third] = [0, 1, 2].map(|n| {
        let mut gateway = site.spawn(&format!("watch --as hoist/{n} --key keys/operator.key"));
        gateway.says("go_safe");
        gateway
    });
    site.run("key issue reader --read").unwrap();
    assert!(site.run("park crane/2 --key keys/reader.key").unwrap_err().contains("not an operator's key"));
    assert!(site.run("park crane/2 crane/9").unwrap_err().contains("no actor named"));
    assert!(!site.run("actors --stopped").unwrap().contains("crane"));

    site.run("park crane/2").unwrap();
    drop(third);
    assert_eq!(stop_quay(&site.client("operator").unwrap()), Some(3));
    std::thread::sleep(secs(2));
    let said = site.run("status").unwrap();
    assert!(said.contains("2 of 2 gateways are heard") && said.contains("Parked: crane/2."), "{said}");
    let listed = site.run("actors --set quay --stopped --key keys/reader.key").unwrap();
    let row = |name| listed.lines().find(|it| it.starts_with(name)).unwrap_or_else(|| panic!("{listed}"));
    assert!(
        row("crane/0").contains("hoist/0 heard") && row("crane/0").ends_with("stop from key operator"),
        "{listed}"
    );
    assert!(row("crane/2").ends_with("parked"), "{listed}");

    site.run("unpark crane/2").unwrap();
    assert!(site.run("actors").unwrap().contains("hold"));
    assert!(site.run("history").unwrap().contains("unpark crane/2"));
}

pub(crate) fn watch_waits_for_its_cluster_and_send_takes_an_address(site: &Site) {
    let mut gateway = site.spawn("watch --as hoist/0 --key keys/operator.key");
    std::thread::sleep(secs(6));
    let _nodes = site.nodes();
    gateway.says("go_safe");

    let id = site.client("operator").unwrap().directory().actor("crane/1").unwrap();
    let stop = |slot| site.run(&format!("send @{}.{slot} stop --priority safety --within 20s", id.shard.0));
    assert!(stop(id.slot).unwrap().contains("crane/1"));
    assert!(stop(1 << 20).is_err());
}

pub(crate) fn parking_a_parked_machine_is_recorded(site: &Site) {
    let _nodes = site.nodes();
    site.run("park crane/0").unwrap();
    site.run("park crane/0").unwrap();
    eventually(|| site.run("history").unwrap().matches("park crane/0").count() == 2);
}

/// A directory in the place of a draft makes that write fail, so the node stays between two of its writes.
pub(crate) fn a_node_starts_although_it_was_killed_before_it_had_saved_all_of_an_addition(_: &Site) {
    for is_version_saved in [false, true] {
        let site = &Site::new();
        site.append_fourth_node();
        let mut nodes = Vec::from_iter((0..4).map(|number| site.node(number)));
        await_version(site, 1);
        let client = site.client("operator").unwrap();
        let mut clusters = fs::read_dir(site.path("keys/layouts")).unwrap().map(|it| it.unwrap().path());
        let copy = clusters.find(|it| it.is_dir()).unwrap().join("node-3.version.draft");
        let drafts = match is_version_saved {
            true => ["layout.txt", "keepers.txt"].map(|name| site.path(&format!("data/node-3/{name}.draft"))),
            false => [copy, site.path("data/node-3/layout.version.draft")],
        };
        drafts.iter().for_each(|it| eventually(|| fs::create_dir(it).is_ok()));
        // This is node-3's first planner, so it also gets a new shard.
        let file =
            site.run("layout").unwrap() + "\n[[actors]]\ntype = 'planner'\ncount = 1\nnode = 'node-3'\n";
        write(site, "new.toml", file + &cranes(1, "main"));
        let command = site.spawn("apply new.toml");
        eventually(|| takes_note(&client, 3));
        eventually(|| !status(site).contains("has only") && !status(site).contains("has yet to"));
        drop(command);
        nodes.clear();
        drafts.iter().for_each(|it| fs::remove_dir(it).unwrap());

        site.run("check --data data/node-3").unwrap();
        nodes.extend((0..4).rev().map(|number| site.node(number)));
        nodes.iter_mut().for_each(|node| node.says("is ready"));
        eventually(|| read(site, "data/node-3/layout.txt").contains("crane/3"));
    }
}

//! A terminal that changes while it is stopped, resumed and driven, and clients that follow it.

use std::{
    fs,
    io::{BufReader, Write},
    process::Stdio,
    sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst},
    thread,
};

use tidegate::{Address, Client, ClientKey, ClusterFile, prelude::*};

use super::{
    Running, Site, eventually,
    fleet::{self, Drive, Machine, Resume, Stop, name},
    ports,
};

const ENTRIES: &str = r#"
[[actors]]
type = "machine"
count = 3
equipment = true
sets = ["quay"]

[[actors]]
type = "machine"
count = 3
equipment = true
sets = ["yard"]

[[actors]]
type = "machine"
count = 1
equipment = true
sets = ["depot"]

[[endpoint]]
name = "motor"
each = "machine"
"#;
/// The machine in the depot.
const MOVER: u32 = 6;

const RULES: &str = r#"[[synchronizer]]
name = "all"
scope = ["machine"]
trips = [{ message = "stop", resume = "resume" }]
requires = [{ message = "haul", after = "permit", within = "150ms" }]
"#;
const INTERLOCK: &str =
    r#"interlock = [{ message = "enter", after = "enter", until = "leave", at_most = 1, shared = true }]"#;

/// No busy machine takes so long.
const AMPLE: Duration = secs(10);

pub(crate) fn app(name: &str) -> Option<App> {
    (name == "growing").then(|| fleet::app().starter(ENTRIES, RULES))
}

fn edit(site: &Site, file: &str, change: impl FnOnce(String) -> String) {
    fs::write(site.path(file), change(fs::read_to_string(site.path(file)).unwrap())).unwrap();
}

fn apply(site: &Site, file: &str, change: impl FnOnce(String) -> String) {
    edit(site, file, change);
    site.run("apply").unwrap();
}

fn bought(count: u32, zone: &str) -> String {
    format!(
        "\n[[actors]]\ntype = 'machine'\ncount = {count}\nzone = '{zone}'\nequipment = true\nsets = ['quay']\n\
         [[endpoint]]\nname = 'motor'\neach = 'machine'\n"
    )
}

fn seeded(site: &Site, key: &str) -> Client {
    Client::open(format!("tidegate://127.0.0.1:{}", site.port), site.path(&format!("keys/{key}.key")))
        .unwrap()
}

fn quay(client: &Client) -> Vec<tidegate::ActorId> {
    let names = client.current_directory();
    names.members(names.set("quay").unwrap()).into()
}

/// Resumes the quay and stops it again. None of its members may then drive, whether the stop knew of it or not.
fn stop_the_quay(stopper: &Client, office: &Client) {
    let set = stopper.directory().set("quay").unwrap();
    stopper.broadcast(set, &Resume, Terms::safety(AMPLE)).unwrap().blocking_outcomes();
    let reports = stopper.broadcast(set, &Stop, Terms::safety(AMPLE)).unwrap().blocking_outcomes();
    assert!(reports.iter().all(Report::is_delivered), "{:?}", reports.iter().find(|it| !it.is_delivered()));
    // A machine that comes from another set runs on until the change has stopped it, so it is judged only at the end.
    let names = office.current_directory();
    let mover = names.nth::<Machine>(MOVER).unwrap().id();
    let members = names.members(set).iter().filter(|&&it| it != mover);
    let drives = Vec::from_iter(
        members.map(|&it| office.send(Address::Actor(it), &Drive, Terms::control(millis(200))).unwrap()),
    );
    drives.iter().map(|it| it.blocking_settled()).for_each(|it| assert!(!it.is_delivered(), "{it:?}"));
}

fn drive_the_yard(office: &Client) {
    let yard = office.directory().set("yard").unwrap();
    let reports = office.broadcast(yard, &Drive, Terms::control(AMPLE)).unwrap().blocking_outcomes();
    assert!(reports.len() == 3 && reports.iter().all(Report::is_delivered), "{reports:?}");
}

fn add_zone_of_ten_nodes(site: &Site) -> (Vec<Running>, [(u16, fs::File); 2]) {
    let reserved = [ports::reserve(15), ports::reserve(15)];
    let entry = |at: usize| {
        let port = reserved[at / 5].0 + 3 * (at % 5) as u16;
        format!("\n[[node]]\nname = 'east-{at}'\naddress = '127.0.0.1:{port}'\nzone = 'east'\n")
    };
    edit(site, "cluster.toml", |file| file + &String::from_iter((0..10).map(entry)) + &bought(10, "east"));
    let mut command = site.spawn("apply");
    eventually(|| seeded(site, "operator").layout().node("east-9").is_ok());
    let start = |at| site.spawn(&format!("node east-{at} --log error -c tidegate://127.0.0.1:{}", site.port));
    let nodes = Vec::from_iter((0..10).map(start));
    assert!(command.child.wait().unwrap().success());
    (nodes, reserved)
}

/// Ends the load even if the test panics.
struct Raise<'a>(&'a AtomicBool);

impl Drop for Raise<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

pub(crate) fn the_fleet_the_zones_and_the_rules_change_under_load_and_no_stop_fails(_: &Site) {
    let site = &Site::of("growing");
    let _nodes = site.nodes();
    site.run("key issue gateway --endpoint motor").unwrap();
    site.run("key issue stopper --priority safety --target quay --any-kind").unwrap();
    site.run("key issue office --priority control --target machine").unwrap();
    site.run("key issue contractor --any-target").unwrap();
    let [gateway, stopper, office] = ["gateway", "stopper", "office"].map(|key| seeded(site, key));
    let attach = |number: usize| {
        let motor = || gateway.directory().endpoint(&format!("motor/{number}"));
        eventually(|| motor().is_ok());
        let mut attachment = gateway.attach(motor().unwrap());
        attachment.blocking_attached().unwrap();
        thread::spawn(move || while attachment.blocking_next().is_ok() {})
    };
    let mut motors = Vec::from_iter((0..7).map(attach));

    let (is_over, rounds) = (AtomicBool::new(false), AtomicU32::new(0));
    let repeat = |work: &(dyn Fn() + Sync)| {
        while !is_over.load(SeqCst) {
            work();
            rounds.fetch_add(1, SeqCst);
            thread::sleep(millis(20));
        }
    };
    let _east = thread::scope(|scope| {
        let _end = Raise(&is_over);
        scope.spawn(|| repeat(&|| stop_the_quay(&stopper, &office)));
        scope.spawn(|| repeat(&|| drive_the_yard(&office)));
        apply(site, "cluster.toml", |file| file + &bought(100, "main"));
        motors.extend((7..107).map(attach));
        let east = add_zone_of_ten_nodes(site);
        motors.extend((107..117).map(attach));
        apply(site, "cluster.toml", |file| file.replace("depot", "quay"));
        apply(site, "cluster.toml", |file| {
            file.replacen("count = 3", "count = 3\nretired = ['machine/1']", 1)
        });
        apply(site, "rules.toml", |rules| rules.replace("150ms", "120ms"));
        apply(site, "rules.toml", |rules| rules + INTERLOCK);
        apply(site, "rules.toml", |rules| rules.replace(INTERLOCK, ""));
        site.run("key revoke contractor --timeout 60").unwrap();
        east
    });
    assert!(rounds.into_inner() > 10 && site.client("contractor").is_err());

    let detached = Vec::from_iter((0..motors.len()).filter(|&number| motors[number].is_finished()));
    assert_eq!((detached, quay(&stopper).len()), (vec![1], 3 + 100 + 10 + 1 - 1));
    let set = stopper.directory().set("quay").unwrap();
    stopper.broadcast(set, &Resume, Terms::safety(AMPLE)).unwrap().blocking_outcomes();
    assert!(
        office
            .broadcast(set, &Drive, Terms::control(AMPLE))
            .unwrap()
            .blocking_outcomes()
            .iter()
            .all(Report::is_delivered)
    );
    assert_eq!(stopper.broadcast(set, &Stop, Terms::safety(AMPLE)).unwrap().blocking_not_braked(), []);
}

pub(crate) fn a_client_takes_its_numbers_from_the_nodes_whatever_its_file_says(_: &Site) {
    let site = &Site::of("growing");
    let _nodes = site.nodes();
    fs::copy(site.path("cluster.toml"), site.path("first.toml")).unwrap();
    let mut follower = site.spawn("history --follow");
    edit(site, "rules.toml", |rules| rules.replace("trips", "# trips"));
    let foretold = site.run("apply --dry-run").unwrap();
    assert!(
        foretold.contains("all.trips: remove") && foretold.contains("their actors: machine/0 to machine/6.")
    );
    edit(site, "rules.toml", |rules| rules.replace("# trips", "trips"));
    apply(site, "cluster.toml", |file| file + &bought(2, "main"));
    follower.says(&name(8));
    // This one has never been in force, and has other machines in the same slots.
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    fs::write(site.path("wrong.toml"), file.replacen("count = 3", "count = 3\nnode = 'node-2'", 1)).unwrap();

    let files = ["first.toml", "cluster.toml", "wrong.toml"];
    // The new machines' default stops have found no gateway, which is no trouble.
    for file in files {
        let status = site.command(&format!("status -c {file}")).output().unwrap();
        assert!(status.status.success(), "{}", String::from_utf8_lossy(&status.stdout));
    }
    for file in files {
        let stop = site.run(&format!("send quay stop --broadcast --priority safety --within 10s -c {file}"));
        assert_eq!(stop.unwrap().lines().count(), 5);
        site.run(&format!("send machine/4 drive --within 10s -c {file}")).unwrap();
        assert!(site.run(&format!("inspect machine/8 -c {file}")).unwrap().contains("machine/8"));
    }
    let state = String::from_iter(site.run("inspect machine/4 --json").unwrap().split_whitespace());
    assert!(state.contains(r#""drives":3"#), "{state}");
    let connect = |file: &str| {
        let key = ClientKey::load(&site.path("keys/operator.key")).unwrap();
        Client::blocking_connect(&ClusterFile::load(site.path(file)).unwrap().layout, key).map(drop)
    };
    connect("first.toml").and(connect("cluster.toml")).unwrap();
    assert!(connect("wrong.toml").unwrap_err().to_string().contains("different cluster files"));
}

pub(crate) fn brakes_do_not_pass_for_a_whole_set_while_no_shard_can_confirm_its_members(_: &Site) {
    let site = &Site::of("growing");
    let (nodes, client) = (site.nodes(), site.client("operator").unwrap());
    let mut motor = client.attach(client.directory().endpoint("motor/6").unwrap());
    motor.blocking_attached().unwrap();
    thread::spawn(move || while motor.blocking_next().is_ok() {});
    let depot = client.directory().set("depot").unwrap();
    let not_braked = || client.broadcast(depot, &Stop, Terms::safety(secs(3))).unwrap().blocking_not_braked();
    assert_eq!(not_braked(), []);
    nodes[1..].iter().for_each(Running::pause);
    assert_eq!(not_braked(), [Address::Actor(tidegate::ActorId::OTHER_MEMBERS)]);
}

pub(crate) fn a_stop_button_that_was_paused_during_a_change_stops_the_new_members(_: &Site) {
    let site = &Site::of("growing");
    let _nodes = site.nodes();
    let mut command = site.command("send --priority safety --within 10s");
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut input = child.stdin.take().unwrap();
    let mut button = Running { output: BufReader::new(child.stdout.take().unwrap()), child };
    let mut press = move || writeln!(input, r#"{{"broadcast": "quay", "kind": "stop"}}"#).unwrap();
    press();
    button.says("delivered");
    button.pause();
    apply(site, "cluster.toml", |file| file + &bought(1, "main"));
    site.run("send machine/7 resume --priority safety --within 10s").unwrap();
    site.run("send machine/7 drive --within 10s").unwrap();
    press();
    drop(press);
    button.signal(rustix::process::Signal::CONT);
    button.says(&name(7));
    assert!(button.child.wait().unwrap().success());
    site.fails("send machine/7 drive --within 10s", "not delivered");
}

pub(crate) fn a_node_that_runs_files_which_were_never_applied_draws_no_client_away(_: &Site) {
    let site = &Site::of("growing");
    let _nodes = site.nodes();
    site.run("layout").unwrap();
    site.append_fourth_node();
    edit(site, "cluster.toml", |file| file + &bought(1, "main"));
    // At these addresses it finds no node that could tell it of the agreed layout.
    let (port, _ports) = ports::reserve(9);
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    let astray = (0..3).fold(file, |file, at| {
        file.replace(&format!(":{}\"", site.port + 3 * at), &format!(":{}\"", port + 3 * at))
    });
    fs::write(site.path("astray.toml"), astray).unwrap();
    let _stray = site.spawn("node node-3 --log error -c astray.toml");
    eventually(|| Client::open(site.path("astray.toml"), site.path("keys/operator.key")).is_ok());
    for _ in 0..5 {
        let stop = site.run("send quay stop --broadcast --priority safety --within 10s");
        assert_eq!(stop.unwrap().lines().count(), 3);
    }
}

//! Data directories that releases have written, in `tests/data`. Every later version must read them whole.
//!
//! The archives hold this file's actors, cluster and rules, so those must not change.

use std::{
    fs::{self, File},
    ops::Range,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use flate2::{Compression, read::GzDecoder, write::GzEncoder};
use serde::{Deserialize, Serialize};
use tidegate::{Client, ClusterFile, Deployment, Grant, NodeHandle, NodeId, NodeKeys, prelude::*};

const ENTRIES: &str = "[[actors]]\ntype = 'ledger'\ncount = 1\nequipment = true\n";
/// Since 0.2.0, these are permitted in one burst, which the log holds in a packed form.
const BURST: Range<u32> = 100..132;
const RULES: &str = r#"
[[synchronizer]]
name = "stored"
scope = ["ledger"]
requires = [{ message = "spend", after = "permit", key = "token", once = true }]
interlock = [{ message = "drive", after = "halt", until = "resume" }]
"#;

#[derive(Default, Serialize, Deserialize)]
struct Ledger {
    lines: Vec<String>,
}

/// Whether the process is the one that writes the data, or the one that reads it.
struct Role(&'static str);

#[derive(Serialize, Deserialize)]
struct Line {
    text: String,
    padding: String,
}
#[derive(Serialize, Deserialize)]
struct Permit {
    token: u32,
}
#[derive(Serialize, Deserialize)]
struct Spend {
    token: u32,
}
#[derive(Serialize, Deserialize)]
struct Halt;
#[derive(Serialize, Deserialize)]
struct Resume;
#[derive(Serialize, Deserialize)]
struct Drive;
/// Sets a timer, and sends a message that waits for an hour.
#[derive(Serialize, Deserialize)]
struct Postpone;
#[derive(Serialize, Deserialize)]
struct Ring;
#[derive(Serialize, Deserialize)]
struct Read;
#[derive(Serialize, Deserialize)]
struct Contents {
    lines: Vec<String>,
    halts: u32,
}

messages!(
    Line = "line",
    Permit = "permit",
    Spend = "spend",
    Halt = "halt",
    Resume = "resume",
    Drive = "drive",
    Postpone = "postpone",
    Ring = "ring",
    Read = "read",
    Contents = "contents",
);

fn line(text: &str) -> Line {
    Line { text: text.into(), padding: String::new() }
}

impl Actor for Ledger {
    const NAME: &str = "ledger";
    type Latch = u32;

    fn start(&mut self, _: &mut Context<Self>) -> Handled {
        self.lines.push("started".into());
        Ok(())
    }

    fn outcome(&mut self, report: Report, cx: &mut Context<Self>) -> Handled {
        if let Some(Line { text, .. }) = report.message() {
            self.lines.push(format!("{text} came back to the {}", cx.resource::<Role>()?.0));
        }
        Ok(())
    }
}

macro_rules! handlers {
    ($($kind:ty: |$ledger:pat_param, $message:pat_param, $cx:pat_param| $body:expr;)*) => {$(
        impl Handle<$kind> for Ledger {
            const BUDGET: Duration = micros(50);
            fn handle(&mut self, $message: $kind, $cx: &mut Context<Self>) -> Handled {
                let $ledger = self;
                $body;
                Ok(())
            }
        }
    )*};
}

handlers! {
    Line: |ledger, line, _| ledger.lines.extend(line.padding.is_empty().then_some(line.text));
    Permit: |_, _, _| {};
    Spend: |_, _, _| {};
    Resume: |_, _, _| {};
    Drive: |_, _, _| {};
    Postpone: |_, _, cx| {
        cx.set_timer(Timer::after(secs(2)), &Ring);
        cx.send(cx.me(), &line("pending"), Terms::normal(secs(7200)).release(secs(3600)));
    };
    Ring: |ledger, _, cx| ledger.lines.push(format!("rang for the {}", cx.resource::<Role>()?.0));
    Read: |ledger, _, cx| cx.answer(&Contents { lines: ledger.lines.clone(), halts: cx.latch()? })?;
}

impl HandleSafety<Halt> for Ledger {
    const BUDGET: Duration = micros(5);
    fn handle(halts: &mut u32, _: Halt, _: &mut SafetyContext) -> Handled {
        *halts += 1;
        Ok(())
    }
}

struct Cluster {
    client: Client,
    ledger: Addr<Ledger>,
    nodes: Vec<NodeHandle>,
    _ports: tidegate_node::FileLock,
}

fn ledger() -> ActorDef<Ledger> {
    let ledger = ActorDef::<Ledger>::default().handles::<Line>().handles::<Permit>().handles::<Spend>();
    let ledger = ledger.handles::<Resume>().handles::<Drive>().handles::<Postpone>().handles::<Ring>();
    ledger.handles::<Read>().handles_safety::<Halt>()
}

fn app(role: Role) -> App {
    App::new().actor(ledger()).provide(role)
}

const KEY_FILE: &str = "cluster.key";

/// A directory opens only under the key that wrote it. Archives from before 0.7.0 have no key file, and share one key.
fn keys_of(data: &Path) -> NodeKeys {
    let file = data.join(KEY_FILE);
    if !file.exists() {
        return toml::from_str(&format!("secrets = ['{}']\nrevoked = []", "5a".repeat(32))).unwrap();
    }
    // An archive keeps no permissions, and a key that others can read is refused.
    fs::set_permissions(&file, fs::Permissions::from_mode(0o600)).unwrap();
    NodeKeys::load(&file).unwrap()
}

impl Cluster {
    fn start(data: &Path, role: Role) -> Self {
        Self::start_on(data, app(role), ENTRIES, RULES)
    }

    fn start_on(data: &Path, app: App, entries: &str, rules: &str) -> Self {
        let (text, _ports) = crate::client::nodes_on_free_ports();
        let keys = keys_of(data);
        let layout = ClusterFile::parse("cluster.toml", &(text + entries)).unwrap().layout;
        let deployment = Deployment::new(layout.clone(), &app, rules).unwrap();
        let start = |n| deployment.start_node(NodeId(n), keys.clone(), data.join(format!("n{n}"))).unwrap();
        let nodes = (0..3).map(start).collect();
        let client = Client::blocking_connect(&layout, keys.issue("test", Grant::everything()).unwrap());
        Self { client: client.unwrap(), ledger: layout.directory().nth(0).unwrap(), nodes, _ports }
    }

    #[track_caller]
    fn deliver<M: Message>(&self, message: &M)
    where
        Ledger: Handle<M>,
    {
        let report = self.client.send(self.ledger, message, patient()).unwrap().blocking_outcome();
        assert!(report.is_delivered(), "{report:?}");
    }

    #[track_caller]
    fn expect_withheld<M: Message>(&self, message: &M)
    where
        Ledger: Handle<M>,
    {
        let attempt = |_| {
            let before = self.changes_of_leader();
            let sent = self.client.send(self.ledger, message, Terms::control(secs(3))).unwrap();
            let report = sent.blocking_settled();
            // A new leader that finds it expired has not asked the rules, so that outcome shows nothing.
            let is_excused = report.failure() == Some(&Reason::Expired) && self.changes_of_leader() > before;
            (!is_excused).then_some(report)
        };
        let report = (0..5).find_map(attempt).expect("the leader keeps changing");
        assert!(matches!(report.failure(), Some(Reason::Constraint { .. })), "{report:?}");
    }

    fn changes_of_leader(&self) -> u64 {
        let counters = self.nodes.iter().map(|node| node.status().unwrap().node.counters);
        counters.map(|counters| counters.takeovers + counters.hand_overs).sum()
    }

    fn contents(&self) -> Contents {
        self.client.blocking_ask(self.ledger, &Read, patient()).unwrap()
    }
}

fn patient() -> Terms {
    Terms::control(secs(30))
}

fn archives() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data")
}

fn all_have_snapshots(data: &Path) -> bool {
    (0..3).all(|n| {
        let mut files = fs::read_dir(data.join(format!("n{n}/equipment"))).unwrap();
        files.any(|file| file.unwrap().path().extension().is_some_and(|ending| ending == "snapshot"))
    })
}

/// Token 1 is spent before the snapshot and 2 after it. Tokens 3 and 4 are left, one on each side.
#[test]
#[ignore = "replaces this version's archive"]
fn write_this_versions_directory() {
    let data = tempfile::tempdir().unwrap();
    NodeKeys::generate().save(&data.path().join(KEY_FILE)).unwrap();
    let cluster = Cluster::start(data.path(), Role("writer"));
    cluster.deliver(&line("in the snapshot"));
    (1..=3).for_each(|token| cluster.deliver(&Permit { token }));
    cluster.deliver(&Spend { token: 1 });
    let halt = cluster.client.send(cluster.ledger, &Halt, Terms::safety(secs(30))).unwrap();
    assert!(halt.blocking_outcome().is_delivered());
    while !all_have_snapshots(data.path()) {
        cluster.deliver(&Line { padding: " ".repeat(100_000), ..line("") });
    }
    cluster.deliver(&Permit { token: 4 });
    let permit = |token| cluster.client.send(cluster.ledger, &Permit { token }, Terms::bulk(secs(30)));
    let burst: Vec<_> = BURST.map(permit).collect();
    assert!(burst.into_iter().all(|sent| sent.unwrap().blocking_outcome().is_delivered()));
    cluster.deliver(&Spend { token: 2 });
    cluster.deliver(&Postpone);
    cluster.deliver(&line("in the log"));
    assert_eq!(cluster.contents().lines, ["started", "in the snapshot", "in the log"]);
    drop(cluster);

    let file = File::create(archives().join(concat!(env!("CARGO_PKG_VERSION"), ".tar.gz"))).unwrap();
    let mut archive = tar::Builder::new(GzEncoder::new(file, Compression::best()));
    archive.mode(tar::HeaderMode::Deterministic);
    archive.append_dir_all(".", data.path()).unwrap();
    archive.into_inner().unwrap().finish().unwrap();
}

/// Unpacking makes a copy, and a restore drops permits. An upgrade finds the directory that the node last ran on, whose
/// note has the true creation time.
fn leave_as_in_an_upgrade(directory: &Path) {
    let Ok(started) = fs::metadata(directory.join("started")) else { return };
    let since_1970 = started.created().map(|time| time.duration_since(std::time::UNIX_EPOCH).unwrap());
    let note = since_1970.map(|time| format!("{}\n", time.as_nanos())).unwrap_or_default();
    fs::write(directory.join("created.txt"), note).unwrap();
}

fn expect_whole(archive: &Path) {
    let data = tempfile::tempdir().unwrap();
    tar::Archive::new(GzDecoder::new(File::open(archive).unwrap())).unpack(data.path()).unwrap();
    assert!(all_have_snapshots(data.path()));
    (0..3).for_each(|n| leave_as_in_an_upgrade(&data.path().join(format!("n{n}"))));
    let cluster = Cluster::start(data.path(), Role("reader"));

    let (mut contents, began) = (cluster.contents(), std::time::Instant::now());
    while contents.lines.len() < 5 && began.elapsed() < secs(30) {
        std::thread::sleep(millis(100));
        contents = cluster.contents();
    }
    // After a slow start the timer is due by the time that the report is, and nothing orders the two.
    contents.lines.get_mut(3..).into_iter().for_each(<[_]>::sort);
    // Nobody knows how long the nodes were down, so the message has expired.
    let since = ["pending came back to the reader", "rang for the reader"];
    assert_eq!(contents.lines, [&["started", "in the snapshot", "in the log"][..], &since].concat());
    assert_eq!(contents.halts, 1);

    [3, 4].into_iter().for_each(|token| cluster.deliver(&Spend { token }));
    if !archive.ends_with("0.1.0.tar.gz") {
        BURST.for_each(|token| cluster.deliver(&Spend { token }));
    }
    [1, 2].into_iter().for_each(|token| cluster.expect_withheld(&Spend { token }));
    cluster.expect_withheld(&Drive);
    cluster.deliver(&Resume);
    cluster.deliver(&Drive);
}

#[test]
fn the_directories_of_every_release_open_whole() {
    let archives: Vec<_> = fs::read_dir(archives()).unwrap().map(|file| file.unwrap().path()).collect();
    assert!(!archives.is_empty());
    std::thread::scope(|scope| archives.iter().for_each(|archive| _ = scope.spawn(|| expect_whole(archive))));
}

#[test]
fn an_upgrade_is_refused_if_its_rules_would_open_a_stored_interlock() {
    let data = tempfile::tempdir().unwrap();
    let archive = File::open(archives().join("0.3.0.tar.gz")).unwrap();
    tar::Archive::new(GzDecoder::new(archive)).unpack(data.path()).unwrap();
    let ((text, _ports), keys) = (crate::client::nodes_on_free_ports(), NodeKeys::generate());
    let layout = ClusterFile::parse("cluster.toml", &(text + ENTRIES)).unwrap().layout;
    let start = |node: u32, rules: &str| {
        let deployment = Deployment::new(layout.clone(), &app(Role("reader")), rules).unwrap();
        deployment.start_node(NodeId(node), keys.clone(), data.path().join(format!("n{node}"))).map(drop)
    };
    let renamed = RULES.replace("stored", "renamed");
    for node in 0..2 {
        let refusal = format!("{:?}", start(node, &renamed).unwrap_err());
        assert!(refusal.contains("WouldOpen"), "{refusal}");
    }
    let refusal = format!("{:?}", start(0, &RULES.replace("\"drive\"", "\"spend\"")).unwrap_err());
    assert!(refusal.contains("WouldOpen"), "{refusal}");
    // A large planning shard is read apart from the others. What it has fetched of a snapshot counts to its size.
    let [equipment, planning] = ["equipment", "planning"].map(|pool| data.path().join("n1").join(pool));
    for name in fs::read_dir(&equipment).unwrap().map(|file| file.unwrap().file_name()) {
        if name.to_string_lossy().starts_with("shard-0.") {
            fs::rename(equipment.join(&name), planning.join(&name)).unwrap();
        }
    }
    fs::write(planning.join("shard-0.part"), vec![0; 5 << 20]).unwrap();
    let refusal = format!("{:?}", start(1, &renamed).unwrap_err());
    assert!(refusal.contains("WouldOpen"), "{refusal}");
    start(0, RULES).unwrap();
    start(1, &format!("forget = 'stored/interlock'{renamed}")).unwrap();
}

#[test]
fn a_program_that_does_not_fit_its_data_is_upgraded_if_it_was_the_last_to_run() {
    let data = tempfile::tempdir().unwrap();
    let archive = File::open(archives().join("0.6.0.tar.gz")).unwrap();
    tar::Archive::new(GzDecoder::new(archive)).unpack(data.path()).unwrap();
    let ((text, _ports), own) = (crate::client::nodes_on_free_ports(), data.path().join("n0"));
    let layout = ClusterFile::parse("cluster.toml", &(text + ENTRIES)).unwrap().layout;
    // It has no handler for the timer that is set.
    let lacking = ActorDef::<Ledger>::default().handles::<Permit>().handles::<Spend>().handles::<Drive>();
    let lacking = App::new().actor(lacking.handles_safety::<Halt>().handles::<Resume>());
    let [whole, lacking] =
        [app(Role("reader")), lacking].map(|app| Deployment::new(layout.clone(), &app, RULES).unwrap());
    let line = |it: &Deployment| format!("last program: {:016x}\n", it.program().manifest().former_digest());
    assert!(tidegate_node::Record::peek(&own, "shapes.txt").unwrap().text.contains(&line(&whole)));

    let start = || lacking.start_node(NodeId(0), keys_of(data.path()), &own).map(drop);
    assert!(start().unwrap_err().to_string().contains("does not fit the data"));
    tidegate_node::Record::new("shapes.txt", line(&lacking)).rewrite(&own).unwrap();
    start().unwrap();
}

/// Joins the yard as it starts, and notes whether it had been halted by then.
#[derive(Default, Serialize, Deserialize)]
struct Truck(Option<u32>);

impl Actor for Truck {
    const NAME: &str = "truck";
    type Latch = u32;

    fn start(&mut self, cx: &mut Context<Self>) -> Handled {
        cx.join(cx.directory().set("yard")?)
    }

    fn joined(&mut self, _: Set, cx: &mut Context<Self>) -> Handled {
        self.0 = Some(cx.latch()?);
        Ok(())
    }
}

impl Handle<Read> for Truck {
    const BUDGET: Duration = micros(50);
    fn handle(&mut self, _: Read, cx: &mut Context<Self>) -> Handled {
        let lines = self.0.map(|_| "joined".into()).into_iter().collect();
        cx.answer(&Contents { lines, halts: self.0.unwrap_or(0) })?;
        Ok(())
    }
}

impl HandleSafety<Halt> for Truck {
    const BUDGET: Duration = micros(5);
    fn handle(halts: &mut u32, _: Halt, _: &mut SafetyContext) -> Handled {
        *halts += 1;
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
struct Proceed;
messages!(Proceed = "proceed");

impl HandleSafety<Proceed> for Truck {
    const BUDGET: Duration = micros(5);
    fn handle(_: &mut u32, _: Proceed, _: &mut SafetyContext) -> Handled {
        Ok(())
    }
}

/// The ledger's `halt` was no trip, so nothing says whether it went to a whole set.
#[test]
fn a_stop_that_becomes_a_trip_in_an_upgrade_has_stopped_the_set() {
    let data = tempfile::tempdir().unwrap();
    let archive = File::open(archives().join("0.4.0.tar.gz")).unwrap();
    tar::Archive::new(GzDecoder::new(archive)).unpack(data.path()).unwrap();
    let entries = format!(
        "{ENTRIES}[[actors]]\ntype = 'truck'\ncount = 1\nequipment = true
         [[endpoint]]\nname = 'motor'\neach = 'truck'
         [[set]]\nname = 'yard'\nmembers = ['ledger/0']\nmay_join = ['truck']"
    );
    let rules = format!(
        "{RULES}[[synchronizer]]\nname = 'brakes'\nscope = ['truck']
         trips = [{{ message = 'halt', resume = 'proceed' }}]"
    );
    let truck = ActorDef::<Truck>::default().handles::<Read>();
    let app = app(Role("reader")).actor(truck.handles_safety::<Halt>().handles_safety::<Proceed>());
    let cluster = Cluster::start_on(data.path(), app, &entries, &rules);
    let truck: Addr<Truck> = cluster.client.directory().nth(0).unwrap();
    // An order frees only the shards that had restarted by then.
    assert!((0..5).any(|_| cluster.client.blocking_release_restart(None, secs(30)).is_ok()));
    let read = |_| -> Contents {
        std::thread::sleep(millis(100));
        cluster.client.blocking_ask(truck, &Read, patient()).unwrap()
    };
    let joined = (0..1200).map(read).find(|it| !it.lines.is_empty()).expect("it never joined");
    assert!(joined.halts > 0);
}

impl HandleSafety<Proceed> for Ledger {
    const BUDGET: Duration = micros(5);
    fn handle(_: &mut u32, _: Proceed, _: &mut SafetyContext) -> Handled {
        Ok(())
    }
}

/// That release did not note a set's listed members, so any of them may have been added with the upgrade.
#[test]
fn a_listed_member_is_stopped_in_the_upgrade_from_0_4_0() {
    let data = tempfile::tempdir().unwrap();
    let archive = File::open(archives().join("0.4.0.tar.gz")).unwrap();
    tar::Archive::new(GzDecoder::new(archive)).unpack(data.path()).unwrap();
    let entries = format!(
        "{ENTRIES}[[endpoint]]\nname = 'motor'\neach = 'ledger'
         [[set]]\nname = 'yard'\nmembers = ['ledger/0']\nmay_join = ['ledger']"
    );
    let rules = format!("{RULES}trips = [{{ message = 'halt', resume = 'proceed' }}]");
    let app = App::new().actor(ledger().handles_safety::<Proceed>()).provide(Role("reader"));
    assert_eq!(Cluster::start_on(data.path(), app, &entries, &rules).contents().halts, 2);
}

#[test]
fn data_is_refused_without_its_records_or_under_another_clusters_key() {
    let (data, keys) = (tempfile::tempdir().unwrap(), NodeKeys::generate());
    tar::Archive::new(GzDecoder::new(File::open(archives().join("0.4.0.tar.gz")).unwrap()))
        .unpack(data.path())
        .unwrap();
    let ((text, _ports), own) = (crate::client::nodes_on_free_ports(), data.path().join("n0"));
    let layout = ClusterFile::parse("cluster.toml", &(text + ENTRIES)).unwrap().layout;
    let deployment = Deployment::new(layout, &app(Role("reader")), RULES).unwrap();
    let start = |keys: &NodeKeys| deployment.start_node(NodeId(0), keys.clone(), &own).map(drop);
    // As 0.4.0 left it, and as this version does.
    for _ in 0..2 {
        for path in ["layout.txt", "shapes.txt", "keepers.txt"].map(|name| own.join(name)) {
            fs::rename(&path, data.path().join("aside")).unwrap();
            let refusal = start(&keys).unwrap_err().to_string();
            assert!(refusal.starts_with(&format!("{} is damaged or missing", path.display())), "{refusal}");
            fs::rename(data.path().join("aside"), &path).unwrap();
        }
        start(&keys).unwrap();
    }
    let refusal = start(&NodeKeys::generate()).unwrap_err().to_string();
    assert!(refusal.contains("another cluster key"), "{refusal}");
    start(&NodeKeys { secrets: vec![keys.secrets[0].successor()], ..keys }).unwrap();
}

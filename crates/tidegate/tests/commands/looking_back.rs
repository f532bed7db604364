//! `inspect` and `history`, against real nodes.

use std::{
    collections::BTreeMap,
    fs,
    io::Write,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    thread,
};

use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tidegate::{
    Client, ReadError,
    history::{Cursor, Filter},
    prelude::*,
};

use super::{Site, eventually};

const ENTRIES: &str = r#"
[[actors]]
type = "crane"
count = 3
equipment = true
sets = ["quay"]

[[endpoint]]
name = "hoist"
each = "crane"
"#;

const RULES: &str = r#"history = ["count"]

[[synchronizer]]
name = "twistlock"
scope = ["crane"]
requires = [{ message = "lift", after = "locked", key = "container", within = "1h", once = true }]

[[synchronizer]]
name = "brake"
scope = ["crane"]
trips = [{ message = "stop", resume = "resume" }]

[[synchronizer]]
name = "gantry"
scope = ["quay"]
interlock = [{ message = "count", after = "shut", until = "open", paired_by = "@sender", shared = true }]
"#;

#[derive(Default, Serialize, Deserialize)]
struct Crane {
    counted: Vec<u32>,
    /// JSON has no such keys.
    places: BTreeMap<(u8, u8), u8>,
}

#[derive(Serialize, Deserialize)]
struct Locked {
    container: String,
}
#[derive(Serialize, Deserialize)]
struct Lift {
    container: String,
}
#[derive(Serialize, Deserialize)]
struct Count(u32);
/// Counts up to this, and sets a timer.
#[derive(Serialize, Deserialize)]
struct Fill(u32);
#[derive(Serialize, Deserialize)]
struct Shut;
#[derive(Serialize, Deserialize)]
struct Open;
#[derive(Serialize, Deserialize)]
struct Stop;
#[derive(Serialize, Deserialize)]
struct Resume;
messages!(Locked = "locked", Lift = "lift", Count = "count", Fill = "fill");
messages!(Shut = "shut", Open = "open", Stop = "stop", Resume = "resume");

impl Actor for Crane {
    const NAME: &str = "crane";
    type Latch = bool;
}

macro_rules! takes {
    ($($message:ty),*) => {$(
        impl Handle<$message> for Crane {
            const BUDGET: Duration = micros(5);
            fn handle(&mut self, _: $message, _: &mut Context<Self>) -> Handled {
                Ok(())
            }
        }
    )*};
}
takes!(Locked, Lift, Shut, Open);

impl Handle<Count> for Crane {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, Count(number): Count, _: &mut Context<Self>) -> Handled {
        self.counted.push(number);
        Ok(())
    }
}

impl Handle<Fill> for Crane {
    const BUDGET: Duration = millis(2);
    fn handle(&mut self, Fill(count): Fill, cx: &mut Context<Self>) -> Handled {
        self.counted = (0..count).collect();
        self.places.extend((count == 1).then_some(((1, 2), 3)));
        cx.set_timer(Timer::after(secs(3600)), &Locked { container: "later".into() });
        Ok(())
    }
}

impl HandleSafety<Stop> for Crane {
    const BUDGET: Duration = micros(20);
    fn handle(stopped: &mut bool, stop: Stop, cx: &mut SafetyContext) -> Handled {
        *stopped = true;
        cx.send(cx.own_endpoint("hoist")?, &stop, Terms::safety(secs(10)));
        Ok(())
    }
}

impl HandleSafety<Resume> for Crane {
    const BUDGET: Duration = micros(20);
    fn handle(stopped: &mut bool, _: Resume, _: &mut SafetyContext) -> Handled {
        *stopped = false;
        Ok(())
    }
}

pub(crate) fn app(name: &str) -> Option<App> {
    let crane = ActorDef::<Crane>::default().handles::<Locked>().handles::<Lift>().handles::<Count>();
    let crane = crane.handles::<Fill>().handles::<Shut>().handles::<Open>();
    let crane = crane.handles_safety::<Stop>().handles_safety::<Resume>();
    (name == "looking-back").then(|| App::new().actor(crane).starter(ENTRIES, RULES))
}

fn site() -> Site {
    Site::of("looking-back")
}

fn send(site: &Site, line: &str) {
    site.run(&format!("send {line} --within 20s")).unwrap();
}

fn inspect(site: &Site, actor: &str) -> Value {
    serde_json::from_str(&site.run(&format!("inspect {actor} --json")).unwrap()).unwrap()
}

fn events(lines: &str) -> Vec<Value> {
    lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

pub(crate) fn inspect_shows_all_that_a_shard_has_of_an_actor(_: &Site) {
    let site = site();
    let nodes = site.nodes();
    let fresh = inspect(&site, "crane/1");
    assert_eq!(fresh["state"]["value"], json!({ "counted": [], "places": {} }));
    assert_eq!((&fresh["latch"]["value"], &fresh["stops"]), (&json!(false), &json!([])));

    send(&site, "crane/1 fill 50000");
    send(&site, r#"crane/1 locked {"container":"A"}"#);
    send(&site, "crane/2 shut");
    send(&site, "crane/1 stop --priority safety");
    let client = site.client("operator").unwrap();
    let crane = client.directory().nth::<Crane>(1).unwrap();
    let lift =
        client.send(crane, &Lift { container: "B\u{1b}[2J".into() }, Terms::normal(secs(3600))).unwrap();
    let mut seen = Value::Null;
    eventually(|| {
        seen = inspect(&site, "crane/1");
        seen["waiting_count"] == 1
    });
    drop(lift);
    assert_eq!(seen["state"]["value"]["counted"], json!((0..50_000).collect::<Vec<_>>()));
    assert_eq!((&seen["latch"]["value"], &seen["stops"][0]["key"]), (&json!(true), &json!("operator")));
    assert_eq!(
        (&seen["sets"], &seen["endpoints"]),
        (&json!({ "quay": "member" }), &json!({ "hoist/1": null }))
    );
    assert_eq!(seen["timers"][0]["message"], json!({ "container": "later" }));
    assert!((3.0e6..=3.61e6).contains(&seen["timers"][0]["due_in_ms"].as_f64().unwrap()));
    assert!(seen["waiting"][0]["held"].as_str().unwrap().contains("twistlock"));
    let [twistlock, gantry] = [0, 1].map(|at| &seen["rules"][at]);
    assert_eq!((&twistlock["keys"][0]["key"], &twistlock["keys"][0]["holds"]), (&json!("A"), &json!(false)));
    // Its owner is in the shard of only one of them.
    for gantry in [gantry, &inspect(&site, "crane/0")["rules"][1]] {
        assert_eq!(
            (&gantry["gates"], &gantry["keys"][0]["closed_by"]),
            (&json!(["count"]), &json!(["key operator"]))
        );
    }
    let text = site.run("inspect crane/1").unwrap();
    assert!(text.contains("STOPPED") && text.contains("HOLDS count") && !text.contains('\u{1b}'), "{text}");

    send(&site, "crane/0 fill 1");
    assert!(inspect(&site, "crane/0")["state"]["value"].as_str().unwrap().contains("(1,2):3"));

    // With no quorum it says what it can, and that this may be old.
    nodes[1..].iter().for_each(|node| node.pause());
    let alone = client.blocking_inspect("crane/0").unwrap();
    assert!(!alone.is_current && alone.timer_count == 1 && alone.to_string().contains("OUT OF DATE"));
}

pub(crate) fn reading_needs_the_right_and_bad_input_changes_nothing(_: &Site) {
    let site = site();
    site.fails("inspect crane/0", "no node answered");
    let _nodes = site.nodes();
    site.run("key issue planner --any-target").unwrap();
    site.run("key issue dashboard --read").unwrap();
    site.fails("inspect crane/0 --key keys/planner.key", "--read");
    site.fails("history --key keys/planner.key", "--read");
    // The nodes decide that too.
    let planner = site.client("planner").unwrap();
    assert_eq!(planner.blocking_inspect("crane/0").unwrap_err(), ReadError::Forbidden);
    let mut history = planner.history(&Filter::default(), Cursor::default()).unwrap().follow();
    assert_eq!(history.blocking_next().unwrap_err(), ReadError::Forbidden);
    let key = fs::read_to_string(site.path("keys/planner.key")).unwrap();
    fs::write(site.path("keys/planner.key"), key.replace("reads = false", "reads = true")).unwrap();
    site.fails("inspect crane/0 --key keys/planner.key", "its name or grant was edited");
    site.run("inspect crane/0 --key keys/dashboard.key").unwrap();
    site.fails("send crane/0 shut --within 20s --key keys/dashboard.key", "not delivered");

    site.fails("inspect crane/9", "no actor named \"crane/9\"");
    site.fails("inspect @0.77", "no living actor");
    site.fails("history --actor hoist", "no actor named \"hoist\"");
    site.fails("history --since 14.02", "write 14:02");
    site.fails("history --since 1m --until 2m", "not before");
    site.fails("history --cursor nowhere/cursor", "cannot use nowhere/cursor");
    let rules = fs::read(site.path("rules.toml")).unwrap();
    site.fails("history --cursor rules.toml", "not a cursor");
    site.fails("history --append rules.toml", "line 1 is not an event");
    assert_eq!(fs::read(site.path("rules.toml")).unwrap(), rules);
    fs::write(site.path("blank.jsonl"), "\n \r\n").unwrap();
    site.run("history --append blank.jsonl").unwrap();
    fs::write(site.path("cursor"), "tidegate-1,abc,end").unwrap();
    site.fails("history --cursor cursor", "another cluster's");
    fs::write(site.path("rules.toml"), RULES.replace("[\"count\"]", "[\"cuont\"]")).unwrap();
    site.fails("check", "no message called `cuont`");
}

pub(crate) fn a_stop_a_withheld_lift_and_a_resume_are_told_after_a_rolling_restart(_: &Site) {
    let site = site();
    let mut nodes = site.nodes();
    site.run("key issue button-7 --priority safety --target quay").unwrap();
    site.run("key issue gateway-0 --endpoint hoist/0").unwrap();
    let mut gateway = site.spawn("watch --as hoist/0 --key keys/gateway-0.key");
    gateway.says("attached");
    send(&site, "quay stop --broadcast --priority safety --key keys/button-7.key");
    gateway.says(r#""kind":"stop""#);
    eventually(|| site.run("history --actor crane/0").unwrap().contains("stop to hoist/0"));
    // On a slow machine a try can be refused for its deadline, which is then all that it says.
    eventually(|| {
        site.run(r#"send crane/0 lift {"container":"A"} --within 500ms"#).unwrap_err();
        site.run("history --actor crane/0").unwrap().contains("twistlock")
    });
    site.fails("send crane/0 resume --priority safety --within 20s --key keys/button-7.key", "not delivered");
    send(&site, "crane/0 resume --priority safety");
    site.run("move crane/1 --to node-2").unwrap();
    let before = site.run("history --actor crane/0 --json").unwrap();
    let cursor = site.run("history --cursor cursor").unwrap();
    assert!(cursor.contains("key operator ordered: move to node-2"), "{cursor}");

    for (number, node) in nodes.iter_mut().enumerate() {
        node.ends_well_on(Signal::TERM);
        *node = site.node(number);
        node.says("is ready");
    }
    assert_eq!(site.run("history --actor crane/0 --json --since 1h").unwrap(), before);
    assert!(!site.run("history --cursor cursor").unwrap().contains("crane/0"));
    let story = events(&before).into_iter().filter(|it| it["kind"] != "lift" || it["reason"] == "constraint");
    let word = |event: Value| {
        let fields = ["event", "kind", "key", "outcome", "reason", "rule"].map(|field| event[field].as_str());
        fields.into_iter().flatten().collect::<Vec<_>>().join(" ")
    };
    assert_eq!(
        story.map(word).collect::<Vec<_>>(),
        [
            "attached gateway-0",
            "message stop button-7 delivered",
            "command stop delivered",
            "message lift operator missed constraint twistlock/requires",
            "message resume button-7 refused forbidden",
            "message resume operator delivered",
        ]
    );
    assert_eq!(site.run("history --actor crane/0 --until 1h").unwrap(), "");
    assert_eq!(inspect(&site, "crane/0")["stops"], json!([]));
    assert_eq!(inspect(&site, "crane/1")["stops"][0]["key"], "button-7");
}

pub(crate) fn a_follower_that_is_killed_three_times_has_every_event_once_and_in_order(_: &Site) {
    let site = site();
    let mut nodes = site.nodes();
    let client = site.client("operator").unwrap();
    let (is_done, path) = (AtomicBool::new(false), site.path("events.jsonl"));
    let lines = || fs::read_to_string(&path).unwrap_or_default().lines().count();
    let follow = || site.spawn("history --follow --append events.jsonl");
    thread::scope(|scope| {
        scope.spawn(|| count_until(&client, &is_done));
        for (number, node) in nodes.iter_mut().enumerate() {
            let (follower, had) = (follow(), lines());
            eventually(|| lines() > had + 30);
            node.signal(Signal::KILL);
            node.child.wait().unwrap();
            let had = lines();
            eventually(|| lines() > had + 30);
            drop(follower);
            // As if it had been killed within a write.
            fs::File::options().append(true).open(&path).unwrap().write_all(br#"{"id":"0.1."#).unwrap();
            *node = site.node(number);
            node.says("is ready");
        }
        is_done.store(true, SeqCst);
    });
    site.run("history --append events.jsonl").unwrap();

    let events = events(&fs::read_to_string(&path).unwrap());
    assert!(events.iter().all(|event| event["event"] != "gap"));
    for crane in ["crane/0", "crane/1", "crane/2"] {
        let own = events.iter().filter(|event| event["actor"] == crane && event["outcome"] == "delivered");
        let told: Vec<_> = own.map(|event| event["message"].clone()).collect();
        assert!(told.len() >= 30);
        assert_eq!(json!(told), inspect(&site, crane)["state"]["value"]["counted"]);
    }
}

/// Stays below what a ring holds.
fn count_until(client: &Client, is_done: &AtomicBool) {
    for number in (0..1500).take_while(|_| !is_done.load(SeqCst)) {
        let send = |crane| client.send(crane, &Count(number), Terms::normal(secs(20))).unwrap();
        let sent: Vec<_> = client.directory().all::<Crane>().map(send).collect();
        sent.into_iter().for_each(|sent| _ = sent.blocking_settled());
        thread::sleep(millis(20));
    }
}

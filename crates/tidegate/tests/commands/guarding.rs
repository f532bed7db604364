//! What keys allow, what logs quote, and which files `init` and `check` let through.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::{Command, Stdio},
};

use serde::{Deserialize, Serialize};
use tidegate::{Grant, HandleSafety, Kinds, NodeKeys, prelude::*};

use crate::{AS_BINARY, Running, Site, eventually};

#[derive(Default, Serialize, Deserialize)]
struct Gate;
#[derive(Default, Serialize, Deserialize)]
struct Visit;
#[derive(Serialize, Deserialize)]
struct Quote(String);
#[derive(Serialize, Deserialize)]
struct Halt;
#[derive(Serialize, Deserialize)]
struct Resume;
#[derive(Serialize, Deserialize)]
struct Release;
messages!(Quote = "quote", Halt = "halt", Resume = "resume", Release = "release");

impl Actor for Gate {
    const NAME: &str = "gate";
    type Latch = bool;
}

impl Actor for Visit {
    const NAME: &str = "visit";
    type Latch = ();
}

impl Handle<Quote> for Gate {
    const BUDGET: Duration = millis(1);
    fn handle(&mut self, Quote(text): Quote, _: &mut Context<Self>) -> Handled {
        panic!("{text}")
    }
}

macro_rules! latches {
    ($($kind:ty => $value:expr),*) => {$(
        impl HandleSafety<$kind> for Gate {
            const BUDGET: Duration = micros(50);
            fn handle(is_halted: &mut bool, _: $kind, _: &mut SafetyContext) -> Handled {
                *is_halted = $value;
                Ok(())
            }
        }
    )*};
}
latches!(Halt => true, Resume => false, Release => false);

/// The programs that this binary can also be.
pub(crate) fn app(name: &str) -> Option<App> {
    let gate = ActorDef::<Gate>::default().handles::<Quote>().handles_safety::<Halt>();
    let gate = match name {
        "resuming" => gate.handles_safety::<Resume>(),
        "releasing" => gate.handles_safety::<Release>(),
        _ => return None,
    };
    Some(App::new().actor(gate).actor(ActorDef::<Visit>::spawned()))
}

fn command(site: &Site, app: &str, line: &str) -> Command {
    let mut command = site.command(line);
    command.env(AS_BINARY, app).current_dir(site.path("gates"));
    command
}

fn succeeds(site: &Site, app: &str, line: &str) -> bool {
    command(site, app, line).status().unwrap().success()
}

/// The program has a type that can only be spawned, which `init` must leave out.
fn start(site: &Site) -> Running {
    fs::create_dir(site.path("gates")).unwrap();
    assert!(succeeds(site, "resuming", &format!("init --port {}", site.port)));
    up(site, "resuming")
}

fn up(site: &Site, app: &str) -> Running {
    let mut child = command(site, app, "up").stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut up = Running { output: BufReader::new(child.stdout.take().unwrap()), child };
    up.says("All 3 nodes are ready");
    up
}

fn send<M: Message>(site: &Site, key: &str, message: &M, terms: Terms) -> Outcome {
    let key = site.path(&format!("gates/keys/{key}.key"));
    let client = tidegate::Client::open(site.path("gates/cluster.toml"), key).unwrap();
    let gate = tidegate::Address::Actor(client.directory().actor("gate/0").unwrap());
    client.send(gate, message, terms).unwrap().blocking_outcome().outcome
}

pub(crate) fn a_stop_button_cannot_resume_unless_its_key_says_so(site: &Site) {
    let (_up, terms) = (start(site), Terms::safety(secs(9)));
    // Nothing says that `halt` is a stop.
    assert!(!succeeds(site, "resuming", "key issue unclear --priority safety --target gate"));
    fs::write(site.path("gates/rules.toml"), "stops = ['halt']").unwrap();
    for (key, options, expected) in [
        ("button", "", [true, false]),
        ("named", " --kind halt", [true, false]),
        ("reset", " --kind resume", [false, true]),
        ("desk", " --any-kind", [true, true]),
    ] {
        assert!(succeeds(
            site,
            "resuming",
            &format!("key issue {key} --priority safety --target gate{options}")
        ));
        let outcomes = [send(site, key, &Halt, terms), send(site, key, &Resume, terms)];
        assert_eq!(outcomes.map(|outcome| outcome != Outcome::Refused(Reason::Forbidden)), expected, "{key}");
    }
    assert!(!succeeds(site, "resuming", "key issue slip --priority safety --target gate --kind hlat"));

    let path = site.path("gates/keys/named.key");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, &text[..text.find("[client.grant.kinds]").unwrap()]).unwrap();
    assert!(tidegate::Client::open(site.path("gates/cluster.toml"), path).is_err());

    // Release 0.3.0 wrote the desk's key like this for a button. The refusal has the command that replaces it.
    let path = site.path("gates/keys/desk.key");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, &text[..text.find("kinds =").unwrap()]).unwrap();
    let refusal = tidegate::Client::open(site.path("gates/cluster.toml"), &path).err().unwrap().to_string();
    assert!(succeeds(site, "resuming", refusal.split_once("again: tidegate ").unwrap().1), "{refusal}");
    fs::rename(site.path("gates/desk.new.key"), path).unwrap();
    assert!(matches!(send(site, "desk", &Halt, terms), Outcome::Delivered(_)));
    assert_eq!(send(site, "desk", &Resume, terms), Outcome::Refused(Reason::Forbidden));

    // A trip says which.
    let cluster = fs::read_to_string(site.path("gates/cluster.toml")).unwrap();
    let endpoints = "[[endpoint]]\nname = 'boom'\neach = 'gate'\n";
    fs::write(site.path("gates/cluster.toml"), cluster + endpoints).unwrap();
    let trips = "trips = [{ message = 'halt', resume = 'release' }]";
    let rules = format!("[[synchronizer]]\nname = 'halts'\nscope = ['gate']\n{trips}");
    fs::write(site.path("gates/rules.toml"), rules).unwrap();
    assert!(succeeds(site, "releasing", "check"));
    assert!(succeeds(site, "releasing", "key issue clear --priority safety --target gate"));
    let key = tidegate::ClientKey::load(&site.path("gates/keys/clear.key")).unwrap();
    assert_eq!(key.grant().kinds, tidegate::Kinds::Only(vec!["halt".into()]));
}

pub(crate) fn a_stop_button_cannot_send_a_resume_that_was_declared_after_its_key(site: &Site) {
    fs::create_dir(site.path("gates")).unwrap();
    assert!(succeeds(site, "resuming", &format!("init --port {}", site.port)));
    fs::write(site.path("gates/rules.toml"), "stops = ['halt']").unwrap();
    assert!(succeeds(site, "resuming", "key issue button --priority safety --target gate"));
    // As 0.8.0 issued a button's key.
    let kinds = Kinds::AllBut(vec!["resume".into()]);
    let keys = NodeKeys::load(&site.path("gates/keys/cluster.key")).unwrap();
    let earlier = keys.issue("earlier", Grant { kinds, operator: false, ..Grant::everything() }).unwrap();
    earlier.save(&site.path("gates/keys/earlier.key")).unwrap();
    fs::write(site.path("gates/rules.toml"), "stops = ['halt']\nresumes = ['release']\n").unwrap();
    let _up = up(site, "releasing");
    let terms = Terms::safety(secs(20));
    for key in ["button", "earlier"] {
        assert!(matches!(send(site, key, &Halt, terms), Outcome::Delivered(_)));
        assert_eq!(send(site, key, &Release, terms), Outcome::Refused(Reason::Forbidden));
    }
    assert!(matches!(send(site, "operator", &Release, terms), Outcome::Delivered(_)));
}

pub(crate) fn a_key_that_names_no_kind_cannot_undo_a_stop_and_a_button_cannot_move_a_machine(site: &Site) {
    fs::write(site.path("rules.toml"), format!("resumes = ['locked']\n{}", crate::terminal::RULES)).unwrap();
    site.run("key issue button --priority safety --target crane").unwrap();
    site.run("key issue planner --priority control --target crane").unwrap();
    let _nodes = site.nodes();
    let may_send = |key: &str, message: &str| {
        let sent = site.command(&format!("send crane/0 {message} --within 1s --key keys/{key}.key")).output();
        let said = String::from_utf8(sent.unwrap().stdout).unwrap();
        assert!(said.contains("outcome"), "{said}");
        !said.contains("forbidden")
    };
    let messages = ["stop --priority safety", r#"lift {"container":"A"}"#, r#"locked {"container":"A"}"#];
    assert_eq!(messages.map(|it| may_send("button", it)), [true, false, false]);
    assert_eq!(messages.map(|it| may_send("planner", it)), [false, true, false]);
}

pub(crate) fn a_new_key_can_send_the_stop_that_it_is_meant_for(site: &Site) {
    site.run("key issue second --operator").unwrap();
    let load = |name: &str| tidegate::ClientKey::load(&site.path(&format!("keys/{name}.key"))).unwrap();
    assert_eq!(load("second").grant(), load("operator").grant());
    site.run("key issue narrow --operator --priority normal --target quay --endpoint hoist/0").unwrap();
    let Grant { priority, targets, endpoints, .. } = load("narrow").grant().clone();
    assert_eq!(
        (priority, targets, endpoints),
        (tidegate::Priority::Normal, Some(vec!["quay".into()]), Some(vec![]))
    );
    site.fails("key issue button --target quay --kind stop", "add --priority safety");
}

pub(crate) fn a_secret_is_not_retired_while_a_running_client_has_a_key_of_it(site: &Site) {
    let issue = "key issue button-7 --priority safety --target quay";
    site.run(issue).unwrap();
    let (nodes, button) = (site.nodes(), site.client("button-7").unwrap());
    ["add", "switch"].into_iter().for_each(|step| _ = site.run(&format!("key rotate {step}")).unwrap());
    site.fails("key rotate retire", "do not answer under the new secret");
    nodes.iter().for_each(|node| node.signal(rustix::process::Signal::HUP));
    eventually(|| super::applying::status(site).contains("button-7"));
    fs::remove_file(site.path("keys/button-7.key")).unwrap();
    site.run(issue).unwrap();
    site.fails("key rotate retire", "button-7");
    let edited = fs::read_to_string(site.path("cluster.toml")).unwrap()
        + "[[actors]]\ntype = 'crane'\ncount = 1\nequipment = true\n";
    fs::write(site.path("edited.toml"), edited).unwrap();
    site.fails("key rotate retire -c edited.toml", "button-7");
    drop(button);
    let _button = site.client("button-7").unwrap();
    eventually(|| site.run("key rotate retire").is_ok());
}

pub(crate) fn a_panic_cannot_forge_a_line_of_the_log(site: &Site) {
    let mut up = start(site);
    send(site, "operator", &Quote("x\u{1b}[2J\u{202e}\nINFO forged".into()), Terms::normal(secs(20)));
    let mut log = BufReader::new(up.child.stderr.take().unwrap()).lines().map(Result::unwrap);
    let line = log.find(|line| line.contains("forged")).unwrap();
    assert!(line.contains("panicked") && line.is_ascii() && !line.contains('\u{1b}'), "{line:?}");
}

pub(crate) fn a_revocation_that_a_node_cannot_read_is_a_trouble_until_it_can(site: &Site) {
    let (nodes, path) = (site.nodes(), site.path("keys/cluster.key"));
    site.run("key issue lost --target crane").unwrap();
    site.run("key revoke lost").unwrap();
    let whole = fs::read_to_string(&path).unwrap();
    fs::write(&path, &whole[..whole.find("revoked").unwrap()]).unwrap();
    nodes.iter().for_each(|node| node.signal(rustix::process::Signal::HUP));
    eventually(|| {
        String::from_utf8_lossy(&site.command("status").output().unwrap().stdout).contains("keys_stale")
    });
    fs::write(&path, whole).unwrap();
    eventually(|| site.client("lost").is_err() && site.run("status").is_ok());
}

pub(crate) fn git_leaves_the_keys_out(site: &Site) {
    site.run("key issue tool --target crane").unwrap();
    let git =
        |line: &str| Command::new("git").args(line.split(' ')).current_dir(site.path("")).output().unwrap();
    git("init");
    let added = String::from_utf8(git("add --dry-run .").stdout).unwrap();
    assert!(added.contains("cluster.toml") && !added.contains(".key"), "{added}");
}

pub(crate) fn check_refuses_addresses_on_which_no_node_can_listen(site: &Site) {
    let file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    let write = |ip| fs::write(site.path("cluster.toml"), file.replace("127.0.0.1", ip)).unwrap();
    let v4 = ["224.0.0.1", "255.255.255.255", "127.255.255.255", "0.1.2.3"];
    for ip in v4.into_iter().chain(["[ff02::1]", "[fe80::1]", "[::ffff:0.0.0.0]", "[::ffff:224.0.0.1]"]) {
        write(ip);
        site.fails("check", "nobody can reach a node");
    }
    for ip in ["192.0.2.255", "[2001:db8::1]", "[fe80::1%2]"] {
        write(ip);
        site.run("check").unwrap();
    }
}

pub(crate) fn a_rules_file_with_only_a_byte_order_mark_is_empty(site: &Site) {
    fs::write(site.path("rules.toml"), "\u{feff}\r\n").unwrap();
    site.fails("check", "the rules file is empty");
}

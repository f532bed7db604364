//! Tidegate at JetStream's work: each message has an id, is kept on three nodes, and comes to one reader.

use std::{
    fs,
    process::Command,
    sync::{Arc, mpsc},
    thread,
};

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tidegate::{
    Client,
    prelude::*,
    topics::{Cursor, Item, Selection},
};

use crate::{
    load::{ACTORS, HOLD, Load},
    servers::{Servers, once_ready},
};

/// With this in its environment, the program is Tidegate's command.
pub const IS_NODE: &str = "PEERS_IS_NODE";

#[derive(Serialize, Deserialize)]
struct Job {
    number: u32,
    text: String,
}
messages!(Job = "job");

#[derive(Default, Serialize, Deserialize)]
struct Desk;

impl Actor for Desk {
    const NAME: &str = "desk";
    type Latch = ();
}

impl Handle<Job> for Desk {
    const BUDGET: Duration = micros(2);
    fn handle(&mut self, job: Job, cx: &mut Context<Self>) -> Handled {
        cx.publish("jobs", &job);
        Ok(())
    }
}

pub fn app() -> App {
    App::new().actor(ActorDef::<Desk>::default().handles::<Job>()).starter("", "# No rules.")
}

pub fn terms() -> Terms {
    Terms::normal(secs(2))
}

pub fn run(servers: &mut Servers, load: &Arc<Load>, terms: Terms) -> Result<(f64, f64)> {
    let (site, program) = (servers.home()?.join("site"), std::env::current_exe()?);
    fs::create_dir(&site)?;
    let command = |words: &[&str]| {
        let mut command = Command::new(&program);
        command.env(IS_NODE, "").args(words).current_dir(&site);
        command
    };
    let succeed = |words: &[&str]| {
        let output = command(words).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    };
    succeed(&["init", "--port", &servers.port(0).to_string()])?;
    let file = site.join("cluster.toml");
    fs::write(
        &file,
        fs::read_to_string(&file)? + &format!("[[actors]]\ntype = \"desk\"\ncount = {ACTORS}\n"),
    )?;
    for node in ["node-0", "node-1", "node-2"] {
        servers.start(&site, &mut command(&["node", node]))?;
    }
    once_ready(|| succeed(&["status"]))?;
    let connect = || Client::open(&file, site.join("keys/operator.key"));
    let (feed, reader) = (connect()?, connect()?);
    thread::scope(|scope| {
        let tasks = [scope.spawn(|| send(&feed, load, terms)), scope.spawn(|| receive(&reader, load))];
        let cores = servers.measure(load);
        reader.disconnect()?;
        for error in tasks.into_iter().filter_map(|task| task.join().expect("it does not panic").err()) {
            eprintln!("a client gave up: {error:#}");
        }
        cores
    })
}

fn send(client: &Client, load: &Load, terms: Terms) -> Result<()> {
    let desks = Vec::from_iter(client.directory().all::<Desk>());
    let (pending, outcomes) = mpsc::channel::<tidegate::Sent>();
    let failures =
        thread::spawn(|| outcomes.into_iter().filter(|it| !it.blocking_outcome().is_delivered()).count());
    let (mut next, mut job) = (0, Job { number: 0, text: "x".repeat(60) });
    while !load.is_over() {
        for message in load.take_due(&mut next, 0, 1) {
            job.number = message.number;
            let desk = desks[message.actor as usize - 1];
            pending.send(client.send_with_id(&job.number.to_string(), desk, &job, terms)?)?;
        }
        thread::sleep(HOLD);
    }
    drop(pending);
    let failures = failures.join().expect("it does not panic");
    ensure!(failures == 0, "{failures} messages were not delivered");
    Ok(())
}

fn receive(client: &Client, load: &Load) -> Result<()> {
    let mut jobs = client.subscribe(&Selection::of(["jobs"]), Cursor::default())?;
    loop {
        match jobs.blocking_next() {
            Ok(Some(Item::Record(record))) => load.note(record.message::<Job>().expect("it is a job").number),
            _ if load.is_over() => return Ok(()),
            other => bail!("the reader got {other:?}"),
        }
    }
}

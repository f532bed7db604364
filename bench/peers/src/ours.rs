//! Three Tidegate nodes. Each job is sent with an id to its actor, which counts it and may publish it.

use std::{
    process::{Command, ExitCode},
    sync::{Arc, mpsc},
    thread,
};

use anyhow::{Context as _, Result, ensure};
use serde::{Deserialize, Serialize};
use tidegate::{
    Client, Sent,
    prelude::*,
    topics::{Item, Selection},
};

use crate::{
    load::{ACTORS, HOLD, Load},
    servers::{Servers, once_ready},
};

#[derive(Serialize, Deserialize)]
struct Job {
    is_published: bool,
    payload: Payload,
}

#[derive(Serialize, Deserialize)]
struct Payload(String);

messages!(Job = "job", Payload = "payload");

#[derive(Default, Serialize, Deserialize)]
struct Worker(u64);

impl Actor for Worker {
    const NAME: &str = "worker";
    type Latch = ();
}

impl Handle<Job> for Worker {
    const BUDGET: Duration = micros(2);
    fn handle(&mut self, job: Job, cx: &mut Context<Self>) -> Handled {
        self.0 += 1;
        if job.is_published {
            cx.publish("jobs", &job.payload);
        }
        Ok(())
    }
}

/// This program is also the nodes' binary.
pub fn serve_if_node() {
    if std::env::args().nth(1).is_some_and(|command| ["init", "node", "status"].contains(&&*command)) {
        let actors = format!("[[actors]]\ntype = 'worker'\ncount = {ACTORS}\n").leak();
        let app =
            App::new().actor(ActorDef::<Worker>::default().handles::<Job>()).starter(actors, "# No rules.\n");
        std::process::exit(i32::from(tidegate::main(app) != ExitCode::SUCCESS));
    }
}

pub fn run(servers: &mut Servers, load: &Arc<Load>) -> Result<(f64, f64)> {
    let (readers, program) = (load.work.readers.context("give --readers")?, std::env::current_exe()?);
    let site = servers.home()?;
    let init = Command::new(&program)
        .args(["init", "--port", &servers.port(0).to_string()])
        .current_dir(&site)
        .output()?;
    ensure!(init.status.success(), "{}", String::from_utf8_lossy(&init.stderr));
    for node in ["node-0", "node-1", "node-2"] {
        servers.start(&site, Command::new(&program).args(["node", node]))?;
    }
    let connect =
        || once_ready(|| Ok(Client::open(site.join("cluster.toml"), site.join("keys/operator.key"))?));
    let (feed, readers) = (connect()?, (0..readers).map(|_| connect()).collect::<Result<Vec<_>>>()?);
    once_ready(|| {
        Ok(Command::new(&program)
            .arg("status")
            .current_dir(&site)
            .output()?
            .status
            .success()
            .then_some(())
            .context("not healthy")?)
    })?;
    let workers =
        (0..ACTORS as u32).map(|number| feed.directory().find::<Worker>(&format!("worker/{number}")));
    let (workers, (pending, sends)) =
        (workers.collect::<Result<Vec<_>, _>>()?, mpsc::channel::<(u32, Sent)>());
    thread::scope(|scope| {
        for reader in &readers {
            let mut jobs = reader.subscribe(&Selection::of(["jobs"]), Default::default())?;
            scope.spawn(move || {
                while let Ok(Some(item)) = jobs.blocking_next() {
                    if let Item::Record(record) = item {
                        load.handle(&record.json.as_bytes()[1..]);
                    }
                }
            });
        }
        scope.spawn(|| send(&feed, &workers, load, pending));
        scope.spawn(|| {
            for (number, sent) in sends {
                if sent.blocking_outcome().is_delivered() && readers.is_empty() {
                    load.note_handled(number);
                }
            }
        });
        let cores = servers.measure(load);
        readers.iter().chain([&feed]).try_for_each(Client::disconnect)?;
        cores
    })
}

fn send(feed: &Client, workers: &[Addr<Worker>], load: &Load, pending: mpsc::Sender<(u32, Sent)>) {
    let (terms, is_published, mut next) =
        (Terms::normal(load.work.deadline()), load.work.readers != Some(0), 0);
    while !load.is_over() {
        for message in load.take_due(&mut next, 0, 1) {
            let payload = Payload(String::from_utf8(message.payload()).expect("it is text"));
            let (id, to) = (message.number.to_string(), workers[message.actor as usize - 1]);
            let sent = feed.send_with_id(&id, to, &Job { is_published, payload }, terms);
            _ = pending.send((message.number, sent.expect("a job can be encoded")));
        }
        thread::sleep(HOLD);
    }
}

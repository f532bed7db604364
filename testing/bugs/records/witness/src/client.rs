//! A client: random load, the orders on its standard input, and the gateway of some hoists.

use std::{
    collections::HashMap,
    future, io,
    pin::pin,
    sync::{Arc, mpsc},
    thread,
};

use fastrand::Rng;
use serde::Deserialize;
use serde_json::{Value, json};
use tidegate::{Address, Attachment, Client, Command, Outcome, Report, Signal, Terms, micros, millis};

use crate::{
    actors::{Dump, Dumped},
    evidence::{Msg, Order, Parcel, fresh_id, now, number, record, record_report, spelt},
    load::{ACCOUNTS, CRANES, draw},
};

/// A line of standard input. At its end, the client waits for its sends to settle, has its gateways leave, and exits.
#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Line {
    /// As this endpoint, whose machine takes this many ms over each command.
    Attach(String, u64),
    /// Through this sender, this many times.
    Send(String, Order, u32),
}

fn connect() -> Client {
    loop {
        match Client::open("cluster.toml", "keys/operator.key") {
            Ok(client) => return client,
            Err(why) => eprintln!("{why}"),
        }
        thread::sleep(millis(100));
    }
}

pub fn dump() {
    let client = connect();
    let accounts = (0..ACCOUNTS).map(|n| format!("account/{n}"));
    let dump = |name: String| {
        let to = Address::Actor(client.directory().actor(&name).unwrap());
        let ask = |_| client.blocking_ask::<Dumped, _, _>(to, &Dump, Terms::control(millis(400))).ok();
        if let Some(Dumped(body, latch, sound)) = (0..10).find_map(ask) {
            println!("{}", json!({"actor": name, "body": body, "latch": latch, "sound": sound}));
        }
    };
    let names = accounts.chain((0..CRANES).map(|n| format!("crane/{n}")));
    thread::scope(|scope| names.for_each(|name| drop(scope.spawn(move || dump(name)))));
}

pub fn run(seed: u64, rate: f64, mix: &str) {
    let (client, mut rng, mut senders) = (connect(), Rng::with_seed(seed), HashMap::new());
    println!("connected");
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let (tasks, (heard, reports)) = (runtime.handle().clone(), mpsc::channel::<(u64, Vec<Report>, i64)>());
    // Reports are written apart from the thread that times them, so that a burst does not make them look late.
    let names = client.clone();
    let scribe = thread::spawn(move || {
        for (id, reports, at) in reports {
            reports.iter().for_each(|report| record_report(report, names.directory(), id, 0, at));
        }
    });
    _ = thread::Builder::new().name("stopwatch".into()).spawn(move || {
        // It runs at the priority that Tidegate gives its own thread.
        rustix::process::setpriority_process(None, -15).unwrap();
        runtime.block_on(future::pending::<()>())
    });
    let (tell, lines) = mpsc::channel::<Line>();
    thread::spawn(move || {
        io::stdin().lines().try_for_each(|l| tell.send(serde_json::from_str(&l.unwrap()).unwrap()).ok())
    });

    let mut send = |lane: String, order: &Order| {
        let (id, sender) = (fresh_id(), senders.entry(lane.clone()).or_insert_with(|| client.new_sender()));
        let (parcel, lo) = (order.parcel(id, client.directory()), now());
        let sent: tidegate::Broadcast = match parcel {
            Parcel::Large(to, msg) => sender.send(to, &msg, order.terms()).unwrap().into(),
            Parcel::One(to, msg) => sender.send(to, &msg, order.terms()).unwrap().into(),
            Parcel::Group(group) => sender.send_group(group, order.terms()).unwrap().into(),
            Parcel::Broadcast(set, msg) => sender.broadcast(set, &msg, order.terms()).unwrap(),
        };
        order.record(id, &format!("{lane}@{}", id >> 32), 0, number(sent.ticket()), (lo, now()));
        let (heard, sent) = (heard.clone(), Arc::new(sent));
        if order.kind == "stop" {
            let (sent, client) = (sent.clone(), client.clone());
            tasks.spawn(async move {
                let rest: Vec<_> =
                    sent.not_braked().await.iter().map(|&to| spelt(to, client.directory())).collect();
                record(json!({"is": "not_braked", "id": id, "rest": rest, "at": now()}));
            });
        }
        tasks.spawn(async move {
            let note = |reports| heard.send((id, reports, now())).unwrap();
            note(sent.acceptances().await.into_iter().filter(|r| r.outcome == Outcome::Accepted).collect());
            let outcomes = sent.outcomes().await;
            let settled = outcomes.iter().all(|report| report.outcome.is_final());
            note(outcomes);
            if !settled {
                note(sent.settled().await);
            }
        });
    };
    let (mut due, mut gateways) = (now(), Vec::new());
    loop {
        match lines.recv_timeout(micros((due - now()).max(0) as u64 / 1000)) {
            Ok(Line::Attach(name, busy)) => gateways.push(tasks.spawn(gateway(client.clone(), name, busy))),
            Ok(Line::Send(lane, order, times)) => (0..times).for_each(|_| send(lane.clone(), &order)),
            Err(mpsc::RecvTimeoutError::Disconnected) => break,
            Err(_) if rate == 0.0 => due = now() + 1_000_000_000,
            Err(_) => {
                draw(&mut rng, mix).into_iter().for_each(|(lane, order)| send(lane, &order));
                due = due.max(now() - 50_000_000) + (-(1.0 - rng.f64()).ln() * 1e9 / rate) as i64;
            }
        }
    }
    drop(heard);
    scribe.join().unwrap();
    for gateway in gateways {
        gateway.abort();
        _ = tasks.block_on(gateway);
    }
    client.disconnect().unwrap();
}

/// An attachment that leaves in good order when its task is cancelled.
struct Leaving(Option<Attachment>);

impl Drop for Leaving {
    fn drop(&mut self) {
        self.0.take().unwrap().leave();
    }
}

/// Each signal's hand-over lies between `before` and `at`, and a command's expiry is `at + left` or later.
async fn gateway(client: Client, name: String, busy: u64) {
    let endpoint = client.directory().endpoint(&name).unwrap();
    let (gate, mut hoist) = (fresh_id(), Leaving(Some(client.attach(endpoint).silence_after(millis(700)))));
    let note = |what: &str, before, mut fields: Value| {
        let common = json!({"is": "signal", "what": what, "to": name, "gate": gate, "process": gate >> 32,
            "before": before, "at": now()});
        fields.as_object_mut().unwrap().append(&mut common.as_object().unwrap().clone());
        record(fields)
    };
    let id = |command: &Command| command.message::<Msg>().map_or(0, |msg| msg.id);
    note("attach", Some(now()), json!({}));
    loop {
        let (mut before, mut next) = (None, pin!(hoist.0.as_mut().unwrap().next()));
        let signal = future::poll_fn(|cx| {
            before = Some(now());
            next.as_mut().poll(cx)
        });
        match signal.await {
            Err(_) => return note("detached", before, json!({})),
            Ok(Signal::Command(command)) => {
                let (asked, left) = (now(), client.time_left(&command).map(|left| left.as_nanos() as i64));
                note("command", before, json!({"id": id(&command), "asked": asked, "left": left}));
                if busy > 0 {
                    tokio::time::sleep(millis(busy)).await;
                }
            }
            Ok(Signal::Trip(trip)) => {
                let (sender, age) =
                    (spelt(trip.from, client.directory()), trip.age.map(|age| age.as_nanos() as i64));
                note("trip", before, json!({"sender": sender, "ticket": trip.ticket, "age": age}))
            }
            Ok(Signal::GoSafe(safe)) => {
                note("safe", before, json!({"first": safe.is_first(), "id": safe.stands_for().map_or(0, id)}))
            }
            Ok(_) => note("silence", before, json!({})),
        }
    }
}

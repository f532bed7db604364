//! `rig load FLOW...`, `rig gate SECONDS ENDPOINT...`, `rig idle CLIENTS` and `rig get ACTOR...`, run in a cluster's directory.
//!
//! A flow is `key=value` pairs joined by commas. Each prints one line of JSON. A report is timed when the client's own
//! thread wakes its waiter, so this program's threads can only make it look earlier than it was.
use crate::*;
use std::{
    collections::HashMap,
    future::Future,
    pin::Pin,
    process::ExitCode,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::SeqCst},
        mpsc,
    },
    task::{Poll, Wake, Waker},
};
use tidegate::{Address, Broadcast, Client, Signal};

struct Task {
    woke: AtomicU64,
    queue: mpsc::Sender<Arc<Task>>,
    future: Mutex<Option<Pin<Box<dyn Future<Output = ()> + Send>>>>,
}
impl Wake for Task {
    fn wake(self: Arc<Self>) {
        self.woke.store(mono(), SeqCst);
        _ = self.queue.clone().send(self);
    }
}
thread_local!(static WOKE: std::cell::Cell<u64> = const { std::cell::Cell::new(0) });
fn poll(task: &Arc<Task>) {
    let mut slot = task.future.lock().unwrap();
    WOKE.set(task.woke.load(SeqCst));
    let waker = Waker::from(task.clone());
    if let Some(Poll::Ready(())) =
        slot.as_mut().map(|f| f.as_mut().poll(&mut std::task::Context::from_waker(&waker)))
    {
        *slot = None;
    }
}

#[derive(Default)]
struct Stats {
    sent: u64,
    done: u64,
    first: BTreeMap<String, u64>,
    last: BTreeMap<String, u64>,
    by_second: BTreeMap<u64, BTreeMap<String, u64>>,
    late: u64,
    worst_late_ms: f64,
    late_at: Vec<f64>,
    bad_at: Vec<(f64, String)>,
    took_ms: Vec<f32>,
    detail: BTreeMap<String, String>,
}

pub fn names(spec: &str) -> Vec<String> {
    let one = |part: &str| -> Vec<String> {
        let (kind, range) = part.split_once('/').unwrap();
        let (a, b) = range.split_once('-').unwrap_or((range, range));
        (a.parse::<u32>().unwrap()..=b.parse().unwrap()).map(|i| format!("{kind}/{i}")).collect()
    };
    spec.split('+').flat_map(one).collect()
}

/// A broadcast counts as one message, with the outcome of a recipient that failed if there is one.
fn worst(reports: Vec<Report>) -> Report {
    reports.into_iter().min_by_key(|it| (it.is_delivered(), !it.outcome.is_final())).unwrap()
}

fn flow(client: &Client, spec: &str, began: u64, queue: mpsc::Sender<Arc<Task>>) -> String {
    let keys: HashMap<_, _> = spec.split(',').map(|pair| pair.split_once('=').expect("key=value")).collect();
    let text = |key: &str, default: &str| keys.get(key).unwrap_or(&default).to_string();
    let num = |key: &str, default: f64| keys.get(key).map_or(default, |v| v.parse().unwrap());
    let to: Vec<_> =
        names(&text("to", "")).iter().map(|n| Address::Actor(client.directory().actor(n).unwrap())).collect();
    let (kind, prio, within_ms) = (text("kind", "5us"), text("prio", "normal"), num("within", 1000.0));
    let (id, burst, every, jitter) =
        (num("id", 0.0) as u32, num("burst", 1.0) as u64, num("every", 10.0), num("poisson", 0.0) > 0.0);
    let (release, shrink, group, spread) =
        (num("release", 0.0), num("shrink", 0.0), num("group", 0.0) as usize, num("spread", 0.0));
    let fan = keys.get("fan").map(|count| {
        Box::new(Fan {
            to: names(&text("fan_to", "")),
            count: count.parse().unwrap(),
            kind: text("fan_kind", "5us"),
            prio: text("fan_prio", "normal"),
            within_us: (num("fan_within", 1000.0) * 1000.0) as u64,
            spin_us: num("fan_spin", 0.0) as u32,
            pad: num("fan_pad", 0.0) as u32,
            crash: num("fan_crash", 0.0) as u8,
        })
    });
    let base = Op {
        flow: id,
        spin_us: num("spin", 0.0) as u32,
        sleep_us: num("sleep", 0.0) as u32,
        crash: num("crash", 0.0) as u8,
        act: text("act", ""),
        n: num("n", 1.0) as u32,
        within_us: (num("act_within", 0.0) * 1e3) as u64,
        write: num("write", 0.0) as u32,
        fan,
        pad: vec![7; num("pad", 0.0) as usize],
        ..Op::default()
    };
    // With `senders=0` it sends as the client itself, which flows can share.
    let mut senders: Vec<_> = (0..num("senders", 1.0) as usize).map(|_| client.new_sender()).collect();
    senders.extend(senders.is_empty().then(|| (**client).clone()));
    let stats = Arc::new(Mutex::new(Stats::default()));
    let (mut at, mut seq) = (began + (num("start", 0.0) * 1e9) as u64, 0u64);
    let (end, command_us, unbatched) = (
        at + (num("for", 5.0) * 1e9) as u64,
        (num("command", 20.0) * 1e3) as u64,
        num("unbatched", 0.0) > 0.0,
    );
    let (fixed, key_count, is_ordered) =
        (num("fixed", 0.0) > 0.0, num("keys", 1.0) as u64, num("ordered", 0.0) > 0.0);
    let mut random = began | 1;
    let mut unit = move || {
        random ^= random << 13;
        random ^= random >> 7;
        random ^= random << 17;
        ((random >> 11) as f64 + 1.0) / (1u64 << 53) as f64
    };
    while at < end && mono() < end + 200_000_000 {
        std::thread::sleep(Duration::from_nanos(at.saturating_sub(mono())));
        for _ in 0..burst {
            seq += 1;
            let within =
                Duration::from_secs_f64((within_ms - shrink * (seq - 1) as f64 + spread * unit()) / 1e3);
            // With `fixed=1` the release and the deadline count from the start of the test, so all are due at one time.
            let gone = Duration::from_nanos(if fixed { mono().saturating_sub(began) } else { 0 });
            let within = within.saturating_sub(gone);
            let mut terms =
                terms(&prio, within).release(Duration::from_secs_f64(release / 1e3).saturating_sub(gone));
            if unbatched {
                terms = terms.unbatched();
            }
            let (sender, target, t0) =
                (&senders[seq as usize % senders.len()], to[seq as usize % to.len()], mono());
            // `cause` is the key that rules see: one of `keys`.
            let op = || Op {
                seq: if senders.len() > 1 { 0 } else { seq },
                cause: seq % key_count,
                ..base.clone()
            };
            let stop = Stop { sent: t0, turn: 0, within_us: command_us, spin_us: base.spin_us };
            let zone = || client.directory().set("quay").unwrap();
            let sent: Broadcast = if kind == "zone-stop" {
                sender.broadcast(zone(), &stop, terms)
            } else if kind == "zone-resume" {
                sender.broadcast(zone(), &Resume, terms)
            } else if kind == "stop" {
                sender.send(target, &stop, terms).map(Into::into)
            } else if group > 0 {
                let add = |g: Group, k: usize| {
                    by_kind!(kind.as_str(), op(), |m| g.with(to[(seq as usize + k) % to.len()], m))
                };
                sender
                    .send_group(
                        (0..group).fold(if is_ordered { Group::ordered() } else { Group::atomic() }, add),
                        terms,
                    )
                    .map(Into::into)
            } else {
                by_kind!(kind.as_str(), op(), |m| sender.send(target, m, terms)).map(Into::into)
            }
            .unwrap();
            // The deadline runs from some time inside the call, so this is the latest that the bound can be.
            let t1 = mono();
            let bound = t1 + (within.as_nanos() as f64 * 1.002) as u64 + 50_000_000;
            stats.lock().unwrap().sent += 1;
            let stats = stats.clone();
            let future = async move {
                let mut report = worst(sent.outcomes().await);
                let (woke, name, second) = (WOKE.get(), class(&report.outcome), (t0 - began) as f64 / 1e9);
                {
                    let mut s = stats.lock().unwrap();
                    if woke > bound {
                        s.late += 1;
                        s.worst_late_ms = s.worst_late_ms.max((woke - bound) as f64 / 1e6);
                        if s.late_at.last().is_none_or(|last| (second - last).abs() > 0.2) {
                            s.late_at.push(second);
                        }
                    }
                    if report.is_delivered() {
                        s.took_ms.push(woke.saturating_sub(t0) as f32 / 1e6);
                    }
                    if let Some(why) = report.failure() {
                        s.detail.entry(name.clone()).or_insert_with(|| why.to_string());
                    }
                    if !report.is_delivered()
                        && !name.starts_with("refused_over")
                        && s.bad_at.len() < 12
                        && s.bad_at.last().is_none_or(|last| (second - last.0).abs() > 0.05)
                    {
                        s.bad_at.push((second, name.clone()));
                    }
                    *s.by_second.entry(second as u64).or_default().entry(name.clone()).or_default() += 1;
                    *s.first.entry(name).or_default() += 1;
                }
                if !report.outcome.is_final() {
                    report = worst(sent.settled().await);
                }
                let mut s = stats.lock().unwrap();
                *s.last.entry(class(&report.outcome)).or_default() += 1;
                s.done += 1;
            };
            poll(&Arc::new(Task {
                woke: AtomicU64::new(t1),
                queue: queue.clone(),
                future: Mutex::new(Some(Box::pin(future))),
            }));
        }
        at += (every * 1e6 * if jitter { -unit().ln() } else { 1.0 }) as u64;
    }
    let give_up = mono()
        + ((within_ms + spread) * 1e6 * 1.01).min(num("wait", 120.0) * 1e9) as u64
        + (num("settle", 5.0) * 1e9) as u64;
    while mono() < give_up && stats.lock().map(|s| s.done < s.sent).unwrap() {
        std::thread::sleep(millis(20));
    }
    let mut s = stats.lock().unwrap();
    s.took_ms.sort_by(f32::total_cmp);
    let at = |q: f64| {
        s.took_ms
            .get(((s.took_ms.len().max(1) - 1) as f64 * q) as usize)
            .map_or(0.0, |v| (v * 10.0).round() / 10.0)
    };
    let seconds: BTreeMap<_, _> = s.by_second.iter().map(|(k, v)| (k.to_string(), v)).collect();
    let bad: Vec<_> = s.bad_at.iter().map(|(t, n)| format!("{t:.3} {n}")).collect();
    format!(
        "{{\"id\":{id},\"name\":{:?},\"sent\":{},\"open\":{},\"first\":{:?},\"final\":{:?},\"late\":{},\"worst_late_ms\":{:.1},\"late_at\":{:.2?},\"bad_at\":{bad:?},\"ms\":[{},{},{}],\"detail\":{:?},\"seconds\":{seconds:?}}}",
        text("name", &kind),
        s.sent,
        s.sent - s.done,
        s.first,
        s.last,
        s.late,
        s.worst_late_ms,
        s.late_at,
        at(0.5),
        at(0.99),
        at(1.0),
        s.detail
    )
}

/// How long this process's thread of that name has waited for a core, in ms.
fn waited(name: &str) -> f64 {
    let one = |dir: std::fs::DirEntry| {
        let read = |file| std::fs::read_to_string(dir.path().join(file)).unwrap_or_default();
        read("comm").starts_with(name).then(|| read("schedstat").split(' ').nth(1)?.parse::<f64>().ok())?
    };
    std::fs::read_dir("/proc/self/task").unwrap().flatten().filter_map(one).sum::<f64>() / 1e6
}

pub fn main(args: &[String]) -> Option<ExitCode> {
    if args.get(1).is_some_and(|mode| mode == "idle") {
        // Prints a dot for each client that has connected.
        let open =
            std::iter::repeat_with(|| Client::open("cluster.toml", "keys/operator.key").ok()).flatten();
        let _clients: Vec<_> = open.take(args[2].parse().unwrap()).inspect(|_| println!(".")).collect();
        std::thread::sleep(secs(600));
    }
    let mode = args.get(1).map(String::as_str).filter(|mode| ["load", "gate", "get"].contains(mode))?;
    let client = Client::open("cluster.toml", "keys/operator.key").expect("the cluster answers");
    let began = std::env::var("RIG_BEGAN").map_or(mono(), |at| at.parse().unwrap());
    if mode == "load" {
        let (queue, ready) = mpsc::channel::<Arc<Task>>();
        std::thread::spawn(move || ready.iter().for_each(|task| poll(&task)));
        std::thread::scope(|scope| {
            for spec in &args[2..] {
                let (client, queue) = (&client, queue.clone());
                scope.spawn(move || println!("{}", flow(client, spec, began, queue)));
            }
        });
        println!("{{\"client_waited_ms\":{:.0}}}", waited("tidegate-client"));
    } else if mode == "get" {
        for name in args[2..].iter().flat_map(|spec| names(spec)) {
            let to = Address::Actor(client.directory().actor(&name).unwrap());
            let ask = |_| {
                client
                    .blocking_ask::<Tally, _, _>(to, &Get, Terms::control(secs(2)))
                    .inspect_err(|_| std::thread::sleep(millis(300)))
                    .ok()
            };
            match (0..4).find_map(ask) {
                Some(t) => {
                    let flows: BTreeMap<_, _> = t.flows.iter().map(|(k, v)| (k.to_string(), v.0)).collect();
                    println!(
                        "{{\"actor\":{name:?},\"flows\":{flows:?},\"reordered\":{},\"fanned\":{},\"reports\":{:?},\"last_failure\":{:?}}}",
                        t.reordered, t.fanned, t.reports, t.last_failure
                    )
                }
                None => println!("{{\"actor\":{name:?},\"silent\":true}}"),
            }
        }
    } else {
        // One line for each signal: its endpoint, when it came, and the times in the stop that it is or stands for.
        for name in args[3..].iter().flat_map(|spec| names(spec)) {
            let mut hoist = client.attach(client.directory().endpoint(&name).unwrap());
            std::thread::spawn(move || {
                while let Ok(signal) = hoist.blocking_next() {
                    let (now, ms) = (mono(), |at: u64| (at as f64 - began as f64) / 1e6);
                    let (what, stop) = match &signal {
                        Signal::Command(command) => ("command", command.message::<Stop>()),
                        Signal::GoSafe(go) if go.is_first() => ("first", None),
                        Signal::GoSafe(go) => {
                            ("go_safe", go.stands_for().and_then(|command| command.message::<Stop>()))
                        }
                        _ => ("trip", None),
                    };
                    let stop = stop.map_or(String::new(), |it| {
                        format!(",\"sent\":{:.2},\"turn\":{:.2}", ms(it.sent), ms(it.turn))
                    });
                    println!("{{\"gate\":{name:?},\"what\":{what:?},\"at\":{:.2}{stop}}}", ms(now));
                }
            });
        }
        std::thread::sleep(Duration::from_secs_f64(args[2].parse().unwrap()));
        println!("{{\"client_waited_ms\":{:.0}}}", waited("tidegate-client"));
    }
    std::process::exit(0)
}

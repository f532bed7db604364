//! The one true clock, the records that the judge reads, and what clients and actors both send.

use std::{
    env,
    fs::File,
    io::Write,
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tidegate::{Address, Directory, Kind, Priority, prelude::*, proto::name_hash};

/// CLOCK_MONOTONIC, in nanoseconds.
pub fn now() -> i64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

/// Unique in a run. The upper half is the number that the runner gave this process.
pub fn fresh_id() -> u64 {
    static NEXT: LazyLock<AtomicU64> =
        LazyLock::new(|| AtomicU64::new(env::var("WITNESS_PROCESS").unwrap().parse::<u64>().unwrap() << 32));
    NEXT.fetch_add(1, Relaxed)
}

/// Unbuffered, so that it survives SIGKILL; a file for each thread, so that none waits for another.
pub fn record(value: Value) {
    thread_local!(static FILE: File = File::create(format!("records/{}.jsonl", fresh_id())).unwrap());
    FILE.with(|mut file| file.write_all(format!("{value}\n").as_bytes())).unwrap();
}

pub fn record_stall(thread: &str, lost: i64) {
    let (process, at) = (fresh_id() >> 32, now());
    record(json!({"is": "stall", "process": process, "thread": thread, "since": at - lost, "at": at}));
}

/// Records a report. `run` is the turn that heard it, or 0 for a client.
pub fn record_report(report: &Report, names: &Directory, id: u64, run: u64, at: i64) {
    let (outcome, age, most) = match &report.outcome {
        Outcome::Accepted => ("accepted", 0, 0),
        Outcome::Delivered(age) => ("delivered", age.least.0, age.most.0),
        Outcome::Refused(_) => ("refused", 0, 0),
        Outcome::Missed(_) => ("missed", 0, 0),
        Outcome::Unconfirmed { .. } => ("unconfirmed", 0, 0),
    };
    let waits = [
        report.held,
        report.before_takeover, // Not in 0.7.0.
    ];
    let held: i64 = waits.iter().map(|it| it.as_nanos() as i64).sum();
    record(json!({"is": "report", "id": id, "run": run, "ticket": report.ticket, "at": at, "age": age,
        "to": spelt(report.to, names), "outcome": outcome, "held": held,
        "final": report.outcome.is_final(), "most": most, "text": report.failure().map(|why| why.to_string()),
        "why": report.failure().map(<&str>::from)}));
}

/// The only message type. It goes by many names, for the rules' sake.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Msg {
    pub kind: String,
    pub id: u64,
    pub key: u64,
    pub amount: i64,
    /// What the recipient is to send in its turn.
    pub then: Vec<Order>,
    /// The handler does all its work, and then fails.
    pub fails: bool,
    /// The handler works for this many ms.
    pub spend: u64,
    /// See [`padding`].
    pub pad: String,
}

/// Text that depends on `id` all along its length, so that a piece of another's shows.
pub fn padding(id: u64, bytes: usize) -> String {
    format!("{id:015x} ").repeat(bytes / 16)
}

/// A [`Msg`] whose handler declares a large turn.
#[derive(Serialize, Deserialize)]
pub struct Large(pub Msg);
messages!(Large = "large");

impl Msg {
    pub fn of(kind: &str) -> Self {
        Self { kind: kind.into(), ..Self::default() }
    }
}

impl Message for Msg {
    const NAME: &str = "op";
    fn kind(&self) -> Kind {
        Kind(name_hash(&self.kind))
    }
}

/// A send. `how` is `one`, `atomic`, `ordered`, `broadcast`, `command`, `ask`, `timer`, `cancel`, or the name of a
/// zone to broadcast to. Times are in ms. A timer waits for `release`, has `within` as its deadline unless that is
/// 0, and replaces the one with its `kind` and `key`. `own` in `to` is the sending actor, or its hoist.
#[derive(Clone, Serialize, Deserialize)]
pub struct Order {
    pub how: String,
    pub kind: String,
    pub to: Vec<String>,
    pub priority: Priority,
    pub within: u64,
    pub release: u64,
    pub key: u64,
    pub then: Vec<Order>,
    /// Bytes of padding.
    pub size: usize,
    /// The member whose handler fails, counted from 1.
    pub fails: usize,
    /// Its times run from this long before it is sent.
    pub back: u64,
    /// Its handler works for this long.
    pub spend: u64,
    /// An actor sends it with `cx.limited`.
    pub limited: bool,
}

pub enum Parcel {
    One(Address, Msg),
    Large(Address, Large),
    Group(Group),
    Broadcast(Set, Msg),
}

impl Order {
    pub fn new(how: &str, kind: &str, to: Vec<String>, priority: Priority, within: u64) -> Self {
        let (how, kind, then) = (how.into(), kind.into(), vec![]);
        Self {
            how,
            kind,
            to,
            priority,
            within,
            release: 0,
            key: 0,
            then,
            size: 0,
            fails: 0,
            back: 0,
            spend: 0,
            limited: false,
        }
    }

    pub fn terms(&self) -> Terms {
        Terms::new(self.priority, millis(self.within))
            .release(millis(self.release))
            .backdate(millis(self.back))
            .report_success()
    }

    /// In a group, the first member pays `key` to each of the others.
    pub fn parcel(&self, id: u64, names: &Directory) -> Parcel {
        let msg = |amount| self.message(id, amount, 0);
        let actor = |name: &String| Address::Actor(names.actor(name).unwrap());
        let fill = |group: Group| {
            let amount = |n| self.key as i64 * if n == 0 { 1 - self.to.len() as i64 } else { 1 };
            self.to
                .iter()
                .enumerate()
                .fold(group, |group, (n, to)| group.with(actor(to), &self.message(id, amount(n), n)))
        };
        match self.how.as_str() {
            "atomic" => Parcel::Group(fill(Group::atomic())),
            "ordered" => Parcel::Group(fill(Group::ordered())),
            "broadcast" => Parcel::Broadcast(names.set("cranes").unwrap(), msg(0)),
            "east" | "west" => Parcel::Broadcast(names.set(&self.how).unwrap(), msg(0)),
            "command" => Parcel::One(names.endpoint(&self.to[0]).unwrap().into(), msg(0)),
            _ if self.kind == "large" => Parcel::Large(actor(&self.to[0]), Large(msg(0))),
            _ => Parcel::One(actor(&self.to[0]), msg(0)),
        }
    }

    pub fn message(&self, id: u64, amount: i64, member: usize) -> Msg {
        let (kind, then, pad) = (self.kind.clone(), self.then.clone(), padding(id, self.size));
        Msg { kind, id, key: self.key, amount, then, fails: self.fails == member + 1, spend: self.spend, pad }
    }

    /// The deadline began to run between `lo` and `hi`. `run` is the sending turn, or 0 for a client.
    pub fn record(&self, id: u64, by: &str, run: u64, ticket: Option<u64>, (lo, hi): (i64, i64)) {
        let [lo, hi] = [lo, hi].map(|at| at - self.back as i64 * 1_000_000);
        record(json!({"is": "send", "id": id, "by": by, "run": run, "ticket": ticket, "lo": lo, "hi": hi,
            "how": self.how, "kind": self.kind, "to": self.to, "priority": self.priority,
            "within": self.within, "release": self.release, "key": self.key, "size": self.size,
            "fails": self.fails, "limited": self.limited}));
    }
}

/// A ticket or a question's id.
pub fn number(id: impl Serialize) -> Option<u64> {
    json!(id).as_u64()
}

/// An actor's name, or else the address as the runtime spells it.
pub fn spelt(address: Address, names: &Directory) -> String {
    names.name(address).filter(|name| !name.is_empty()).map_or_else(|| format!("{address:?}"), Into::into)
}

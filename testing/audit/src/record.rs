//! What each process writes down. An event is in the file before anything that depends on it can happen,
//! so killing a process loses none.

use crate::clock::{Stamp, now};
use crate::order::{Dispatch, Order, Party};
use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use tidegate::{Outcome, Priority, Reason};

/// The variable that names the directory in which a process writes its record.
pub(crate) const DIRECTORY: &str = "AUDIT_RECORD";
const HEADER: &[u8] = b"tidegate audit 5\n";

/// A turn's place in its actor's history. The state keeps the latest, and each run names the one before,
/// so the final state picks out exactly the runs that counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Link {
    pub serial: u32,
    pub id: u32,
}

/// An outcome, as a sender was told it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Word {
    Accepted,
    Delivered { least_age: i64 },
    Refused(String),
    Missed(String),
    Unconfirmed { last: bool },
}

impl From<&Outcome> for Word {
    fn from(outcome: &Outcome) -> Word {
        let name = |why: &Reason| format!("{why:?}").chars().take_while(char::is_ascii_alphabetic).collect();
        match outcome {
            Outcome::Accepted => Word::Accepted,
            Outcome::Delivered(age) => Word::Delivered { least_age: age.least.0 },
            Outcome::Refused(why) => Word::Refused(name(why)),
            Outcome::Missed(why) => Word::Missed(name(why)),
            Outcome::Unconfirmed { last } => Word::Unconfirmed { last: *last },
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Cause {
    Order(Order),
    Report {
        ticket: u64,
        to: Party,
        word: Word,
        given_back: Option<Order>,
    },
    /// The join of this yard is confirmed.
    Joined(u32),
    /// The answer to this question has come, or else word that none will.
    Answered(u64),
    /// The outcome of a `Depart` to the guest at this address.
    Departed {
        guest: u64,
        word: Word,
    },
    /// The report on the timer that carried this order.
    TimerReport(Order, Word),
    /// A demand's alarm.
    Alarm,
}

/// What a gateway did or was told.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Sign {
    Attaching,
    /// `left` is what the client said remained of its life, after it was handed over.
    Command {
        order: Order,
        left: Option<i64>,
    },
    /// `actor` is the sender, unless that was a client.
    Trip {
        sender: u64,
        actor: Option<Party>,
        ticket: u64,
        age: Option<i64>,
    },
    GoSafe {
        first: bool,
        stands_for: Option<Order>,
    },
    Detached,
    Leaving,
}

/// One run of a handler, which may or may not count.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Run {
    pub actor: Party,
    pub safety: bool,
    pub link: Link,
    pub previous: u32,
    /// The last safety turn that this one could see.
    pub latch: Link,
    pub cause: Cause,
    pub start: Stamp,
    /// The runtime's turn began at most this long before `start`.
    pub lead: i64,
    pub took: i64,
    pub sends: Vec<(u64, Dispatch)>,
    /// The question that it asked, or the address of the guest that it spawned.
    pub made: Option<u64>,
    /// Whether the state that it was given failed its checksum.
    pub found_damage: bool,
    /// The stop that it was given again, and the actor that it was told had sent that.
    pub replay: Option<(Order, Option<Party>)>,
}

/// An actor's state, as it answers when asked.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Statement {
    pub head: Link,
    pub latch: Link,
    pub balance: i64,
    pub drops: u64,
    pub drops_out_of_order: u64,
    /// The droplets that it sent itself, and what it has heard of them.
    pub sprayed: u64,
    pub spray: FloodTally,
}

/// What became of a flood, whose messages are too many to record one by one.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FloodTally {
    pub delivered: u64,
    pub refused: u64,
    pub missed: u64,
    pub unconfirmed: u64,
}

impl FloodTally {
    pub(crate) fn add(&mut self, outcome: &Outcome) {
        match outcome {
            Outcome::Delivered(_) => self.delivered += 1,
            Outcome::Refused(_) => self.refused += 1,
            Outcome::Missed(_) => self.missed += 1,
            Outcome::Unconfirmed { last: true } => self.unconfirmed += 1,
            Outcome::Accepted | Outcome::Unconfirmed { last: false } => {}
        }
    }

    pub(crate) fn total(self) -> u64 {
        self.delivered + self.refused + self.missed + self.unconfirmed
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Event {
    Ran(Run),
    /// A load began, and may be the gateway of these endpoints.
    Began {
        at: Stamp,
        hoists: Vec<Party>,
        actors: Vec<Party>,
    },
    /// A visitor has a new connection, whose key may or may not allow safety messages.
    Connected {
        may_stop: bool,
    },
    /// Its `disconnect` has returned.
    Disconnected,
    /// Its waits for replies, for an answer and for `flush` went on this long after that, or were given up.
    Lingered {
        from: Stamp,
        to: Stamp,
    },
    /// There are no faults, rules or overrunning handlers, so nothing that is accepted may miss.
    Orderly {
        least_stall: i64,
    },
    /// An actor's reply to the order of this number has come.
    Echoed {
        id: u64,
    },
    Calling {
        at: Stamp,
        sender: u32,
        dispatch: Dispatch,
    },
    /// The call of the last `Calling` had returned this long after it.
    Returned {
        after: i64,
        ticket: u64,
    },
    /// The sender of a stop has been told that these recipients' gateways were handed it.
    Braked {
        at: Stamp,
        id: u64,
        winches: Vec<Party>,
    },
    /// `to` is `None` where the report is on the whole send.
    Reported {
        at: Stamp,
        id: u64,
        to: Option<Party>,
        word: Word,
        given_back: Option<Order>,
    },
    /// A gateway's signal was handed over between these times.
    Signalled {
        hoist: Party,
        attachment: u32,
        since: Stamp,
        at: Stamp,
        sign: Sign,
    },
    /// A gateway waited this long for a signal, and had not been told of silence since its last command.
    Waited {
        from: Stamp,
        to: Stamp,
    },
    Flooding {
        to: Party,
        count: u64,
    },
    Flooded {
        to: Party,
        priority: Priority,
        tally: FloodTally,
    },
    /// `closing` is a time after which every actor answered, and then had a rest, before this was asked.
    Read {
        actor: Party,
        statement: Statement,
        closing: Option<Stamp>,
    },
    /// A thread of the process wanted a processor and had none for `lost` of the time between these.
    Stalled {
        from: Stamp,
        to: Stamp,
        lost: i64,
    },
    Alive {
        at: Stamp,
    },
    Ended {
        at: Stamp,
    },
    Beacon {
        sent: Stamp,
        heard: Stamp,
    },
    /// A process ended by itself.
    Crashed {
        what: String,
    },
    /// This process is the node of this number, and notes its stalls.
    Watched {
        node: u32,
    },
    /// With no fault, the actor's shard stays on these nodes.
    Placed {
        actor: Party,
        nodes: [u32; 3],
    },
}

fn create(directory: &Path) -> std::io::Result<File> {
    let path = directory.join(format!("{}-{}.record", std::process::id(), now().ns));
    let mut file = File::options().append(true).create_new(true).open(path)?;
    file.write_all(HEADER)?;
    Ok(file)
}

fn append(mut file: &File, event: &Event) -> std::io::Result<()> {
    file.write_all(&postcard::to_stdvec_cobs(event).map_err(std::io::Error::other)?)
}

/// Adds to this process's record. A process that cannot must not go on.
pub(crate) fn record(event: &Event) {
    static FILE: LazyLock<File> = LazyLock::new(|| {
        let directory = std::env::var_os(DIRECTORY).expect("AUDIT_RECORD names a directory");
        create(Path::new(&directory)).expect("the record can be created")
    });
    if let Err(error) = append(&FILE, event) {
        eprintln!("cannot write the record: {error}");
        std::process::abort();
    }
}

pub(crate) fn record_crash(directory: &Path, what: String) -> std::io::Result<()> {
    append(&create(directory)?, &Event::Crashed { what })
}

/// The events of each process that wrote anywhere under these directories.
pub(crate) fn read_all(directories: &[PathBuf]) -> anyhow::Result<Vec<Vec<Event>>> {
    let mut processes = Vec::new();
    for entry in directories.iter().flat_map(|directory| walkdir::WalkDir::new(directory).sort_by_file_name())
    {
        let path = entry?.into_path();
        if path.extension().is_some_and(|extension| extension == "record") {
            processes.push(read(&path).with_context(|| path.display().to_string())?);
        }
    }
    ensure!(!processes.is_empty(), "there are no .record files in {directories:?}");
    Ok(processes)
}

fn read(path: &Path) -> anyhow::Result<Vec<Event>> {
    let mut bytes = std::fs::read(path)?;
    if bytes.is_empty() {
        return Ok(Vec::new());
    }
    ensure!(bytes.starts_with(HEADER), "not a record of this version");
    // A frame with no end was cut short by a kill, before its turn or call could have any effect.
    let frames = bytes[HEADER.len()..].split_inclusive_mut(|&byte| byte == 0).filter(|f| f.ends_with(&[0]));
    Ok(frames.map(postcard::from_bytes_cobs).collect::<Result<_, _>>()?)
}

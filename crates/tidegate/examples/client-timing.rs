//! The cluster that `python/benches/interfaces.py` times clients against, and its Rust contestants.

use std::{
    collections::VecDeque,
    error::Error,
    process::ExitCode,
    thread,
    time::{Duration, Instant},
};

use clap::Parser;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tidegate::{Attachment, Client, Report, Sent, Signal, commands::Standard, prelude::*};

const ENTRIES: &str = r#"
[[actors]]
type = "sink"
count = 6

[[actors]]
type = "member"
count = 1000

[[actors]]
type = "machine"
count = 1
equipment = true

[[endpoint]]
name = "brake"
each = "machine"
"#;

#[derive(Serialize, Deserialize)]
struct Note {
    text: String,
    readings: Vec<f64>,
}
#[derive(Serialize, Deserialize)]
struct Stop;
#[derive(Serialize, Deserialize)]
struct Keep(String);
messages!(Note = "note", Keep = "keep", Stop = "stop");

#[derive(Default, Serialize, Deserialize)]
struct Sink {
    notes: u64,
    kept: String,
}

impl Actor for Sink {
    const NAME: &str = "sink";
    type Latch = ();
}

impl Handle<Note> for Sink {
    const BUDGET: Duration = micros(2);
    fn handle(&mut self, _: Note, _: &mut Context<Self>) -> Handled {
        self.notes += 1;
        Ok(())
    }
}

impl Handle<Keep> for Sink {
    const BUDGET: Duration = millis(5);
    fn handle(&mut self, Keep(text): Keep, _: &mut Context<Self>) -> Handled {
        self.kept = text;
        Ok(())
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Member;

impl Actor for Member {
    const NAME: &str = "member";
    type Latch = ();
}

impl Handle<Note> for Member {
    const BUDGET: Duration = micros(2);
    fn handle(&mut self, _: Note, _: &mut Context<Self>) -> Handled {
        Ok(())
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Machine;

impl Actor for Machine {
    const NAME: &str = "machine";
    type Latch = bool;
}

impl HandleSafety<Stop> for Machine {
    const BUDGET: Duration = micros(10);
    fn handle(stopped: &mut bool, stop: Stop, cx: &mut SafetyContext) -> Handled {
        *stopped = true;
        cx.send(cx.own_endpoint("brake")?, &stop, Terms::safety(secs(1)));
        Ok(())
    }
}

#[derive(Parser)]
enum Cli {
    /// Read a trial from standard input, run it, and print the result
    Trial {
        #[arg(long = "async")]
        on_tokio: bool,
    },
    #[command(flatten)]
    Standard(Standard),
}

/// See the classes of the same names in `interfaces.py`.
#[derive(Deserialize)]
#[serde(untagged)]
enum Trial {
    Flood { message: Note, count: usize, window: usize, within_ms: u64 },
    Stops { count: usize, gap_ms: u64 },
    Awaits { count: usize, within_ms: u64, text_bytes: usize, members: usize },
    Inspections { count: usize, state_bytes: usize },
}

/// Whether to wait by `await` or by the `blocking_` calls.
#[derive(Clone, Copy)]
struct Style {
    awaits: bool,
}

impl Style {
    async fn outcome(self, sent: Sent) -> Report {
        if self.awaits { sent.outcome().await } else { sent.blocking_outcome() }
    }

    async fn next(self, brake: &mut Attachment) -> Result<Signal, tidegate::Detached> {
        if self.awaits { brake.next().await } else { brake.blocking_next() }
    }
}

async fn run(trial: Trial, style: Style) -> Result<serde_json::Value, Box<dyn Error>> {
    let client = Client::open("cluster.toml", "keys/operator.key")?;
    match trial {
        Trial::Flood { message, count, window, within_ms } => {
            let (mut open, mut delivered, start) = (VecDeque::new(), 0, Instant::now());
            let sinks: Vec<_> = client.directory().all::<Sink>().collect();
            for &sink in sinks.iter().cycle().take(count) {
                if open.len() == window {
                    delivered +=
                        usize::from(style.outcome(open.pop_front().ok_or("no window")?).await.is_delivered());
                }
                open.push_back(client.send(sink, &message, Terms::normal(millis(within_ms)))?);
            }
            for sent in open {
                delivered += usize::from(style.outcome(sent).await.is_delivered());
            }
            Ok(json!({"delivered": delivered, "seconds": start.elapsed().as_secs_f64()}))
        }
        Trial::Awaits { count, within_ms, text_bytes, members } => {
            let (note, mut seconds) =
                (Note { text: "x".repeat(text_bytes), readings: Vec::new() }, Vec::new());
            let terms = Terms::normal(millis(within_ms));
            let sinks: Vec<_> = client.directory().all::<Sink>().collect();
            for &sink in sinks.iter().cycle().take(count) {
                let start = Instant::now();
                let sent = if members == 0 {
                    client.send(sink, &note, terms)?
                } else {
                    let all = client.directory().all::<Member>().take(members);
                    client.send_group(all.fold(Group::atomic(), |group, it| group.with(it, &note)), terms)?
                };
                let report = style.outcome(sent).await;
                assert!(report.is_delivered(), "{report:?}");
                seconds.push(start.elapsed().as_secs_f64());
            }
            Ok(json!(seconds))
        }
        Trial::Inspections { count, state_bytes } => {
            let (sink, mut seconds) = (client.directory().nth::<Sink>(0)?, Vec::new());
            let sent = client.send(sink, &Keep("x".repeat(state_bytes)), Terms::normal(secs(10)))?;
            assert!(style.outcome(sent).await.is_delivered());
            for _ in 0..count {
                let start = Instant::now();
                assert!(client.inspect("sink/0").await?.state.bytes >= state_bytes);
                seconds.push(start.elapsed().as_secs_f64());
            }
            Ok(json!(seconds))
        }
        Trial::Stops { count, gap_ms } => {
            let machine = client.directory().nth::<Machine>(0)?;
            let mut brake = client.attach(client.directory().endpoint("brake/0")?);
            brake.attached().await?;
            let mut seconds = Vec::new();
            for _ in 0..count {
                thread::sleep(millis(gap_ms));
                let start = Instant::now();
                client.send(machine, &Stop, Terms::safety(secs(1)))?;
                style.next(&mut brake).await?;
                seconds.push(start.elapsed().as_secs_f64());
            }
            brake.leave();
            Ok(json!(seconds))
        }
    }
}

#[global_allocator]
static HEAP: tidegate::Heap = tidegate::Heap;

fn main() -> Result<ExitCode, Box<dyn Error>> {
    tidegate::commands::prepare_process();
    match Cli::parse() {
        Cli::Trial { on_tokio } => {
            let trial = run(serde_json::from_reader(std::io::stdin().lock())?, Style { awaits: on_tokio });
            println!("{}", tokio::runtime::Builder::new_current_thread().build()?.block_on(trial)?);
            Ok(ExitCode::SUCCESS)
        }
        Cli::Standard(command) => {
            let app = App::new()
                .actor(ActorDef::<Sink>::default().handles::<Note>().handles::<Keep>())
                .actor(ActorDef::<Member>::default().handles::<Note>())
                .actor(ActorDef::<Machine>::default().handles_safety::<Stop>());
            Ok(command.run(&app.starter(ENTRIES, "# No rules.\n")))
        }
    }
}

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
use tidegate::{
    Attachment, Client, Report, Sent, Signal,
    commands::Standard,
    prelude::*,
    topics::{Item, Selection, Subscription},
};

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

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Note {
    text: String,
    readings: Vec<f64>,
}
#[derive(Serialize, Deserialize)]
struct Stop;
#[derive(Serialize, Deserialize)]
struct Keep(String);
/// A sink answers with the note.
#[derive(Serialize, Deserialize)]
struct Echo(Note);
/// A sink publishes the note.
#[derive(Serialize, Deserialize)]
struct Post(Note);
messages!(Note = "note", Echo = "echo", Post = "post", Keep = "keep", Stop = "stop");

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

impl Handle<Echo> for Sink {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, Echo(note): Echo, cx: &mut Context<Self>) -> Handled {
        self.notes += 1;
        cx.answer(&note)?;
        Ok(())
    }
}

impl Handle<Post> for Sink {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, Post(note): Post, cx: &mut Context<Self>) -> Handled {
        self.notes += 1;
        cx.publish("notes", &note);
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
struct Member {
    notes: u64,
}

impl Actor for Member {
    const NAME: &str = "member";
    type Latch = ();
}

impl Handle<Note> for Member {
    const BUDGET: Duration = micros(2);
    fn handle(&mut self, _: Note, _: &mut Context<Self>) -> Handled {
        self.notes += 1;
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
    Awaits { count: usize, within_ms: u64, text_bytes: usize, members: usize, feature: Feature },
    Inspections { count: usize, state_bytes: usize },
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Feature {
    Send,
    Id,
    Ask,
    Topic,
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

    async fn read(self, notes: &mut Subscription) -> Result<Option<Note>, Box<dyn Error>> {
        let item = if self.awaits { notes.next().await } else { notes.blocking_next() }?;
        Ok(if let Some(Item::Record(record)) = item { record.message() } else { None })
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
        Trial::Awaits { count, within_ms, text_bytes, members, feature } => {
            let (terms, mut seconds) = (Terms::normal(millis(within_ms)), Vec::new());
            let sinks: Vec<_> = client.directory().all::<Sink>().collect();
            let subscribe = || client.subscribe(&Selection::of(["notes"]), Default::default());
            let mut notes = (feature == Feature::Topic).then(subscribe).transpose()?;
            for (number, &sink) in sinks.iter().cycle().take(count).enumerate() {
                let note = Note { text: "x".repeat(text_bytes), readings: vec![number as f64] };
                let (copy, start) = (note.clone(), Instant::now());
                let sent = match feature {
                    Feature::Send if members == 0 => Some(client.send(sink, &note, terms)?),
                    Feature::Send => {
                        let all = client.directory().all::<Member>().take(members);
                        let group = all.fold(Group::atomic(), |group, it| group.with(it, &note));
                        Some(client.send_group(group, terms)?)
                    }
                    Feature::Id => Some(client.send_with_id(&number.to_string(), sink, &note, terms)?),
                    Feature::Topic => Some(client.send(sink, &Post(copy), terms)?),
                    Feature::Ask => {
                        let answer: Note = match style.awaits {
                            true => client.ask(sink, &Echo(copy), terms).await?,
                            false => client.blocking_ask(sink, &Echo(copy), terms)?,
                        };
                        assert!(answer == note, "another answer came");
                        None
                    }
                };
                if let Some(sent) = sent {
                    let report = style.outcome(sent).await;
                    assert!(report.is_delivered(), "{report:?}");
                }
                if let Some(notes) = &mut notes {
                    assert!(style.read(notes).await? == Some(note), "another record came");
                }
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
            assert!(matches!(style.next(&mut brake).await?, Signal::GoSafe(_)));
            let mut seconds = Vec::new();
            for _ in 0..count {
                thread::sleep(millis(gap_ms));
                let start = Instant::now();
                client.send(machine, &Stop, Terms::safety(secs(1)))?;
                assert!(matches!(style.next(&mut brake).await?, Signal::Command(_)));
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
            let sink = ActorDef::<Sink>::default().handles::<Note>().handles::<Keep>();
            let app = App::new()
                .actor(sink.handles::<Echo>().handles::<Post>())
                .actor(ActorDef::<Member>::default().handles::<Note>())
                .actor(ActorDef::<Machine>::default().handles_safety::<Stop>());
            Ok(command.run(&app.starter(ENTRIES, "# No rules.\n")))
        }
    }
}

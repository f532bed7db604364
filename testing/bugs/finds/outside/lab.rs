//! A node program on the public API. A `clerk` does what each job says. A `hoist` is a machine that publishes too.

use serde::{Deserialize, Serialize};
use tidegate::prelude::*;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
struct Job {
    tag: String,
    /// One record for each, `repeat` times, with so many bytes that do not compress.
    topics: Vec<String>,
    repeat: u32,
    bytes: usize,
    /// Its state gets this size.
    grow: Option<usize>,
    /// A job for itself, after so many milliseconds, this many times.
    again: (u64, u32),
    /// Spawns so many clerks, which each do the rest of this job.
    spawn: u32,
    retire: bool,
    answer: bool,
    weight: f64,
    /// Passes the job on to this actor.
    pass: Option<String>,
    /// A command to its own endpoint `motor`.
    drive: bool,
}
#[derive(Serialize, Deserialize)]
struct Done {
    tag: String,
    turn: u64,
    seq: u64,
    weight: f64,
    pad: String,
}
#[derive(Serialize, Deserialize)]
struct Stop {}
#[derive(Serialize, Deserialize)]
struct Resume {}
messages!(Job = "job", Done = "done", Stop = "stop", Resume = "resume");

#[derive(Default, Serialize, Deserialize)]
struct Memory {
    turns: u64,
    records: u64,
    ballast: String,
}

fn noise(mut seed: u64, bytes: usize) -> String {
    let next = |_| {
        seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        b"abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789+/"[(seed >> 58) as usize]
    };
    String::from_utf8((0..bytes).map(next).collect()).unwrap()
}

macro_rules! actor {
    ($A:ident, $name:literal) => {
        #[derive(Default, Serialize, Deserialize)]
        struct $A(Memory);
        impl Actor for $A {
            const NAME: &str = $name;
            type Latch = bool;
        }
        impl Handle<Job> for $A {
            const BUDGET: Duration = micros(50);
            fn handle(&mut self, mut job: Job, cx: &mut Context<Self>) -> Handled {
                if let count @ 1.. = std::mem::take(&mut job.spawn) {
                    for _ in 0..count {
                        let child = cx.spawn(&Clerk::default())?;
                        cx.send(child, &job, Terms::normal(secs(60)));
                    }
                    return Ok(());
                }
                self.0.turns += 1;
                let done = |it: &Memory, bytes| {
                    let (tag, pad) = (job.tag.clone(), noise(it.records, bytes));
                    Done { tag, turn: it.turns, seq: it.records, weight: job.weight, pad }
                };
                for _ in 0..job.repeat.max(1) {
                    for topic in &job.topics {
                        self.0.records += 1;
                        cx.publish(topic, &done(&self.0, job.bytes));
                    }
                }
                if job.answer {
                    let _ = cx.answer(&done(&self.0, 0));
                }
                if job.drive {
                    cx.send(cx.own_endpoint("motor")?, &done(&self.0, 0), Terms::control(secs(1)));
                }
                if let Some(bytes) = job.grow {
                    self.0.ballast = noise(self.0.turns, bytes);
                }
                if let Some(to) = job.pass.take() {
                    cx.send(cx.directory().find::<Clerk>(&to)?, &job, Terms::normal(secs(5)));
                }
                if job.again.1 > 0 {
                    job.again.1 -= 1;
                    cx.set_timer(Timer::after(millis(job.again.0)), &job);
                } else if job.retire {
                    cx.retire();
                }
                Ok(())
            }
        }
    };
}
actor!(Clerk, "clerk");
actor!(Hoist, "hoist");

impl HandleSafety<Stop> for Hoist {
    const BUDGET: Duration = micros(30);
    fn handle(is_stopped: &mut bool, stop: Stop, cx: &mut SafetyContext) -> Handled {
        *is_stopped = true;
        cx.publish("stops", &stop);
        Ok(())
    }
}

impl HandleSafety<Resume> for Hoist {
    const BUDGET: Duration = micros(30);
    fn handle(is_stopped: &mut bool, _: Resume, _: &mut SafetyContext) -> Handled {
        *is_stopped = false;
        Ok(())
    }
}

#[global_allocator]
static HEAP: tidegate::Heap = tidegate::Heap;

fn main() -> std::process::ExitCode {
    let mut app = App::new()
        .actor(ActorDef::<Clerk>::default().handles::<Job>().spawnable())
        .actor(
            ActorDef::<Hoist>::default().handles::<Job>().handles_safety::<Stop>().handles_safety::<Resume>(),
        )
        .command::<Done>()
        .starter("[[actors]]\ntype = \"clerk\"\ncount = 1\n", "");
    // As `PATTERN:SECONDS:MIB,...`.
    for one in std::env::var("RETAIN").unwrap_or_default().split(',').filter(|it| !it.is_empty()) {
        let [pattern, seconds, mib] = one.split(':').collect::<Vec<_>>()[..] else { panic!("bad RETAIN") };
        app = app.retain(pattern, secs(seconds.parse().unwrap()), mib.parse().unwrap());
    }
    tidegate::main(app)
}

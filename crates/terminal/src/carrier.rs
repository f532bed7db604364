//! A carrier takes one container after another to the yard, and publishes each to the topic `moves`.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tidegate::prelude::*;

use crate::{PATIENCE, brakes, messages::*, soon};

#[derive(Default, Serialize, Deserialize)]
pub struct Carrier {
    /// It works on the first.
    jobs: VecDeque<Job>,
}

impl Actor for Carrier {
    const NAME: &str = "carrier";
    type Latch = bool;
}

brakes!(Carrier);

// The second release's carrier has another type, and uses these too.
impl Carrier {
    pub fn definition() -> ActorDef<Self> {
        let carrier = ActorDef::<Self>::default().handles_safety::<Stop>().handles_safety::<Resume>();
        carrier.handles::<Job>().handles::<Repeat>().handles::<Done>()
    }

    /// Whether the job can begin at once.
    pub fn take(&mut self, job: Job) -> bool {
        self.jobs.push_back(job);
        self.jobs.len() == 1
    }

    /// Whether this ended a job. The record is part of the same turn, so it needs no outbox.
    pub fn finish(&mut self, done: &Done, cx: &tidegate::Turn) -> bool {
        self.jobs.pop_front_if(|job| job.id == done.job).inspect(|job| cx.publish("moves", job)).is_some()
    }

    pub fn step<A: Actor<Latch = bool> + Handle<Repeat>>(&self, cx: &mut Context<A>) -> Handled {
        let Some(job) = self.jobs.front() else { return Ok(()) };
        cx.set_timer(Timer::after(PATIENCE), &Repeat);
        if !cx.latch()? {
            cx.send(cx.own_endpoint("drive")?, &Drive { job: job.id }, soon());
        }
        Ok(())
    }
}

impl Handle<Job> for Carrier {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, job: Job, cx: &mut Context<Self>) -> Handled {
        if self.take(job) { self.step(cx) } else { Ok(()) }
    }
}

impl Handle<Repeat> for Carrier {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, _: Repeat, cx: &mut Context<Self>) -> Handled {
        self.step(cx)
    }
}

impl Handle<Done> for Carrier {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, done: Done, cx: &mut Context<Self>) -> Handled {
        if self.finish(&done, cx) { self.step(cx) } else { Ok(()) }
    }
}

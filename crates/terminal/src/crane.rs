//! A crane locks, lifts and hands over one container after another.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tidegate::prelude::*;

use crate::{Carrier, PATIENCE, brakes, messages::*, soon};

#[derive(Default, Serialize, Deserialize)]
pub struct Crane {
    /// It works on the first.
    jobs: VecDeque<Job>,
    has_lifted: bool,
}

impl Actor for Crane {
    const NAME: &str = "crane";
    type Latch = bool;
}

brakes!(Crane);

impl Crane {
    pub fn definition() -> ActorDef<Self> {
        let crane = ActorDef::<Self>::default().handles_safety::<Stop>().handles_safety::<Resume>();
        let crane = crane.handles::<Job>().handles::<Repeat>().handles::<Locked>().handles::<Lift>();
        crane.handles::<Done>().handles::<Release>()
    }

    fn is_at(&self, job: i64) -> bool {
        self.jobs.front().is_some_and(|first| first.id == job)
    }

    fn step(&self, cx: &mut Context<Self>) -> Handled {
        let Some(job) = self.jobs.front() else { return Ok(()) };
        cx.set_timer(Timer::after(PATIENCE), &Repeat);
        if cx.latch()? {
            return Ok(());
        }
        if self.has_lifted {
            // Both turns count or neither does, so no crash and no backup finds the job with both, or with neither.
            let carrier = cx.directory().find::<Carrier>(&job.carrier)?;
            cx.send_group(Group::atomic().with(cx.me(), &Release { job: job.id }).with(carrier, job), soon());
        } else {
            cx.send(cx.own_endpoint("hoist")?, &Lock { job: job.id }, soon());
        }
        Ok(())
    }
}

impl Handle<Job> for Crane {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, job: Job, cx: &mut Context<Self>) -> Handled {
        // A job for an unknown carrier would block all the others.
        cx.directory().find::<Carrier>(&job.carrier)?;
        self.jobs.push_back(job);
        if self.jobs.len() == 1 { self.step(cx) } else { Ok(()) }
    }
}

impl Handle<Repeat> for Crane {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, _: Repeat, cx: &mut Context<Self>) -> Handled {
        self.step(cx)
    }
}

impl Handle<Locked> for Crane {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, Locked { job }: Locked, cx: &mut Context<Self>) -> Handled {
        cx.send(cx.me(), &Lift { job }, soon());
        Ok(())
    }
}

impl Handle<Lift> for Crane {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, lift: Lift, cx: &mut Context<Self>) -> Handled {
        if self.is_at(lift.job) && !cx.latch()? {
            cx.send(cx.own_endpoint("hoist")?, &lift, soon());
        }
        Ok(())
    }
}

impl Handle<Done> for Crane {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, done: Done, cx: &mut Context<Self>) -> Handled {
        if !self.is_at(done.job) || self.has_lifted {
            return Ok(());
        }
        self.has_lifted = true;
        self.step(cx)
    }
}

impl Handle<Release> for Crane {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, release: Release, cx: &mut Context<Self>) -> Handled {
        if !self.is_at(release.job) {
            // The failure undoes the carrier's half too.
            return Err(Failure::new("the container was handed over before"));
        }
        self.jobs.pop_front();
        self.has_lifted = false;
        self.step(cx)
    }
}

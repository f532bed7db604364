//! A straddle carrier. Its machine is the endpoint `drive/N`.

use serde::{Deserialize, Serialize};
use tidegate::prelude::*;

use super::{Arrived, Brake, Bring, Crane, Locked, Resume, Status, Stop, Where};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Carrier {
    job: Option<Job>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Job {
    container: String,
    crane: Addr<Crane>,
}

impl Actor for Carrier {
    const NAME: &str = "carrier";
    type Latch = Brake;
}

impl Handle<Bring> for Carrier {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, bring: Bring, cx: &mut Context<Self>) -> Handled {
        cx.latch()?.require_off()?;
        cx.send(cx.own_endpoint("drive")?, &bring, Terms::control(millis(100)));
        cx.publish("jobs", &bring);
        self.job = Some(Job { crane: cx.directory().find(&bring.crane)?, container: bring.container });
        Ok(())
    }
}

impl Handle<Arrived> for Carrier {
    const BUDGET: Duration = micros(10);
    fn handle(&mut self, _: Arrived, cx: &mut Context<Self>) -> Handled {
        let job = self.job.as_ref().ok_or_else(|| Failure::new("it has no job"))?;
        cx.send(job.crane, &Locked { container: job.container.clone() }, Terms::control(millis(50)));
        Ok(())
    }
}

impl Handle<Where> for Carrier {
    const BUDGET: Duration = micros(10);
    fn handle(&mut self, _: Where, cx: &mut Context<Self>) -> Handled {
        cx.answer(&Status {
            stopped: cx.latch()?.on,
            container: self.job.as_ref().map(|job| job.container.clone()),
        })?;
        Ok(())
    }
}

impl HandleSafety<Stop> for Carrier {
    const BUDGET: Duration = micros(10);
    fn handle(brake: &mut Brake, stop: Stop, cx: &mut SafetyContext) -> Handled {
        brake.set(true, "drive", &stop, cx)
    }
}

impl HandleSafety<Resume> for Carrier {
    const BUDGET: Duration = micros(10);
    fn handle(brake: &mut Brake, resume: Resume, cx: &mut SafetyContext) -> Handled {
        brake.set(false, "drive", &resume, cx)
    }
}

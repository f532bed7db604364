//! A quay crane. Its machine is the endpoint `hoist/N`.

use serde::{Deserialize, Serialize};
use tidegate::prelude::*;

use super::{Brake, Lift, Locked, Resume, Status, Stop, Where};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Crane {
    lifting: Option<String>,
}

impl Actor for Crane {
    const NAME: &str = "crane";
    type Latch = Brake;

    fn outcome(&mut self, report: Report, _: &mut Context<Self>) -> Handled {
        // An `Unconfirmed` lift may be under way, so only a sure failure frees the crane.
        let lost = report.failure().and(report.message::<Lift>());
        self.lifting.take_if(|container| lost.is_some_and(|lift| lift.container == *container));
        Ok(())
    }
}

impl Handle<Locked> for Crane {
    const BUDGET: Duration = micros(5);
    fn handle(&mut self, _: Locked, _: &mut Context<Self>) -> Handled {
        // Its delivery is all that the twistlock rule needs.
        Ok(())
    }
}

impl Handle<Lift> for Crane {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, lift: Lift, cx: &mut Context<Self>) -> Handled {
        cx.latch()?.require_off()?;
        cx.send(cx.own_endpoint("hoist")?, &lift, Terms::control(millis(50)));
        self.lifting = Some(lift.container);
        Ok(())
    }
}

impl Handle<Where> for Crane {
    const BUDGET: Duration = micros(10);
    fn handle(&mut self, _: Where, cx: &mut Context<Self>) -> Handled {
        cx.answer(&Status { stopped: cx.latch()?.on, container: self.lifting.clone() })?;
        Ok(())
    }
}

impl HandleSafety<Stop> for Crane {
    const BUDGET: Duration = micros(10);
    fn handle(brake: &mut Brake, stop: Stop, cx: &mut SafetyContext) -> Handled {
        brake.set(true, "hoist", &stop, cx)
    }
}

impl HandleSafety<Resume> for Crane {
    const BUDGET: Duration = micros(10);
    fn handle(brake: &mut Brake, resume: Resume, cx: &mut SafetyContext) -> Handled {
        brake.set(false, "hoist", &resume, cx)
    }
}

//! A container terminal. A crane lifts each container off the ship, and hands it to a carrier, which takes it to the
//! yard. docs/example.md has the tour.
//!
//! Any message can be refused or missed. So a machine repeats its present step on a timer, and each step is harmless
//! to repeat.

mod carrier;
mod crane;
pub mod messages;

use tidegate::prelude::*;

pub use crate::{carrier::Carrier, crane::Crane};

/// How long a machine waits for a step before it repeats it.
pub const PATIENCE: Duration = millis(600);

/// The terms of each step. The next step waits for it, so it should not wait for a batch.
pub fn soon() -> Terms {
    Terms::control(millis(500)).unbatched()
}

/// The first release.
pub fn app() -> App {
    App::new().version("1.0").actor(Crane::definition()).actor(Carrier::definition())
}

/// Gives a machine its stop and its resume. Its latch says whether it is stopped, and Tidegate brakes its gateway.
#[macro_export]
macro_rules! brakes {
    ($machine:ty) => {
        impl HandleSafety<Stop> for $machine {
            const BUDGET: Duration = micros(5);
            fn handle(is_stopped: &mut bool, _: Stop, _: &mut SafetyContext) -> Handled {
                *is_stopped = true;
                Ok(())
            }
        }

        impl HandleSafety<Resume> for $machine {
            const BUDGET: Duration = micros(5);
            fn handle(is_stopped: &mut bool, _: Resume, _: &mut SafetyContext) -> Handled {
                *is_stopped = false;
                Ok(())
            }
        }
    };
}

#[cfg(test)]
mod tests {
    use tidegate::testing::Simulation;

    use super::{messages::*, *};

    const ENTRIES: &str = r#"
        actors = [{ type = "crane", count = 1, equipment = true }, { type = "carrier", count = 1, equipment = true }]
        endpoint = [{ name = "hoist", each = "crane" }, { name = "drive", each = "carrier" }]
    "#;

    #[test]
    fn a_job_waits_out_a_stop_and_ends_once_however_often_its_steps_are_reported() {
        let mut sim = Simulation::new(&app(), ENTRIES, include_str!("../rules.toml")).unwrap();
        let (crane, carrier) = (sim.find::<Crane>("crane/0"), sim.find::<Carrier>("carrier/0"));
        sim.deliver(crane, &Stop, Terms::safety(millis(20)));
        sim.deliver(crane, &Job { id: 7, container: "A".into(), carrier: "carrier/0".into() }, soon());
        sim.run_for(secs(2));
        assert!(sim.commands("hoist/0").is_empty());

        sim.deliver(crane, &Resume, Terms::safety(millis(20)));
        sim.run_for(secs(1));
        assert!(sim.commands("hoist/0").iter().any(|it| it.message::<Lock>().is_some()));
        sim.deliver(crane, &Locked { job: 7 }, soon());
        sim.run_for(millis(50));
        assert!(sim.commands("hoist/0").iter().any(|it| it.message::<Lift>().is_some()));
        for _ in 0..3 {
            sim.deliver(crane, &Done { job: 7 }, soon());
            sim.run_for(secs(1));
            sim.deliver(carrier, &Done { job: 7 }, soon());
        }
        assert_eq!(sim.published("moves").len(), 1);
    }
}

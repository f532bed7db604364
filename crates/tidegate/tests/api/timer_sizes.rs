//! A timer's payload has the limits of a message's.

use serde::{Deserialize, Serialize};
use tidegate::{HandleSafety, prelude::*, testing::Simulation};

#[derive(Default, Serialize, Deserialize)]
struct Clerk(usize);

impl Actor for Clerk {
    const NAME: &str = "clerk";
    type Latch = usize;
}

#[derive(Serialize, Deserialize)]
struct Remind {
    bytes: usize,
    is_safety: bool,
}

#[derive(Serialize, Deserialize)]
struct Note(String);

#[derive(Serialize, Deserialize)]
struct Warning(String);

messages!(Remind = "remind", Note = "note", Warning = "warning");

impl Handle<Remind> for Clerk {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, order: Remind, cx: &mut Context<Self>) -> Handled {
        let (timer, text) = (Timer::after(millis(10)), "x".repeat(order.bytes));
        match order.is_safety {
            true => cx.set_safety_timer::<Self, _>(timer, &Warning(text)),
            false => cx.set_timer(timer, &Note(text)),
        }
        Ok(())
    }
}

impl Handle<Note> for Clerk {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, note: Note, _: &mut Context<Self>) -> Handled {
        self.0 = note.0.len();
        Ok(())
    }
}

impl HandleSafety<Warning> for Clerk {
    const BUDGET: Duration = micros(20);
    fn handle(bytes: &mut usize, warning: Warning, _: &mut SafetyContext) -> Handled {
        *bytes = warning.0.len();
        Ok(())
    }
}

#[test]
fn a_turn_that_sets_too_large_a_timer_fails_and_says_why() {
    let clerk =
        ActorDef::<Clerk>::default().handles::<Remind>().handles::<Note>().handles_safety::<Warning>();
    let entries = "actors = [{ type = 'clerk', count = 1, equipment = true }]";
    let mut sim = Simulation::new(&App::new().actor(clerk), entries, "").unwrap();
    let clerk = sim.find::<Clerk>("clerk/0");
    for (is_safety, limit) in [(true, 8 << 10), (false, 4 << 20)] {
        let fits = limit - 16;
        for bytes in [fits, limit + 1] {
            let report = sim.deliver(clerk, &Remind { bytes, is_safety }, Terms::control(secs(5)));
            let says_why =
                report.failure().is_some_and(|it| it.to_string().contains(&format!("limit of {limit}")));
            assert!(if bytes == fits { report.is_delivered() } else { says_why }, "{bytes}: {report:?}");
            sim.run_for(secs(2));
            assert_eq!(if is_safety { sim.latch(clerk) } else { sim.state(clerk).0 }, fits);
        }
    }
}

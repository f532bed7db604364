//! The machines that an `apply` fault buys and retires. They take their zone's stops, and leave no record.

use serde::{Deserialize, Serialize};
use tidegate::prelude::*;
use tidegate_scenario::{Kind, Priority, Scenario};

use crate::messages::{Order, Step};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Reserve;

/// Nobody sends these. They give the rule something to name.
#[derive(Serialize, Deserialize)]
struct Enter;
#[derive(Serialize, Deserialize)]
struct Leave;
messages!(Enter = "enter-depot", Leave = "leave-depot");

impl Actor for Reserve {
    const NAME: &str = "reserve";
    type Latch = u32;
}

impl<M: Message> Handle<M> for Reserve {
    const BUDGET: Duration = micros(1);
    fn handle(&mut self, _: M, _: &mut Context<Self>) -> Handled {
        Ok(())
    }
}

impl HandleSafety<Order> for Reserve {
    const BUDGET: Duration = micros(1);
    fn handle(turns: &mut u32, _: Order, _: &mut SafetyContext) -> Handled {
        *turns += 1;
        Ok(())
    }
}

pub(crate) fn define(scenario: &Scenario) -> ActorDef<Reserve> {
    let mut def = ActorDef::default().handles::<Enter>().handles::<Leave>();
    for (index, traffic) in
        scenario.traffic.iter().enumerate().filter(|(_, it)| matches!(it.kind, Kind::Stop { .. }))
    {
        for name in Step::all_of(traffic).iter().map(|step| step.name(index)) {
            def = match traffic.priority {
                Priority::Safety => def.handles_safety_as::<Order>(&name, micros(1)),
                _ => def.handles_as::<Order>(&name, micros(1)),
            };
        }
    }
    def
}

/// A shared interlock, which each purchase removes and adds under another name.
pub(crate) fn rule(purchases: usize) -> String {
    format!(
        r#"
[[synchronizer]]
name = "depot-{purchases}"
scope = ["reserve"]
interlock = [{{ message = "enter-depot", after = "enter-depot", until = "leave-depot", at_most = {purchases}, shared = true }}]
"#
    )
}

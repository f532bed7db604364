//! A crane and a carrier as a terminal would write them. The `tidegate` command runs these.
//!
//! A carrier is told to [`Bring`] a container to a crane. When its gateway says that the twistlocks are
//! shut, it confirms that to the crane, which may then [`Lift`]. No handler checks how fresh the
//! confirmation is: `rules.toml` does.

mod carrier;
mod crane;

pub use carrier::Carrier;
pub use crane::Crane;
use serde::{Deserialize, Serialize};
use tidegate::prelude::*;

/// The actors, sets and endpoints of a small quay, for a cluster file.
pub const ENTRIES: &str = include_str!("entries.toml");
/// Its rules.
pub const RULES: &str = include_str!("rules.toml");

pub fn app() -> App {
    let crane = ActorDef::<Crane>::default()
        .handles::<Locked>()
        .handles::<Lift>()
        .handles::<Where>()
        .handles_safety::<Stop>()
        .handles_safety::<Resume>();
    let carrier = ActorDef::<Carrier>::default()
        .handles::<Bring>()
        .handles::<Arrived>()
        .handles::<Where>()
        .handles_safety::<Stop>()
        .handles_safety::<Resume>();
    App::new().actor(crane).actor(carrier).command::<Status>().starter(ENTRIES, RULES)
}

/// To a carrier, and from it to its drive: take this container to the crane of this name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bring {
    pub container: String,
    pub crane: String,
}

/// From a carrier's gateway: it stands under the crane, with the twistlocks shut.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Arrived;

/// From a carrier to a crane: the twistlocks on this container are shut.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Locked {
    pub container: String,
}

/// To a crane, and from it to its hoist.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Lift {
    pub container: String,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Stop;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Resume;

/// A question for a crane or a carrier, which answers with its [`Status`].
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Where;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub stopped: bool,
    /// The container that it was last told to move.
    pub container: Option<String>,
}

messages!(
    Bring = "bring",
    Arrived = "arrived",
    Locked = "locked",
    Lift = "lift",
    Stop = "stop",
    Resume = "resume",
    Where = "where",
    Status = "status",
);

/// The latch of both kinds of equipment.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Brake {
    pub on: bool,
}

impl Brake {
    /// Sets the brake, and passes the order on to the machine itself.
    fn set(&mut self, on: bool, machine: &str, order: &impl Message, cx: &SafetyContext) -> Handled {
        self.on = on;
        cx.send(cx.own_endpoint(machine)?, order, Terms::safety(millis(20)));
        Ok(())
    }

    fn require_off(&self) -> Handled {
        if self.on { Err(Failure::new("it is stopped")) } else { Ok(()) }
    }
}

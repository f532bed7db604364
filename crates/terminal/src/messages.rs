//! Every kind of message in the terminal.

use serde::{Deserialize, Serialize};
use tidegate::prelude::*;

/// From the feed to a crane, and from the crane to the carrier.
#[derive(Clone, Serialize, Deserialize)]
pub struct Job {
    pub id: i64,
    pub container: String,
    pub carrier: String,
}

/// Tells a hoist to close its twistlocks.
#[derive(Serialize, Deserialize)]
pub struct Lock {
    pub job: i64,
}

/// The twistlocks are closed. The rules let one lift follow.
#[derive(Serialize, Deserialize)]
pub struct Locked {
    pub job: i64,
}

/// From a crane to itself, so that the rules can judge it, and then to its hoist.
#[derive(Serialize, Deserialize)]
pub struct Lift {
    pub job: i64,
}

/// The crane's half of a hand-over.
#[derive(Serialize, Deserialize)]
pub struct Release {
    pub job: i64,
}

/// Tells a carrier's drive to take the container to the yard.
#[derive(Serialize, Deserialize)]
pub struct Drive {
    pub job: i64,
}

/// From a gateway: the lift or the drive has ended.
#[derive(Serialize, Deserialize)]
pub struct Done {
    pub job: i64,
}

/// A machine's timer.
#[derive(Serialize, Deserialize)]
pub struct Repeat;

#[derive(Serialize, Deserialize)]
pub struct Stop;

#[derive(Serialize, Deserialize)]
pub struct Resume;

messages!(
    Job = "job",
    Lock = "lock",
    Locked = "locked",
    Lift = "lift",
    Release = "release",
    Drive = "drive",
    Done = "done",
    Repeat = "repeat",
    Stop = "stop",
    Resume = "resume"
);

//! From an actor's stop to the machine's brake.
//!
//! A stop reaches a gateway in two ways, and either is enough to brake.
//!
//! - A *trip* is passed on by any replica that receives the stop ([`relay`]). It needs no leader, disk or quorum.
//!   While all of them are down, a node of another zone does so ([`fallback`]).
//! - A *safety command* is what the stop's turn sent. It is numbered on its *line*, which joins one actor and one
//!   endpoint, and stays in the shard's state until the gateway has it. Any replica may send it ([`command_sender`]).
//!
//! A trip's stop is owed until a leader has logged it. Its sender repeats it, each node that has had it is a
//! [witness](untold), and a gateway whose trip has had no command asks for the turn.
//!
//! The gateway's [`Gate`] decides what is handed over. An ordinary command carries the number that its line had when
//! its turn began, and passes only while that is the last one handed over and no trip is open. So the machine never
//! moves on a command whose turn had not seen every stop that the gateway has.

pub(crate) mod answers;
pub(crate) mod arrival;
pub(crate) mod command_sender;
pub(crate) mod fallback;
pub(crate) mod gate;
pub(crate) mod presence;
mod progress;
pub(crate) mod relay;
mod signal;
#[cfg(test)]
mod stories;
pub(crate) mod untold;
mod words;

pub(crate) use crate::wire::line::{AttachmentEpoch, CommandId};
pub(crate) use crate::wire::line::{DEFAULT_STOP, DEFAULT_STOP_SENDER, GO_SAFE, Line, LineMark, StopMark};
pub use signal::{Command, GoSafe, Signal, Trip};

pub(crate) use words::*;

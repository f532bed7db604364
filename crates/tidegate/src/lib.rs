//! Actors on many machines, where every message meets its deadline or says that it cannot.
//!
//! | To | See |
//! |---|---|
//! | write actors | [`Actor`], [`Handle`], [`HandleSafety`], [`Context`], [`Turn`] |
//! | make them a node binary | [`App`], [`main`] |
//! | send from outside, or stand for equipment | [`Client`], [`Attachment`] |
//! | see into a running cluster | [`observe`], [`Client::inspect`], [`history`] |
//! | test on virtual time | [`testing`] |
//! | describe a cluster in code, or embed a node | [`layout`], [`Deployment`] |
//!
//! The features `cli`, `http` and `testing` are on by default. A client needs none of them.
//!
//! This is a whole node binary. Its handlers check no times: that a lift needs a fresh confirmation is a
//! rule in a file of its own.
//!
//! ```ignore
#![doc = include_str!("../examples/quay/main.rs")]
//! ```
//!
//! `rules.toml`:
//!
//! ```toml
#![doc = include_str!("../examples/quay/rules.toml")]
//! ```
//!
//! `actors.toml`:
//!
//! ```toml
#![doc = include_str!("../examples/quay/actors.toml")]
//! ```
#![warn(missing_docs)]
// The build with every feature finds what is truly dead.
#![cfg_attr(not(all(feature = "cli", feature = "testing")), allow(dead_code, unused_imports))]

mod actor;
mod address;
mod aliases;
mod app;
mod catalogue;
mod client;
#[cfg(feature = "cli")]
pub mod commands;
mod deployment;
mod directory;
mod file_error;
#[cfg(feature = "cli")]
mod heap;
pub mod history;
mod keys;
pub mod layout;
mod message;
pub mod observe;
mod parcel;
mod payload;
pub mod plain;
mod reflect;
mod report;
mod resumes;
mod send_id;
mod session;
mod shape;
mod signal;
mod tally;
#[cfg(feature = "testing")]
pub mod testing;
pub mod topics;

pub use actor::{
    Actor, ActorDef, Birth, Context, Failure, Handle, HandleSafety, Handled, SafetyContext, Time, Timer, Turn,
};
pub use address::{Addr, Endpoint, Group, Recipient, Set, via};
pub use app::{App, AppError};
pub use catalogue::{ActorInfo, Catalogue, HandlerInfo, KindInfo};
pub use client::{
    AskError, Attachment, Broadcast, Client, Detached, Disconnected, Leaver, ParkError, ReadError,
    ReleaseError, Sender, Sent,
};
#[cfg(feature = "cli")]
pub use commands::main;
pub use deployment::{Deployment, Error};
pub use directory::{Directory, Unknown};
pub use file_error::FileError;
#[cfg(feature = "cli")]
pub use heap::Heap;
pub use layout::{ClusterFile, Layout};
pub use message::{Json, Message, Terms, micros, millis, secs};
pub use payload::{CodecError, QuestionId};
pub use report::{Command, Report};
pub use session::{Event, Session, TrySendError};
pub use signal::{GoSafe, Signal};
pub use tally::GroupTally;
pub use tidegate_node::{
    NodeHandle,
    link::{ClientKey, NodeKeys},
};
/// The protocol's own types, for programs that drive it themselves.
pub use tidegate_proto as proto;
pub use tidegate_proto::{
    ActorId, Address, Age, Grant, Kind, Kinds, NodeId, Outcome, Pool, Priority, Reason, Settings, Span,
    Ticket, Trip,
};

/// What a file of actors needs.
pub mod prelude {
    pub use std::time::Duration;

    pub use crate::{
        Actor, ActorDef, Addr, App, Context, Endpoint, Failure, Group, Handle, HandleSafety, Handled,
        Message, Outcome, Reason, Report, SafetyContext, Set, Terms, Timer, messages, micros, millis, secs,
    };
}

//! Secure sessions over UDP, without the sockets.
//!
//! A [`Link`] turns envelopes into sealed datagrams and back, and keeps the duties that are written on
//! [`Transmit`](tidegate_base::Transmit). It draws random numbers, but reads no clock and does no I/O.

mod crypto;
mod datagram;
mod early_keys;
mod handshake;
mod keys;
mod lineage;
mod link;
mod long_hello;
mod network;
mod noise;
mod outbox;
mod path;
mod peers;
mod private;
mod proofs;
mod reassembly;
mod rekey;
mod replay;
mod restores;
mod session;
mod shares;

pub use datagram::{ROUTINE_FIRST_BYTE, claimed_session};
pub use handshake::Refusal;
pub use keys::{ClientKey, KeyError, NodeKeys, Secret};
pub use lineage::Lineage;
pub use link::{ClientSession, Counters, Link, Misrouted, NarrowPath, NewSession, Received, SetupError};
pub use network::{Digest, LANES, MTU_DEFAULT, MTU_RANGE, Network, NetworkError, lane_address};
pub use outbox::{Burst, Outbox};
pub use restores::{Descent, HeardRestores, RestoreId};
pub use shares::{SESSIONS_ASSURED, SESSIONS_MAX};

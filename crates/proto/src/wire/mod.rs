//! The plain values that travel between processes and lie in logs. They know nothing of who handles them.

mod epochs;
mod era;
pub(crate) mod gateway;
mod group;
pub(crate) mod line;
mod outages;
mod send_id;
mod sieve;
mod stream;
mod transfer;

pub(crate) use self::{epochs::*, era::NamedEra, outages::*, sieve::*, transfer::*};
pub use self::{era::Era, group::*, send_id::*, stream::*};

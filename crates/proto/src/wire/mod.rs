//! The plain values that travel between processes and lie in logs. They know nothing of who handles them.

mod epochs;
pub(crate) mod gateway;
mod group;
pub(crate) mod line;
mod outages;
mod packed;
mod send_id;
mod sieve;
mod stream;
mod transfer;

pub(crate) use self::{epochs::*, outages::*, packed::*, sieve::*, transfer::*};
pub use self::{group::*, send_id::*, stream::*};

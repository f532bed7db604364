//! The plain values that travel between processes and lie in logs. They know nothing of who handles them.

mod epochs;
mod group;
pub mod line;
mod outages;
mod packed;
mod send_id;
mod sieve;
mod stream;

pub use self::{epochs::*, group::*, outages::*, packed::*, send_id::*, sieve::*, stream::*};

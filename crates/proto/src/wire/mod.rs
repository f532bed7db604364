//! The [plain values](tidegate_base::wire) that travel between processes, with those that only the protocol knows.

pub(crate) mod gateway;
pub(crate) mod stop;
mod transfer;

use serde::{Deserialize, Serialize};
pub use tidegate_base::wire::*;

pub(crate) use self::transfer::*;
use crate::{Instant, Moment};

/// A reading of some timeline, and when it was taken on the clock of whoever holds the stamp.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub at: Instant,
    pub moment: Moment,
}

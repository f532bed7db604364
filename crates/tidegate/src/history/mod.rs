//! What happened, as the shards have recorded it: who stopped what, and what was withheld.
//!
//! ```no_run
//! use tidegate::{Client, history::{Cursor, Filter}};
//!
//! let client = Client::open("cluster.toml", "keys/dashboard.key")?;
//! let cursor: Cursor = std::fs::read_to_string("cursor").unwrap_or_default().parse()?;
//! let mut history = client.history(&Filter::default(), cursor)?.follow();
//! while let Some(event) = history.blocking_next()? {
//!     println!("{event}");
//!     // To have each event exactly once, store it and this in one transaction.
//!     std::fs::write("cursor", history.cursor().to_string())?;
//! }
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod cursor;
mod event;
mod reader;

use std::time::{Duration, SystemTime};

use tidegate_proto::history::WallTime;

pub(crate) use self::event::{name_of_actor, name_of_source, raw_json};
pub use self::{cursor::Cursor, event::Event, reader::History};

/// Which events to give. `None` allows all.
#[derive(Clone, Debug, Default)]
pub struct Filter {
    /// Only what happened at this actor, such as `crane/0`, or at its endpoints.
    pub actor: Option<String>,
    /// From this time on.
    pub since: Option<SystemTime>,
    /// Before this time.
    pub until: Option<SystemTime>,
}

fn wall_time(time: SystemTime) -> WallTime {
    let since = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    since.as_micros().try_into().unwrap_or(WallTime::MAX)
}

/// A node's clock may say anything, and only these years can be printed.
fn system_time(time: WallTime) -> SystemTime {
    const YEAR_9999: WallTime = 253_370_764_800_000_000;
    SystemTime::UNIX_EPOCH + Duration::from_micros(time.clamp(0, YEAR_9999) as u64)
}

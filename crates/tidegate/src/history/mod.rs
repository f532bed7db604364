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
pub(crate) mod overrun;
pub(crate) mod pages;
mod reader;

use std::time::{Duration, SystemTime};

use tidegate_proto::{
    ShardId,
    history::{self as stored, WallTime},
};

pub use self::{cursor::Cursor, event::Event, reader::History};
pub(crate) use self::{
    cursor::id,
    event::{gap_id, name_of_actor, name_of_source, raw_json, rfc3339},
};
use crate::{Client, ReadError};

/// Which events to give. `None` allows all.
#[derive(Clone, Debug, Default)]
pub struct Filter {
    /// Only what happened at this actor, such as `crane/0`, or at its endpoints.
    pub actor: Option<String>,
    /// In each shard, from its first event at this time or later on. All that follow come too, whatever their times.
    pub since: Option<SystemTime>,
    /// Before this time.
    pub until: Option<SystemTime>,
}

impl Filter {
    /// With the shard of its actor, if it names one.
    pub(crate) fn resolve(&self, client: &Client) -> Result<(Option<ShardId>, stored::Filter), ReadError> {
        let actor = self.actor.as_deref().map(|name| client.directory().any_actor(name)).transpose()?;
        let [since, until] = [self.since, self.until].map(|time| time.map(wall_time));
        let since =
            since.map(|time| stored::Since { time, asked_at: wall_time(SystemTime::now()).max(time) });
        Ok((actor.map(|it| it.shard), stored::Filter { slot: actor.map(|it| it.slot), since, until }))
    }
}

fn wall_time(time: SystemTime) -> WallTime {
    let since = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    since.as_micros().try_into().unwrap_or(WallTime::MAX)
}

/// A node's clock may say anything, and only these years can be printed.
pub(crate) fn system_time(time: WallTime) -> SystemTime {
    const YEAR_9999: WallTime = 253_370_764_800_000_000;
    SystemTime::UNIX_EPOCH + Duration::from_micros(time.clamp(0, YEAR_9999) as u64)
}

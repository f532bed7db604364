//! Reads the commands to one endpoint, as events of the history.

use std::ops::Range;

use futures_lite::future::block_on;
use tidegate_proto::{
    Cluster, EndpointId, ShardId, history as stored,
    inquiry::{Finding, Query},
};

use super::{
    Cursor, Event,
    pages::{Marks, Page, Pages, Source},
};
use crate::{Client, Directory, ReadError, Unknown};

impl Source for EndpointId {
    type Item = Event;
    const RINGS: Range<u8> = 0..2;
    const WAITS: bool = false;
    const FORBIDDEN: ReadError = ReadError::Forbidden;

    fn is_in(&self, cluster: &Cluster, shard: ShardId) -> bool {
        cluster.endpoints.get(self.0 as usize).is_some_and(|it| it.shards.contains(&shard))
    }

    fn query(&self, from: Marks, _: bool) -> Query {
        Query::Commands { endpoint: *self, from: from.map(|it| it.mark) }
    }

    fn read(names: &Directory, shard: ShardId, finding: Finding) -> Option<Page<Event>> {
        let mut page = stored::Filter::read(names, shard, finding)?;
        page.found.iter_mut().for_each(|(.., event)| event.make_tapped());
        Some(page)
    }
}

/// The commands to an endpoint, each once its outcome is known. Its events have no `id`.
///
/// A `tapped` event says that a shard has begun to copy them, and a `gap` that some may be missing.
pub struct Tap(pub(crate) Pages<EndpointId>);

impl Client {
    /// Begins to read the commands to an endpoint such as `hoist/3`, or to the one endpoint of an actor such as
    /// `crane/3`. Its gateway is not affected. The key must be an operator's, or have been issued with `--read`.
    pub fn tap(&self, name: &str) -> Result<Tap, ReadError> {
        let endpoint = endpoint_called(&self.current_directory(), name)?;
        Ok(Tap(Pages::new(self, endpoint, None, Cursor::default())?.follow()))
    }
}

fn endpoint_called(names: &Directory, name: &str) -> Result<EndpointId, Unknown> {
    let actor = names.actor(name).ok();
    let all = (0..).map(EndpointId).zip(&names.cluster().endpoints).filter(|(_, it)| !it.shards.is_empty());
    let own: Vec<_> = all.clone().filter(|(_, it)| actor.is_some() && it.actor == actor).collect();
    match (all.clone().find(|(_, it)| it.name == name), &own[..]) {
        (Some((endpoint, _)), _) | (None, &[(endpoint, _)]) => Ok(endpoint),
        _ if actor.is_some() => Err(Unknown::new("endpoint, or actor with exactly one,", name)),
        _ => Err(Unknown::new("endpoint", name)),
    }
}

impl Tap {
    /// The shards whose leaders did not answer when last asked.
    pub fn unreached(&self) -> Vec<u32> {
        self.0.unreached()
    }

    /// It asks four times a second, and outlasts any outage. Cancelling the wait loses nothing.
    pub async fn next(&mut self) -> Result<Event, ReadError> {
        Ok(self.0.next().await?.expect("a reader that follows never ends"))
    }

    /// Blocks for [`next`](Self::next).
    pub fn blocking_next(&mut self) -> Result<Event, ReadError> {
        block_on(self.next())
    }
}

//! How long a new client waits for its nodes. One that is down cannot be told from one that is slow, except by time.

use std::time::{Duration, Instant};

use tidegate_node::link::ClientKey;
use tidegate_proto::{self as proto, Lane};

use super::Client;
use crate::{Error, Layout, micros, millis, secs};

/// How long a client waits for its first node.
const FIRST_NODE: Duration = secs(5);
/// It waits for each further one so many times as long as the first took, since a slow link or host slows them all...
const NEXT_NODE_FACTOR: u32 = 3;
/// ...within these bounds.
const NEXT_NODE_MIN: Duration = millis(50);
const NEXT_NODE_MAX: Duration = millis(500);
/// Once a stop could reach some of its recipients, it waits only as long as the first node took, or at least this.
#[cfg(feature = "cli")]
const NEXT_NODE_FOR_STOP: Duration = millis(10);
const LOOK_EVERY: Duration = micros(500);

/// What a new client is about to do.
pub(crate) enum Purpose {
    /// It may be a stop button, so a zone that is down must not keep it long.
    Unknown,
    /// It acts on what every node says.
    #[cfg(feature = "cli")]
    Operating,
    /// It has a safety message for these actors, or for those of them who are in this dynamic set.
    #[cfg(feature = "cli")]
    Stop(Vec<proto::ActorId>, Option<proto::SetId>),
}

impl Purpose {
    /// How long to wait for the next node. `None` if nothing more is needed.
    fn patience(
        &self,
        client: &mut proto::Client,
        now: proto::Instant,
        first_took: Duration,
    ) -> Option<Duration> {
        if client.has_reached_all() && client.has_rolls(now) {
            return None;
        }
        let usual = (first_took * NEXT_NODE_FACTOR).clamp(NEXT_NODE_MIN, NEXT_NODE_MAX);
        if client.lacks_members() {
            return Some(NEXT_NODE_MAX);
        }
        match self {
            Self::Unknown if client.lacks_layout() => Some(NEXT_NODE_MAX),
            Self::Unknown => Some(usual),
            #[cfg(feature = "cli")]
            Self::Operating => Some(NEXT_NODE_MAX),
            #[cfg(feature = "cli")]
            Self::Stop(actors, set) => {
                // A roll leaves out those who only may join, wherever they are.
                let recipients = set.map_or(&actors[..], |set| client.recipients(now, set)).to_vec();
                match recipients.iter().filter(|it| client.can_stop(it.shard)).count() {
                    all if all == recipients.len() => None,
                    // Their zone seems to be down, and nodes of another can brake its machines.
                    0 if recipients.iter().all(|it| client.can_only_trip(it.shard)) => Some(usual),
                    0 => Some(NEXT_NODE_MAX),
                    _ => Some(first_took.clamp(NEXT_NODE_FOR_STOP, NEXT_NODE_MAX)),
                }
            }
        }
    }
}

/// Tries again while no node answers. Each such try takes seconds.
pub(crate) fn when_up<T>(
    mut attempt: impl FnMut() -> Result<T, Error>,
    mut goes_on: impl FnMut() -> bool,
) -> Result<T, Error> {
    loop {
        match attempt() {
            Err(why) if why.is_silence() && goes_on() => {}
            result => return result,
        }
    }
}

impl Client {
    /// For a reader, which needs no particular node, but must know of every shard. It goes on if no node answers.
    #[cfg(feature = "cli")]
    pub(crate) fn start_reader(layout: &Layout, key: ClientKey) -> Result<Self, Error> {
        let (client, began) = (Self::start(layout, key)?, Instant::now());
        while client.nodes_connected() == 0 && began.elapsed() < NEXT_NODE_MAX
            || client.lacks_layout() && began.elapsed() < FIRST_NODE
        {
            std::thread::sleep(LOOK_EVERY);
        }
        Ok(client)
    }

    /// `learn` may say what the client is for, also while it waits.
    pub(crate) async fn connect_for(
        layout: &Layout,
        key: ClientKey,
        mut purpose: Purpose,
        mut learn: impl FnMut() -> Option<Purpose>,
    ) -> Result<Self, Error> {
        let (client, began) = (Self::start(layout, key)?, Instant::now());
        let (mut connected, mut last_came, mut first_took, mut refused) = (0, began, None, None);
        loop {
            async_io::Timer::after(LOOK_EVERY).await;
            let (count, now) = (client.nodes_connected(), Instant::now());
            if count > connected {
                (connected, last_came) = (count, now);
                first_took.get_or_insert(now - began);
            }
            purpose = learn().unwrap_or(purpose);
            let Some(first_took) = first_took else {
                refused = refused.or(client.refusal().map(|_| now));
                if now - began >= FIRST_NODE || refused.is_some_and(|at| now - at >= NEXT_NODE_MAX) {
                    return Err(Error::unreachable(client.refusal()));
                }
                continue;
            };
            let patience = client.with_protocol(Lane::Lazy, |it, now| purpose.patience(it, now, first_took));
            if patience.is_none_or(|patience| now - last_came >= patience) {
                return Ok(client);
            }
        }
    }
}

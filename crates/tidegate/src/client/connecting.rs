//! How long a new client waits for its nodes. One that is down cannot be told from one that is slow, except by time.

use std::{
    io,
    os::unix::net::UnixDatagram,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use async_io::Timer;
use futures_lite::future::{block_on, poll_once};
use tidegate_node::link::ClientKey;
use tidegate_proto::{self as proto, Lane};

use super::Client;
use crate::{Directory, Error, Layout, Unknown, micros, millis, secs};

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
/// How long a name that is unknown waits for a node that may know it.
const SILENT_NODE: Duration = secs(2);
/// The least time from one try to the next, while the cluster is not up.
const TRY_EVERY: Duration = secs(1);
const TIMER_DESCRIPTORS: usize = 3;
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
                let recipients = set.map_or_else(|| actors.to_vec(), |set| client.recipients(now, set));
                if client.can_stop_through_relays(recipients.iter().map(|it| it.shard)) {
                    return None;
                }
                match recipients.iter().filter(|it| client.can_stop(it.shard)).count() {
                    all if all == recipients.len() => None,
                    // They seem to have no quorum, and some node can brake their machines.
                    0 if recipients.iter().all(|it| client.can_trip(it.shard)) => Some(usual),
                    0 => Some(NEXT_NODE_MAX),
                    _ => Some(first_took.clamp(NEXT_NODE_FOR_STOP, NEXT_NODE_MAX)),
                }
            }
        }
    }
}

/// Tries again while no node answers, or can be found.
pub(crate) fn when_up<T>(
    mut attempt: impl FnMut() -> Result<T, Error>,
    mut goes_on: impl FnMut() -> bool,
) -> Result<T, Error> {
    loop {
        let began = Instant::now();
        match attempt() {
            Err(why) if why.is_silence() && goes_on() => {
                std::thread::sleep(TRY_EVERY.saturating_sub(began.elapsed()))
            }
            result => return result,
        }
    }
}

/// Starts the process's timers. Their library panics if it finds no descriptors, and no timer ever fires after that.
pub(crate) fn start_timers() -> Result<(), Error> {
    static HAS_STARTED: AtomicBool = AtomicBool::new(false);
    if !HAS_STARTED.load(Relaxed) {
        let needed: io::Result<Vec<_>> = (0..TIMER_DESCRIPTORS).map(|_| UnixDatagram::unbound()).collect();
        drop(
            needed
                .map_err(|why| Error::Unreachable(format!("this process cannot start its timers: {why}")))?,
        );
        block_on(poll_once(Timer::after(FIRST_NODE)));
        HAS_STARTED.store(true, Relaxed);
    }
    Ok(())
}

impl Client {
    /// For a reader, which needs no particular node. It goes on if no node answers.
    #[cfg(feature = "cli")]
    pub(crate) fn start_reader(layout: &Layout, key: ClientKey) -> Result<Self, Error> {
        let (client, began) = (Self::start(layout, key)?, Instant::now());
        while client.nodes_connected() == 0 && began.elapsed() < NEXT_NODE_MAX {
            std::thread::sleep(LOOK_EVERY);
        }
        Ok(client)
    }

    /// Looks a name up. It is unknown only once no node is left to tell of a newer layout, or they have had their time.
    pub(crate) async fn look_up<T>(
        &self,
        find: impl Fn(&Directory) -> Result<T, Unknown>,
    ) -> Result<T, Unknown> {
        let began = Instant::now();
        loop {
            let (is_in_touch, lacks_layout) =
                self.with_protocol(Lane::Lazy, |it, _| (it.is_in_touch(), it.lacks_layout()));
            let is_over = began.elapsed() >= if lacks_layout { FIRST_NODE } else { SILENT_NODE };
            match find(self.directory()) {
                Err(_) if (lacks_layout || !is_in_touch) && !is_over => _ = Timer::after(LOOK_EVERY).await,
                found => return found,
            }
        }
    }

    /// False if a node that it hears still has a newer layout after this long.
    pub(crate) fn wait_for_layout(&self, within: Duration) -> bool {
        let began = Instant::now();
        while self.lacks_layout() {
            if began.elapsed() >= within {
                return false;
            }
            std::thread::sleep(LOOK_EVERY);
        }
        true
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
            Timer::after(LOOK_EVERY).await;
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

//! A client standing in for equipment.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use futures_lite::{FutureExt, future::block_on};
use tidegate_node::host_now;
use tidegate_proto::Lane;

use super::{Connection, crashes::Service, quiet::Quiet};
use crate::{Endpoint, Signal};

/// The endpoint's commands no longer come here.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[error(
    "another client has attached as this endpoint, the key does not allow it, the nodes have another cluster file, \
     or the connection has ended"
)]
pub struct Detached;

/// What the hub knows of an endpoint.
#[derive(Default)]
pub(super) struct Post {
    attached: AtomicBool,
    /// Its program has seen that it is attached. Until then it is a request, which may be given up at no cost.
    served: AtomicBool,
    detached: AtomicBool,
    ended: AtomicBool,
    failed: AtomicBool,
    bell: event_listener::Event,
}

impl Post {
    pub(super) fn attach(&self) {
        self.attached.store(true, SeqCst);
        self.ring();
    }

    pub(super) fn detach(&self) {
        self.detached.store(true, SeqCst);
        self.ring();
    }

    pub(super) fn end(&self) {
        self.ended.store(true, SeqCst);
        self.ring();
    }

    pub(super) fn ring(&self) {
        self.bell.notify(usize::MAX);
    }

    pub(super) fn was_attached(&self) -> bool {
        self.attached.load(SeqCst)
    }

    /// Whether it is the endpoint's gateway, and may still leave in good order.
    pub(super) fn may_leave(&self) -> bool {
        self.was_attached() && ![&self.detached, &self.ended, &self.failed].iter().any(|it| it.load(SeqCst))
    }

    /// False if it had failed already.
    pub(super) fn fail(&self) -> bool {
        !self.failed.swap(true, SeqCst)
    }

    pub(super) fn check(&self) -> Result<(), Detached> {
        if self.detached.load(SeqCst) { Err(Detached) } else { Ok(()) }
    }
}

/// The receiving end of an endpoint. A command is `Delivered` when [`next`](Self::next) returns it.
///
/// Dropping it does not give the endpoint up, since an error drops it too. The gateway ends in good order only by
/// [`leave`](Self::leave), by [`disconnect`](crate::Client::disconnect), or if the process exits with 0 after the drop.
/// If anything attaches before that, or any thread panics, it has crashed, and its machine needs a resume.
///
/// ```no_run
/// # #[derive(serde::Serialize, serde::Deserialize)] struct Hoist;
/// # impl tidegate::Message for Hoist { const NAME: &str = "hoist"; }
/// use tidegate::{Client, Signal, millis};
///
/// let client = Client::open("cluster.toml", "keys/gateway-7.key")?;
/// let mut hoist = client.attach(client.directory().endpoint("hoist/7")?).silence_after(millis(200));
/// while let Ok(signal) = hoist.blocking_next() {
///     match signal {
///         Signal::Command(command) if command.message::<Hoist>().is_some() => println!("hoisting"),
///         _ => println!("braking"),
///     }
/// }
/// println!("braking, since it is detached");
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub struct Attachment {
    connection: Arc<Connection>,
    endpoint: Endpoint,
    post: Arc<Post>,
    service: Arc<Service>,
    quiet: Quiet,
    pub(super) leaves_when_dropped: bool,
}

impl Attachment {
    pub(super) fn new(connection: Arc<Connection>, endpoint: Endpoint) -> Self {
        let post = Arc::<Post>::default();
        connection.with(Lane::Prompt, |hub, session| {
            if hub.has_ended() {
                return post.end();
            }
            if let Some(earlier) = hub.endpoints.insert(endpoint, post.clone()) {
                if earlier.served.load(SeqCst) {
                    earlier.fail();
                    session.mark_failed(endpoint);
                }
                post.attached.store(earlier.attached.load(SeqCst) && !earlier.failed.load(SeqCst), SeqCst);
                earlier.detach();
            }
            session.attach(endpoint);
        });
        let service = Service::new(&connection, endpoint, post.clone());
        Self { connection, endpoint, post, service, quiet: Quiet::new(host_now), leaves_when_dropped: false }
    }

    /// Asks for a [`Signal::Silence`] when no command has come for this long, so that equipment that is
    /// cut off can stop itself. It is timed on this machine, apart from the network thread, and
    /// counts time for which the machine was suspended.
    #[must_use]
    pub fn silence_after(mut self, quiet: Duration) -> Self {
        self.quiet.limit(quiet);
        self
    }

    /// Waits until every actor that may send to this endpoint sends here. Once one shard's do, it waits only
    /// half a second for any that are out of reach.
    pub async fn attached(&self) -> Result<(), Detached> {
        loop {
            let bell = self.post.bell.listen();
            self.post.check()?;
            if self.post.ended.load(SeqCst) {
                return Err(Detached);
            } else if self.post.attached.load(SeqCst) {
                self.post.served.store(true, SeqCst);
                return Ok(());
            }
            bell.await;
        }
    }

    /// The next signal. Cancelling the wait loses nothing.
    ///
    /// If the connection ends, a silence that was asked for is told at once, before `Detached`.
    pub async fn next(&mut self) -> Result<Signal, Detached> {
        loop {
            let bell = self.post.bell.listen();
            self.post.check()?;
            // Waking the I/O thread for a command that is not yet released would have it ring again at once.
            let taken = self.connection.with(Lane::Lazy, |hub, session| {
                // A binding's handle outlasts its leave, and must not take the signals of the client's next attachment.
                let is_replaced =
                    hub.endpoints.get(&self.endpoint).is_some_and(|it| !Arc::ptr_eq(it, &self.post));
                if is_replaced { None } else { session.take_signal(self.endpoint) }
            });
            if let Some(signal) = taken {
                // Its receipt is to leave now.
                self.connection.with(Lane::Prompt, |_, _| ());
                let is_command = matches!(signal, Signal::Command(_));
                if is_command {
                    self.quiet.restart();
                }
                self.post.served.fetch_or(is_command || self.post.was_attached(), SeqCst);
                return Ok(signal);
            }
            let has_ended = self.post.ended.load(SeqCst);
            if self.quiet.take_silence(has_ended) {
                return Ok(Signal::Silence);
            } else if has_ended {
                return Err(Detached);
            }
            bell.or(self.quiet.passed()).await;
        }
    }

    /// Gives the endpoint up in good order, so that its next gateway costs no resume. It does not wait to be heard.
    pub fn leave(self) {
        self.service.leave();
    }

    /// For bindings: where to record that the code that serves this attachment has failed.
    #[doc(hidden)]
    pub fn service(&self) -> &Arc<Service> {
        &self.service
    }

    /// Blocks for [`attached`](Self::attached).
    pub fn blocking_attached(&self) -> Result<(), Detached> {
        block_on(self.attached())
    }

    /// Blocks for [`next`](Self::next).
    pub fn blocking_next(&mut self) -> Result<Signal, Detached> {
        block_on(self.next())
    }
}

impl Drop for Attachment {
    fn drop(&mut self) {
        if self.leaves_when_dropped || !self.post.served.load(SeqCst) {
            self.service.leave();
        } else {
            self.service.stay();
        }
    }
}

//! A client standing in for equipment.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use futures_lite::{FutureExt, future::block_on};
use tidegate_node::host_now;
use tidegate_proto::Lane;

use super::{Connection, hub::Hub, quiet::Quiet};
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
    /// Its program has taken a signal, or seen that it is attached. Until then it may be given up at no cost.
    served: AtomicBool,
    detached: AtomicBool,
    ended: AtomicBool,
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

    fn check(&self) -> Result<(), Detached> {
        if self.detached.load(SeqCst) { Err(Detached) } else { Ok(()) }
    }
}

/// The receiving end of an endpoint. A command is `Delivered` when [`next`](Self::next) returns it.
///
/// Only [`leave`](Self::leave) ends the gateway in good order. Every other end is a crash, after which the machine
/// needs a resume: a drop, a disconnect, the end of the process, or another gateway that attaches.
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
    quiet: Quiet,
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
                    session.abandon(endpoint);
                } else {
                    post.attached.store(earlier.attached.load(SeqCst), SeqCst);
                }
                earlier.detach();
            }
            session.attach(endpoint);
        });
        Self { connection, endpoint, post, quiet: Quiet::new(host_now) }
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
        self.take(false).await
    }

    /// Like [`next`](Self::next), but it [begins to pass the signal on](Self::begin_passing_on) as it takes it.
    pub(crate) async fn next_to_pass_on(&mut self) -> Result<Signal, Detached> {
        self.take(true).await
    }

    /// Until [`passed_on`](Self::passed_on), no replica hears that a signal which brakes was taken. If that lasts, the
    /// gateway is hung.
    pub(crate) fn begin_passing_on(&self) {
        self.connection.with(Lane::Lazy, |_, session| session.set_passing_on(self.endpoint, true));
    }

    /// The last signal has reached the program that drives the machine, or its input if it does not brake.
    pub(crate) async fn passed_on(&self) {
        self.connection.with(Lane::Prompt, |_, session| session.set_passing_on(self.endpoint, false));
        // The next signal would hold this one's receipt back again.
        self.connection.transmit().await;
    }

    async fn take(&mut self, passes_on: bool) -> Result<Signal, Detached> {
        loop {
            let bell = self.post.bell.listen();
            self.post.check()?;
            // Waking the I/O thread for a command that is not yet released would have it ring again at once.
            let taken = self.connection.with(Lane::Lazy, |hub, session| {
                // One that has left must not take the signals of the client's next attachment.
                let is_replaced =
                    hub.endpoints.get(&self.endpoint).is_some_and(|it| !Arc::ptr_eq(it, &self.post));
                let signal = if is_replaced { None } else { session.take_signal(self.endpoint) }?;
                if passes_on {
                    session.set_passing_on(self.endpoint, true);
                }
                Some(signal)
            });
            if let Some(signal) = taken {
                // Its receipt is to leave now.
                self.connection.with(Lane::Prompt, |_, _| ());
                if matches!(signal, Signal::Command(_)) {
                    self.quiet.restart();
                }
                self.post.served.store(true, SeqCst);
                return Ok(signal);
            }
            let has_ended = self.post.ended.load(SeqCst);
            if self.quiet.take_silence(has_ended) {
                if passes_on {
                    self.begin_passing_on();
                }
                return Ok(Signal::Silence);
            } else if has_ended {
                return Err(Detached);
            }
            bell.or(self.quiet.passed()).await;
        }
    }

    /// Gives the endpoint up in good order, so that its next gateway costs no resume. That is final, so call it for a
    /// planned end such as SIGTERM, and never after the machine or its driver has failed.
    ///
    /// It returns once the word has been sent, and waits for no answer. The client repeats the word for up to a
    /// second, which [`disconnect`](crate::Client::disconnect) waits for.
    pub fn leave(self) {
        self.leaver().leave();
    }

    /// Lets another thread leave, while this one waits for a signal.
    pub fn leaver(&self) -> Leaver {
        let connection = Arc::downgrade(&self.connection);
        Leaver { connection, endpoint: self.endpoint, post: self.post.clone() }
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
        self.connection.release(Lane::Prompt, |hub, session| {
            if !remove(hub, self.endpoint, &self.post) {
                return;
            }
            match self.post.served.load(SeqCst) {
                true => session.abandon(self.endpoint),
                false => session.detach(self.endpoint),
            }
        });
    }
}

/// [Leaves](Attachment::leave) for an attachment that another thread or task holds.
#[derive(Clone)]
pub struct Leaver {
    connection: Weak<Connection>,
    endpoint: Endpoint,
    post: Arc<Post>,
}

impl Leaver {
    /// The attachment then gives a silence, if that was asked for, and [`Detached`].
    ///
    /// It does nothing once the attachment has ended, so it cannot undo a crash.
    pub fn leave(&self) {
        // A forked child has no attachment of its own, and may find the client's lock held for ever.
        let Some(connection) = self.connection.upgrade().filter(|it| !it.handle.is_forked()) else { return };
        let has_left = connection.with(Lane::Prompt, |hub, session| {
            remove(hub, self.endpoint, &self.post).then(|| session.detach(self.endpoint)).is_some()
        });
        if has_left {
            // The attachment's thread may exit the process as soon as it wakes, so the word goes first.
            block_on(connection.transmit());
            self.post.end();
        }
    }
}

/// Takes an attachment off the hub. False if it has ended or been replaced already.
fn remove(hub: &mut Hub, endpoint: Endpoint, post: &Arc<Post>) -> bool {
    hub.endpoints.get(&endpoint).is_some_and(|it| Arc::ptr_eq(it, post))
        && hub.endpoints.remove(&endpoint).is_some()
}

//! A program outside the cluster: it sends, awaits outcomes, and may stand for equipment.

mod attachment;
mod connecting;
mod directories;
mod hub;
mod inquiries;
mod layouts;
mod orders;
mod parking;
mod questions;
mod quiet;
mod release;
mod rereading;
mod sender;
mod sent;

use std::{convert::Infallible, ops::Deref, path::Path, sync::Arc, time::Duration};

pub use attachment::{Attachment, Detached, Leaver};
pub(crate) use connecting::{Purpose, start_timers, when_up};
use futures_lite::{FutureExt, future::block_on};
pub(crate) use inquiries::Inquiries;
pub use inquiries::ReadError;
pub(crate) use layouts::run_errand;
pub use parking::ParkError;
pub use release::ReleaseError;
pub use sender::{AskError, Disconnected, Sender};
pub use sent::{Broadcast, Sent};
use tidegate_node::{
    ClientHandle, ClientSetup,
    link::{ClientKey, Refusal},
};
use tidegate_proto::{self as proto, Lane};

use self::{directories::Directories, hub::Hub, rereading::Rereading};
use crate::{ClusterFile, Command, Directory, Endpoint, Error, Layout, Session, layout::seeds_in};

/// A connection to a cluster. It sends as its first [`Sender`].
///
/// Sending never waits. Whatever does is `async`, runs on any executor, and has a `blocking_` twin.
/// Clones share the connection, which stays open while any clone, sender or ticket exists.
///
/// ```no_run
/// # #[derive(serde::Serialize, serde::Deserialize)] struct Stop;
/// # impl tidegate::Message for Stop { const NAME: &str = "stop"; }
/// use tidegate::{Client, Terms, millis};
///
/// let client = Client::open("cluster.toml", "keys/operator.key")?;
/// let quay = client.directory().set("quay")?;
/// for report in client.broadcast(quay, &Stop, Terms::safety(millis(20)))?.blocking_outcomes() {
///     println!("{:?}: {:?}", client.directory().name(report.to), report.outcome);
/// }
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
#[derive(Clone)]
pub struct Client {
    first: Sender,
}

/// What a client's handles share.
struct Connection {
    handle: ClientHandle<Hub>,
    /// As it was given.
    layout: Layout,
    #[cfg(feature = "http")]
    page_token: String,
    directories: Arc<Directories>,
    open: async_channel::Receiver<Infallible>,
}

impl Connection {
    async fn ended(&self) {
        _ = self.open.recv().await;
    }

    /// Waits until the I/O thread has sent all that the client has to say now, or has ended.
    async fn transmit(&self) {
        let (done, is_done) = async_channel::bounded::<Infallible>(1);
        self.handle.flush(done);
        async { _ = is_done.recv().await }.or(self.ended()).await;
    }

    /// Runs on the caller's thread under the client's lock, so `act` must be brief.
    fn with<R>(&self, lane: Lane, act: impl FnOnce(&mut Hub, &mut Session<'_>) -> R) -> R {
        self.handle.with(lane, |hub, client, now| {
            act(hub, &mut Session::new(client, self.directories.latest(), now))
        })
    }

    /// [`with`](Self::with), for a handle that is dropped. A forked child has nothing to give up.
    fn release(&self, lane: Lane, act: impl FnOnce(&mut Hub, &mut Session<'_>)) {
        if !self.handle.is_forked() {
            self.with(lane, act);
        }
    }
}

impl Client {
    /// Reads a key file and [a cluster file or some nodes' addresses](Layout::open), and [connects](Self::blocking_connect).
    pub fn open(cluster: impl AsRef<Path>, key_file: impl AsRef<Path>) -> Result<Self, Error> {
        block_on(Self::open_async(cluster.as_ref(), key_file.as_ref()))
    }

    /// Like [`open`](Self::open), but waits for a cluster that is not up yet. After each five seconds in which no node
    /// has answered, it asks whether to go on. Another cluster's key gets no answer either.
    pub fn open_when_up(
        cluster: impl AsRef<Path>,
        key_file: impl AsRef<Path>,
        goes_on: impl FnMut() -> bool,
    ) -> Result<Self, Error> {
        when_up(|| Self::open(&cluster, &key_file), goes_on)
    }

    /// Like [`open`](Self::open), but blocks only to read the files and look host names up.
    pub async fn open_async(cluster: &Path, key_file: &Path) -> Result<Self, Error> {
        // A missing cluster file says more than the missing key beside it.
        let file = seeds_in(cluster).is_none().then(|| ClusterFile::load(cluster)).transpose()?;
        let key = ClientKey::load(key_file)?;
        match file {
            Some(file) => Self::connect(&file.layout, key).await,
            None => Self::connect(&Layout::open(cluster, &key).await?, key).await,
        }
    }

    /// Returns when every node that answers is connected, and fails if none does within five seconds, or all refuse.
    /// A node that is down costs 50 ms, or up to half a second if the others are slow too. Nodes that come up later
    /// are connected then.
    pub async fn connect(layout: &Layout, key: ClientKey) -> Result<Self, Error> {
        Self::connect_for(layout, key, Purpose::Unknown, || None).await
    }

    /// Starts connecting, and does not wait.
    pub(crate) fn start(layout: &Layout, key: ClientKey) -> Result<Self, Error> {
        start_timers()?;
        #[cfg(feature = "http")]
        let page_token = key.page_token();
        let rereading = Rereading::new(layout.clone(), key.clone());
        let setup =
            ClientSetup { cluster: layout.cluster().clone(), network: layout.network(), key, faults: None };
        let (closer, open) = async_channel::bounded(1);
        let directories = Directories::new(layout.directory().clone());
        let handle = tidegate_node::run_client(setup, Hub::new(directories.clone(), rereading, closer))?;
        let connection = Connection {
            handle,
            layout: layout.clone(),
            #[cfg(feature = "http")]
            page_token,
            directories,
            open,
        };
        Ok(Self { first: Sender::new(Arc::new(connection)) })
    }

    /// Why a node last turned it away.
    pub(crate) fn refusal(&self) -> Option<Refusal> {
        self.connection().handle.refusal()
    }

    #[cfg(feature = "http")]
    pub(crate) fn page_token(&self) -> &str {
        &self.connection().page_token
    }

    pub(crate) fn cluster_name(&self) -> &str {
        self.connection().layout.name()
    }

    /// Runs on the caller's thread under the client's lock, so `act` must be brief.
    pub(crate) fn with_protocol<R>(
        &self,
        lane: Lane,
        act: impl FnOnce(&mut proto::Client, proto::Instant) -> R,
    ) -> R {
        self.connection().handle.with(lane, |_, client, now| act(client, now))
    }

    /// Blocks for [`connect`](Self::connect).
    pub fn blocking_connect(layout: &Layout, key: ClientKey) -> Result<Self, Error> {
        block_on(Self::connect(layout, key))
    }

    /// The cluster's actors, sets and endpoints, by name. Call it again for those that `apply` has added since.
    pub fn directory(&self) -> &Directory {
        self.connection().directories.latest()
    }

    /// How many nodes the client has heard in the last four seconds.
    pub fn nodes_connected(&self) -> usize {
        self.connection()
            .with(Lane::Lazy, |hub, session| if hub.has_ended() { 0 } else { session.nodes_connected() })
    }

    /// A further sender, whose messages do not queue behind those of the others.
    pub fn new_sender(&self) -> Sender {
        Sender::new(self.connection().clone())
    }

    /// Takes this endpoint's commands from now on, in place of any other client that did.
    ///
    /// An earlier gateway that has not [left](Attachment::leave) counts as crashed, even if it is this client's.
    pub fn attach(&self, endpoint: Endpoint) -> Attachment {
        Attachment::new(self.connection().clone(), endpoint)
    }

    /// How long a command may still be acted on: the actuator's own last check. `None` if it has expired.
    pub fn time_left(&self, command: &Command) -> Option<Duration> {
        let now = self.connection().handle.now();
        (now < command.expires).then(|| (command.expires - now).to_duration())
    }

    /// Waits until every send so far has been accepted or has an outcome, or the connection has ended. One
    /// that has neither is lost if the program ends. It also tells actors which of their replies and commands
    /// have been taken, which they would otherwise hear of as `Unconfirmed`.
    pub async fn flush(&self) {
        self.flush_sends().await;
        self.connection().transmit().await;
    }

    /// For bindings: the part of [`flush`](Self::flush) that disconnecting does not do.
    #[doc(hidden)]
    pub async fn flush_sends(&self) {
        let open: Vec<_> =
            self.connection().with(Lane::Prompt, |hub, _| hub.tickets.values().cloned().collect());
        for progress in open {
            async { _ = progress.first_words().await }.or(self.connection().ended()).await;
        }
    }

    /// Blocks for [`flush`](Self::flush).
    pub fn blocking_flush(&self) {
        block_on(self.flush());
    }

    /// Ends the connection now, though other handles exist. A panic of the client's thread does the same.
    ///
    /// A message with no outcome yet may still run, so it is reported `Unconfirmed` at its deadline, for
    /// good. Other waits end now: endpoints are [`Detached`]. Later sends are refused as `Disconnected`.
    ///
    /// A gateway that has not [left](Attachment::leave) has crashed. For one that has, this waits up to a second
    /// until its shards have heard so, as dropping the last handle does.
    pub fn disconnect(&self) -> Result<(), Error> {
        Ok(self.connection().handle.stop()?)
    }

    /// For bindings: [`disconnect`](Self::disconnect), but a gateway waits at most this long to be heard leaving.
    #[doc(hidden)]
    pub fn disconnect_within(&self, patience: Duration) -> Result<(), Error> {
        let handle = &self.connection().handle;
        handle.leave_by(handle.now() + proto::Span::from(patience.min(proto::HORIZON.to_duration())));
        self.disconnect()
    }

    /// Whether it was [disconnected](Self::disconnect), or its thread has panicked.
    pub fn has_ended(&self) -> bool {
        self.connection().with(Lane::Lazy, |hub, _| hub.has_ended())
    }

    fn connection(&self) -> &Arc<Connection> {
        self.first.connection()
    }
}

impl Deref for Client {
    type Target = Sender;
    fn deref(&self) -> &Sender {
        &self.first
    }
}

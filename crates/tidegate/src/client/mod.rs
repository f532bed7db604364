//! A program outside the cluster: it sends, awaits outcomes, and may stand for equipment.

mod attachment;
mod directories;
mod hub;
mod inquiries;
mod layouts;
mod orders;
mod quiet;
mod reseeding;
mod sender;
mod sent;

use std::{
    convert::Infallible,
    ops::Deref,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

pub use attachment::{Attachment, Detached};
use futures_lite::{FutureExt, future::block_on};
pub(crate) use inquiries::Inquiries;
pub use inquiries::ReadError;
pub(crate) use layouts::run_errand;
pub use sender::{AskError, Disconnected, Sender};
pub use sent::{Broadcast, Sent};
use tidegate_node::{
    ClientHandle, ClientSetup,
    link::{ClientKey, Refusal},
};
use tidegate_proto::{self as proto, Lane};

use self::{directories::Directories, hub::Hub, reseeding::Reseeding};
use crate::{
    ClusterFile, Command, Directory, Endpoint, Error, Layout, Session, layout::seeds_in, millis, secs,
};

/// How long `connect` waits for its first node.
const FIRST_NODE: Duration = secs(5);
/// How long it then waits for each further one, since some may be down.
const NEXT_NODE: Duration = millis(500);
/// Or this long, once it has the nodes that a waiting stop needs.
const NEXT_NODE_FOR_STOP: Duration = millis(20);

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
    /// What it started with.
    layout: Layout,
    /// What it was given, which the nodes may have refused.
    given: Layout,
    key: ClientKey,
    directories: Arc<Directories>,
    open: async_channel::Receiver<Infallible>,
}

impl Connection {
    async fn ended(&self) {
        _ = self.open.recv().await;
    }

    /// Runs on the caller's thread under the client's lock, so `act` must be brief.
    fn with<R>(&self, lane: Lane, act: impl FnOnce(&mut Hub, &mut Session<'_>) -> R) -> R {
        self.handle.with(lane, |hub, client, now| {
            let directory = hub.directory.clone();
            act(hub, &mut Session::new(client, &directory, now))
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
    ///
    /// The file need only lead to the nodes. The client takes its actors, sets and endpoints from them.
    pub fn open(cluster: impl AsRef<Path>, key_file: impl AsRef<Path>) -> Result<Self, Error> {
        block_on(Self::open_async(cluster.as_ref(), key_file.as_ref()))
    }

    /// Like [`open`](Self::open), but blocks only to read the files and look host names up.
    pub async fn open_async(cluster: &Path, key_file: &Path) -> Result<Self, Error> {
        // A missing cluster file says more than the missing key beside it.
        let file = seeds_in(cluster).is_none().then(|| ClusterFile::load(cluster)).transpose()?;
        let key = ClientKey::load(key_file)?;
        match file {
            Some(file) => Self::join(&file.layout, key, |_| false).await,
            None => Self::connect(&Layout::open(cluster, &key).await?, key).await,
        }
    }

    /// Returns when every node that answers is connected, and fails if none does within five seconds, or all refuse.
    /// Nodes that come up later are connected then.
    ///
    /// It also fails if an address from the layout's directory would mean another actor to the nodes. That can be so for a
    /// file that was edited after the cluster's first start; [`open`](Self::open) takes any.
    pub async fn connect(layout: &Layout, key: ClientKey) -> Result<Self, Error> {
        let client = Self::join(layout, key, |_| false).await?;
        if !client.cluster().extends(layout.cluster()) {
            return Err(Error::Unreachable(format!(
                "{}; use `Client::open`, or fetch the layout",
                Refusal::Cluster
            )));
        }
        Ok(client)
    }

    /// Connects under the layout that the nodes run. Once it `has_enough` of them, it hardly waits for the others.
    pub(crate) async fn join(
        layout: &Layout,
        key: ClientKey,
        has_enough: impl Fn(&Self) -> bool,
    ) -> Result<Self, Error> {
        Self::start(layout, key)?.settle(has_enough).await
    }

    /// Likewise, for a client that has [started](Self::start) and has not been used.
    pub(crate) async fn settle(self, has_enough: impl Fn(&Self) -> bool) -> Result<Self, Error> {
        let mut client = self;
        let (mut connected, mut give_up) = (0, Instant::now() + FIRST_NODE);
        let is_settled = |it: &Self| it.connection().with(Lane::Lazy, |_, session| session.is_settled());
        let layout_is_due = give_up;
        let may_wait = |it: &Self, give_up| {
            Instant::now() < give_up || it.lacks_layout() && Instant::now() < layout_is_due
        };
        while (connected == 0 || !is_settled(&client)) && may_wait(&client, give_up) {
            async_io::Timer::after(millis(2)).await;
            if let Some(new) = client.restart_if_refused().await? {
                (client, give_up) = (new, Instant::now() + FIRST_NODE);
            }
            let count = client.nodes_connected();
            if count > connected {
                (connected, give_up) = (count, Instant::now() + NEXT_NODE);
            } else if client.connection().handle.refusal().is_some() {
                give_up = give_up.min(Instant::now() + NEXT_NODE);
            }
            if connected > 0 && has_enough(&client) {
                give_up = give_up.min(Instant::now() + NEXT_NODE_FOR_STOP);
            }
        }
        if connected == 0 {
            return Err(Error::unreachable(client.connection().handle.refusal()));
        }
        Ok(client)
    }

    /// Starts connecting, and does not wait.
    pub(crate) fn start(layout: &Layout, key: ClientKey) -> Result<Self, Error> {
        Self::start_under(layout.clone(), layout.clone(), key)
    }

    fn start_under(layout: Layout, given: Layout, key: ClientKey) -> Result<Self, Error> {
        let (cluster, network) = (layout.cluster().clone(), layout.network());
        let setup = ClientSetup { cluster, network, key: key.clone(), faults: None };
        let ((closer, open), directories) =
            (async_channel::bounded(1), Directories::new(layout.directory().clone()));
        let hub = Hub::new(directories.clone(), Reseeding::new(layout.clone(), key.clone()), closer);
        let handle = tidegate_node::run_client(setup, hub)?;
        Ok(Self {
            first: Sender::new(Arc::new(Connection { handle, layout, given, key, directories, open })),
        })
    }

    /// A new client under the nodes' own layout, if they refuse this one for numbering things otherwise.
    pub(crate) async fn restart_if_refused(&self) -> Result<Option<Self>, Error> {
        let called = self.with_protocol(Lane::Lazy, |client, _| client.contacts().to_vec());
        // A new node that has started from the client's own file lets it in, and is no part of the cluster yet.
        let is_in = || {
            self.nodes_connected() > 0
                && (self.lacks_layout() || self.connection().handle.layout().1.is_some())
        };
        if self.refusal() != Some(Refusal::Cluster) || is_in() || called.is_empty() {
            return Ok(None);
        }
        let Connection { layout, given, key, .. } = &**self.connection();
        let running = self.layout().fetch_from(called.into_iter(), key).await?;
        if running.name() != given.name() {
            return Err(Error::unreachable(Some(Refusal::Cluster)));
        }
        let is_other = running.network().cluster != layout.network().cluster;
        is_other.then(|| Self::start_under(running, given.clone(), key.clone())).transpose()
    }

    /// Whether a stop would reach enough replicas of each of these actors. False if there are none.
    #[cfg(feature = "cli")]
    pub(crate) fn can_stop(&self, actors: &[crate::ActorId]) -> bool {
        !actors.is_empty()
            && self.with_protocol(Lane::Lazy, |it, _| actors.iter().all(|actor| it.can_stop(actor.shard)))
    }

    /// Why a node last turned it away.
    pub(crate) fn refusal(&self) -> Option<Refusal> {
        self.connection().handle.refusal()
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

    /// The cluster's actors, sets and endpoints, by name, as they are now. Call it again to see what `apply` has changed.
    /// Addresses and sets from an earlier call stay valid, and a broadcast goes to the present members.
    ///
    /// Each directory that this has lent stays in memory until the client is dropped.
    pub fn directory(&self) -> &Directory {
        self.connection().directories.lend()
    }

    /// Like [`directory`](Self::directory), but freed once it is out of date and dropped.
    pub fn current_directory(&self) -> Arc<Directory> {
        self.connection().directories.current()
    }

    /// How many nodes the client has heard in the last four seconds, or 25 if it has over 256.
    pub fn nodes_connected(&self) -> usize {
        self.connection()
            .with(Lane::Lazy, |hub, session| if hub.has_ended() { 0 } else { session.nodes_connected() })
    }

    /// A further sender, whose messages do not queue behind those of the others.
    pub fn new_sender(&self) -> Sender {
        Sender::new(self.connection().clone())
    }

    /// Takes this endpoint's commands from now on, in place of any other client that did.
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
        let open: Vec<_> =
            self.connection().with(Lane::Prompt, |hub, _| hub.tickets.values().cloned().collect());
        for progress in open {
            async { _ = progress.first_words().await }.or(self.connection().ended()).await;
        }
        let (done, is_done) = async_channel::bounded::<Infallible>(1);
        self.connection().handle.flush(done);
        async { _ = is_done.recv().await }.or(self.connection().ended()).await;
    }

    /// Blocks for [`flush`](Self::flush).
    pub fn blocking_flush(&self) {
        block_on(self.flush());
    }

    /// Ends the connection now, though other handles exist. A panic of the client's thread does the same.
    ///
    /// A message with no outcome yet may still run, so it is reported `Unconfirmed` at its deadline, for
    /// good. Other waits end now: endpoints are [`Detached`]. Later sends are refused as `Disconnected`.
    pub fn disconnect(&self) -> Result<(), Error> {
        Ok(self.connection().handle.stop()?)
    }

    /// Whether it was [disconnected](Self::disconnect), its thread has panicked, or the cluster has been restored.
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

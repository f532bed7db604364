//! A client's I/O thread.
//!
//! Other threads use the client under its lock, not through a queue. So sends keep their order, and a
//! safety send waits for no backlog. The I/O thread holds the lock for no system call or cipher.

use std::{
    any::Any,
    io::Write,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    panic::{self, AssertUnwindSafe},
    sync::{Arc, mpsc},
    thread::JoinHandle,
};

use parking_lot::{Mutex, MutexGuard};
use tidegate_layout::{Follower, Head, Heads, Mail, Reread, Update, Word};
use tidegate_link::{ClientKey, Digest, LANES, Link, Network, Received, Refusal, RestoreId};
use tidegate_proto::{Client, ClientId, Clock, Cluster, Instant, Lane, NodeId, Peer, Span, Transmit};

use crate::{
    Error, FaultHooks, IoCounters,
    alarm::Alarm,
    clock::LocalClock,
    host_now,
    idle::StealWatch,
    light::LightThread,
    sys::{Rank, spawn},
    twin::Twin,
    wire::Wire,
};

/// The part of a program that lives with its client.
pub trait ClientTask: Send + 'static {
    /// Runs on the I/O thread, or on its twin, in every cycle, so it must not block or use the [`ClientHandle`]. It takes
    /// the client's events, after any sends of its own, and says when it next wants to run.
    fn step(&mut self, client: &mut Client, now: Instant) -> Instant;

    /// A layout that the task has found by itself, which the client is to take.
    fn take_layout(&mut self, _: &Client, _: Option<Refusal>, _: Instant) -> Option<Reread> {
        None
    }

    /// Makes the task's own tables for a cluster that has grown, on another thread.
    fn prepare(_: &Arc<Cluster>) -> Box<dyn Any + Send> {
        Box::new(())
    }

    /// Takes those, as the client takes that cluster.
    fn grow(&mut self, _: Box<dyn Any + Send>) {}

    /// Runs once as the I/O thread ends, whether it was stopped or has panicked.
    fn end(&mut self, _: &mut Client, _: Instant) {}
}

impl<F: FnMut(&mut Client, Instant) -> Instant + Send + 'static> ClientTask for F {
    fn step(&mut self, client: &mut Client, now: Instant) -> Instant {
        self(client, now)
    }
}

pub struct ClientSetup {
    pub cluster: Arc<Cluster>,
    pub network: Network,
    pub key: ClientKey,
    pub faults: Option<Arc<dyn FaultHooks>>,
}

/// A running client. Dropping this [stops](Self::stop) it.
pub struct ClientHandle<T> {
    id: ClientId,
    process: u32,
    state: Arc<Mutex<State<T>>>,
    clock: LocalClock,
    alarm: Arc<Alarm>,
    thread: Mutex<Option<JoinHandle<()>>>,
}

/// While a grown cluster is being decoded.
const LOOK_EVERY: Span = Span::millis(1);

type Decoded = ((Arc<Head>, Arc<Cluster>), Box<dyn Any + Send>);

struct State<T> {
    client: Client,
    task: T,
    /// When it last asked to run again.
    task_wake: Instant,
    follower: Follower,
    /// A large cluster takes milliseconds, which a stop does not have.
    decoder: Option<mpsc::Receiver<Decoded>>,
    /// What nodes have said of the layout, while a caller [listens](ClientHandle::exchange_words).
    overheard: Option<Vec<(NodeId, Word)>>,
    /// The link has yet to take these.
    updates: Vec<Update>,
    io: IoCounters,
    refusal: Option<Refusal>,
    restore: Option<RestoreId>,
    is_stopping: bool,
    /// When a gateway that is stopping gives up being heard.
    leave_by: Instant,
    /// Dropped once the next cycle has sent all that waits for a tick.
    flushes: Vec<Box<dyn Send>>,
}

fn bind<T>(setup: ClientSetup, task: T) -> Result<(Wire, State<T>), Error> {
    let ClientSetup { cluster, network, key, faults } = setup;
    let grant = key.grant().clone();
    let follower =
        if network.cluster == Digest::UNKNOWN { Follower::of_visitor() } else { Follower::default() };
    let link = Link::client(network, key).map_err(Error::setup)?;
    let Peer::Client(id) = link.id() else { unreachable!("a client's link has a client's id") };
    let address = SocketAddr::new(local_ip(&link.network().nodes), 0);
    let mut wire = Wire::bind(link, |_| address, &cluster, faults)?;
    wire.boost.switch_off();
    let client = Client::new(wire.clock.now(), id, cluster, &grant);
    let state = State {
        client,
        task,
        task_wake: Instant::NEVER,
        follower,
        decoder: None,
        overheard: None,
        updates: Vec::new(),
        io: IoCounters::default(),
        refusal: None,
        restore: None,
        is_stopping: false,
        leave_by: Instant::NEVER,
        flushes: Vec::new(),
    };
    Ok((wire, state))
}

/// Binds three free ports, and starts connecting to every node.
pub fn run_client<T: ClientTask>(setup: ClientSetup, task: T) -> Result<ClientHandle<T>, Error> {
    let (wire, state) = bind(setup, task)?;
    let (id, clock, alarm) = (state.client.id(), wire.clock.clone(), wire.alarm.clone());
    let state = Arc::new(Mutex::new(state));
    let shared = state.clone();
    let thread = spawn("tidegate-client", Rank::Urgent, move || {
        let clock = wire.clock.clone();
        let driver = Arc::new(Mutex::new(Driver::new(wire)));
        let driven = panic::catch_unwind(AssertUnwindSafe(|| drive_until_stopped(&driver, &shared)));
        let is_leaving = {
            let State { task, client, .. } = &mut *shared.lock();
            task.end(client, clock.now());
            client.is_leaving()
        };
        driven.unwrap_or_else(|why| panic::resume_unwind(why));
        if is_leaving {
            drive(&driver, &shared, Until::Left, |_| true);
        }
    })?;
    Ok(ClientHandle {
        id,
        process: std::process::id(),
        state,
        clock,
        alarm,
        thread: Mutex::new(Some(thread)),
    })
}

/// A client of a cluster on this machine opens no port to the network.
fn local_ip(nodes: &[SocketAddr]) -> IpAddr {
    // Names that are yet to be found may lead to either family, and this address serves both.
    let any = Ipv6Addr::UNSPECIFIED;
    if nodes.iter().all(|node| node.ip().is_unspecified()) && std::net::UdpSocket::bind((any, 0)).is_ok() {
        return any.into();
    }
    match (nodes[0].is_ipv4(), nodes.iter().all(|node| node.ip().is_loopback())) {
        (true, true) => Ipv4Addr::LOCALHOST.into(),
        (true, false) => Ipv4Addr::UNSPECIFIED.into(),
        (false, true) => Ipv6Addr::LOCALHOST.into(),
        (false, false) => Ipv6Addr::UNSPECIFIED.into(),
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Until {
    Stopped,
    /// The task has ended. A gateway whose shard did not hear it leave would count as crashed.
    Left,
}

/// What a cycle needs besides the client. The thread that does the cycle holds its lock.
struct Driver {
    wire: Wire,
    transmits: Vec<Transmit>,
    refusals: RefusalLog,
}

fn twin_for<T: ClientTask>(driver: &Arc<Mutex<Driver>>, state: &Arc<Mutex<State<T>>>) -> Twin {
    let (alarm, driver, state) = (driver.lock().wire.alarm.clone(), driver.clone(), state.clone());
    Twin::new(alarm, Box::new(move |is_on_duty| drive(&driver, &state, Until::Stopped, |_| is_on_duty())))
}

fn drive_until_stopped<T: ClientTask>(driver: &Arc<Mutex<Driver>>, state: &Arc<Mutex<State<T>>>) {
    let (mut light, mut twin) = (LightThread::default(), twin_for(driver, state));
    let (mut is_in_spell, mut ask_at) = (false, Instant::LONG_AGO);
    drive(driver, state, Until::Stopped, |wire| {
        if let Some((slept, during)) = wire.take_rest() {
            light.observe_rest(slept, during);
        }
        let now = host_now();
        if ask_at <= now {
            (is_in_spell, ask_at) = StealWatch::ask(now).unwrap_or((is_in_spell, now));
        }
        twin.tend(is_in_spell && light.is_raised());
        true
    });
}

/// Does cycles while `goes_on`, which it calls before each sleep. False if it has ended because the client has.
fn drive<T: ClientTask>(
    driver: &Mutex<Driver>,
    state: &Mutex<State<T>>,
    until: Until,
    mut goes_on: impl FnMut(&mut Wire) -> bool,
) -> bool {
    let mut locked = driver.lock();
    let watched = locked.wire.watched.clone();
    while let Some(wake) = locked.advance(state, until) {
        let mut sleep = locked.wire.end_cycle(wake);
        if !goes_on(&mut locked.wire) {
            return true;
        }
        MutexGuard::unlocked(&mut locked, || watched.wait(&mut sleep));
        locked.wire.begin_cycle(sleep);
        locked.read(state);
    }
    false
}

impl Driver {
    fn new(wire: Wire) -> Self {
        Self { wire, transmits: Vec::new(), refusals: RefusalLog::default() }
    }

    /// Gives the time of the next cycle, unless this was the last.
    fn advance<T: ClientTask>(&mut self, state: &Mutex<State<T>>, until: Until) -> Option<Instant> {
        let Self { wire, transmits, refusals } = self;
        let clock = wire.clock.clone();
        let mut locked = state.lock();
        if locked.is_stopping {
            locked.client.abandon_all(clock.now());
        }
        for node in wire.link.take_refusers() {
            locked.client.handle_refusal(clock.now(), node);
        }
        let (wake, is_stopping) = if until == Until::Left {
            locked.client.advance(clock.now());
            let has_left = !locked.client.is_leaving() || clock.now() >= locked.leave_by;
            (locked.client.next_wake().min(locked.leave_by), has_left)
        } else {
            (locked.advance(&clock), locked.is_stopping)
        };
        let flushes = std::mem::take(&mut locked.flushes);
        if is_stopping || !flushes.is_empty() {
            locked.client.advance_last(clock.now());
        }
        for update in locked.updates.drain(..) {
            wire.readdress(|network| update.readdress(network));
            update.lineage().into_iter().for_each(|lineage| wire.link.set_lineage(lineage));
        }
        if locked.follower.take_loss() {
            wire.link.insist_on_own_cluster();
        }
        transmits.extend(std::iter::from_fn(|| locked.client.poll_transmit()));
        (locked.io, locked.refusal) = (wire.counters(), wire.link.refusal());
        let restore = (wire.link.sessions_opened() > 0).then(|| wire.link.descent().restore);
        if std::mem::replace(&mut locked.restore, restore).is_some_and(|last| Some(last) != restore) {
            let State { follower, client, .. } = &mut *locked;
            follower.meet_other_restore(client);
        }
        wire.is_resting = locked.client.is_resting();
        wire.may_oversleep = until == Until::Stopped
            && locked.task_wake == Instant::NEVER
            && locked.decoder.is_none()
            && locked.client.only_keeps_in_touch();
        drop(locked);
        refusals.observe(wire.link.refusal());

        let now = clock.now();
        if transmits.iter().any(|it| matches!(it, Transmit::Envelope { lane: Lane::Safety, .. })) {
            // The next stop will begin on this thread, with no packet to announce it.
            crate::boost::raise_this_thread();
        }
        wire.link.transmit_all(now, transmits);
        wire.link.expire(now);
        if is_stopping || !flushes.is_empty() {
            LANES.into_iter().for_each(|lane| wire.flush(lane));
        }
        drop(flushes);
        (!is_stopping).then_some(wake)
    }

    fn read<T>(&mut self, state: &Mutex<State<T>>) {
        let Self { wire, transmits, refusals } = self;
        let clock = wire.clock.clone();
        wire.read(|_, unread, Received { session, envelope }| {
            let client = &mut state.lock().client;
            // Read under the lock, since another thread may just have given the client a later time.
            let now = clock.now();
            if let Some(session) = session
                && let Peer::Node(node) = session.peer
            {
                transmits.extend(std::iter::from_fn(|| client.poll_transmit()));
                transmits.retain(|made| session.allows(made));
                client.handle_session(now, node, session.run);
                refusals.has_had_session = true;
            }
            if let Some((Peer::Node(from), bytes)) = envelope {
                client.handle_envelope(now, from, &bytes, unread);
            }
        });
    }
}

/// Says why a running client is turned away, in a program that has no log. Before any session, connecting says it.
#[derive(Default)]
struct RefusalLog {
    has_had_session: bool,
    said: Option<Refusal>,
}

impl RefusalLog {
    fn observe(&mut self, refusal: Option<Refusal>) {
        if let Some(why) = refusal.filter(|_| self.has_had_session && self.said != refusal) {
            self.said = refusal;
            if !tracing::dispatcher::has_been_set() {
                // Its own thread, since nobody may be reading.
                let say = move || writeln!(std::io::stderr(), "tidegate: a node refused a session: {why}");
                _ = std::thread::Builder::new().spawn(say);
            }
        }
    }
}

impl<T: ClientTask> State<T> {
    /// Gives the time of the next cycle.
    fn advance(&mut self, clock: &LocalClock) -> Instant {
        self.client.advance(clock.now());
        let timer = self.client.next_wake();
        let now = clock.now();
        self.task_wake = self.task.step(&mut self.client, now);
        let overhear = |node, word| self.overheard.as_mut().map_or((), |words| words.push((node, word)));
        self.follower.step(now, &mut self.client, &mut self.updates, overhear);
        let reread = self.task.take_layout(&self.client, self.refusal, now);
        self.updates.extend(reread.map(|it| self.follower.start_over(&mut self.client, it)));
        let decoded = self.tend_growth(now);
        self.client.advance(now);
        // A timer that has fired only after the task ran leaves events for it, so no sleep may follow.
        if timer <= now {
            timer
        } else {
            self.client.next_wake().min(self.follower.next_wake()).min(self.task_wake).min(decoded)
        }
    }

    /// Gives when to look again.
    fn tend_growth(&mut self, now: Instant) -> Instant {
        if let Some(version) = self.follower.take_grown() {
            let (done, decoder) = mpsc::channel();
            let decode = move || {
                let Some(cluster) = version.cluster() else { return };
                let tables = T::prepare(&cluster);
                _ = done.send(((version.head().clone(), cluster), tables));
            };
            // With no thread the channel closes, and the version is fetched again.
            _ = spawn("tidegate-layout", Rank::Background, decode);
            self.decoder = Some(decoder);
        }
        let ended = self.decoder.as_ref().map(mpsc::Receiver::try_recv);
        if let Some(ended) = ended.filter(|it| !matches!(it, Err(mpsc::TryRecvError::Empty))) {
            let (grown, tables) = ended.ok().unzip();
            self.decoder = None;
            self.updates.extend(self.follower.grow(&mut self.client, grown));
            tables.into_iter().for_each(|tables| self.task.grow(tables));
        }
        self.decoder.as_ref().map_or(Instant::NEVER, |_| now + LOOK_EVERY)
    }
}

impl<T> ClientHandle<T> {
    pub fn id(&self) -> ClientId {
        self.id
    }

    /// A forked child has no I/O thread, and the client's lock may be held there for ever.
    pub fn is_forked(&self) -> bool {
        self.process != std::process::id()
    }

    pub fn now(&self) -> Instant {
        self.clock.now()
    }

    /// Runs `work` on this thread, under the client's lock. The I/O thread sees to what follows from it
    /// at once, or for [`Lane::Lazy`] within a tick.
    pub fn with<R>(&self, lane: Lane, work: impl FnOnce(&mut T, &mut Client, Instant) -> R) -> R {
        let result = {
            let State { task, client, .. } = &mut *self.state.lock();
            work(task, client, self.clock.now())
        };
        self.alarm.ring(lane);
        result
    }

    /// For work that has turned out to be more urgent than the lane that [`with`](Self::with) was given.
    pub fn wake(&self, lane: Lane) {
        self.alarm.ring(lane);
    }

    /// Sends words about the layout, and gives those that have come since the last call. `None` ends the listening.
    pub fn exchange_words(&self, mail: Option<Mail>) -> Vec<(NodeId, Word)> {
        let State { client, overheard, .. } = &mut *self.state.lock();
        if let Some(mail) = mail.as_ref().filter(|mail| !mail.is_empty()) {
            tidegate_layout::post(self.clock.now(), client, mail);
            self.alarm.ring(Lane::Prompt);
        }
        std::mem::replace(overheard, mail.map(|_| Vec::new())).unwrap_or_default()
    }

    /// The cluster as the client has it now, and the versions that made it so.
    pub fn layout(&self) -> (Arc<Cluster>, Heads) {
        let state = self.state.lock();
        (state.client.cluster().clone(), state.follower.heads().clone())
    }

    pub fn io(&self) -> IoCounters {
        self.state.lock().io.clone()
    }

    /// Why a node last turned this client away.
    pub fn refusal(&self) -> Option<Refusal> {
        self.state.lock().refusal
    }

    /// That of the nodes which it uses, once any has answered.
    pub fn restore(&self) -> Option<RestoreId> {
        self.state.lock().restore
    }

    /// False once it was stopped, or its task has panicked.
    pub fn is_running(&self) -> bool {
        self.thread.lock().as_ref().is_some_and(|thread| !thread.is_finished())
    }

    /// Sends what would wait for a tick, such as receipts, and then drops `done`. Not after the thread has ended.
    pub fn flush(&self, done: impl Send + 'static) {
        self.state.lock().flushes.push(Box::new(done));
        self.alarm.ring(Lane::Prompt);
    }

    /// From then on, a gateway that is [stopping](Self::stop) waits no longer to be heard leaving.
    pub fn leave_by(&self, time: Instant) {
        self.state.lock().leave_by = time;
    }

    /// Runs one more cycle and ends the I/O thread. A gateway that has left first waits up to a second to be heard.
    pub fn stop(&self) -> Result<(), Error> {
        self.state.lock().is_stopping = true;
        self.alarm.ring(Lane::Prompt);
        self.thread.lock().take().map_or(Ok(()), |thread| thread.join().map_err(|_| Error::Panicked))
    }
}

impl<T> Drop for ClientHandle<T> {
    fn drop(&mut self) {
        if self.is_forked() {
            // Its thread is not this process's to join or detach.
            std::mem::forget(self.thread.get_mut().take());
        } else {
            // A panic has been printed.
            let _ = self.stop();
        }
    }
}

#[cfg(test)]
mod tests;

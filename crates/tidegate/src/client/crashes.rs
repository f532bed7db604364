//! Whether a gateway has left or crashed.
//!
//! A failing program drops what a sound one does, so a drop says nothing. The gateway stays attached until its program
//! says that it leaves, and a successor that comes first finds it crashed. A failure is final whenever it becomes
//! known: it marks an attachment that still stands, and takes back the leave of one that has ended.

use std::{
    convert::Infallible,
    panic, process,
    sync::{
        Arc, Mutex, MutexGuard, Once, OnceLock, PoisonError, Weak,
        atomic::{AtomicU32, AtomicU64, Ordering::SeqCst},
    },
    thread,
    time::{Duration, Instant},
};

use futures_lite::future::block_on;
use tidegate_node::link::ClientKey;
use tidegate_proto::Lane;

use super::{Client, Connection, attachment::Post};
use crate::{Endpoint, Layout, millis, secs};

/// Longer than a client repeats a leave.
const LEAVE_ENDS_WITHIN: Duration = secs(2);
/// How long a process that is short of files or threads tries to open a connection.
const OPENS_WITHIN: Duration = secs(5);

static PANICS: AtomicU64 = AtomicU64::new(0);
/// The process that has attached. In a forked child, the lock on [`SERVICES`] may be held for ever.
static PROCESS: AtomicU32 = AtomicU32::new(0);
/// The latest for each endpoint.
static SERVICES: Mutex<Vec<Arc<Service>>> = Mutex::new(Vec::new());
/// The leaves that are being taken back. Those of one cluster and key share a thread and a connection.
static RETRACTIONS: Mutex<Vec<Retraction>> = Mutex::new(Vec::new());

struct Retraction {
    service: Arc<Service>,
    since: Instant,
    _done: async_channel::Sender<Infallible>,
}

fn open_retractions() -> MutexGuard<'static, Vec<Retraction>> {
    RETRACTIONS.lock().unwrap_or_else(PoisonError::into_inner)
}

fn services() -> Option<MutexGuard<'static, Vec<Arc<Service>>>> {
    (PROCESS.load(SeqCst) == process::id()).then(|| SERVICES.lock().unwrap_or_else(PoisonError::into_inner))
}

/// A program's time as one endpoint's gateway. It outlasts the attachment and its connection.
pub struct Service {
    connection: Weak<Connection>,
    /// Keeps it attached while nothing serves it, and its program has not said how it ended.
    staying: Mutex<Option<Arc<Connection>>>,
    has_thread: Weak<()>,
    layout: Layout,
    key: ClientKey,
    endpoint: Endpoint,
    post: Arc<Post>,
    process: u32,
    earlier_panics: u64,
    /// Set by its failure. The channel closes once its leave has been taken back, or that has been given up.
    retraction: OnceLock<Option<async_channel::Receiver<Infallible>>>,
}

impl Service {
    pub(super) fn new(connection: &Arc<Connection>, endpoint: Endpoint, post: Arc<Post>) -> Arc<Self> {
        Arc::new(Self {
            connection: Arc::downgrade(connection),
            staying: Mutex::new(None),
            has_thread: Arc::downgrade(&connection.has_thread),
            layout: connection.layout.clone(),
            key: connection.key.clone(),
            endpoint,
            post,
            process: process::id(),
            earlier_panics: PANICS.load(SeqCst),
            retraction: OnceLock::new(),
        })
    }

    /// From now on, a panic or the exit status of this process can fail it.
    pub(super) fn watch_process(self: &Arc<Self>) {
        static HOOKS: Once = Once::new();
        // A thread that is panicking cannot set the hook.
        if !thread::panicking() {
            HOOKS.call_once(|| {
                let report = panic::take_hook();
                panic::set_hook(Box::new(move |panic| {
                    PANICS.fetch_add(1, SeqCst);
                    report(panic);
                    // The panicking thread may hold a client's lock. If this fails, the exit still counts the panic.
                    _ = thread::Builder::new().spawn(|| latest().iter().for_each(Service::fail_after_panic));
                }));
                #[cfg(target_env = "gnu")]
                on_exit_status(finish);
            });
        }
        latest().iter().filter(|it| it.is_for_same(self) && it.is_staying()).for_each(Service::fail);
        PROCESS.store(self.process, SeqCst);
        let Some(mut services) = services() else { return };
        // This attempt may never be welcomed, so the last one that was is kept beside it.
        let last = services.iter().rfind(|it| it.is_for_same(self) && it.post.was_attached()).cloned();
        services.retain(|it| !it.is_for_same(self));
        services.extend(last.into_iter().chain([self.clone()]));
    }

    /// Whether both are for one endpoint of one cluster.
    pub fn is_for_same(&self, other: &Self) -> bool {
        self.endpoint == other.endpoint && self.is_of_same_cluster(other)
    }

    fn is_of_same_cluster(&self, other: &Self) -> bool {
        self.layout.name() == other.layout.name()
            && self.layout.network().nodes == other.layout.network().nodes
    }

    /// Its program says that it ends in good order.
    pub fn leave(self: &Arc<Self>) {
        self.fail_after_panic();
        self.end();
    }

    /// Nothing serves it any more, and its program has not said why. False if it has ended.
    pub fn stay(self: &Arc<Self>) -> bool {
        let Some(mut staying) = self.staying() else { return false };
        *staying = self.connection.upgrade();
        drop(staying);
        self.fail_after_panic();
        // One shard's commands can come before another's welcome. If it went on asking, it might displace a successor.
        if !self.post.was_attached() {
            self.fail();
        }
        let stays = self.post.may_leave();
        if !stays {
            self.end();
        }
        stays
    }

    /// A forked child has none, and may find the lock held for ever.
    fn staying(&self) -> Option<MutexGuard<'_, Option<Arc<Connection>>>> {
        (self.process == process::id()).then(|| self.staying.lock().unwrap_or_else(PoisonError::into_inner))
    }

    fn is_staying(&self) -> bool {
        self.staying().is_some_and(|it| it.is_some())
    }

    /// Gives the endpoint up, in good order unless it has failed.
    fn end(&self) {
        let Some(connection) = self.connection.upgrade() else { return };
        connection.release(Lane::Prompt, |hub, session| {
            if hub.endpoints.get(&self.endpoint).is_some_and(|it| Arc::ptr_eq(it, &self.post)) {
                hub.endpoints.remove(&self.endpoint);
                session.detach(self.endpoint);
                self.post.end();
            }
        });
        self.staying().into_iter().for_each(|mut it| *it = None);
    }

    /// Records for good that its program has failed, so that its machine needs a resume.
    pub fn fail(self: &Arc<Self>) {
        if self.process == process::id() {
            // A second caller may be about to exit, so it must find the first one's retraction.
            self.retraction.get_or_init(|| self.mark_failed().then(|| self.retract()));
            if self.is_staying() {
                self.end();
            }
        }
    }

    /// True if that comes too late, so that there is a leave to take back.
    fn mark_failed(&self) -> bool {
        if !self.post.fail() {
            return false;
        }
        let is_marked = self.connection.upgrade().is_some_and(|connection| {
            connection.with(Lane::Lazy, |hub, session| {
                hub.endpoints.get(&self.endpoint).is_some_and(|it| Arc::ptr_eq(it, &self.post))
                    && session.mark_failed(self.endpoint)
            })
        });
        // One that was never welcomed, or was displaced, has no leave to take back.
        !is_marked && self.post.was_attached() && self.post.check().is_ok()
    }

    fn has_seen_panic(&self) -> bool {
        PANICS.load(SeqCst) != self.earlier_panics
    }

    /// A panic on any thread counts, since it ends other threads' work by ways that look like good order.
    pub(super) fn fail_after_panic(self: &Arc<Self>) {
        if thread::panicking() || self.has_seen_panic() {
            self.fail();
        }
    }

    fn can_report_for(&self, other: &Self) -> bool {
        self.process == other.process
            && self.key == other.key
            && self.is_of_same_cluster(other)
            // An older layout may lack the other's endpoint.
            && self.layout.cluster().endpoints.len() == other.layout.cluster().endpoints.len()
    }

    fn retract(self: &Arc<Self>) -> async_channel::Receiver<Infallible> {
        let (done, retraction) = async_channel::bounded(1);
        let mut open = open_retractions();
        let is_first = !open.iter().any(|it| it.service.can_report_for(self));
        open.push(Retraction { service: self.clone(), since: Instant::now(), _done: done });
        drop(open);
        let service = self.clone();
        if is_first && thread::Builder::new().spawn(move || service.report_crashes()).is_err() {
            self.report_crashes();
        }
        retraction
    }

    /// Serves the retractions of its cluster and key until all are over. Their own connections may have ended.
    fn report_crashes(&self) {
        let (mut client, mut waiting, mut taken) = (None, Vec::new(), 0);
        loop {
            client = client.or_else(|| Client::start(&self.layout, self.key.clone()).ok());
            let is_reporting =
                client.as_ref().is_some_and(|it| it.with_protocol(Lane::Lazy, |it, _| it.is_leaving()));
            let mut open = open_retractions();
            for new in open.iter().filter(|it| self.can_report_for(&it.service)).skip(taken) {
                waiting.push((new.service.clone(), new.since));
                taken += 1;
            }
            if waiting.is_empty() && !is_reporting {
                return open.retain(|it| !self.can_report_for(&it.service));
            }
            drop(open);
            waiting.retain(|(service, since)| match &client {
                None => since.elapsed() < OPENS_WITHIN,
                // A shard takes another client's word only for an endpoint that is vacant.
                Some(_) if service.is_leaving() && since.elapsed() < LEAVE_ENDS_WITHIN => true,
                Some(client) => {
                    client.with_protocol(Lane::Prompt, |it, now| it.report_crash(now, service.endpoint.0));
                    false
                }
            });
            thread::sleep(millis(2));
        }
    }

    fn is_leaving(&self) -> bool {
        match self.connection.upgrade() {
            Some(connection) => connection.handle.with(Lane::Lazy, |_, client, _| client.is_leaving()),
            None => self.has_thread.strong_count() > 0,
        }
    }
}

fn latest() -> Vec<Arc<Service>> {
    services().map(|it| it.clone()).unwrap_or_default()
}

/// Called before this connection's attachments end, or before one is replaced.
pub(super) fn fail_after_panic(connection: &Arc<Connection>, only: Option<Endpoint>) {
    let is_meant = |it: &&Arc<Service>| {
        it.connection.as_ptr() == Arc::as_ptr(connection) && only.is_none_or(|only| only == it.endpoint)
    };
    latest().iter().filter(is_meant).for_each(Service::fail_after_panic);
}

/// This connection has ended, so no gateway need keep it.
pub(super) fn release(connection: &Arc<Connection>) {
    latest().iter().filter(|it| it.connection.as_ptr() == Arc::as_ptr(connection)).for_each(|it| it.end());
}

/// Waits until the shards have heard of every leave that is being taken back, or are out of reach.
pub async fn retractions() {
    for service in latest() {
        if let Some(Some(retraction)) = service.retraction.get() {
            _ = retraction.recv().await;
        }
    }
}

/// Success, or the status by which a program says that it has obeyed SIGINT or SIGTERM.
pub fn is_orderly(status: i32) -> bool {
    matches!(status, 0 | 130 | 143)
}

/// The process ends with this status. Gateways that have stayed leave if it is orderly, and else all have crashed.
pub fn finish(status: i32) {
    if !latest().is_empty() {
        // The exiting thread's locals have been destroyed.
        let settling = thread::Builder::new().spawn(move || {
            let (services, since) = (latest(), Instant::now());
            // A connection that ends waits for its own leaves, and these are to wait together.
            let open: Vec<_> = services.iter().filter_map(|it| it.connection.upgrade()).collect();
            services.iter().filter(|it| !is_orderly(status) || it.has_seen_panic()).for_each(Service::fail);
            services.iter().filter(|it| it.is_staying()).for_each(Service::leave);
            let is_leaving = |it: &Arc<Connection>| {
                it.handle.with(Lane::Lazy, |hub, client, _| !hub.has_ended() && client.is_leaving())
            };
            while open.iter().any(is_leaving) && since.elapsed() < LEAVE_ENDS_WITHIN {
                thread::sleep(millis(2));
            }
            block_on(retractions());
        });
        _ = settling.map(|it| it.join());
    }
    services().into_iter().for_each(|mut it| it.clear());
}

/// Has the C library call this with the exit status, ahead of those that were given earlier.
#[cfg(target_env = "gnu")]
#[allow(unsafe_code)]
pub fn on_exit_status(call: fn(i32)) {
    use std::ffi::{c_int, c_void};
    unsafe extern "C" {
        fn on_exit(call: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
    }
    extern "C" fn relay(status: c_int, call: *mut c_void) {
        // SAFETY: the argument is the function that was given below.
        unsafe { std::mem::transmute::<*mut c_void, fn(i32)>(call)(status) }
    }
    // SAFETY: the code stays loaded. Python never unloads an extension, and the C library does not come here.
    unsafe { on_exit(relay, call as *mut c_void) };
}

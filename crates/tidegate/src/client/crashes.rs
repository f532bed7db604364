//! The record of gateways whose programs have failed, so that their machines are stopped.
//!
//! Nothing at the end of an attachment shows why it ends: a failing program cleans up as a sound one does, often on
//! another thread. So a leave is never final while the process lives. A failure is, whenever it becomes known: it marks
//! an attachment that still stands, and takes back the leave of one that has ended.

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

    /// Records for good that its program has failed, so that its machine needs a resume. It does not wait.
    pub fn fail(self: &Arc<Self>) {
        if self.process == process::id() {
            // A second caller may be about to exit, so it must find the first one's retraction.
            self.retraction.get_or_init(|| self.mark_failed().then(|| self.retract()));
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

/// The process ends with this status, which makes its leaves final or takes them back.
pub fn finish(status: i32) {
    if latest().iter().any(|it| !is_orderly(status) || it.has_seen_panic() || it.retraction.get().is_some()) {
        // The exiting thread's locals have been destroyed.
        let settling = thread::Builder::new().spawn(move || {
            latest().iter().filter(|it| !is_orderly(status) || it.has_seen_panic()).for_each(Service::fail);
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

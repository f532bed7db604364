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

static PANICS: AtomicU64 = AtomicU64::new(0);
/// The process that has attached. In a forked child, the lock on [`SERVICES`] may be held for ever.
static PROCESS: AtomicU32 = AtomicU32::new(0);
/// The latest for each endpoint.
static SERVICES: Mutex<Vec<Arc<Service>>> = Mutex::new(Vec::new());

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
    /// Closed once the leave has been taken back, or that has been given up.
    retraction: OnceLock<async_channel::Receiver<Infallible>>,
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
        (self.endpoint, self.layout.name()) == (other.endpoint, other.layout.name())
            && self.layout.network().nodes == other.layout.network().nodes
    }

    /// Records for good that its program has failed, so that its machine needs a resume. It does not wait.
    pub fn fail(self: &Arc<Self>) {
        if self.process != process::id() || !self.post.fail() {
            return;
        }
        let is_marked = self.connection.upgrade().is_some_and(|connection| {
            connection.with(Lane::Lazy, |hub, session| {
                hub.endpoints.get(&self.endpoint).is_some_and(|it| Arc::ptr_eq(it, &self.post))
                    && session.mark_failed(self.endpoint)
            })
        });
        // One that was never welcomed, or was displaced, has no leave to take back.
        if !is_marked && self.post.was_attached() && self.post.check().is_ok() {
            let (service, (done, retraction)) = (self.clone(), async_channel::bounded(1));
            _ = self.retraction.set(retraction);
            _ = thread::Builder::new().spawn(move || {
                service.retract();
                drop(done);
            });
        }
    }

    /// A panic on any thread counts, since it ends other threads' work by ways that look like good order.
    pub(super) fn fail_after_panic(self: &Arc<Self>) {
        if thread::panicking() || PANICS.load(SeqCst) != self.earlier_panics {
            self.fail();
        }
    }

    /// Its own connection may have ended, so this makes another.
    fn retract(&self) {
        // A shard takes another client's word only for an endpoint that is vacant.
        let give_up = Instant::now() + LEAVE_ENDS_WITHIN;
        while self.is_leaving() && Instant::now() < give_up {
            thread::sleep(millis(1));
        }
        if let Ok(client) = Client::blocking_connect(&self.layout, self.key.clone()) {
            client.with_protocol(Lane::Prompt, |client, now| client.report_crash(now, self.endpoint.0));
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
        if let Some(retraction) = service.retraction.get() {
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
    if latest().iter().any(|it| !is_orderly(status) || it.retraction.get().is_some()) {
        // The exiting thread's locals have been destroyed.
        let settling = thread::Builder::new().spawn(move || {
            latest().iter().filter(|_| !is_orderly(status)).for_each(Service::fail);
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

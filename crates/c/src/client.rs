//! Connecting and closing.

use std::{ffi::c_char, mem::MaybeUninit, ops::Deref, ptr, thread};

use parking_lot::RwLock;
use tidegate::Client;

use crate::{
    arguments::{Timeout, output, path},
    handles::{self, Object},
    status::{Failure, Result, call, failed, timed_out},
    tidegate_client, tidegate_status,
};

pub(crate) struct Connection {
    client: Client,
    /// Shared by sends, and taken whole to close. So a send is made with its ticket before the close, or not at all,
    /// unless the close times out.
    pub open: RwLock<()>,
}

impl Object for Connection {
    const NAME: &str = "client";
}

impl Deref for Connection {
    type Target = Client;
    fn deref(&self) -> &Client {
        &self.client
    }
}

/// Reads a cluster file and a key file, and connects. It fails if no node answers within five seconds.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidegate_connect(
    cluster_file: *const c_char,
    key_file: *const c_char,
    client: *mut tidegate_client,
) -> tidegate_status {
    unsafe { tidegate_connect_when_up(cluster_file, key_file, 0, client) }
}

/// Likewise, but tries again for a cluster that is not up yet, until `timeout_us` has passed. A try takes five seconds.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidegate_connect_when_up(
    cluster_file: *const c_char,
    key_file: *const c_char,
    timeout_us: i64,
    client: *mut tidegate_client,
) -> tidegate_status {
    call(|| {
        let client = unsafe { output("client", client, tidegate_client::default()) }?;
        let (cluster, key) = unsafe { (path("cluster_file", cluster_file)?, path("key_file", key_file)?) };
        handles::check_process()?;
        let timeout = Timeout::after(timeout_us)?;
        let goes_on = || timeout.left().is_none_or(|left| !left.is_zero());
        let opened = without_signals(|| Client::open_when_up(cluster, key, goes_on))?;
        let opened =
            opened.map_err(|why| Failure(tidegate_status::TIDEGATE_CANNOT_CONNECT, why.to_string()))?;
        opened.take_no_replies();
        client.id = handles::insert(None, Connection { client: opened, open: RwLock::default() })?;
        Ok(())
    })
}

/// The threads that `work` starts inherit a mask that blocks every signal, so the program's own threads get them.
fn without_signals<T: Send>(work: impl FnOnce() -> T + Send) -> Result<T> {
    let masked = || {
        let mut all = MaybeUninit::uninit();
        // SAFETY: the first call fills the set.
        unsafe {
            libc::sigfillset(all.as_mut_ptr());
            libc::pthread_sigmask(libc::SIG_BLOCK, all.as_ptr(), ptr::null_mut());
        }
        work()
    };
    thread::scope(|scope| {
        let worker = thread::Builder::new().spawn_scoped(scope, masked).map_err(failed)?;
        Ok(worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    })
}

/// How many nodes the client has heard in the last four seconds.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidegate_nodes_connected(
    client: tidegate_client,
    count: *mut usize,
) -> tidegate_status {
    call(|| {
        let count = unsafe { output("count", count, 0) }?;
        *count = handles::get::<Connection>(client.id)?.nodes_connected();
        Ok(())
    })
}

/// Waits until every send is accepted or has an outcome. Then it releases the client's tickets and endpoints and ends
/// the connection, which it also does after TIDEGATE_TIMEOUT. A gateway that has not called `tidegate_detach` has
/// crashed. One that has takes up to a second of the time that is left to be heard leaving.
#[unsafe(no_mangle)]
pub extern "C" fn tidegate_close(client: tidegate_client, timeout_us: i64) -> tidegate_status {
    call(|| {
        let timeout = Timeout::after(timeout_us)?;
        let connection = handles::get::<Connection>(client.id)?;
        let closing = match timeout.left() {
            Some(left) => connection.open.try_write_for(left).ok_or_else(timed_out),
            None => Ok(connection.open.write()),
        };
        handles::remove::<Connection>(client.id)?;
        let flushed = closing.map(drop).and(timeout.wait(connection.flush_sends()));
        let ended =
            connection.disconnect_within(timeout.left().unwrap_or(std::time::Duration::MAX)).map_err(failed);
        handles::remove_belongings(client).and(ended).and(flushed)
    })
}

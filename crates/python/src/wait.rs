//! Rust futures, waited for by a Python thread or an asyncio loop.

use std::{
    io::{Read, Write},
    os::{fd::AsRawFd, unix::net::UnixStream},
    sync::{Arc, Mutex, MutexGuard, Weak},
    task::{Context, Poll, Wake, Waker},
    thread::{self, Thread},
    time::{Duration, Instant},
};

use futures_lite::{FutureExt, future};
use pyo3::{
    IntoPyObjectExt,
    exceptions::{PyRuntimeError, PyTimeoutError},
    prelude::*,
};
use tidegate::plain;

use crate::value_error;

/// How often a blocked thread lets Python's signal handlers run.
const SIGNALS_EVERY: Duration = Duration::from_millis(50);

/// A result that still has to be made into a Python object.
type Finish = Box<dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send>;

/// A future. It is polled with the interpreter's lock held, so no wait for that lock lies between taking a
/// command and returning it.
#[pyclass(frozen, generic, module = "tidegate._native")]
pub(crate) struct Wait(Mutex<Option<future::Boxed<Finish>>>);

impl Wait {
    pub(crate) fn new<T>(future: impl Future<Output = PyResult<T>> + Send + 'static) -> Self
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
    {
        Self(Mutex::new(Some(Box::pin(async {
            let result = future.await;
            Box::new(|py: Python<'_>| result?.into_py_any(py)) as Finish
        }))))
    }

    fn poll_with(&self, waker: &Waker) -> PyResult<Option<Finish>> {
        let mut slot = lock(&self.0);
        let future = slot.as_mut().ok_or_else(|| PyRuntimeError::new_err("this wait has ended"))?;
        let Poll::Ready(finish) = future.poll(&mut Context::from_waker(waker)) else { return Ok(None) };
        *slot = None;
        Ok(Some(finish))
    }

    fn park_until(&self, py: Python<'_>, timeout_ms: Option<f64>) -> PyResult<Finish> {
        thread_local!(static UNPARK: Waker = Arc::new(Unpark(thread::current())).into());
        let timeout =
            timeout_ms.map(|ms| plain::from_ms("timeout_ms", ms)).transpose().map_err(value_error)?;
        let limit = timeout.map(|timeout| Instant::now() + timeout);
        loop {
            if let Some(finish) = UNPARK.with(|waker| self.poll_with(waker))? {
                return Ok(finish);
            }
            let left = limit.map_or(SIGNALS_EVERY, |limit| limit.saturating_duration_since(Instant::now()));
            if left.is_zero() {
                return Err(PyTimeoutError::new_err("nothing came in time"));
            }
            py.detach(|| thread::park_timeout(left.min(SIGNALS_EVERY)));
            py.check_signals()?;
        }
    }
}

#[pymethods]
impl Wait {
    #[pyo3(signature = (timeout_ms=None))]
    fn block(&self, py: Python<'_>, timeout_ms: Option<f64>) -> PyResult<Py<PyAny>> {
        self.park_until(py, timeout_ms).inspect_err(|_| self.cancel())?(py)
    }

    /// The result, or `None`; and then `bell`, if given, rings `token` when it is worth polling again.
    #[pyo3(signature = (bell=None, token=0))]
    fn poll(&self, py: Python<'_>, bell: Option<&Bell>, token: u64) -> PyResult<Option<Py<PyAny>>> {
        let waker = bell.map_or_else(
            || Waker::noop().clone(),
            |bell| Arc::new(Ring(Arc::downgrade(&bell.0), token)).into(),
        );
        self.poll_with(&waker)?.map(|finish| finish(py)).transpose()
    }

    /// Lets go of what the future holds, though a traceback may keep this object alive.
    fn cancel(&self) {
        *lock(&self.0) = None;
    }
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// Tells an event loop which waits to poll again, through a socket that it watches.
#[pyclass(frozen, module = "tidegate._native")]
pub(crate) struct Bell(Arc<Tokens>);

struct Tokens {
    rung: Mutex<Vec<u64>>,
    reader: UnixStream,
    writer: UnixStream,
}

#[pymethods]
impl Bell {
    #[new]
    fn new() -> PyResult<Self> {
        let (reader, writer) = UnixStream::pair()?;
        reader.set_nonblocking(true)?;
        writer.set_nonblocking(true)?;
        Ok(Self(Arc::new(Tokens { rung: Mutex::default(), reader, writer })))
    }

    fn fileno(&self) -> i32 {
        self.0.reader.as_raw_fd()
    }

    fn take(&self) -> Vec<u64> {
        // Read first: a byte that comes later then belongs to a token that may not have been taken.
        _ = (&self.0.reader).read(&mut [0; 64]);
        std::mem::take(&mut lock(&self.0.rung))
    }
}

/// Weak, since a cancelled timer keeps its waker for a while, and the sockets should close with the loop.
struct Ring(Weak<Tokens>, u64);

impl Wake for Ring {
    fn wake(self: Arc<Self>) {
        let Some(tokens) = self.0.upgrade() else { return };
        let mut rung = lock(&tokens.rung);
        rung.push(self.1);
        let is_first = rung.len() == 1;
        drop(rung);
        if is_first {
            // It fails only if the socket is full, and then the loop wakes anyway.
            _ = (&tokens.writer).write(&[0]);
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

//! What Python code cannot see for itself: the exception that drops an object, and the process's exit status.

use std::{
    ffi::c_int,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    sync::{Arc, Mutex},
    thread,
};

use pyo3::prelude::*;

use crate::{
    client::{Connection, Shared},
    wait::lock,
};

static IS_EXITING: AtomicBool = AtomicBool::new(false);
static LEFT_OPEN: Mutex<Vec<Arc<Shared>>> = Mutex::new(Vec::new());

pub(crate) fn is_exiting() -> bool {
    IS_EXITING.load(Relaxed)
}

/// Calls a function when it is dropped, with the exception that is unwinding the stack. `__del__` is not shown that.
#[pyclass(frozen, module = "tidegate._native")]
pub(crate) struct OnDrop(Option<Py<PyAny>>);

#[pymethods]
impl OnDrop {
    #[new]
    fn new(call: Py<PyAny>) -> Self {
        Self(Some(call))
    }
}

impl Drop for OnDrop {
    fn drop(&mut self) {
        let Some(call) = self.0.take() else { return };
        // The function's module may be gone by now.
        if is_exiting() {
            return std::mem::forget(call);
        }
        Python::attach(|py| {
            let raised = PyErr::take(py);
            if let Err(why) = call.call1(py, (raised.as_ref().map(|it| it.value(py)),)) {
                why.write_unraisable(py, None);
            }
            drop(call);
            raised.into_iter().for_each(|it| it.restore(py));
        });
    }
}

/// Success, or the status by which a program says that it has obeyed SIGINT or SIGTERM.
#[pyfunction]
pub(crate) fn is_orderly(status: i64) -> bool {
    matches!(status, 0 | 130 | 143)
}

/// Ends these connections' waits. Their gateways stay attached until the exit status is known.
#[pyfunction]
pub(crate) fn begin_exit(connections: Vec<PyRef<'_, Connection>>) {
    IS_EXITING.store(true, Relaxed);
    for connection in connections {
        connection.abandon();
        lock(&LEFT_OPEN).push(connection.0.clone());
    }
    await_status();
}

/// With an orderly status, the gateways that are still attached leave, all at once.
#[pyfunction]
pub(crate) fn finish_exit(status: c_int) {
    if is_orderly(status.into()) {
        let open = std::mem::take(&mut *lock(&LEFT_OPEN));
        thread::scope(|scope| {
            for shared in &open {
                _ = thread::Builder::new().spawn_scoped(scope, || shared.client.disconnect());
            }
        });
    }
}

#[cfg(target_env = "gnu")]
#[allow(unsafe_code)]
fn await_status() {
    use std::ffi::c_void;
    unsafe extern "C" {
        fn on_exit(call: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
    }
    extern "C" fn finish(status: c_int, _: *mut c_void) {
        finish_exit(status);
    }
    // SAFETY: `finish` ignores its argument and needs no interpreter, and Python never unloads an extension.
    unsafe { on_exit(finish, std::ptr::null_mut()) };
}

/// Only glibc tells the status. Elsewhere a gateway has failed only if it has been marked so.
#[cfg(not(target_env = "gnu"))]
fn await_status() {
    finish_exit(0);
}

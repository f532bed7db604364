//! What Python code cannot see for itself: the exception that drops an object, and the process's exit status.

use std::{
    ffi::c_int,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    sync::{Arc, Mutex},
    thread,
};

use pyo3::prelude::*;
use tidegate::crashes;

use crate::{
    client::{Connection, Shared},
    wait::{Wait, lock},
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

#[pyclass(frozen, module = "tidegate._native")]
pub(crate) struct Service(pub(crate) Arc<crashes::Service>);

#[pymethods]
impl Service {
    fn fail(&self) {
        self.0.fail();
    }

    fn leave(&self) {
        self.0.leave();
    }

    fn stay(&self) -> bool {
        self.0.stay()
    }

    fn is_for_same(&self, other: &Self) -> bool {
        self.0.is_for_same(&other.0)
    }
}

#[pyfunction]
pub(crate) fn retractions() -> Wait {
    Wait::new(async {
        crashes::retractions().await;
        Ok(true)
    })
}

#[pyfunction]
pub(crate) fn is_orderly(status: i64) -> bool {
    status.try_into().is_ok_and(crashes::is_orderly)
}

/// Ends these connections' waits. Their gateways stay attached until the exit status is known.
#[pyfunction]
pub(crate) fn begin_exit(connections: Vec<PyRef<'_, Connection>>) {
    IS_EXITING.store(true, Relaxed);
    for connection in connections {
        connection.abandon();
        lock(&LEFT_OPEN).push(connection.0.clone());
    }
    // Only glibc tells the status. Elsewhere they never leave.
    #[cfg(target_env = "gnu")]
    crashes::on_exit_status(finish_exit);
}

/// With an orderly status, the gateways that are still attached leave, all at once.
#[pyfunction]
pub(crate) fn finish_exit(status: c_int) {
    if is_exiting() && crashes::is_orderly(status) {
        let open = std::mem::take(&mut *lock(&LEFT_OPEN));
        thread::scope(|scope| {
            for shared in &open {
                _ = thread::Builder::new().spawn_scoped(scope, || shared.client.disconnect());
            }
        });
    }
    crashes::finish(status);
}

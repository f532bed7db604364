//! `tidegate._native`. Its Python types are declared in `python/src/tidegate/_native.pyi`.
//!
//! Whatever waits is a Rust future, which the Python thread that wants its result polls. The client's I/O
//! thread only wakes that thread, so it never runs Python or waits for the interpreter's lock.
#![cfg(feature = "extension")]

mod client;
mod encode;
mod history;
mod values;
mod wait;

use pyo3::{exceptions::PyValueError, prelude::*};

/// The exceptions are written in Python.
mod errors {
    pyo3::import_exception!(tidegate._errors, Closed);
    pyo3::import_exception!(tidegate._errors, ConnectError);
    pyo3::import_exception!(tidegate._errors, Detached);
    pyo3::import_exception!(tidegate._errors, Forbidden);
    pyo3::import_exception!(tidegate._errors, NotDelivered);
    pyo3::import_exception!(tidegate._errors, Unanswered);
    pyo3::import_exception!(tidegate._errors, UnknownName);
}

fn value_error(why: impl ToString) -> PyErr {
    PyValueError::new_err(why.to_string())
}

#[pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        client::{Connection, Endpoint, Sender, Ticket, connect},
        encode::encode,
        history::Reader,
        values::{Command, Report, Terms},
        wait::{Bell, Wait},
    };
}

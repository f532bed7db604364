//! Terms, reports and commands as Python sees them.

use std::sync::Arc;

use pyo3::{exceptions::PyTypeError, prelude::*, sync::PyOnceLock};
use tidegate::{
    Priority,
    plain::{self, PlainCommand, PlainReport},
};

use crate::{client::Shared, value_error};

/// When and how urgently to deliver.
#[pyclass(frozen, module = "tidegate")]
pub(crate) struct Terms(pub(crate) tidegate::Terms);

#[pymethods]
impl Terms {
    #[new]
    #[pyo3(signature = (priority, *, within_ms, release_ms=0.0, backdate_ms=0.0))]
    fn new(priority: &str, within_ms: f64, release_ms: f64, backdate_ms: f64) -> PyResult<Self> {
        let terms = |priority: Priority| {
            Ok(tidegate::Terms::new(priority, plain::from_ms("within_ms", within_ms)?)
                .release(plain::from_ms("release_ms", release_ms)?)
                .backdate(plain::from_ms("backdate_ms", backdate_ms)?))
        };
        plain::priority(priority).and_then(terms).map(Self).map_err(value_error)
    }

    fn __repr__(&self) -> String {
        let tidegate::proto::Terms { priority, deadline, release, backdate, .. } = self.0.into();
        let priority = plain::priority_name(priority);
        format!("<Terms {priority}, within {deadline:?}, release {release:?}, backdate {backdate:?}>")
    }
}

/// What became of one message.
#[pyclass(frozen, module = "tidegate")]
pub(crate) struct Report {
    shared: Arc<Shared>,
    report: tidegate::Report,
}

impl Report {
    pub(crate) fn new(shared: Arc<Shared>, report: tidegate::Report) -> Self {
        Self { shared, report }
    }

    fn plain(&self) -> PlainReport<'_> {
        PlainReport::new(&self.report, self.shared.client.directory())
    }
}

#[pymethods]
impl Report {
    #[getter]
    fn delivered(&self) -> bool {
        self.report.is_delivered()
    }

    #[getter]
    fn to(&self) -> std::borrow::Cow<'_, str> {
        self.plain().to
    }

    #[getter]
    fn outcome(&self) -> &'static str {
        self.plain().outcome
    }

    #[getter(r#final)]
    fn is_final(&self) -> bool {
        self.plain().is_final
    }

    #[getter]
    fn reason(&self) -> Option<&'static str> {
        self.plain().reason
    }

    #[getter]
    fn detail(&self) -> Option<String> {
        self.plain().detail
    }

    #[getter]
    fn retry_after_ms(&self) -> Option<f64> {
        self.plain().retry_after_ms
    }

    #[getter]
    fn age_ms(&self) -> Option<(f64, f64)> {
        self.plain().age_ms
    }

    /// Else `if sent.outcome():` would take every failure for a success.
    fn __bool__(&self) -> PyResult<bool> {
        Err(PyTypeError::new_err("a report is neither true nor false; test its `delivered` or `outcome`"))
    }

    fn __repr__(&self) -> String {
        let PlainReport { to, outcome, detail, .. } = self.plain();
        format!("<Report {to} {outcome}{}>", detail.map(|detail| format!(": {detail}")).unwrap_or_default())
    }
}

/// What an actor sent to an endpoint, or in reply to a client.
#[pyclass(frozen, module = "tidegate")]
pub(crate) struct Command {
    shared: Arc<Shared>,
    command: tidegate::Command,
    #[pyo3(get)]
    sender: String,
    #[pyo3(get)]
    kind: String,
    #[pyo3(get)]
    priority: &'static str,
    #[pyo3(get)]
    json: String,
    message: PyOnceLock<Py<PyAny>>,
}

impl Command {
    pub(crate) fn new(shared: Arc<Shared>, command: tidegate::Command) -> PyResult<Self> {
        let PlainCommand { from, kind, message, priority, .. } =
            PlainCommand::new(&command, &shared.client).map_err(value_error)?;
        let (sender, json) = (from.into(), message.get().into());
        Ok(Self { shared, command, sender, kind, priority, json, message: PyOnceLock::new() })
    }
}

#[pymethods]
impl Command {
    #[getter]
    fn message(&self, py: Python<'_>) -> PyResult<&Py<PyAny>> {
        static LOADS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        self.message
            .get_or_try_init(py, || Ok(LOADS.import(py, "json", "loads")?.call1((&self.json,))?.unbind()))
    }

    fn time_left_ms(&self) -> f64 {
        plain::time_left_ms(&self.command, &self.shared.client)
    }

    fn __repr__(&self) -> String {
        format!("<Command {} from {}: {:.200}>", self.kind, self.sender, self.json)
    }
}

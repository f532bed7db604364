//! The history and inspections. Both reach Python as JSON text.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use pyo3::{exceptions::PyRuntimeError, prelude::*};
use tidegate::{ReadError, history::Filter};

use crate::{client::Shared, errors, value_error, wait::Wait};

pub(crate) fn read_error(why: ReadError) -> PyErr {
    match why {
        ReadError::Unknown(_) => errors::UnknownName::new_err(why.to_string()),
        ReadError::Cursor(_) => value_error(why),
        ReadError::Forbidden => errors::Forbidden::new_err(why.to_string()),
        ReadError::Disconnected => errors::Closed::new_err(why.to_string()),
        _ => errors::Unanswered::new_err(why.to_string()),
    }
}

#[pyclass(frozen, module = "tidegate._native")]
pub(crate) struct History {
    shared: Arc<Shared>,
    history: Arc<async_lock::Mutex<tidegate::history::History>>,
}

impl History {
    /// Times are in seconds since 1970.
    pub(crate) fn new(
        shared: &Arc<Shared>,
        (actor, since, until): (Option<String>, Option<f64>, Option<f64>),
        cursor: &str,
        follow: bool,
    ) -> PyResult<Self> {
        let time = |seconds: f64| {
            let since_1970 = Duration::try_from_secs_f64(seconds).ok();
            let time = since_1970.and_then(|since| SystemTime::UNIX_EPOCH.checked_add(since));
            time.ok_or_else(|| value_error("a time must be after 1970"))
        };
        let filter =
            Filter { actor, since: since.map(time).transpose()?, until: until.map(time).transpose()? };
        let history =
            cursor.parse().and_then(|cursor| shared.client.history(&filter, cursor)).map_err(read_error)?;
        let history = if follow { history.follow() } else { history };
        Ok(Self { shared: shared.clone(), history: Arc::new(history.into()) })
    }

    fn at_rest<T>(&self, read: impl FnOnce(&tidegate::history::History) -> T) -> PyResult<T> {
        let history = self.history.try_lock();
        history
            .map(|it| read(&it))
            .ok_or_else(|| PyRuntimeError::new_err("another task is waiting for the next event"))
    }
}

#[pymethods]
impl History {
    /// An event, or `null` at the end.
    fn next(&self) -> PyResult<Wait> {
        self.shared.check_open()?;
        let history = self.history.clone();
        Ok(self.shared.wait(|_| async move {
            serde_json::to_string(&history.lock().await.next().await.map_err(read_error)?)
                .map_err(value_error)
        }))
    }

    fn cursor(&self) -> PyResult<String> {
        self.at_rest(|history| history.cursor().to_string())
    }

    fn unreached(&self) -> PyResult<Vec<u32>> {
        self.at_rest(tidegate::history::History::unreached)
    }
}

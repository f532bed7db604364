//! The history, topics and inspections. All reach Python as JSON text.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use pyo3::{exceptions::PyRuntimeError, prelude::*};
use tidegate::{
    ReadError,
    history::{Filter, History},
    topics::{Selection, Subscription},
};

use crate::{client::Shared, errors, value_error, wait::Wait};

pub(crate) fn read_error(why: ReadError) -> PyErr {
    match why {
        ReadError::Unknown(_) => errors::UnknownName::new_err(why.to_string()),
        ReadError::Cursor(_) | ReadError::Pattern(_) => value_error(why),
        ReadError::Forbidden | ReadError::TopicForbidden => errors::Forbidden::new_err(why.to_string()),
        ReadError::Disconnected => errors::Closed::new_err(why.to_string()),
        _ => errors::Unanswered::new_err(why.to_string()),
    }
}

/// What a [`Reader`] reads.
enum Source {
    History(History),
    Topics(Subscription),
}

/// Both sources have the same methods.
macro_rules! with_source {
    ($source:expr, |$it:ident| $call:expr) => {
        match $source {
            Source::History($it) => $call,
            Source::Topics($it) => $call,
        }
    };
}

#[pyclass(frozen, module = "tidegate._native")]
pub(crate) struct Reader {
    shared: Arc<Shared>,
    source: Arc<async_lock::Mutex<Source>>,
}

/// From seconds since 1970.
fn time(seconds: Option<f64>) -> PyResult<Option<SystemTime>> {
    let time = |seconds: f64| {
        let since_1970 = Duration::try_from_secs_f64(seconds).ok();
        let time = since_1970.and_then(|since| SystemTime::UNIX_EPOCH.checked_add(since));
        time.ok_or_else(|| value_error("a time must be after 1970"))
    };
    seconds.map(time).transpose()
}

impl Reader {
    pub(crate) fn of_history(
        shared: &Arc<Shared>,
        (actor, since, until): (Option<String>, Option<f64>, Option<f64>),
        cursor: &str,
        follow: bool,
    ) -> PyResult<Self> {
        let filter = Filter { actor, since: time(since)?, until: time(until)? };
        let history =
            cursor.parse().and_then(|cursor| shared.client.history(&filter, cursor)).map_err(read_error)?;
        let source = Source::History(if follow { history.follow() } else { history });
        Ok(Self { shared: shared.clone(), source: Arc::new(source.into()) })
    }

    pub(crate) fn of_topics(
        shared: &Arc<Shared>,
        selection: Selection,
        since: Option<f64>,
        cursor: &str,
    ) -> PyResult<Self> {
        let selection = selection.since(time(since)?);
        let topics = cursor.parse().and_then(|cursor| shared.client.subscribe(&selection, cursor));
        Ok(Self {
            shared: shared.clone(),
            source: Arc::new(Source::Topics(topics.map_err(read_error)?).into()),
        })
    }

    fn at_rest(&self) -> PyResult<async_lock::MutexGuard<'_, Source>> {
        self.source
            .try_lock()
            .ok_or_else(|| PyRuntimeError::new_err("another task is waiting for the next event"))
    }
}

#[pymethods]
impl Reader {
    /// An event or a record, or `null` at the end.
    fn next(&self) -> PyResult<Wait> {
        self.shared.check_open()?;
        let source = self.source.clone();
        Ok(self.shared.wait(|_| async move {
            with_source!(&mut *source.lock().await, |it| serde_json::to_string(
                &it.next().await.map_err(read_error)?
            ))
            .map_err(value_error)
        }))
    }

    fn cursor(&self) -> PyResult<String> {
        Ok(with_source!(&*self.at_rest()?, |it| it.cursor().to_string()))
    }

    fn unreached(&self) -> PyResult<Vec<u32>> {
        Ok(with_source!(&*self.at_rest()?, |it| it.unreached()))
    }

    fn is_ready(&self) -> PyResult<bool> {
        Ok(with_source!(&*self.at_rest()?, |it| it.is_ready()))
    }
}

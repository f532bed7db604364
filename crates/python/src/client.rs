//! The Rust client's handles, addressed by name.

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use futures_lite::{FutureExt, future};
use pyo3::prelude::*;
use tidegate::{Address, AskError, Attachment, Broadcast, Group, Json, Leaver, Signal, plain};

use crate::{
    encode::encode,
    errors,
    history::{Reader, read_error},
    value_error,
    values::{Command, Report, Terms},
    wait::Wait,
};

/// Other threads may run while a longer text is checked and copied. For a shorter one, getting the
/// interpreter's lock back could take far longer than the work.
const HOLD_LOCK_BYTES_MAX: usize = 256 << 10;

/// What every handle of one connection shares.
pub(crate) struct Shared {
    pub(crate) client: tidegate::Client,
    /// Carries nothing. Closing it ends every wait.
    open: (async_channel::Sender<()>, async_channel::Receiver<()>),
    is_disconnecting: AtomicBool,
    /// How disconnecting went, once it has ended.
    left: async_lock::OnceCell<Result<(), String>>,
}

impl Shared {
    pub(crate) fn check_open(&self) -> PyResult<()> {
        if self.open.0.is_closed() { Err(closed()) } else { Ok(()) }
    }

    fn disconnect(&self) {
        let left = self.client.disconnect().map_err(|why| why.to_string());
        _ = self.left.set_blocking(left);
    }

    fn detached(&self, why: tidegate::Detached) -> PyErr {
        if self.client.has_ended() { closed() } else { errors::Detached::new_err(why.to_string()) }
    }

    /// A wait that ends with the connection at the latest.
    pub(crate) fn wait<T, F>(self: &Arc<Self>, work: impl FnOnce(Arc<Self>) -> F) -> Wait
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
        F: Future<Output = PyResult<T>> + Send + 'static,
    {
        let shared = self.clone();
        Wait::new(work(self.clone()).or(async move {
            loop {
                _ = shared.open.1.recv().await;
                shared.check_open()?;
            }
        }))
    }

    fn actor(&self, name: &str) -> PyResult<tidegate::ActorId> {
        self.client.directory().any_actor(name).map_err(unknown)
    }
}

fn unknown(why: tidegate::Unknown) -> PyErr {
    errors::UnknownName::new_err(why.to_string())
}

fn closed() -> PyErr {
    errors::Closed::new_err("the client is closed")
}

#[pyfunction]
pub(crate) fn connect(cluster: PathBuf, key: PathBuf, wait: bool) -> PyResult<Wait> {
    // Files and names can take seconds, and a wait is polled with the interpreter's lock held.
    let (done, opened) = async_channel::bounded(1);
    std::thread::Builder::new().spawn(move || {
        _ = done.try_send(tidegate::Client::open_when_up(&cluster, &key, || wait && !done.is_closed()))
    })?;
    Ok(Wait::new(async move {
        let opened = opened.recv().await.map_err(|_| closed())?;
        let client = opened.map_err(|why| errors::ConnectError::new_err(why.to_string()))?;
        Ok(Connection(Arc::new(Shared {
            client,
            open: async_channel::bounded(1),
            is_disconnecting: false.into(),
            left: Default::default(),
        })))
    }))
}

#[pyclass(frozen, module = "tidegate._native")]
pub(crate) struct Connection(pub(crate) Arc<Shared>);

#[pymethods]
impl Connection {
    fn new_sender(&self) -> PyResult<Sender> {
        self.0.check_open()?;
        Ok(Sender { shared: self.0.clone(), sender: self.0.client.new_sender() })
    }

    fn nodes_connected(&self) -> PyResult<usize> {
        self.0.check_open().map(|()| self.0.client.nodes_connected())
    }

    fn members(&self, set: &str) -> PyResult<Vec<&str>> {
        let directory = self.0.client.directory();
        let members = directory.members(directory.set(set).map_err(unknown)?);
        Ok(members.iter().filter_map(|&id| directory.name(Address::Actor(id))).collect())
    }

    fn attach(&self, name: &str, silence_after_ms: Option<f64>) -> PyResult<Wait> {
        self.0.check_open()?;
        let endpoint = self.0.client.directory().endpoint(name).map_err(unknown)?;
        let quiet = silence_after_ms.map(|ms| plain::from_ms("silence_after_ms", ms)).transpose();
        let quiet = quiet.map_err(value_error)?.unwrap_or(std::time::Duration::MAX);
        Ok(self.0.wait(|shared| async move {
            let attachment = shared.client.attach(endpoint).silence_after(quiet);
            attachment.attached().await.map_err(|why| shared.detached(why))?;
            Ok(Endpoint { shared, leaver: attachment.leaver(), attachment: Arc::new(attachment.into()) })
        }))
    }

    fn inspect(&self, actor: String) -> PyResult<Wait> {
        self.0.check_open()?;
        Ok(self.0.wait(|shared| async move {
            serde_json::to_string(&shared.client.inspect(&actor).await.map_err(read_error)?)
                .map_err(value_error)
        }))
    }

    fn stops(&self) -> PyResult<Wait> {
        self.0.check_open()?;
        Ok(self.0.wait(|shared| async move {
            serde_json::to_string(&shared.client.stops().await.map_err(read_error)?).map_err(value_error)
        }))
    }

    fn history(
        &self,
        filter: (Option<String>, Option<f64>, Option<f64>),
        cursor: &str,
        follow: bool,
    ) -> PyResult<Reader> {
        self.0.check_open()?;
        Reader::of_history(&self.0, filter, cursor, follow)
    }

    fn subscribe(
        &self,
        topics: Vec<String>,
        filter: (Option<String>, Option<f64>),
        cursor: &str,
        latest: bool,
        follow: bool,
    ) -> PyResult<Reader> {
        self.0.check_open()?;
        let (selection, (actor, since)) = (tidegate::topics::Selection::of(topics), filter);
        Reader::of_topics(
            &self.0,
            selection.latest(latest).follow(follow).actor(actor.as_deref()),
            since,
            cursor,
        )
    }

    fn flush(&self) -> Wait {
        let shared = self.0.clone();
        Wait::new(async move {
            async { _ = shared.open.1.recv().await }.or(shared.client.flush()).await;
            Ok(true)
        })
    }

    /// Ends every wait at once. Disconnecting goes on even if its own wait is cancelled.
    fn close(&self, py: Python<'_>) -> Wait {
        self.0.open.0.close();
        if !self.0.is_disconnecting.swap(true, SeqCst) {
            // A gateway waits up to a second to be heard leaving, which must hold up no event loop.
            let shared = self.0.clone();
            if std::thread::Builder::new().spawn(move || shared.disconnect()).is_err() {
                py.detach(|| self.0.disconnect());
            }
        }
        let shared = self.0.clone();
        Wait::new(
            async move { shared.left.wait().await.clone().map(|()| true).map_err(errors::Closed::new_err) },
        )
    }

    fn abandon(&self) {
        self.0.open.0.close();
        self.0.is_disconnecting.store(true, SeqCst);
        _ = self.0.left.set_blocking(Ok(()));
        std::mem::forget(self.0.clone());
    }
}

#[pyclass(frozen, module = "tidegate._native")]
pub(crate) struct Sender {
    shared: Arc<Shared>,
    sender: tidegate::Sender,
}

impl Sender {
    fn post<T: Into<Broadcast> + Send>(
        &self,
        py: Python<'_>,
        bytes: usize,
        send: impl FnOnce() -> Result<T, tidegate::CodecError> + Send,
    ) -> PyResult<Ticket> {
        self.shared.check_open()?;
        let sent = if bytes > HOLD_LOCK_BYTES_MAX { py.detach(send) } else { send() };
        Ok(Ticket { shared: self.shared.clone(), sent: Arc::new(sent.map_err(value_error)?.into()) })
    }
}

#[pymethods]
impl Sender {
    fn send(
        &self,
        py: Python<'_>,
        to: &str,
        kind: &str,
        message: &Bound<'_, PyAny>,
        terms: &Terms,
        id: Option<&str>,
    ) -> PyResult<Ticket> {
        let sender = self.sender.timed_from_now();
        let to = Address::Actor(self.shared.actor(to)?);
        let text = &encode(message)?;
        self.post(py, text.len(), || match id {
            Some(id) => sender.send_json_with_id(id, to, Json { kind, text }, terms.0),
            None => sender.send_json(to, Json { kind, text }, terms.0),
        })
    }

    fn broadcast(
        &self,
        py: Python<'_>,
        set: &str,
        kind: &str,
        message: &Bound<'_, PyAny>,
        terms: &Terms,
    ) -> PyResult<Ticket> {
        let sender = self.sender.timed_from_now();
        let set = self.shared.client.directory().set(set).map_err(unknown)?;
        let text = &encode(message)?;
        self.post(py, text.len(), || sender.broadcast_json(set, Json { kind, text }, terms.0))
    }

    fn send_group(
        &self,
        py: Python<'_>,
        members: Vec<(String, String, Bound<'_, PyAny>)>,
        terms: &Terms,
        ordered: bool,
    ) -> PyResult<Ticket> {
        let sender = self.sender.timed_from_now();
        let mut texts = Vec::new();
        for (to, kind, message) in &members {
            texts.push((self.shared.actor(to)?, kind, encode(message)?));
        }
        self.post(py, texts.iter().map(|(.., text)| text.len()).sum(), || {
            let group = if ordered { Group::ordered() } else { Group::atomic() };
            let group =
                texts.iter().fold(group, |group, (to, kind, text)| group.with_json(*to, Json { kind, text }));
            sender.send_group(group, terms.0)
        })
    }

    fn ask(
        &self,
        py: Python<'_>,
        to: &str,
        kind: String,
        message: &Bound<'_, PyAny>,
        terms: &Terms,
        id: Option<String>,
    ) -> PyResult<Wait> {
        let sender = self.sender.timed_from_now();
        self.shared.check_open()?;
        let text = encode(message)?;
        let (to, terms) = (Address::Actor(self.shared.actor(to)?), terms.0);
        let is_long = text.len() > HOLD_LOCK_BYTES_MAX;
        let mut asked = async move {
            let question = Json { kind: &kind, text: &text };
            match id {
                Some(id) => sender.ask_json_with_id(&id, to, question, terms).await,
                None => sender.ask_json(to, question, terms).await,
            }
        }
        .boxed();
        // Its first poll sends it.
        if is_long && let Some(result) = py.detach(|| future::block_on(future::poll_once(&mut asked))) {
            asked = future::ready(result).boxed();
        }
        Ok(self.shared.wait(|shared| async move {
            match asked.await {
                Ok(answer) => Command::new(shared, answer),
                Err(AskError::NotDelivered(report)) => {
                    Err(errors::NotDelivered::new_err(Report::new(shared, *report)))
                }
                Err(why @ AskError::Unanswered) => {
                    shared.check_open().and(Err(errors::Unanswered::new_err(why.to_string())))
                }
                Err(AskError::Codec(why)) => Err(value_error(why)),
            }
        }))
    }

    fn next_reply(&self) -> Wait {
        let sender = self.sender.clone();
        self.shared.wait(|shared| async move {
            Command::new(shared, sender.next_reply().await.map_err(|_| closed())?)
        })
    }
}

#[pyclass(frozen, module = "tidegate._native")]
pub(crate) struct Ticket {
    shared: Arc<Shared>,
    sent: Arc<Broadcast>,
}

impl Ticket {
    fn reports<F>(&self, stage: impl FnOnce(Arc<Broadcast>) -> F) -> Wait
    where
        F: Future<Output = Vec<tidegate::Report>> + Send + 'static,
    {
        let reports = stage(self.sent.clone());
        self.shared.wait(|shared| async move {
            Ok(reports
                .await
                .into_iter()
                .map(|report| Report::new(shared.clone(), report))
                .collect::<Vec<_>>())
        })
    }
}

#[pymethods]
impl Ticket {
    fn acceptances(&self) -> Wait {
        self.reports(|sent| async move { sent.acceptances().await })
    }

    fn outcomes(&self) -> Wait {
        self.reports(|sent| async move { sent.outcomes().await })
    }

    fn not_braked(&self) -> Wait {
        let sent = self.sent.clone();
        self.shared.wait(|shared| async move {
            let name = |to| shared.client.directory().name(to).unwrap_or_default().to_string();
            Ok(sent.not_braked().await.into_iter().map(name).collect::<Vec<_>>())
        })
    }

    fn settled(&self) -> Wait {
        self.reports(|sent| async move { sent.settled().await })
    }
}

#[pyclass(frozen, module = "tidegate._native")]
pub(crate) struct Endpoint {
    shared: Arc<Shared>,
    attachment: Arc<async_lock::Mutex<Attachment>>,
    leaver: Leaver,
}

#[derive(IntoPyObject)]
enum Heard {
    Command(Command),
    /// Its name, a trip's age in milliseconds, and the command that a call to go safe stands for.
    Brake((&'static str, Option<f64>, Option<Command>)),
}

#[pymethods]
impl Endpoint {
    fn leave(&self, py: Python<'_>) {
        py.detach(|| self.leaver.leave());
    }

    fn next(&self) -> PyResult<Wait> {
        self.shared.check_open()?;
        let attachment = self.attachment.clone();
        Ok(self.shared.wait(|shared| async move {
            let brake = match attachment.lock().await.next().await.map_err(|why| shared.detached(why))? {
                Signal::Command(command) => return Command::new(shared, command).map(Heard::Command),
                Signal::Trip(trip) => ("trip", trip.age.map(|age| age.as_secs_f64() * 1e3), None),
                Signal::GoSafe(go_safe) => {
                    let command = go_safe.stands_for().and_then(|it| Command::new(shared, it.clone()).ok());
                    ("go_safe", None, command)
                }
                _ => shared.check_open().map(|()| ("silence", None, None))?,
            };
            Ok(Heard::Brake(brake))
        }))
    }
}

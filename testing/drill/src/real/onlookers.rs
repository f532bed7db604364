//! Watches a drill as a busy control room would, to show what that costs.

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    sync::mpsc::{self, RecvTimeoutError, Sender},
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::{Result, ensure};
use tidegate::{
    Catalogue,
    observe::{Server, Watcher},
};

const ROUND_EVERY: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(1);

/// Repeats a round of questions until it is dropped, and counts the answers.
struct Onlooker {
    running: Sender<()>,
    answers: JoinHandle<usize>,
}

impl Onlooker {
    fn start(mut round: impl FnMut() -> usize + Send + 'static) -> Self {
        let (running, stopped) = mpsc::channel();
        let answers = thread::spawn(move || {
            let go_on = || stopped.recv_timeout(ROUND_EVERY) == Err(RecvTimeoutError::Timeout);
            std::iter::from_fn(|| go_on().then(&mut round)).sum()
        });
        Self { running, answers }
    }

    fn finish(self) -> usize {
        drop(self.running);
        self.answers.join().expect("an onlooker does not panic")
    }
}

pub(super) struct Onlookers([Onlooker; 3]);

impl Onlookers {
    pub(super) fn start(watcher: Watcher, nodes: Vec<SocketAddr>, page: &Server) -> Self {
        let (page, state) = (page.address(), format!("{}state", page.path()));
        let survey = move || {
            usize::from(
                watcher.overview().is_ok()
                    && watcher.explain(&Default::default(), &Catalogue::default()).is_ok(),
            )
        };
        Self([
            Onlooker::start(move || nodes.iter().filter(|&&node| get(node, "/metrics").is_ok()).count()),
            Onlooker::start(move || usize::from(get(page, &state).is_ok())),
            Onlooker::start(survey),
        ])
    }

    /// Says how much was asked.
    pub(super) fn finish(self) -> String {
        let [scrapes, pages, surveys] = self.0.map(Onlooker::finish);
        format!(
            "watched with {scrapes} scrapes of metrics, {pages} updates of the live page, and {surveys} rounds of `status` and `explain`"
        )
    }
}

fn get(address: SocketAddr, path: &str) -> Result<()> {
    let (mut stream, mut response) = (TcpStream::connect_timeout(&address, PATIENCE)?, String::new());
    stream.set_read_timeout(Some(PATIENCE))?;
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
    stream.read_to_string(&mut response)?;
    ensure!(response.split(' ').nth(1) == Some("200"));
    Ok(())
}

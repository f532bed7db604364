//! Follows what a drill's traffic publishes, to show how far behind readers are and what they cost.

use std::{
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::Result;
use tidegate::{
    Client, Grant,
    topics::{Cursor, Item, Selection},
};

use super::orders::Stage;

/// The second reader reads nothing after so many records.
const FROZEN: usize = 1;
const FROZEN_AFTER: usize = 10_000;

struct Reader {
    client: Client,
    /// The time from each record's turn until it was read.
    lags: JoinHandle<Vec<Duration>>,
}

/// With the name of each traffic.
pub(super) struct Readers(Vec<(String, Vec<Reader>)>);

impl Readers {
    /// The nodes must be running.
    pub(super) fn start(stage: &Stage) -> Result<Self> {
        let mut all = Vec::new();
        for traffic in stage.scenario.traffic.iter().filter(|it| it.readers > 0) {
            let layout = keelhaven::layout(&stage.scenario, |node| stage.addresses[node as usize])?;
            let start = |number| -> Result<Reader> {
                let grant =
                    Grant { targets: Some(Vec::new()), operator: false, reads: true, ..Grant::everything() };
                let client = Client::blocking_connect(&layout, stage.keys.issue("reader", grant)?)?;
                let mut records = client.subscribe(&Selection::of([&traffic.name]), Cursor::default())?;
                let lags = thread::spawn(move || {
                    let items = std::iter::from_fn(|| records.blocking_next().ok()?);
                    let lag = |item| match item {
                        Item::Record(record) => record.place.time().elapsed().unwrap_or_default(),
                        Item::Gap(_) => Duration::MAX,
                    };
                    items.take(if number == FROZEN { FROZEN_AFTER } else { usize::MAX }).map(lag).collect()
                });
                Ok(Reader { client, lags })
            };
            all.push((traffic.name.clone(), (0..traffic.readers.into()).map(start).collect::<Result<_>>()?));
        }
        Ok(Self(all))
    }

    /// Gives a note for each traffic.
    pub(super) fn finish(self) -> Result<Vec<String>> {
        let note = |(name, readers): (String, Vec<Reader>)| {
            let (mut lags, mut counts) = (Vec::new(), Vec::new());
            for (number, reader) in readers.into_iter().enumerate() {
                reader.client.disconnect()?;
                let own = reader.lags.join().expect("a reader does not panic");
                counts.push(own.len());
                lags.extend(own.into_iter().filter(|_| number != FROZEN));
            }
            lags.sort_unstable();
            let lag = |percent: usize| {
                lags.get(lags.len().saturating_sub(1) * percent / 100).copied().unwrap_or_default()
            };
            let [median, p99, most] = [50, 99, 100].map(lag);
            Ok(format!(
                "the readers of {name} had {counts:?} records; those that kept reading were {median:.1?} behind at the \
                 median, {p99:.1?} at the 99th percentile and {most:.1?} at most"
            ))
        };
        self.0.into_iter().map(note).collect()
    }
}

//! The load through the public `Client`: one thread sends, and another waits for each outcome in turn.

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::Instant,
};

use tidegate::{Client, Sent, TrySendError, prelude::*};

use crate::{Add, Counter, PERIOD, Tally};

/// So many sends share one reading of the clock, and are handed over together.
const BATCH: u64 = 256;

pub(crate) struct Load {
    pub counters: Vec<Addr<Counter>>,
    pub targets: Vec<usize>,
    pub sends: Vec<(Add, Terms)>,
    /// In nanoseconds.
    pub gap: f64,
    pub tries: bool,
}

impl Load {
    pub(crate) fn start(self, client: Client, tally: Arc<Mutex<Tally>>, is_over: Arc<AtomicBool>) {
        let ((opened, open), own) = (mpsc::channel::<Vec<(usize, Sent)>>(), tally.clone());
        thread::spawn(move || {
            for batch in open {
                let outcomes =
                    Vec::from_iter(batch.iter().map(|(at, sent)| (*at, sent.blocking_settled().outcome)));
                let mut tally = own.lock().unwrap();
                outcomes.iter().for_each(|(counter, outcome)| tally.count(*counter, outcome));
            }
        });
        thread::spawn(move || {
            let (began, mut next) = (Instant::now() + secs(2), 0);
            let due = |number: u64| began + Duration::from_nanos((number as f64 * self.gap) as u64);
            while !is_over.load(Relaxed) {
                let (now, first, mut batch, mut refused) = (Instant::now(), next, Vec::new(), Vec::new());
                while due(next) <= now && next < first + BATCH {
                    let (add, terms) = &self.sends[next as usize % self.sends.len()];
                    let (counter, terms) =
                        (self.targets[next as usize % self.targets.len()], terms.backdate(now - due(next)));
                    let sent = match self.tries {
                        true => client.try_send(self.counters[counter], add, terms),
                        false => Ok(client.send(self.counters[counter], add, terms).unwrap()),
                    };
                    match sent {
                        Ok(sent) => batch.push((counter, sent)),
                        Err(TrySendError::Refused(why)) => refused.push((counter, Outcome::Refused(why))),
                        Err(why) => panic!("{why}"),
                    }
                    next += 1;
                }
                let mut tally = tally.lock().unwrap();
                tally.sent = next;
                refused.iter().for_each(|(counter, outcome)| tally.count(*counter, outcome));
                drop(tally);
                opened.send(batch).unwrap();
                if next < first + BATCH {
                    thread::sleep(PERIOD.to_duration());
                }
            }
        });
    }
}

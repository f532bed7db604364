//! An open loop: a message's time runs from when it was due, however late its sender is.

use std::{
    sync::{
        OnceLock,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::{Exp, Zipf};

pub const ACTORS: u32 = 4260;
const DEADLINE: Duration = Duration::from_millis(20);
/// How long after the last message a late one still has its latency measured.
const LINGER: Duration = Duration::from_secs(2);
const WARM_UP: Duration = Duration::from_secs(2);
/// How long a sender sleeps when nothing is due. Tidegate's load holds a message as long.
pub const HOLD: Duration = Duration::from_micros(500);
const BATCH_MAX: usize = 2048;

pub type Payload = [u8; 64];

#[derive(Clone, Copy)]
pub struct Message {
    pub number: u32,
    pub actor: u32,
}

pub struct Load {
    /// When each message is due, and its actor. Drawn ahead, so that it costs the peer nothing.
    plan: Vec<(Duration, u32)>,
    /// From when each was due until it was handled, in µs.
    latencies: Vec<AtomicU32>,
    repeats: AtomicU32,
    measured: Duration,
    began: OnceLock<Instant>,
}

impl Load {
    pub fn new(rate: u32, measured: Duration) -> Self {
        let gap = Exp::new(f64::from(rate)).expect("the rate is positive");
        let actor = Zipf::new(f64::from(ACTORS), 1.0).expect("there are actors");
        let (mut rng, mut due) = (SmallRng::seed_from_u64(1), Duration::ZERO);
        let draw = || {
            due += Duration::from_secs_f64(rng.sample(gap));
            (due < WARM_UP + measured).then(|| (due, rng.sample(actor) as u32))
        };
        let plan: Vec<_> = std::iter::from_fn(draw).collect();
        let latencies = plan.iter().map(|_| AtomicU32::new(u32::MAX)).collect();
        Self { plan, latencies, repeats: AtomicU32::new(0), measured, began: OnceLock::new() }
    }

    /// Starts the clock, and gives the start and end of the measured time.
    pub fn begin(&self) -> [Instant; 2] {
        let began = *self.began.get_or_init(Instant::now);
        [began + WARM_UP, began + WARM_UP + self.measured]
    }

    fn elapsed(&self) -> Duration {
        self.began.get().map_or(Duration::ZERO, Instant::elapsed)
    }

    pub fn is_over(&self) -> bool {
        self.elapsed() > WARM_UP + self.measured + LINGER
    }

    /// The messages from `next` on that are due, of the actors that this one of several senders serves.
    pub fn take_due(&self, next: &mut usize, sender: u32, senders: u32) -> Vec<Message> {
        let (now, first) = (self.elapsed(), *next);
        *next += self.plan[first..].iter().take(BATCH_MAX).take_while(|(due, _)| *due < now).count();
        let messages = (first..*next).map(|at| Message { number: at as u32, actor: self.plan[at].1 });
        messages.filter(|message| message.actor % senders == sender).collect()
    }

    /// The whole of a handler's work.
    pub fn handle(&self, payload: &[u8]) {
        self.note(u32::from_le_bytes(*payload.first_chunk().expect("the sender wrote it")));
    }

    pub fn note(&self, number: u32) {
        let latency = self.elapsed().saturating_sub(self.plan[number as usize].0);
        if self.latencies[number as usize].fetch_min(latency.as_micros() as u32, Relaxed) != u32::MAX {
            self.repeats.fetch_add(1, Relaxed);
        }
    }

    pub fn results(&self) -> Results {
        let measured = &self.latencies[self.plan.partition_point(|(due, _)| *due < WARM_UP)..];
        let mut latencies = Vec::from_iter(measured.iter().map(|latency| latency.load(Relaxed)));
        latencies.sort_unstable();
        Results { latencies, repeats: self.repeats.load(Relaxed) }
    }
}

pub struct Results {
    latencies: Vec<u32>,
    /// Messages that were handled more than once.
    pub repeats: u32,
}

impl Results {
    pub fn share_on_time(&self) -> f64 {
        let on_time = self.latencies.partition_point(|&latency| u128::from(latency) <= DEADLINE.as_micros());
        on_time as f64 / self.latencies.len() as f64
    }

    pub fn never_handled(&self) -> usize {
        self.latencies.len() - self.latencies.partition_point(|&latency| latency < u32::MAX)
    }

    /// The latency that this share of the messages stayed within.
    pub fn milliseconds(&self, share: f64) -> f64 {
        match self.latencies[(share * self.latencies.len() as f64) as usize] {
            u32::MAX => f64::INFINITY,
            latency => f64::from(latency) / 1000.0,
        }
    }
}

impl Message {
    pub fn payload(self) -> Payload {
        let mut payload = [0; 64];
        payload[..4].copy_from_slice(&self.number.to_le_bytes());
        payload[4..8].copy_from_slice(&self.actor.to_le_bytes());
        payload
    }
}

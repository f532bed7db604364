//! An open loop: a message's time runs from when it was due, however late its sender is.

use std::{
    io::Write,
    sync::{
        OnceLock,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::{Exp, Zipf};

pub const ACTORS: f64 = 4260.0;
const WARM_UP: Duration = Duration::from_secs(2);
/// How long a sender sleeps when nothing is due. Tidegate's load holds a message as long.
pub const HOLD: Duration = Duration::from_micros(500);
const BATCH_MAX: usize = 2048;

#[derive(Clone, Copy, clap::Args)]
pub struct Work {
    /// Send jobs with ids instead. One is handled when so many readers have it, or with 0 when its sender is answered
    #[arg(long)]
    pub readers: Option<u32>,
    /// Of each message
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u32).range(16..1_000_000))]
    pub bytes: u32,
    /// A message is on time if it is handled so soon
    #[arg(long, default_value_t = 20)]
    within_ms: u64,
}

impl Work {
    pub fn deadline(self) -> Duration {
        Duration::from_millis(self.within_ms)
    }
}

#[derive(Clone, Copy)]
pub struct Message {
    pub number: u32,
    pub actor: u32,
    bytes: u32,
}

pub struct Load {
    /// When each message is due, and its actor. Drawn ahead, so that it costs the peer nothing.
    plan: Vec<(Duration, u32)>,
    /// How many have had each, and after how many microseconds the last did.
    handled: Vec<[AtomicU32; 2]>,
    pub work: Work,
    measured: Duration,
    began: OnceLock<Instant>,
}

impl Load {
    pub fn new(rate: u32, measured: Duration, work: Work) -> Self {
        let gap = Exp::new(f64::from(rate)).expect("the rate is positive");
        let actor = Zipf::new(ACTORS, 1.0).expect("there are actors");
        let (mut rng, mut due) = (SmallRng::seed_from_u64(1), Duration::ZERO);
        let draw = || {
            due += Duration::from_secs_f64(rng.sample(gap));
            (due < WARM_UP + measured).then(|| (due, rng.sample(actor) as u32))
        };
        let plan: Vec<_> = std::iter::from_fn(draw).collect();
        let handled = plan.iter().map(|_| Default::default()).collect();
        Self { plan, handled, work, measured, began: OnceLock::new() }
    }

    /// Starts the clock, and gives the start and end of the measured time.
    pub fn begin(&self) -> [Instant; 2] {
        let began = *self.began.get_or_init(Instant::now);
        [began + WARM_UP, began + WARM_UP + self.measured]
    }

    fn elapsed(&self) -> Duration {
        self.began.get().map_or(Duration::ZERO, Instant::elapsed)
    }

    /// Whether no message can be on time any more.
    pub fn is_over(&self) -> bool {
        self.elapsed() > WARM_UP + self.measured + self.work.deadline()
    }

    /// The messages from `next` on that are due, of the actors that this one of several senders serves.
    pub fn take_due(&self, next: &mut usize, sender: u32, senders: u32) -> Vec<Message> {
        let (now, first) = (self.elapsed(), *next);
        *next += self.plan[first..].iter().take(BATCH_MAX).take_while(|(due, _)| *due < now).count();
        let messages = (first..*next).map(|at| Message {
            number: at as u32,
            actor: self.plan[at].1,
            bytes: self.work.bytes,
        });
        messages.filter(|message| message.actor % senders == sender).collect()
    }

    /// The whole of a handler's work.
    pub fn handle(&self, payload: &[u8]) {
        let number = str::from_utf8(&payload[..8]).ok().and_then(|it| u32::from_str_radix(it, 16).ok());
        self.note_handled(number.expect("the sender wrote it"));
    }

    pub fn note_handled(&self, number: u32) {
        let [count, waited] = &self.handled[number as usize];
        waited.fetch_max((self.elapsed() - self.plan[number as usize].0).as_micros() as u32, Relaxed);
        count.fetch_add(1, Relaxed);
    }

    /// Of each measured message. One that some reader has lacked or had twice waits for ever.
    fn waits(&self) -> impl ExactSizeIterator<Item = Duration> {
        let measured = &self.handled[self.plan.partition_point(|(due, _)| *due < WARM_UP)..];
        measured.iter().map(|[count, waited]| {
            match count.load(Relaxed) == self.work.readers.unwrap_or(0).max(1) {
                true => Duration::from_micros(waited.load(Relaxed).into()),
                false => Duration::MAX,
            }
        })
    }

    pub fn share_on_time(&self) -> f64 {
        self.waits().filter(|&wait| wait <= self.work.deadline()).count() as f64 / self.waits().len() as f64
    }

    /// The time within which this share was handled.
    pub fn wait_of(&self, share: f64) -> Option<Duration> {
        let mut waits = Vec::from_iter(self.waits());
        waits.sort_unstable();
        Some(waits[(waits.len() as f64 * share) as usize]).filter(|&wait| wait != Duration::MAX)
    }
}

impl Message {
    pub fn payload(self) -> Vec<u8> {
        let mut payload = Vec::with_capacity(self.bytes as usize);
        write!(payload, "{:08x}{:08x}", self.number, self.actor).expect("it is in memory");
        payload.resize(self.bytes as usize, b'x');
        payload
    }
}

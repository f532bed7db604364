//! One clock for a drill on many hosts, with a hard bound on its error.
//!
//! Wall clocks differ by more than a stop's deadline, so they only say roughly when to start. The
//! drill's clock is the first host's monotonic clock, set once from its wall clock. Each other host
//! asks it the time. The answer was made after the question left and before it came back, which
//! bounds the offset whatever the delays. The runtime under test never sees this clock.

use std::{
    io,
    net::{SocketAddr, UdpSocket},
    sync::{Arc, Mutex, Weak, mpsc},
    thread,
    time::Duration,
};

use serde::{Deserialize, Serialize};

use super::pulse::{self, Baseline, Pulses};
use crate::real::host_now;

/// Two oscillators of 100 ppm each.
pub(super) const DRIFT_PPM: i64 = 200;
const VERSION: u8 = 2;
const ASK_EVERY: Duration = Duration::from_millis(500);
/// The first answers come quickly, so that the bound is narrow before the traffic starts.
const EAGER_ASK_EVERY: Duration = Duration::from_millis(50);
const EAGER_ANSWERS: u32 = 30;
/// After this many questions without an answer, any other host will do.
const PATIENCE: u32 = 3;

/// Bounds on the drill's clock less this host's, in nanoseconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Offset {
    pub(super) least: i64,
    pub(super) most: i64,
    /// On this host's clock. `None` on the host that defines the drill's clock.
    measured_at: Option<i64>,
}

impl Offset {
    pub(super) fn exactly(offset: i64) -> Self {
        Self { least: offset, most: offset, measured_at: None }
    }

    pub(super) fn middle(self) -> i64 {
        self.least.midpoint(self.most)
    }

    fn aged(self, now: i64) -> Self {
        let Some(then) = self.measured_at else { return self };
        let drift = (now - then) * DRIFT_PPM / 1_000_000 + 1;
        Self { least: self.least - drift, most: self.most + drift, measured_at: Some(now) }
    }

    /// Bounds that contradict each other cannot both be trusted, so the result then covers both.
    fn narrowed(self, other: Self) -> Self {
        let (least, most) = (self.least.max(other.least), self.most.min(other.most));
        if least <= most {
            Self { least, most, ..other }
        } else {
            Self { least: self.least.min(other.least), most: self.most.max(other.most), ..other }
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Probe {
    version: u8,
    /// Drawn by the asker when it starts, so that nobody else's answer passes for its own.
    asker: u64,
    asked_at: i64,
    /// A [pulse](super::pulse) is not answered.
    is_pulse: bool,
    /// The earliest and the latest that it may be on the drill's clock.
    answer: Option<(i64, i64)>,
}

/// Asks and answers on a thread of its own, until it is dropped.
pub(super) struct ClockLink {
    offset: Arc<Mutex<Option<Offset>>>,
    pulses: mpsc::Sender<Pulses>,
}

impl ClockLink {
    /// `hosts` are the other hosts, the one to prefer first.
    pub(super) fn start(
        socket: UdpSocket,
        hosts: Vec<SocketAddr>,
        key: [u8; 32],
        known: Option<Offset>,
    ) -> Self {
        let offset = Arc::new(Mutex::new(known));
        let shared = Arc::downgrade(&offset);
        let (id, baseline, (pulses, wanted)) = (fastrand::u64(..), Baseline::default(), mpsc::channel());
        let prober = Prober { socket, hosts, key, id, answers: 0, unanswered: 0, pulses: None, baseline };
        thread::spawn(move || prober.run(&shared, &wanted));
        Self { offset, pulses }
    }

    /// The same socket carries these from now on.
    pub(super) fn carry(&self, pulses: Pulses) {
        self.pulses.send(pulses).expect("the prober does not panic");
    }

    pub(super) fn offset(&self) -> Option<Offset> {
        self.offset.lock().expect("the prober does not panic").map(|offset| offset.aged(host_now()))
    }
}

struct Prober {
    socket: UdpSocket,
    hosts: Vec<SocketAddr>,
    key: [u8; 32],
    id: u64,
    answers: u32,
    unanswered: u32,
    pulses: Option<Pulses>,
    baseline: Baseline,
}

impl Prober {
    fn run(mut self, shared: &Weak<Mutex<Option<Offset>>>, wanted: &mpsc::Receiver<Pulses>) {
        let (mut next_question, mut next_pulse) = (host_now(), host_now());
        while let Some(offset) = shared.upgrade() {
            self.pulses = wanted.try_recv().ok().or(self.pulses);
            if host_now() >= next_pulse {
                next_pulse = host_now() + pulse::EVERY;
                self.pulses.iter().flat_map(|it| it.to).for_each(|to| self.send(&self.probe(true), to));
            }
            if host_now() >= next_question {
                let every = if self.answers < EAGER_ANSWERS { EAGER_ASK_EVERY } else { ASK_EVERY };
                next_question = host_now() + every.mul_f64(0.5 + fastrand::f64()).as_nanos() as i64;
                self.ask();
            }
            let wait = Duration::from_nanos((next_question.min(next_pulse) - host_now()).max(1_000) as u64);
            // Silence, junk and network errors all just leave the bound to widen.
            if let Ok((probe, from)) = self.receive(wait) {
                self.handle(probe, from, &mut offset.lock().expect("readers do not panic"));
            }
        }
    }

    fn probe(&self, is_pulse: bool) -> Probe {
        Probe { version: VERSION, asker: self.id, asked_at: host_now(), is_pulse, answer: None }
    }

    fn ask(&mut self) {
        let is_patient = self.unanswered < PATIENCE || self.unanswered.is_multiple_of(2);
        let host = if is_patient { self.hosts.first() } else { fastrand::choice(&self.hosts) };
        if let Some(&host) = host {
            self.send(&self.probe(false), host);
        }
        self.unanswered += 1;
    }

    fn handle(&mut self, probe: Probe, from: SocketAddr, known: &mut Option<Offset>) {
        let now = host_now();
        match (probe.answer, known.map(|offset| offset.aged(now))) {
            (_, Some(offset)) if probe.is_pulse => {
                if let (Some(held), Some(pulses)) =
                    (self.baseline.observe(probe.asker, probe.asked_at, now), &mut self.pulses)
                {
                    (pulses.note_stall)(now + offset.middle() - held..now + offset.middle());
                }
            }
            (None, Some(offset)) => {
                self.send(&Probe { answer: Some((now + offset.least, now + offset.most)), ..probe }, from);
            }
            (Some((earliest, latest)), old) if probe.asker == self.id => {
                let drift = (now - probe.asked_at) * DRIFT_PPM / 1_000_000;
                let (least, most) = (earliest - now - drift, latest - probe.asked_at + drift);
                let new = Offset { least, most, measured_at: Some(now) };
                if old.is_none_or(|old| old.measured_at.is_some()) {
                    *known = Some(old.map_or(new, |old| old.narrowed(new)));
                }
                self.answers += 1;
                self.unanswered = 0;
            }
            _ => {}
        }
    }

    fn send(&self, probe: &Probe, to: SocketAddr) {
        let body = postcard::to_stdvec(probe).expect("a probe is plain data");
        let _ =
            self.socket.send_to(&[blake3::keyed_hash(&self.key, &body).as_bytes(), &body[..]].concat(), to);
    }

    fn receive(&self, wait: Duration) -> io::Result<(Probe, SocketAddr)> {
        let mut datagram = [0; 128];
        self.socket.set_read_timeout(Some(wait))?;
        let (length, from) = self.socket.recv_from(&mut datagram)?;
        let probe = datagram[..length]
            .split_first_chunk::<{ blake3::OUT_LEN }>()
            .filter(|(tag, body)| blake3::keyed_hash(&self.key, body) == **tag)
            .and_then(|(_, body)| postcard::from_bytes::<Probe>(body).ok())
            .filter(|probe| probe.version == VERSION);
        Ok((probe.ok_or(io::ErrorKind::InvalidData)?, from))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bind() -> (UdpSocket, SocketAddr) {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let address = socket.local_addr().unwrap();
        (socket, address)
    }

    #[test]
    fn the_bound_holds_the_true_offset_and_needs_the_key() {
        let (socket, first) = bind();
        let _first = ClockLink::start(socket, Vec::new(), [1; 32], Some(Offset::exactly(123_456_789)));
        let stranger = ClockLink::start(bind().0, vec![first], [2; 32], None);
        let second = ClockLink::start(bind().0, vec![first], [1; 32], None);
        let mut looks = (0..600).inspect(|_| thread::sleep(Duration::from_millis(100)));
        let offset = looks.find_map(|_| second.offset()).unwrap();
        assert!((offset.least..=offset.most).contains(&123_456_789), "{offset:?}");
        assert_eq!(stranger.offset(), None);
    }

    #[test]
    fn a_bound_widens_with_age_and_with_a_contradiction() {
        let bound = |least, most| Offset { least, most, measured_at: Some(0) };
        let aged = bound(0, 10).aged(1_000_000_000);
        assert!(aged.least <= -200_000 && aged.most >= 200_010);
        assert_eq!(bound(0, 10).narrowed(bound(5, 20)), bound(5, 10));
        assert_eq!(bound(0, 10).narrowed(bound(15, 20)), bound(0, 20));
    }
}

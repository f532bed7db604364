//! While a stop passes through, the I/O thread goes ahead of everything else on a busy machine.
//!
//! A thread that is queueing for a core cannot raise its own priority, so a second one, which does nothing
//! else, watches the safety socket. This needs `CAP_SYS_NICE`; without it, nothing changes.
//!
//! Threads of one real-time priority do not preempt each other. So where several nodes queue for the same cores, one that
//! worked off its backlog while raised would hold up the others' stops. There, ordinary jobs wait until it is down again.
//!
//! The raised thread may be spinning in a handler. So its standby is raised above it, and the watcher above both.
//!
//! Raised threads can starve the kernel's own, which finish syncs, and stops that wait for those would keep them
//! raised. So while a stop's sync is overdue, only the [watchdog](crate::watchdog) raises the thread. Where
//! [every sync needs them](crate::device), only a node that has its host to itself raises any.
//!
//! The watcher has no keys. It raises for a datagram that names a session in which the I/O thread has lately
//! opened one, and a forgery makes it forget that session. Gateways' rounds are marked as routine, and the kernel
//! [puts those aside](crate::sys::Socket::divert), so they do not even wake it.

use std::{
    os::fd::{AsFd, OwnedFd},
    sync::{
        Arc, Once,
        atomic::{
            AtomicBool, AtomicI32, AtomicI64, AtomicU32,
            Ordering::{Relaxed, SeqCst},
        },
    },
    thread,
    time::Duration,
};

use rustix::{
    event::{EventfdFlags, PollFd, PollFlags, eventfd, poll},
    net::{RecvFlags, recv},
    process::{Pid, setpriority_process},
    thread::gettid,
};
use tidegate_link::{ROUTINE_FIRST_BYTE, claimed_session};
use tidegate_proto::{Instant, Lane, Span};

use crate::{
    Error,
    clock::timespec,
    host_now,
    sys::{Rank, RealTime, spawn},
};

const NICENESS: i32 = -15;
/// Real-time priorities.
const IO_THREAD: u32 = 1;
const STANDBY: u32 = 2;
const WATCHER: u32 = 3;
/// After its last safety packet. That spans the gaps between a stop's packets.
const LASTS: Span = Span::micros(2800);
/// For a datagram that it has yet to read, behind other raised threads or its own last step.
const UNREAD_MAX: Span = Span::millis(10);
/// An ordinary job that has waited this long has the thread lowered, which takes about so long.
const HOLDS_MAX: Span = Span::millis(10);
const LOWERING_TAKES: Span = Span::micros(100);
/// After this long, other threads get a moment.
const RAISED_MAX: Span = Span::millis(46);
const BREAK: Duration = Duration::from_millis(1);
const STRANGER_PAUSE_MAX: Span = Span::millis(100);
/// Sessions that share a slot push each other out. Their stops then wait for the I/O thread to see them.
const SESSION_SLOTS: usize = 8192;
/// A datagram of this size holds no frame. It only samples a clock.
const EMPTY_BYTES_MAX: usize = 56;
/// If one is still unread after this long, a stop may be behind it.
const EMPTY_PATIENCE: Duration = Duration::from_micros(200);

struct Shared {
    /// The I/O thread, which changes when a job holds it up.
    thread: AtomicI32,
    standby: AtomicI32,
    /// Whether the I/O thread has met safety traffic since it was last lowered, and the host's time of the latest.
    seen: AtomicBool,
    seen_at: AtomicI64,
    raised: AtomicBool,
    gives_way: AtomicBool,
    yielding: AtomicBool,
    closed: AtomicBool,
    bell: OwnedFd,
    sessions: Box<[AtomicU32]>,
}

/// The start of the last datagram that the watcher could not place, and since when that has been the socket's next.
#[derive(Default)]
struct Stranger(Option<([u8; 16], Instant)>);

impl Stranger {
    /// The longer that the I/O thread leaves one unread, the longer the watcher sleeps. On a host with many nodes the
    /// watchers would otherwise take the very cores that those threads wait for.
    fn pause(&mut self, now: Instant, start: [u8; 16]) -> Span {
        self.0.take_if(|(known, _)| *known != start);
        ((now - self.0.get_or_insert((start, now)).1) / 4).clamp(BREAK.into(), STRANGER_PAUSE_MAX)
    }
}

/// Dropping it ends the watching thread.
pub(crate) struct Boost {
    shared: Arc<Shared>,
    watcher: Option<thread::JoinHandle<()>>,
}

impl Boost {
    pub(crate) fn start(safety: Arc<OwnedFd>, starving: Arc<OwnedFd>) -> Result<Self, Error> {
        let bell = eventfd(0, EventfdFlags::CLOEXEC).map_err(Error::system("create an event"))?;
        let (thread, standby, seen, seen_at, raised, gives_way, yielding, closed) = Default::default();
        let sessions = (0..SESSION_SLOTS).map(|_| AtomicU32::new(0)).collect();
        let shared = Arc::new(Shared {
            thread,
            standby,
            seen,
            seen_at,
            raised,
            gives_way,
            yielding,
            closed,
            bell,
            sessions,
        });
        let watched = shared.clone();
        let watcher = spawn("tidegate-boost", Rank::Urgent, move || watched.watch(safety, starving))?;
        Ok(Self { shared, watcher: Some(watcher) })
    }

    /// Nothing is raised from now on.
    pub(crate) fn switch_off(&mut self) {
        self.shared.closed.store(true, Relaxed);
        self.shared.ring();
        // The watcher holds the port open.
        let _ = self.watcher.take().map(thread::JoinHandle::join);
    }

    /// The I/O thread has opened a datagram of this session, or has failed to.
    pub(crate) fn note_session(&self, session: u32, is_authentic: bool) {
        let slot = self.shared.slot(session);
        if is_authentic != (slot.load(Relaxed) == session) {
            slot.store(if is_authentic { session } else { 0 }, Relaxed);
        }
    }

    /// The calling thread is the I/O thread from now on.
    pub(crate) fn follow_this_thread(&self) {
        self.shared.thread.store(gettid().as_raw_pid(), Relaxed);
        if self.shared.raised.load(Relaxed) {
            self.shared.ring();
        }
    }

    /// For the I/O thread's standby to call as it starts.
    pub(crate) fn enlist_standby(&self) -> impl FnOnce() + Send + use<> {
        let shared = self.shared.clone();
        move || shared.standby.store(gettid().as_raw_pid(), Relaxed)
    }

    /// Whether a stop's sync is overdue.
    pub(crate) fn set_yielding(&self, yielding: bool) {
        if self.shared.yielding.load(Relaxed) != yielding {
            self.shared.yielding.store(yielding, Relaxed);
            self.shared.ring();
        }
    }

    /// The I/O thread has read or written safety traffic, perhaps before the watcher saw it.
    pub(crate) fn extend(&self) {
        self.shared.seen_at.store(host_now().0, SeqCst);
        self.shared.note_seen();
    }

    pub(crate) fn is_raised_for_stop(&self) -> bool {
        self.shared.raised.load(Relaxed) && self.shared.seen.load(Relaxed)
    }

    /// In how long the thread will be lowered, for a job that has `waited` for that. The next stop raises it again.
    pub(crate) fn come_down(&self, waited: Span) -> Span {
        let left = (self.shared.passed_at() - host_now()).min(HOLDS_MAX - waited);
        if left <= Span::ZERO && !self.shared.gives_way.swap(true, Relaxed) {
            self.shared.ring();
        }
        left.max(Span::ZERO) + LOWERING_TAKES
    }
}

impl Drop for Boost {
    fn drop(&mut self) {
        self.switch_off();
    }
}

impl Shared {
    fn slot(&self, session: u32) -> &AtomicU32 {
        &self.sessions[session as usize % SESSION_SLOTS]
    }

    /// Whether the socket's next datagram may be a stop. If it cannot, this gives the I/O thread time to read it.
    fn may_hold_stop(&self, socket: impl AsFd, stranger: &mut Stranger) -> bool {
        let peek = || {
            let mut start = [0; 16];
            let (_, bytes) =
                recv(&socket, &mut start, RecvFlags::PEEK | RecvFlags::TRUNC | RecvFlags::DONTWAIT).ok()?;
            let is_known = |session: u32| session != 0 && self.slot(session).load(Relaxed) == session;
            Some((claimed_session(&start).is_some_and(is_known), bytes, start))
        };
        match peek() {
            Some((true, bytes, _)) if bytes <= EMPTY_BYTES_MAX => {
                thread::sleep(EMPTY_PATIENCE);
                matches!(peek(), Some((true, ..)))
            }
            Some((false, _, start)) => {
                let pause = timespec(stranger.pause(host_now(), start));
                let _ = poll(&mut [PollFd::new(&self.bell, PollFlags::IN)], Some(&pause));
                false
            }
            found => found.is_some(),
        }
    }

    fn ring(&self) {
        // It fails only if it has been rung 2^64 times unheard.
        let _ = rustix::io::write(&self.bell, &1u64.to_ne_bytes());
    }

    fn hush(&self, bell: &PollFd<'_>) {
        if !bell.revents().is_empty() {
            let _ = rustix::io::read(&self.bell, &mut [0; 8]);
        }
    }

    fn watch(&self, socket: impl AsFd, starving: impl AsFd) {
        let Ok(_own) = RealTime::raise(gettid(), WATCHER).inspect_err(|error| note_refusal(error)) else {
            return;
        };
        let mut stranger = Stranger::default();
        while !self.closed.load(Relaxed) {
            let files = [self.bell.as_fd(), starving.as_fd(), socket.as_fd()];
            let mut watched = files.map(|file| PollFd::from_borrowed_fd(file, PollFlags::IN));
            let _ = poll(&mut watched[..if self.yielding.load(Relaxed) { 2 } else { 3 }], None);
            self.hush(&watched[0]);
            let is_starving =
                !watched[1].revents().is_empty() && rustix::io::read(&starving, &mut [0; 8]).is_ok();
            let mut is_wanted = || self.seen.load(Relaxed) || self.may_hold_stop(&socket, &mut stranger);
            if !is_starving && (self.yielding.load(Relaxed) || !is_wanted()) {
                continue;
            }
            self.gives_way.store(false, Relaxed);
            self.raised.store(true, Relaxed);
            let needs_break = self.hold_raised(&socket, is_starving);
            self.raised.store(false, Relaxed);
            if needs_break {
                thread::sleep(BREAK);
            }
            self.seen.store(false, SeqCst);
            if !self.gives_way.load(Relaxed) && self.passed_at() > host_now() {
                self.note_seen();
            }
        }
    }

    /// Stops that follow each other closely keep the thread raised, as long as it is the I/O thread. True if that took
    /// too long, or was for a datagram that held no stop.
    fn hold_raised(&self, socket: impl AsFd, is_starving: bool) -> bool {
        let raise = |thread, priority| Pid::from_raw(thread).map(|thread| RealTime::raise(thread, priority));
        let (thread, standby) = (self.thread.load(Relaxed), self.standby.load(Relaxed));
        // A standby that has just taken over has no successor yet.
        let _raised = (raise(thread, IO_THREAD), (standby != thread).then(|| raise(standby, STANDBY)));
        let is_unread =
            || poll(&mut [PollFd::new(&socket, PollFlags::IN)], Some(&timespec(Span::ZERO))) == Ok(1);
        let (began, mut left) = (host_now(), LASTS);
        loop {
            let mut bell = [PollFd::new(&self.bell, PollFlags::IN)];
            let _ = poll(&mut bell, Some(&timespec(left)));
            self.hush(&bell[0]);
            if self.thread.load(Relaxed) != thread
                || [&self.closed, &self.yielding, &self.gives_way].iter().any(|it| it.load(Relaxed))
            {
                return false;
            }
            let (now, is_seen) = (host_now(), self.seen.load(SeqCst));
            left = match is_seen {
                true => self.passed_at() - now,
                false => began + if is_unread() { UNREAD_MAX } else { LASTS } - now,
            };
            if left <= Span::ZERO {
                return !is_seen && !is_starving;
            } else if now - began >= RAISED_MAX {
                return true;
            }
            left = left.min(LASTS);
        }
    }

    fn passed_at(&self) -> Instant {
        Instant(self.seen_at.load(SeqCst)) + LASTS
    }

    fn note_seen(&self) {
        if !self.seen.swap(true, SeqCst) && !self.raised.load(Relaxed) {
            self.ring();
        }
    }
}

/// For what is sent or received on the safety lane.
pub(crate) fn looks_like_stop(datagram: &[u8]) -> bool {
    datagram.len() > EMPTY_BYTES_MAX && datagram[0] != ROUTINE_FIRST_BYTE
}

/// For a thread that stops wait for, and that the watcher cannot see them coming to.
pub(crate) fn raise_this_thread() {
    thread_local!(static RAISED: () = setpriority_process(Some(gettid()), NICENESS).unwrap_or_else(note_refusal));
    RAISED.with(|()| ());
}

/// For a log's thread, which has synced writes of this lane. It sleeps at once, so it should not queue to wake.
pub(crate) fn rank_log_thread(lane: Lane, may_raise: bool) {
    thread_local!(static RANKED: () = Rank::Urgent.apply(gettid()));
    thread_local!(static RAISED: Option<RealTime> = RealTime::raise(gettid(), IO_THREAD).map_err(note_refusal).ok());
    RANKED.with(|()| ());
    if may_raise && lane == Lane::Safety {
        RAISED.with(|_| ());
    }
}

fn note_refusal(error: impl std::fmt::Display) {
    static NOTE: Once = Once::new();
    NOTE.call_once(|| tracing::info!("no right to raise threads, so stops queue for a core: {error}"));
}

#[cfg(test)]
mod tests {
    use std::{net::UdpSocket, time::Instant};

    use super::*;
    use crate::{sys::real_time_priority, watchdog::Watchdog};

    const SESSION: u32 = 0x0707_0707;

    fn leave_unread_stop(socket: &UdpSocket) {
        let mut datagram = [7; 100];
        datagram[0] = (0..=255).find(|&first| claimed_session(&[first, 7, 7, 7, 7]).is_some()).unwrap();
        socket.send_to(&datagram, socket.local_addr().unwrap()).unwrap();
    }

    fn is_raised_within(tries: u32) -> bool {
        let pause = |_: &u32| thread::sleep(Duration::from_micros(300));
        (0..tries).inspect(pause).any(|_| real_time_priority(gettid()) == IO_THREAD)
    }

    #[test]
    fn the_watcher_looks_ever_more_seldom_at_a_datagram_that_stays_unread_and_soon_at_the_next() {
        let (mut stranger, mut now, mut looks) = (Stranger::default(), super::Instant(0), 0);
        while now < super::Instant(0) + Span::secs(1) {
            (now, looks) = (now + stranger.pause(now, [1; 16]), looks + 1);
        }
        assert!((10..40).contains(&looks), "{looks}");
        assert_eq!(stranger.pause(now, [2; 16]), BREAK.into());
    }

    #[test]
    fn only_a_datagram_of_a_known_session_raises_the_thread_and_none_once_switched_off() {
        if RealTime::raise(gettid(), WATCHER).is_err() {
            return eprintln!("no thread may be raised here");
        }
        let (socket, starving) =
            (UdpSocket::bind("127.0.0.1:0").unwrap(), Watchdog::new(LASTS).unwrap().timer());
        let mut boost = Boost::start(Arc::new(socket.try_clone().unwrap().into()), starving).unwrap();
        boost.follow_this_thread();
        boost.note_session(SESSION, true);
        boost.note_session(SESSION, false);
        leave_unread_stop(&socket);
        assert!(!is_raised_within(200));
        boost.note_session(SESSION, true);
        assert!(is_raised_within(100_000));
        boost.switch_off();
        boost.extend();
        assert!(!is_raised_within(200));
    }

    #[test]
    fn while_a_sync_is_overdue_a_thread_is_raised_if_it_starves_but_not_for_a_stop() {
        if RealTime::raise(gettid(), WATCHER).is_err() {
            return eprintln!("no thread may be raised here");
        }
        let (socket, mut watchdog) = (UdpSocket::bind("127.0.0.1:0").unwrap(), Watchdog::new(LASTS).unwrap());
        let boost = Boost::start(Arc::new(socket.try_clone().unwrap().into()), watchdog.timer()).unwrap();
        boost.set_yielding(true);
        boost.follow_this_thread();
        boost.note_session(SESSION, true);
        leave_unread_stop(&socket);
        assert!(!is_raised_within(200));
        watchdog.feed(host_now(), Span::secs(1), false);
        assert!(is_raised_within(100_000));
    }

    #[test]
    fn a_job_that_has_waited_for_long_has_the_thread_lowered_although_stops_go_on() {
        if RealTime::raise(gettid(), WATCHER).is_err() {
            return eprintln!("no thread may be raised here");
        }
        let (socket, starving) =
            (UdpSocket::bind("127.0.0.1:0").unwrap(), Watchdog::new(LASTS).unwrap().timer());
        let boost = Boost::start(Arc::new(socket.into()), starving).unwrap();
        boost.follow_this_thread();
        boost.shared.seen_at.store((host_now() + Span::secs(3600)).0, SeqCst);
        for _ in 0..2 {
            boost.shared.note_seen();
            assert!(is_raised_within(100_000));
            assert_eq!(boost.come_down(Span::ZERO), HOLDS_MAX + LOWERING_TAKES);
            let wait = |_: &u32| thread::sleep(boost.come_down(HOLDS_MAX).to_duration());
            assert!((0..100_000).inspect(wait).any(|_| !boost.shared.seen.load(SeqCst)));
            assert!(!boost.is_raised_for_stop() && !is_raised_within(50));
        }
    }

    #[test]
    fn the_standby_goes_ahead_of_a_raised_thread_and_takes_its_place() {
        if RealTime::raise(gettid(), WATCHER).is_err() {
            return eprintln!("no thread may be raised here");
        }
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        leave_unread_stop(&socket);
        let starving = Watchdog::new(LASTS).unwrap().timer();
        let (boost, stuck) = (&Boost::start(Arc::new(socket.into()), starving).unwrap(), gettid());
        boost.follow_this_thread();
        boost.note_session(SESSION, true);
        let standby = move || {
            let expect = |priorities| {
                let began = Instant::now();
                while [stuck, gettid()].map(real_time_priority) != priorities {
                    assert!(began.elapsed() < Duration::from_secs(30), "never {priorities:?}");
                    thread::sleep(Duration::from_micros(300));
                }
            };
            boost.enlist_standby()();
            expect([IO_THREAD, STANDBY]);
            boost.follow_this_thread();
            expect([0, IO_THREAD]);
        };
        thread::scope(|scope| _ = scope.spawn(standby));
    }
}

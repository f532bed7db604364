//! The network half of a cycle, which nodes and clients share: wait, read, and at last flush.

use std::{
    mem,
    net::SocketAddr,
    os::fd::{AsFd, OwnedFd},
    sync::{Arc, Weak},
};

use rustix::event::{PollFd, PollFlags, poll};
use serde::{Deserialize, Serialize};
use tidegate_link::{LANES, Link, Network, ROUTINE_FIRST_BYTE, Received, claimed_session};
use tidegate_proto::{Clock, Cluster, Instant, Lane, Peer, Span};

use crate::{
    Error, FaultHooks,
    alarm::Alarm,
    boost::{Boost, looks_like_stop},
    clock::{LocalClock, timespec},
    hooks::{Direction, Shaper},
    host_now,
    silent_hosts::SilentHosts,
    sys::{Inbound, Socket},
    watchdog::Watchdog,
};

/// How long one cycle may read one lane, so that no flood holds up the others or the timers.
const READ_SLICE: Span = Span::micros(700);
/// After reading other lanes for this long, the safety lane is read again.
const SAFETY_RECHECK: Span = Span::micros(200);
/// About what the kernel charges a socket's buffer for a datagram, on top of its bytes.
const DATAGRAM_CHARGE_BYTES: usize = 1024;
/// The lazy lane wakes the thread while one cycle finds more than this share of its buffer in use.
const LAZY_SHARE_DIVISOR: usize = 8;
const BUFFER_BYTES_WANTED: usize = 2 << 20;
/// Lazy traffic wakes only a thread that means to sleep for longer than this.
const TICKS_ASLEEP_MAX: i64 = 2;
const SLEEP_MAX: Span = Span::secs(1);

/// Counts since the node or client started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct IoCounters {
    pub link: tidegate_link::Counters,
    pub sent_datagrams: u64,
    pub sent_bytes: u64,
    pub received_datagrams: u64,
    /// The kernel would not take them, or they were for a silent host while it had little room.
    pub unsent_datagrams: u64,
    /// The kernel dropped them because a lane's buffer was full, by [`Lane`].
    pub overflowed_datagrams: [u32; 3],
    pub cycles: u64,
    /// The I/O thread's calls to wait, receive and send.
    pub system_calls: u64,
    /// The longest time between two waits, for which nothing new was read.
    pub longest_cycle: Span,
    /// The longest that the thread woke after its time: the machine was too busy, or the process paused.
    pub longest_oversleep: Span,
}

struct Port {
    socket: Socket,
    may_have_more: bool,
    siding_may_have_more: bool,
    /// Its slice ended before all was read.
    is_behind: bool,
    /// Its last turn to be read was left out.
    was_passed_over: bool,
}

/// What a thread waits on between cycles. It needs no lock on the wire for that.
pub(crate) struct Watched {
    lanes: [Arc<socket2::Socket>; 3],
    siding: Option<Arc<socket2::Socket>>,
    alarm: Arc<Alarm>,
}

/// One wait between two cycles.
pub(crate) struct Sleep {
    began: Instant,
    timeout: Span,
    wake_for_lazy: bool,
    /// Whether it matters how late its timer ends it.
    is_timed: bool,
    /// The siding, the safety and prompt lanes, the alarm and the lazy lane.
    ready: [bool; 5],
}

impl Watched {
    pub(crate) fn wait(&self, sleep: &mut Sleep) {
        let [safety, prompt, lazy] = self.lanes.each_ref().map(AsFd::as_fd);
        let (alarm, first) = (self.alarm.as_fd(), usize::from(self.siding.is_none()));
        let mut watched = [self.siding.as_ref().map_or(alarm, AsFd::as_fd), safety, prompt, alarm, lazy]
            .map(|file| PollFd::from_borrowed_fd(file, PollFlags::IN));
        // If a signal cuts this short, nothing is marked as ready and the next cycle asks again.
        let _ = poll(
            &mut watched[first..if sleep.wake_for_lazy { 5 } else { 4 }],
            Some(&timespec(sleep.timeout)),
        );
        sleep.ready = watched.map(|watched| !watched.revents().is_empty());
    }
}

pub(crate) struct Wire {
    pub(crate) link: Link,
    pub(crate) clock: LocalClock,
    pub(crate) alarm: Arc<Alarm>,
    pub(crate) boost: Boost,
    /// No tick will read the lazy lane, however soon the thread wakes.
    pub(crate) is_resting: bool,
    /// Nothing is late if the next wake-up is, so a long sleep need not end early.
    pub(crate) may_oversleep: bool,
    /// Its host is full, so time that it would sleep is not to spare.
    pub(crate) is_crowded: bool,
    hosts: Option<Box<crate::hosts::Hosts>>,
    silent_hosts: SilentHosts,
    watchdog: Watchdog,
    ports: [Port; 3],
    pub(crate) watched: Arc<Watched>,
    safety_socket: Arc<OwnedFd>,
    shaper: Option<Box<dyn Shaper>>,
    tick: Span,
    lazy_bytes_read: usize,
    lazy_bytes_max: usize,
    woke: Instant,
    /// When its last cycle ended, on any thread.
    rests_since: Instant,
    /// Its last wait ended with something to read.
    pub(crate) was_roused: bool,
    safety_read: Instant,
    /// This cycle has read a stop, or a word about one.
    pub(crate) has_stop: bool,

    /// How long it has slept, and since when.
    rest: (Span, Instant),
    counters: IoCounters,
}

impl Wire {
    pub(crate) fn bind(
        link: Link,
        address_of: impl Fn(Lane) -> SocketAddr,
        cluster: &Cluster,
        faults: Option<Arc<dyn FaultHooks>>,
    ) -> Result<Self, Error> {
        let (nodes, addresses) = (cluster.nodes.len(), link.network().nodes.len());
        if nodes != addresses {
            return Err(Error::Addresses { nodes, addresses });
        }
        let port = |lane| match Socket::bind(address_of(lane)) {
            Ok(socket) => Ok(Port {
                socket,
                may_have_more: true,
                siding_may_have_more: false,
                is_behind: false,
                was_passed_over: false,
            }),
            Err(cause) => Err(Error::Listen { address: address_of(lane), cause: Arc::new(cause) }),
        };
        let mut ports = [port(Lane::Safety)?, port(Lane::Prompt)?, port(Lane::Lazy)?];
        ports[Lane::Safety as usize].socket.expedite();
        if matches!(link.id(), Peer::Node(_)) {
            let diverted = ports[Lane::Safety as usize].socket.divert(ROUTINE_FIRST_BYTE);
            diverted.map_err(Error::system("keep gateways' rounds apart from stops"))?;
        }
        let capacity = ports[0].socket.capacity().map_err(Error::system("read a socket's buffer size"))?;
        let least = capacity.min(ports[0].socket.send_capacity());
        if least < BUFFER_BYTES_WANTED {
            tracing::warn!(
                "sockets hold only {least} bytes, so bursts will be lost and sent again; \
                 run: sysctl -w net.core.rmem_max=4194304 net.core.wmem_max=4194304"
            );
        }
        let safety_socket = ports[Lane::Safety as usize].socket.as_fd().try_clone_to_owned();
        let safety_socket = Arc::new(safety_socket.map_err(Error::system("share a socket"))?);
        let watchdog = Watchdog::new(cluster.settings.tick)?;
        let (alarm, siding) = (Arc::new(Alarm::new()?), ports[Lane::Safety as usize].socket.files().1);
        let lanes = ports.each_ref().map(|port| port.socket.files().0);
        Ok(Self {
            watched: Arc::new(Watched { lanes, siding, alarm: alarm.clone() }),
            shaper: faults.as_ref().map(|faults| faults.shaper(&link.network().nodes)),
            may_oversleep: false,
            is_crowded: false,
            hosts: crate::hosts::Hosts::start(&link)?,
            link,
            clock: LocalClock(faults),
            alarm,
            boost: Boost::start(safety_socket.clone(), watchdog.timer())?,
            is_resting: false,
            silent_hosts: SilentHosts::default(),
            watchdog,
            safety_socket,
            ports,
            tick: cluster.settings.tick,
            lazy_bytes_read: 0,
            lazy_bytes_max: capacity / LAZY_SHARE_DIVISOR,
            woke: host_now(),
            rests_since: host_now(),
            was_roused: false,
            safety_read: host_now(),
            has_stop: false,

            rest: (Span::ZERO, host_now()),
            counters: IoCounters::default(),
        })
    }

    /// `edit` may add nodes and move them.
    pub(crate) fn readdress(&mut self, edit: impl FnOnce(&mut Network)) {
        let mut network = self.link.network().clone();
        edit(&mut network);
        for &address in &network.nodes[self.link.network().nodes.len()..] {
            self.shaper.iter_mut().for_each(|shaper| shaper.add_node(address));
        }
        self.link.readdress(network);
        if self.hosts.is_none() {
            let started = crate::hosts::Hosts::start(&self.link);
            self.hosts = started
                .inspect_err(|why| tracing::error!(%why, "no host name can be looked up"))
                .ok()
                .flatten();
        }
    }

    /// For another thread to see whether a stop is waiting.
    pub(crate) fn safety_socket(&self) -> Weak<OwnedFd> {
        Arc::downgrade(&self.safety_socket)
    }

    pub(crate) fn counters(&self) -> IoCounters {
        let overflowed_datagrams = self.ports.each_ref().map(|port| port.socket.overflowed());
        IoCounters { link: self.link.counters(), overflowed_datagrams, ..self.counters.clone() }
    }

    /// Reads every lane, the most urgent first. Each input comes with a time read after it arrived, and how long
    /// before that it did.
    pub(crate) fn read(&mut self, mut handle: impl FnMut(Instant, Span, Received)) {
        self.read_urgent(&mut handle);
        self.read_lazy(handle);
    }

    pub(crate) fn read_urgent(&mut self, mut handle: impl FnMut(Instant, Span, Received)) {
        self.has_stop = false;
        self.safety_read = self.read_lane(Lane::Safety, &mut handle);
        self.read_after_safety(Lane::Prompt, &mut handle);
    }

    pub(crate) fn read_lazy(&mut self, mut handle: impl FnMut(Instant, Span, Received)) {
        self.lazy_bytes_read = 0;
        self.read_after_safety(Lane::Lazy, &mut handle);
    }

    /// Whether a lane has more than its slice could take.
    pub(crate) fn is_behind(&self) -> bool {
        self.ports.iter().any(|port| port.is_behind)
    }

    /// Reads another slice of every lane, with no wait in between to say which have more.
    pub(crate) fn read_on(&mut self, handle: impl FnMut(Instant, Span, Received)) {
        self.ports.iter_mut().for_each(|port| port.may_have_more = true);
        let had_stop = self.has_stop;
        self.read(handle);
        self.has_stop |= had_stop;
    }

    /// Whether the lazy lane is so busy that it cannot be left until the tick.
    pub(crate) fn is_lazy_busy(&self) -> bool {
        self.lazy_bytes_read > self.lazy_bytes_max || self.ports[Lane::Lazy as usize].is_behind
    }

    fn read_after_safety(&mut self, lane: Lane, handle: &mut impl FnMut(Instant, Span, Received)) {
        // A stop would wait for a whole slice of a flood, and for its admission. Every other cycle still reads one.
        let port = &mut self.ports[lane as usize];
        port.was_passed_over = self.has_stop && port.is_behind && !port.was_passed_over;
        if !port.was_passed_over && self.read_lane(lane, handle) - self.safety_read > SAFETY_RECHECK {
            self.ports[Lane::Safety as usize].may_have_more = true;
            self.safety_read = self.read_lane(Lane::Safety, handle);
        }
    }

    /// Gives the host's time at which it ended.
    fn read_lane(&mut self, lane: Lane, handle: &mut impl FnMut(Instant, Span, Received)) -> Instant {
        let port = &mut self.ports[lane as usize];
        // The slice begins with the first datagram. A thread that loses its core before then must not pass a stop by.
        let mut slice_end = None;
        let mut open = |now, unread, from, datagram: &mut [u8]| {
            let session = claimed_session(datagram).filter(|_| lane != Lane::Lazy);
            let is_stop = lane == Lane::Safety && looks_like_stop(datagram);
            let forged = self.link.forged_datagrams();
            let received = self.link.receive(now, from, datagram);
            if let Some(session) = session {
                let is_authentic = self.link.forged_datagrams() == forged;
                let is_new = received.envelope.is_some();
                if is_new || !is_authentic {
                    self.boost.note_session(session, is_new);
                }
                if is_new && is_stop {
                    self.boost.extend();
                    self.has_stop = true;
                }
            }
            handle(now, unread, received);
        };
        loop {
            let (host, now) = self.clock.host_and_now();
            port.is_behind = slice_end.is_some_and(|end| host > end);
            if port.is_behind {
                return host;
            }
            if let Some(Inbound { from, datagram, arrived }) = port.socket.take() {
                slice_end.get_or_insert(host + READ_SLICE);
                self.counters.received_datagrams += 1;
                self.silent_hosts.hear(host, from.ip());
                if lane == Lane::Lazy {
                    self.lazy_bytes_read += datagram.len() + DATAGRAM_CHARGE_BYTES;
                }
                let through = self.shaper.as_mut().map_or(Some(arrived), |shaper| {
                    shaper.pass(Direction::Incoming, lane, from, datagram, arrived..host)
                });
                if let Some(arrived) = through {
                    open(now, host - arrived, from, datagram);
                } else if lane == Lane::Safety && looks_like_stop(datagram) {
                    // The watcher will not see it come out of the shaper.
                    self.boost.extend();
                }
            } else if let Some(shaper) = &mut self.shaper
                && let due = shaper.next_due(Direction::Incoming, lane)
                && let Some((remote, mut datagram)) = shaper.release(Direction::Incoming, lane, host)
            {
                slice_end.get_or_insert(host + READ_SLICE);
                open(now, host - due, remote, &mut datagram);
            } else if port.may_have_more {
                self.counters.system_calls += 1;
                port.may_have_more = port.socket.receive();
            } else if port.siding_may_have_more {
                self.counters.system_calls += 1;
                port.siding_may_have_more = port.socket.receive_diverted();
            } else {
                return host;
            }
        }
    }

    /// Every few ticks, how long the thread has slept and in what time.
    pub(crate) fn take_rest(&mut self) -> Option<(Span, Span)> {
        let during = self.woke - self.rest.1;
        (during >= self.tick * 2).then(|| (mem::replace(&mut self.rest, (Span::ZERO, self.woke)).0, during))
    }

    /// Sends what the link has sealed for this lane.
    pub(crate) fn flush(&mut self, lane: Lane) {
        let outbox = self.link.outbox(lane);
        let is_held = |shaper: &dyn Shaper| shaper.next_due(Direction::Outgoing, lane) != Instant::NEVER;
        if outbox.is_empty() && !self.shaper.as_deref().is_some_and(is_held) {
            return;
        }
        if lane == Lane::Safety && outbox.bursts().any(|burst| looks_like_stop(burst.bytes)) {
            self.boost.extend();
        }
        if let Some(shaper) = &mut self.shaper {
            let now = host_now();
            outbox.retain(|burst| {
                // A link's faults hold for all of its datagrams or for none.
                burst.datagrams().any(|datagram| {
                    shaper.pass(Direction::Outgoing, lane, burst.to, datagram, now..now).is_some()
                })
            });
            while let Some((remote, datagram)) = shaper.release(Direction::Outgoing, lane, now) {
                outbox.push(remote, &datagram);
            }
        }
        let (socket, mut queued) = (&mut self.ports[lane as usize].socket, None);
        outbox.retain(|burst| {
            let datagrams = burst.bytes.len().div_ceil(burst.stride);
            let admits = self.silent_hosts.admits(self.woke, burst.to.ip(), || {
                let queued = queued.get_or_insert_with(|| socket.queued_bytes());
                *queued as f64 / socket.send_capacity() as f64
            });
            if !admits {
                self.counters.unsent_datagrams += datagrams as u64;
            } else if let Some(queued) = &mut queued {
                *queued += burst.bytes.len() + datagrams * DATAGRAM_CHARGE_BYTES;
            }
            admits
        });
        socket.send(outbox, &mut self.counters);
        outbox.clear();
    }

    /// Spends some of the time until `wake` on forward secrecy. Gives when to wake for more of that.
    fn rekey(&mut self, wake: Instant) -> Instant {
        if self.link.next_rekey(false) == Instant::NEVER {
            return Instant::NEVER;
        }
        let now = self.clock.now();
        let is_busy = self.is_crowded || wake <= now || self.boost.is_raised_for_stop() || self.is_behind();
        if !self.has_stop {
            self.link.rekey(now, is_busy);
            self.flush(Lane::Lazy);
        }
        // Waking costs more than a step, so a thread that ticks takes its steps when it is awake anyway.
        self.link.next_rekey(is_busy).max(now + self.tick)
    }

    /// Ends a cycle: flushes, then sleeps until `wake`, urgent input or the alarm.
    ///
    /// If it slept until its timer, gives how much later it woke.
    pub(crate) fn wait(&mut self, wake: Instant) -> Option<Span> {
        let mut sleep = self.end_cycle(wake);
        self.watched.wait(&mut sleep);
        self.begin_cycle(sleep)
    }

    /// What [`wait`](Self::wait) does before it sleeps.
    pub(crate) fn end_cycle(&mut self, wake: Instant) -> Sleep {
        LANES.into_iter().for_each(|lane| self.flush(lane));
        let rekey_at = self.rekey(wake);
        let (began, now) = self.clock.host_and_now();
        if let Some(hosts) = &mut self.hosts {
            hosts.tend(now, &mut self.link);
        }
        let mut timeout = wake - now;
        let wake_for_lazy = self.is_resting
            || timeout > self.tick * TICKS_ASLEEP_MAX
            || self.lazy_bytes_read > self.lazy_bytes_max;
        timeout = timeout.min(rekey_at - now);
        if let Some(shaper) = &self.shaper {
            timeout = timeout.min(shaper.next_wake(wake_for_lazy) - began);
        }
        if self.may_oversleep {
            self.watchdog.call_off();
            timeout = timeout.min(SLEEP_MAX);
        } else {
            timeout = sleep_for(timeout, self.tick);
        }
        let may_sleep = !self.is_behind() && timeout > Span::ZERO && self.alarm.may_sleep(wake_for_lazy);
        let timeout = if may_sleep { timeout } else { Span::ZERO };
        self.counters.longest_cycle = self.counters.longest_cycle.max(began - self.woke);
        self.rests_since = began;
        Sleep { began, timeout, wake_for_lazy, is_timed: may_sleep && !self.may_oversleep, ready: [false; 5] }
    }

    /// What it does afterwards.
    pub(crate) fn begin_cycle(&mut self, sleep: Sleep) -> Option<Span> {
        let Sleep { began, timeout, wake_for_lazy, is_timed, ready: [siding, safety, prompt, alarm, lazy] } =
            sleep;
        self.ports[Lane::Safety as usize].siding_may_have_more = siding;
        self.alarm.awake(alarm);
        self.was_roused = siding || safety || prompt || alarm || lazy;
        for (port, is_ready) in self.ports.iter_mut().zip([safety, prompt, lazy || !wake_for_lazy]) {
            port.may_have_more = is_ready;
        }

        self.woke = host_now();
        let counters = &mut self.counters;
        counters.cycles += 1;
        counters.system_calls += 1 + u64::from(alarm);
        self.rest.0 += self.woke - self.rests_since;
        let overslept = self.woke - began - timeout;
        counters.longest_oversleep = counters.longest_oversleep.max(overslept);
        (is_timed && overslept >= Span::ZERO).then_some(overslept)
    }

    pub(crate) fn call_off_watchdog(&mut self) {
        self.watchdog.call_off();
    }

    /// For a thread that ticks, after each [`wait`](Self::wait).
    pub(crate) fn feed_watchdog(&mut self, overslept: Option<Span>, is_overcrowded: bool) {
        self.watchdog.feed(self.woke, overslept.unwrap_or_default(), is_overcrowded);
    }
}

/// The kernel times a sleep on a clock that a time daemon can slow by a tenth. So a long one ends early, and the next
/// cycle sleeps for the rest.
fn sleep_for(wait: Span, tick: Span) -> Span {
    if wait > tick * TICKS_ASLEEP_MAX { (wait - wait / 8).min(SLEEP_MAX) } else { wait.min(SLEEP_MAX) }
}

#[cfg(test)]
mod tests;

//! Standing for a machine.

use std::{
    ffi::{c_char, c_int},
    os::fd::{AsRawFd, OwnedFd},
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};

use futures_lite::{StreamExt, stream};
use parking_lot::Mutex;
use rustix::{
    event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll},
    io::Errno,
};
use tidegate::{Client, Command, Detached, Leaver, Priority, Signal};
use tidegate_node::host_now;

use self::tidegate_signal_type::*;
use crate::{
    arguments::{Timeout, items, limit, output, text},
    client::Connection,
    handles::{self, Object},
    own::{Own, with_own},
    status::{Failure, Result, call, failed, timed_out},
    tidegate_client, tidegate_endpoint, tidegate_status,
};

/// What a gateway is told. The machine must brake on all but the last two, and on any value that it does not know.
#[repr(C)]
#[derive(Clone, Copy, PartialEq)]
pub enum tidegate_signal_type {
    /// A safety command was late or barred, the attachment has just begun, or the call has failed.
    /// It needs no resume: the next command may move the machine.
    TIDEGATE_GO_SAFE = 0,
    /// A declared stop, ahead of its turn. No ordinary command follows until the actor's latch has it too.
    TIDEGATE_TRIP = 1,
    /// No command has come for the time given to `tidegate_attach`. It is told once for each silence.
    TIDEGATE_SILENCE = 2,
    /// From an actor. Commands come in order, at most once, and never after they have expired.
    TIDEGATE_COMMAND = 3,
    /// The call ended with TIDEGATE_TIMEOUT.
    TIDEGATE_NOTHING = 4,
}

/// The texts are those of a command, or of the expired one that "go safe" stands for, and otherwise empty.
/// They last until the same thread next calls `tidegate_next`.
#[repr(C)]
pub struct tidegate_signal {
    pub r#type: tidegate_signal_type,
    /// Whether the command has the priority `safety`.
    pub is_safety: bool,
    /// The actor that sent it, such as "crane/0".
    pub from: *const c_char,
    /// Such as "lift".
    pub kind: *const c_char,
    /// Its fields, as JSON.
    pub json: *const c_char,
    /// When a command expires, on the clock of `tidegate_now_us`. It is 0 for all else.
    pub expires_us: i64,
    /// The most time that can have passed since a trip was sent. It is -1 if unknown, and for all else.
    pub age_us: i64,
}

impl tidegate_signal {
    fn bare(r#type: tidegate_signal_type) -> Self {
        let none = c"".as_ptr();
        Self { r#type, is_safety: false, from: none, kind: none, json: none, expires_us: 0, age_us: -1 }
    }

    fn new(signal: Signal, client: &Client) -> Self {
        match &signal {
            Signal::Command(command) => {
                Self { expires_us: command.expires.0 / 1000, ..Self::of(TIDEGATE_COMMAND, command, client) }
            }
            Signal::GoSafe(go_safe) if let Some(command) = go_safe.stands_for() => {
                Self::of(TIDEGATE_GO_SAFE, command, client)
            }
            Signal::Trip(trip) => {
                let age_us = trip.age.map_or(-1, |age| age.as_nanos().div_ceil(1000) as i64);
                Self { age_us, ..Self::bare(TIDEGATE_TRIP) }
            }
            Signal::Silence => Self::bare(TIDEGATE_SILENCE),
            _ => Self::bare(TIDEGATE_GO_SAFE),
        }
    }

    fn of(r#type: tidegate_signal_type, command: &Command, client: &Client) -> Self {
        let from = client.directory().label(tidegate::Address::Actor(command.from));
        let (kind, json) = command.json().unwrap_or_default();
        with_own(|Own { signal: texts, .. }| {
            texts.clear();
            Self {
                is_safety: command.priority == Priority::Safety,
                from: texts.lend(&from),
                kind: texts.lend(&kind),
                json: texts.lend(json),
                ..Self::bare(r#type)
            }
        })
    }
}

/// Readable whenever the attachment may have something new.
struct Bell(OwnedFd);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.ring();
    }
}

impl Bell {
    fn ring(&self) {
        _ = rustix::io::write(&self.0, &1u64.to_ne_bytes());
    }

    fn silence(&self) {
        _ = rustix::io::read(&self.0, &mut [0; 8]);
    }

    fn wait(&self, at_most: Option<Duration>) -> Result<()> {
        let at_most = at_most.map(Timespec::try_from).transpose().map_err(failed)?;
        match poll(&mut [PollFd::new(&self.0, PollFlags::IN)], at_most.as_ref()) {
            Ok(_) => Ok(()),
            Err(Errno::INTR) => {
                Err(Failure(tidegate_status::TIDEGATE_TIMEOUT, "a signal handler ran".into()))
            }
            Err(why) => Err(failed(why)),
        }
    }
}

/// Signals are taken only while a caller polls, so each is checked for its expiry as it is handed over.
struct Machine {
    client: Arc<Connection>,
    signals: Mutex<stream::Boxed<Signal>>,
    leaver: Leaver,
    bell: Arc<Bell>,
}

impl Object for Machine {
    const NAME: &str = "endpoint";
}

impl Machine {
    fn next(&self, timeout: Timeout) -> Result<Signal> {
        let waker = Waker::from(self.bell.clone());
        loop {
            let mut signals = self.signals.lock();
            self.bell.silence();
            if let Poll::Ready(signal) = signals.poll_next(&mut Context::from_waker(&waker)) {
                // More may be waiting, and nothing listens until the next poll.
                self.bell.ring();
                return Ok(signal.ok_or(Detached)?);
            }
            drop(signals);
            match timeout.left() {
                Some(Duration::ZERO) => return Err(timed_out()),
                left => self.bell.wait(left)?,
            }
        }
    }
}

/// Becomes the gateway of an endpoint such as "hoist/0", in place of any other, and waits until its actors send
/// here. The first signal is TIDEGATE_GO_SAFE. With TIDEGATE_FOREVER as `silence_us`, no silence is ever told.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidegate_attach(
    client: tidegate_client,
    name: *const c_char,
    silence_us: i64,
    timeout_us: i64,
    endpoint: *mut tidegate_endpoint,
) -> tidegate_status {
    call(|| {
        let endpoint = unsafe { output("endpoint", endpoint, tidegate_endpoint::default()) }?;
        let (name, timeout) = (unsafe { text("name", name) }?, Timeout::after(timeout_us)?);
        let (silence, connection) =
            (limit("silence_us", silence_us)?, handles::get::<Connection>(client.id)?);
        let bell = Bell(eventfd(1, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK).map_err(failed)?);
        let mut attachment = connection.attach(connection.directory().endpoint(name)?);
        timeout.wait(attachment.attached())??;
        if let Some(silence) = silence {
            attachment = attachment.silence_after(silence);
        }
        let leaver = attachment.leaver();
        let signals = stream::unfold(attachment, async |mut it| Some((it.next().await.ok()?, it)));
        let machine =
            Machine { client: connection, signals: signals.fuse().boxed().into(), leaver, bell: bell.into() };
        endpoint.id = handles::insert(Some(client), machine)?;
        Ok(())
    })
}

/// Waits for the next signal. A command counts as delivered when this returns it.
///
/// After TIDEGATE_TIMEOUT the signal is TIDEGATE_NOTHING, and after any other failure TIDEGATE_GO_SAFE. A signal
/// handler that runs on this thread also ends the wait, with TIDEGATE_TIMEOUT.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidegate_next(
    endpoint: tidegate_endpoint,
    timeout_us: i64,
    signal: *mut tidegate_signal,
) -> tidegate_status {
    call(|| {
        let signal = unsafe { output("signal", signal, tidegate_signal::bare(TIDEGATE_GO_SAFE)) }?;
        let machine = handles::get::<Machine>(endpoint.id)?;
        let next = machine.next(Timeout::after(timeout_us)?);
        if let Err(Failure(tidegate_status::TIDEGATE_TIMEOUT, _)) = next {
            signal.r#type = TIDEGATE_NOTHING;
        }
        *signal = tidegate_signal::new(next?, &machine.client);
        Ok(())
    })
}

/// A descriptor for `poll` or `epoll`. Whenever it is readable, call `tidegate_next` with a timeout of 0 until that
/// gives TIDEGATE_TIMEOUT. Neither read nor close it. It lasts until the endpoint is detached or its client closed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidegate_descriptor(endpoint: tidegate_endpoint, fd: *mut c_int) -> tidegate_status {
    call(|| {
        let fd = unsafe { output("fd", fd, -1) }?;
        *fd = handles::get::<Machine>(endpoint.id)?.bell.0.as_raw_fd();
        Ok(())
    })
}

/// Leaves the endpoint in good order, so that its next gateway costs no resume. Every other end is a crash. It is
/// final, so call it for a planned end such as SIGTERM, and never after the machine has failed. Another thread that
/// waits for its next signal gets TIDEGATE_DETACHED.
#[unsafe(no_mangle)]
pub extern "C" fn tidegate_detach(endpoint: tidegate_endpoint) -> tidegate_status {
    call(|| {
        let machine = handles::remove::<Machine>(endpoint.id)?;
        let mut signals = machine.signals.lock();
        machine.leaver.leave();
        *signals = stream::empty().boxed();
        machine.bell.ring();
        Ok(())
    })
}

/// The clock on which commands expire. No time daemon changes it, and it counts a suspend.
#[unsafe(no_mangle)]
pub extern "C" fn tidegate_now_us() -> i64 {
    (host_now().0 + 999) / 1000
}

/// How long a command may still be acted on. Check it last, just before the machine acts. It is 0 once the command
/// has expired, for every other signal, and for null.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidegate_time_left_us(signal: *const tidegate_signal) -> i64 {
    // Only this field is read, since C may have put anything in the others.
    let place = signal.wrapping_byte_add(std::mem::offset_of!(tidegate_signal, expires_us)).cast::<i64>();
    let expires = (!signal.is_null()).then(|| unsafe { items("signal", place, 1) }.ok()).flatten();
    expires.map_or(0, |expires| expires[0].saturating_sub(tidegate_now_us()).max(0))
}

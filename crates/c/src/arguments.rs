//! Reads and checks what C passes in. Each error names its argument.

use std::{
    ffi::{CStr, OsStr, c_char},
    mem::MaybeUninit,
    os::unix::ffi::OsStrExt,
    path::Path,
    pin::pin,
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use futures_lite::FutureExt;

use crate::{
    TIDEGATE_FOREVER,
    status::{Result, invalid, timed_out},
};

/// About 30 years. Sums of a few such times still fit in nanoseconds.
const MICROS_MAX: i64 = 1_000_000_000_000_000;

fn usable<T>(name: &str, pointer: *const T) -> Result<*const T> {
    match pointer {
        _ if pointer.is_null() => Err(invalid(format_args!("`{name}` is null"))),
        _ if !pointer.is_aligned() => Err(invalid(format_args!("`{name}` is not aligned"))),
        _ => Ok(pointer),
    }
}

pub(crate) unsafe fn items<'a, T>(name: &str, first: *const T, count: usize) -> Result<&'a [T]> {
    // SAFETY: the caller's promise, now that it is not null.
    usable(name, first).map(|first| unsafe { std::slice::from_raw_parts(first, count) })
}

/// A place for a result. It holds `first` from now on, in case the call fails.
pub(crate) unsafe fn output<'a, T>(name: &str, place: *mut T, first: T) -> Result<&'a mut T> {
    // SAFETY: as above. What it held is not read.
    usable(name, place).map(|_| unsafe { &mut *place.cast::<MaybeUninit<T>>() }.write(first))
}

pub(crate) unsafe fn path<'a>(name: &str, text: *const c_char) -> Result<&'a Path> {
    // SAFETY: as above.
    usable(name, text).map(|text| Path::new(OsStr::from_bytes(unsafe { CStr::from_ptr(text) }.to_bytes())))
}

pub(crate) unsafe fn text<'a>(name: &str, text: *const c_char) -> Result<&'a str> {
    unsafe { path(name, text) }?.to_str().ok_or_else(|| invalid(format_args!("`{name}` is not UTF-8")))
}

pub(crate) fn duration(name: &str, micros: i64) -> Result<Duration> {
    match micros {
        0..=MICROS_MAX => Ok(Duration::from_micros(micros as u64)),
        _ => Err(invalid(format_args!("`{name}` must be from 0 to 1e15 microseconds, not {micros}"))),
    }
}

/// `None` is for ever.
pub(crate) fn limit(name: &str, micros: i64) -> Result<Option<Duration>> {
    (micros != TIDEGATE_FOREVER).then(|| duration(name, micros)).transpose()
}

/// When a wait gives up.
#[derive(Clone, Copy)]
pub(crate) struct Timeout(Option<Instant>);

impl Timeout {
    pub(crate) fn after(timeout_us: i64) -> Result<Self> {
        Ok(Self(limit("timeout_us", timeout_us)?.map(|limit| Instant::now() + limit)))
    }

    pub(crate) fn left(self) -> Option<Duration> {
        self.0.map(|end| end.saturating_duration_since(Instant::now()))
    }

    pub(crate) fn wait<T>(self, work: impl Future<Output = T>) -> Result<T> {
        let timer = self.0.map_or_else(async_io::Timer::never, async_io::Timer::at);
        block_on(async { Ok(work.await) }.or(async {
            timer.await;
            Err(timed_out())
        }))
    }
}

/// Those of libraries keep a thread-local, which an exit handler no longer has.
fn block_on<T>(work: impl Future<Output = T>) -> T {
    let ((parker, unparker), mut work) = (parking::pair(), pin!(work));
    let waker = Waker::from(unparker);
    loop {
        match work.as_mut().poll(&mut Context::from_waker(&waker)) {
            Poll::Ready(result) => return result,
            Poll::Pending => parker.park(),
        }
    }
}

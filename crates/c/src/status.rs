//! How a call ends. No panic gets past here.

use std::{
    ffi::c_char,
    panic::{AssertUnwindSafe, catch_unwind},
};

use self::tidegate_status::*;
use crate::{own::with_own, texts::c_text};

/// How a call ended. `tidegate_error` has the words for all but the first.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum tidegate_status {
    TIDEGATE_OK = 0,
    /// The timeout passed first. Nothing is lost.
    TIDEGATE_TIMEOUT = 1,
    /// An argument cannot be used. Nothing was done.
    TIDEGATE_INVALID = 2,
    /// The cluster has no actor, set or endpoint of that name. Nothing was done.
    TIDEGATE_UNKNOWN_NAME = 3,
    /// A file cannot be read, no node answers, or the nodes refuse the key.
    TIDEGATE_CANNOT_CONNECT = 4,
    /// Another gateway has taken the endpoint, the key does not allow it, or the connection has ended.
    TIDEGATE_DETACHED = 5,
    /// The system refused a resource, or the library has a bug. Brake, and start the program again.
    TIDEGATE_FAILED = 6,
}

pub(crate) struct Failure(pub tidegate_status, pub String);

pub(crate) type Result<T> = std::result::Result<T, Failure>;

pub(crate) fn invalid(why: impl ToString) -> Failure {
    Failure(TIDEGATE_INVALID, why.to_string())
}

pub(crate) fn failed(why: impl ToString) -> Failure {
    Failure(TIDEGATE_FAILED, why.to_string())
}

pub(crate) fn timed_out() -> Failure {
    Failure(TIDEGATE_TIMEOUT, "the timeout has passed".into())
}

impl From<tidegate::Unknown> for Failure {
    fn from(why: tidegate::Unknown) -> Self {
        Self(TIDEGATE_UNKNOWN_NAME, why.to_string())
    }
}

impl From<tidegate::Detached> for Failure {
    fn from(why: tidegate::Detached) -> Self {
        Self(TIDEGATE_DETACHED, why.to_string())
    }
}

/// The body of every function that can fail.
pub(crate) fn call(work: impl FnOnce() -> Result<()>) -> tidegate_status {
    let result = catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        Err(failed(format_args!("the library panicked: {}", text.unwrap_or("no reason was given"))))
    });
    result.map_or_else(
        |Failure(status, why)| {
            with_own(|own| own.error = c_text(&why));
            status
        },
        |()| TIDEGATE_OK,
    )
}

/// Why this thread's last failed call failed. It is never null, and lasts until the thread's next failure.
#[unsafe(no_mangle)]
pub extern "C" fn tidegate_error() -> *const c_char {
    with_own(|own| own.error.as_ptr())
}

/// The library's version, such as "0.9.0".
#[unsafe(no_mangle)]
pub extern "C" fn tidegate_version() -> *const c_char {
    concat!(env!("CARGO_PKG_VERSION"), "\0").as_ptr().cast()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_becomes_a_status_with_its_text() {
        assert_eq!(call(|| panic!("a bug\0in {}", 7)), TIDEGATE_FAILED);
        assert_eq!(call(|| Ok(())), TIDEGATE_OK);
        with_own(|own| assert_eq!(own.error.to_str(), Ok("the library panicked: a bug\u{fffd}in 7")));
    }
}

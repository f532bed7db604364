//! What each thread has lent to C.
//!
//! It is kept under a POSIX key. Rust's thread-locals are gone before exit handlers and C++ destructors run, and
//! those may still make any call.

use std::{
    cell::RefCell,
    ffi::{CString, c_char, c_void},
    sync::LazyLock,
};

use crate::{reports::tidegate_report, texts::Texts};

#[derive(Default)]
pub(crate) struct Own {
    pub error: CString,
    pub reports: (Vec<tidegate_report>, Texts),
    pub names: (Vec<*const c_char>, Texts),
    pub signal: Texts,
}

static KEY: LazyLock<libc::pthread_key_t> = LazyLock::new(|| {
    unsafe extern "C" fn free(own: *mut c_void) {
        // SAFETY: `with_own` made it, and its thread is ending.
        drop(unsafe { Box::from_raw(own.cast::<RefCell<Own>>()) });
    }
    let mut key = 0;
    // SAFETY: both pointers are valid.
    assert_eq!(unsafe { libc::pthread_key_create(&mut key, Some(free)) }, 0, "no thread key is left");
    key
});

pub(crate) fn with_own<R>(work: impl FnOnce(&mut Own) -> R) -> R {
    // SAFETY: the key holds null, or a box that lasts as long as this thread.
    let own = unsafe {
        let mut own = libc::pthread_getspecific(*KEY);
        if own.is_null() {
            own = Box::into_raw(Box::<RefCell<Own>>::default()).cast();
            libc::pthread_setspecific(*KEY, own);
        }
        &*own.cast::<RefCell<Own>>()
    };
    work(&mut own.borrow_mut())
}

//! The allocator. Huge pages are off, since the first use of one can stall a thread for milliseconds.
#![allow(unsafe_code)]

use libmimalloc_sys::{mi_option_set, mi_option_t};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: mi_option_t = 15;
const KEPT_MILLISECONDS: std::ffi::c_long = 60_000;

/// Memory that is given back to the system costs page faults when the next burst comes. Call this before
/// starting any thread.
pub(crate) fn keep_free_pages() {
    // SAFETY: no other thread is reading the options.
    unsafe { mi_option_set(PURGE_DELAY, KEPT_MILLISECONDS) }
}

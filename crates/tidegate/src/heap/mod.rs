//! The allocator. It asks for no huge pages, since the first use of one can stall a thread for milliseconds.
//! [`prepare_process`](crate::commands::prepare_process) refuses those that the kernel would give unasked.
#![allow(unsafe_code)]

mod shelves;

use std::{thread, time::Duration};

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t};
use tidegate_node::OwnHeap;

pub use self::shelves::Heap;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: mi_option_t = 15;
const KEPT_FOR: Duration = Duration::from_secs(60);

/// Memory that is given back to the system costs page faults when the next burst comes, and giving it back
/// stalls the thread that does so. So a thread of its own does, before any other finds it due. Call this before
/// starting any thread.
pub(crate) fn keep_free_pages() {
    // The compiler may leave out an allocation that nothing sees.
    drop(std::hint::black_box(Box::new(0_u8)));
    if !shelves::is_in_use() {
        return;
    }
    // SAFETY: no other thread is reading the options.
    unsafe { mi_option_set(PURGE_DELAY, 2 * KEPT_FOR.as_millis() as std::ffi::c_long) }
    tidegate_node::use_own_heap(OwnHeap { trim: collect, warm: shelves::fetch_tops });
    thread::spawn(|| {
        loop {
            thread::sleep(KEPT_FOR);
            collect();
        }
    });
}

fn collect() {
    // SAFETY: any thread may collect at any time.
    unsafe { mi_collect(true) }
}

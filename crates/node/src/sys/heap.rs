//! Gets the first part of a thread's heap ready before the load comes.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const PAGE_BYTES: usize = 4 << 10;
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// On a virtual machine a page's first use costs up to 10 µs, and a miss in a small page half as much again
/// as one in a huge page. Huge pages on demand would stall the thread for milliseconds each.
///
/// It helps only with an allocator that keeps what is freed. Only the first caller with this flag does it, since the
/// kernel meanwhile holds up each thread of the process that maps memory, and another node may be serving by then.
pub(crate) fn warm_heap(bytes: usize, is_warm: &AtomicBool) {
    if is_warm.swap(true, Relaxed) {
        return;
    }
    let pages: Vec<_> = (0..bytes / PAGE_BYTES).map(|_| vec![1_u8; PAGE_BYTES]).collect();
    let mut starts: Vec<_> = pages.iter().map(|page| page.as_ptr().addr() & !(HUGE_PAGE_BYTES - 1)).collect();
    starts.sort_unstable();
    starts.dedup();
    for start in starts {
        // SAFETY: this advice changes no byte and no mapping. If the kernel declines, the pages stay small.
        unsafe {
            libc::madvise(std::ptr::without_provenance_mut(start), HUGE_PAGE_BYTES, libc::MADV_COLLAPSE)
        };
    }
    drop(std::hint::black_box(pages));
}

/// Gives the system the free pages of all the C library's heaps.
pub(crate) fn trim_heap() {
    #[cfg(target_env = "gnu")]
    // SAFETY: any thread may call it at any time, and it changes no memory that is in use.
    unsafe {
        libc::malloc_trim(0)
    };
}

//! Gets the first part of a thread's heap ready before the load comes.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

const PAGE_BYTES: usize = 4 << 10;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Each collapse waits for every core. Where a cluster of more `nodes` starts on one host, that can take minutes.
const COLLAPSING_NODES_MAX: usize = 256;

/// On a virtual machine a page's first use costs up to 10 µs, and a miss in a small page half as much again
/// as one in a huge page. Huge pages on demand would stall the thread for milliseconds each.
///
/// It helps only with an allocator that keeps what is freed. Only the first caller with this flag does it, since the
/// kernel meanwhile holds up each thread of the process that maps memory, and another node may be serving by then.
pub(crate) fn warm_heap(bytes: usize, nodes: usize, is_warm: &AtomicBool) {
    if is_warm.swap(true, Relaxed) {
        return;
    }
    // The heap grows upward, so the huge pages above each block are asked for before they are used.
    let (mut pages, mut asked) = (Vec::with_capacity(bytes / PAGE_BYTES), BTreeSet::new());
    for _ in 0..bytes / PAGE_BYTES {
        let page = pages.push_mut(vec![1_u8; PAGE_BYTES]);
        let above = (page.as_ptr().addr() | (HUGE_PAGE_BYTES - 1)) + 1;
        if asked.insert(above) {
            advise(above, 1, libc::MADV_HUGEPAGE);
        }
    }
    // Those that were in use already must be collapsed, in as few calls as can be.
    let starts = BTreeSet::from_iter(pages.iter().map(|page| page.as_ptr().addr() & !(HUGE_PAGE_BYTES - 1)));
    let starts = Vec::from_iter(starts.into_iter().filter(|_| nodes <= COLLAPSING_NODES_MAX));
    for run in starts.chunk_by(|a, b| a + HUGE_PAGE_BYTES == *b) {
        advise(run[0], run.len(), libc::MADV_COLLAPSE);
    }
    // Those that it has stay, and no other comes on demand.
    asked.into_iter().for_each(|start| advise(start, 1, libc::MADV_NOHUGEPAGE));
    drop(std::hint::black_box(pages));
}

fn advise(start: usize, huge_pages: usize, advice: libc::c_int) {
    // SAFETY: this advice changes no byte and no mapping. If the kernel declines, the pages stay small.
    unsafe { libc::madvise(std::ptr::without_provenance_mut(start), huge_pages * HUGE_PAGE_BYTES, advice) };
}

/// Gives the system the free pages of all the C library's heaps.
pub(crate) fn trim_heap() {
    #[cfg(target_env = "gnu")]
    // SAFETY: any thread may call it at any time, and it changes no memory that is in use.
    unsafe {
        libc::malloc_trim(0)
    };
}

/// Has the kernel give this process huge pages only where it asks for them, even if its setting is `always`. Before
/// Linux 6.18 that costs those that are asked for later too, so there it is done only under that setting.
pub fn refuse_unasked_huge_pages() {
    const EXCEPT_ADVISED: libc::c_ulong = 1 << 1;
    let [on, unused]: [libc::c_ulong; 2] = [1, 0];
    // SAFETY: it takes no pointer, and changes only how later faults are served.
    let refuse = |flags: libc::c_ulong| unsafe {
        libc::prctl(libc::PR_SET_THP_DISABLE, on, flags, unused, unused) == 0
    };
    let setting =
        || std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled").unwrap_or_default();
    if !refuse(EXCEPT_ADVISED) && setting().contains("[always]") {
        refuse(0);
    }
}

/// Maps a file for reading, with all of its pages.
#[cfg(test)]
pub(crate) fn map_for_good(file: &std::fs::File, bytes: usize) {
    let (flags, file) = (libc::MAP_SHARED | libc::MAP_POPULATE, std::os::fd::AsRawFd::as_raw_fd(file));
    // SAFETY: the kernel picks an unused place, and nothing reads it.
    assert_ne!(
        unsafe { libc::mmap(std::ptr::null_mut(), bytes, libc::PROT_READ, flags, file, 0) },
        libc::MAP_FAILED
    );
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_kernel_gives_no_huge_page_unasked() {
        crate::memory::in_own_process(|| {
            super::refuse_unasked_huge_pages();
            let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
            let version: Vec<u32> = release.split(['.', '-']).map_while(|it| it.parse().ok()).collect();
            let setting =
                std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled").unwrap_or_default();
            // SAFETY: it takes no pointer, and changes nothing.
            let refusal = unsafe { libc::prctl(libc::PR_GET_THP_DISABLE, 0_u64, 0_u64, 0_u64, 0_u64) };
            assert_eq!(refusal, if version >= vec![6, 18] { 3 } else { setting.contains("[always]").into() });
        });
    }
}

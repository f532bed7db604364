//! Maps the program's code in huge pages, which all of its processes share.
//!
//! A tick runs through some 500 small pages of code, and after a sleep the processor has to look each up again.
#![allow(unsafe_code)]

const HUGE_PAGE_BYTES: usize = 2 << 20;

// A huge page must lie wholly inside the code, so this pads its end.
std::arch::global_asm!(
    r#".pushsection .code_end, "axR", %progbits"#,
    ".balign {bytes}",
    ".byte 0",
    ".popsection",
    bytes = const HUGE_PAGE_BYTES,
);

unsafe extern "C" {
    /// The linker defines both.
    static __executable_start: u8;
    static etext: u8;
}

/// The first process after a boot copies the code once, and the others find that done.
pub(crate) fn map_in_huge_pages() {
    let (start, end) = ((&raw const __executable_start).addr(), (&raw const etext).addr());
    for page in (start.next_multiple_of(HUGE_PAGE_BYTES)..end).step_by(HUGE_PAGE_BYTES) {
        // SAFETY: this advice changes no byte and no mapping. If the kernel declines, the pages stay small.
        unsafe {
            libc::madvise(std::ptr::without_provenance_mut(page), HUGE_PAGE_BYTES, libc::MADV_COLLAPSE)
        };
    }
}

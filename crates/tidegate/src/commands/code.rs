//! Maps the program's code in huge pages, which all of its processes share.
//!
//! A tick runs through some 500 small pages of code, and after a sleep the processor has to look each up again.
#![allow(unsafe_code)]

const HUGE_PAGE_BYTES: usize = 2 << 20;

// A huge page must lie wholly inside the code. The first mark makes the linker start all code on one, and the second
// pads its end. A program that never calls the function below has neither.
std::arch::global_asm!(
    r#".pushsection .text.tidegate_code_mark, "ax", %progbits"#,
    ".balign {bytes}",
    ".globl tidegate_code_mark",
    ".hidden tidegate_code_mark",
    "tidegate_code_mark: .byte 0",
    ".popsection",
    r#".pushsection .code_end, "ax", %progbits"#,
    ".balign {bytes}",
    ".globl tidegate_code_end",
    ".hidden tidegate_code_end",
    "tidegate_code_end: .byte 0",
    ".popsection",
    bytes = const HUGE_PAGE_BYTES,
);

unsafe extern "C" {
    /// The linker defines it.
    static __executable_start: u8;
    static tidegate_code_mark: u8;
    static tidegate_code_end: u8;
}

/// The first process after a boot copies the code once, and the others find that done.
pub(super) fn map_in_huge_pages() {
    std::hint::black_box(&raw const tidegate_code_mark);
    let (start, end) = ((&raw const __executable_start).addr(), (&raw const tidegate_code_end).addr());
    for page in (start.next_multiple_of(HUGE_PAGE_BYTES)..end).step_by(HUGE_PAGE_BYTES) {
        // SAFETY: this advice changes no byte and no mapping. If the kernel declines, the pages stay small.
        unsafe {
            libc::madvise(std::ptr::without_provenance_mut(page), HUGE_PAGE_BYTES, libc::MADV_COLLAPSE)
        };
    }
}

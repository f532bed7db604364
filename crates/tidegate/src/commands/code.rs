//! Maps the program's code in huge pages, which all of its processes share.
//!
//! A tick runs through some 500 small pages of code, and after a sleep the processor has to look each up again.
//!
//! Some kernels gather a file's small pages when asked. The others give huge pages only as they read the file, and a
//! linker leaves it cached in small ones. So the first process drops the code from the cache and reads it anew.
#![allow(unsafe_code)]

use std::{fs::File, ops::Range, os::fd::AsRawFd, ptr};

const PAGE_BYTES: usize = 4 << 10;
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

/// The whole huge pages of one mapping of the program's code or constants.
struct Segment {
    addresses: Range<usize>,
    /// Of the first address, in the file.
    offset: usize,
    huge_bytes: usize,
    /// A debugger has set a breakpoint, which dropping the pages would lose.
    is_written: bool,
}

/// The first process after a boot or a build copies the code once, and the others find that done. Unless it
/// `may_read`, it takes what the cache has.
pub(super) fn map_in_huge_pages(may_read: bool) {
    for page in segments().into_iter().flat_map(|segment| segment.addresses.step_by(HUGE_PAGE_BYTES)) {
        advise(page..page + HUGE_PAGE_BYTES, libc::MADV_COLLAPSE);
    }
    // An unoptimised program is several times as large, and is not run for its speed.
    if may_read && !cfg!(debug_assertions) {
        reread_if_small();
    }
}

fn reread_if_small() {
    let found = segments();
    if found.iter().any(|segment| segment.is_written) {
        return;
    }
    for Segment { addresses, .. } in found {
        advise(addresses.clone(), libc::MADV_HUGEPAGE);
        // What has run so far may have been mapped in small pages, though the cache has huge ones.
        advise(addresses.clone(), libc::MADV_DONTNEED);
        addresses.step_by(HUGE_PAGE_BYTES).for_each(touch);
    }
    let all = segments();
    let huge_bytes = |segments: &[Segment]| segments.iter().map(|it| it.huge_bytes).sum::<usize>();
    // Another process can keep a page small, and that must not make every start read all the others.
    let is_done = huge_bytes(&all) * 8 >= all.iter().map(|it| it.addresses.len()).sum::<usize>() * 7;
    let mark = (&raw const tidegate_code_mark).addr();
    if !is_done
        && let Some(code) = all.iter().find(|segment| segment.addresses.contains(&mark))
        && let Ok(program) = File::open("/proc/self/exe")
    {
        // One page shows whether this file system has huge ones.
        code.reread(&program, mark..mark + HUGE_PAGE_BYTES);
        if huge_bytes(&segments()) > 0 {
            all.iter().for_each(|segment| segment.reread(&program, segment.addresses.clone()));
        }
    }
}

/// From the program's start to the end of its code. None if the kernel does not list them.
fn segments() -> Vec<Segment> {
    let (start, end) = ((&raw const __executable_start).addr(), (&raw const tidegate_code_end).addr());
    let hex = |text| usize::from_str_radix(text, 16).ok();
    let (listing, mut segments) =
        (std::fs::read_to_string("/proc/self/smaps").unwrap_or_default(), Vec::new());
    for line in listing.lines() {
        match (&Vec::from_iter(line.split_whitespace())[..], segments.last_mut()) {
            (["Anonymous:", kib, _], Some(Segment { is_written, .. })) => *is_written = *kib != "0",
            (["FilePmdMapped:", kib, _], Some(last)) => last.huge_bytes = kib.parse().unwrap_or(0) << 10,
            ([range, rights, offset, ..], _)
                if let Some((from, until)) = range.split_once('-')
                    && let (Some(from), Some(until), Some(offset)) = (hex(from), hex(until), hex(offset)) =>
            {
                let first = from.next_multiple_of(HUGE_PAGE_BYTES);
                let is_ours = from >= start && rights.starts_with("r-");
                let addresses = first..if is_ours { until.min(end) & !(HUGE_PAGE_BYTES - 1) } else { first };
                segments.push(Segment {
                    addresses,
                    offset: offset + first - from,
                    huge_bytes: 0,
                    is_written: false,
                });
            }
            _ => {}
        }
    }
    segments.retain(|segment| !segment.addresses.is_empty());
    segments
}

impl Segment {
    /// Pages that another process has mapped stay as they are.
    fn reread(&self, program: &File, addresses: Range<usize>) {
        let offset = self.offset + addresses.start - self.addresses.start;
        drop_from_cache(program.as_raw_fd(), offset as _, addresses.start as _, addresses.len());
        // A stop must not be the first to ask the disk for its code.
        addresses.step_by(PAGE_BYTES).for_each(touch);
    }
}

/// The kernel drops only pages that are on the disk and unmapped, so this function lies past all other code.
#[inline(never)]
#[unsafe(link_section = ".code_end")]
fn drop_from_cache(file: libc::c_int, offset: libc::off_t, start: *mut libc::c_void, bytes: usize) {
    const WRITE_AND_WAIT: libc::c_uint =
        libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: the range maps the file read-only and was never written, so its next use finds the same bytes.
    unsafe {
        libc::sync_file_range(file, offset, bytes as _, WRITE_AND_WAIT);
        libc::madvise(start, bytes, libc::MADV_DONTNEED);
        libc::posix_fadvise(file, offset, bytes as _, libc::POSIX_FADV_DONTNEED);
    }
}

fn advise(addresses: Range<usize>, advice: libc::c_int) {
    // SAFETY: pages are only unmapped where they were never written, so no byte changes.
    unsafe { libc::madvise(ptr::without_provenance_mut(addresses.start), addresses.len(), advice) };
}

fn touch(address: usize) {
    // SAFETY: it lies in a readable mapping of the program, which is never written or unmapped.
    unsafe { ptr::with_exposed_provenance::<u8>(address).read_volatile() };
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    const NAME: &str =
        "commands::code::tests::a_program_that_is_cached_in_small_pages_gets_as_many_huge_ones";

    /// Where the file system has no huge pages, both copies have none, and the test shows only that they still run.
    #[test]
    fn a_program_that_is_cached_in_small_pages_gets_as_many_huge_ones() {
        if std::env::var_os("MAP_CODE").is_some() {
            reread_if_small();
            let pages = segments().iter().map(|it| it.huge_bytes / HUGE_PAGE_BYTES).sum::<usize>();
            std::process::exit(pages.min(100) as i32);
        }
        let own = std::env::current_exe().unwrap();
        let directory = tempfile::tempdir_in(own.parent().unwrap()).unwrap();
        let [small, large] = [PAGE_BYTES, HUGE_PAGE_BYTES].map(|written_at_once| {
            let path = directory.path().join(written_at_once.to_string());
            // Another test's child could inherit a file that this process has open, which would keep it from running.
            let size = format!("bs={written_at_once}");
            let mut copy = Command::new("dd");
            copy.args([format!("if={}", own.display()), format!("of={}", path.display()), size]);
            assert!(copy.arg("status=none").status().unwrap().success());
            std::fs::set_permissions(&path, own.metadata().unwrap().permissions()).unwrap();
            let run = Command::new(path).args([NAME, "--exact"]).env("MAP_CODE", "").output().unwrap();
            run.status.code().filter(|&pages| pages <= 100).expect("the copy runs")
        });
        assert!(small >= large / 2, "{small} huge pages, where a copy in large writes has {large}");
    }
}

//! Rows of eight numbers in a mapped file. A row costs too little to keep a handler out of runs, and outlives a kill.

use std::{
    fs::File,
    os::fd::AsRawFd,
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

const ROWS_MAX: usize = 1 << 25;

/// Its fields are those of `judge.py`'s classes of the same names.
#[derive(Clone, Copy)]
pub enum Row {
    Send = 1,
    Turn,
    Told,
}

struct Trace {
    process: u64,
    rows: &'static [[AtomicU64; 8]],
    next: AtomicU64,
}

static TRACE: LazyLock<Trace> = LazyLock::new(|| {
    let create = |number| Some((number, File::create_new(format!("trace/{number}")).ok()?));
    let ((process, file), bytes) = ((1..100_000).find_map(create).unwrap(), ROWS_MAX * 64);
    file.set_len(bytes as u64).unwrap();
    let access = libc::PROT_READ | libc::PROT_WRITE;
    // SAFETY: The mapping has this size, begins as zeros, and is never removed.
    let rows = unsafe {
        let start = libc::mmap(std::ptr::null_mut(), bytes, access, libc::MAP_SHARED, file.as_raw_fd(), 0);
        assert_ne!(start, libc::MAP_FAILED);
        std::slice::from_raw_parts(start.cast(), ROWS_MAX)
    };
    Trace { process, rows, next: AtomicU64::new(0) }
});

pub fn now() -> u64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::MonotonicRaw);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

/// The number of an empty row, which no other process has.
pub fn fresh() -> u64 {
    TRACE.process << 32 | TRACE.next.fetch_add(1, SeqCst)
}

/// The sort comes last, so that a row which a kill has cut short stays empty.
pub fn write(number: u64, sort: Row, fields: [u64; 7]) {
    let row = &TRACE.rows[number as u32 as usize];
    row[1..].iter().zip(fields).for_each(|(cell, field)| cell.store(field, SeqCst));
    row[0].store(sort as u64, SeqCst);
}

/// Fills in one field of a row that is written.
pub fn amend(number: u64, field: usize, value: u64) {
    TRACE.rows[number as u32 as usize][field + 1].store(value, SeqCst);
}

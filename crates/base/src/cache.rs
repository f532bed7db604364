//! Asks for memory before it is needed, which changes nothing but the time taken.
//!
//! A node's memory is cold after every sleep, and code that handles one thing after another waits for each
//! miss in turn. A short loop that first fetches what all of them need has its misses overlap.

use std::{collections::VecDeque, mem::MaybeUninit, ptr};

const LINE_BYTES: usize = 64;
/// The processor fetches the rest of anything longer by itself.
const FETCHED_BYTES_MAX: usize = 1 << 10;
/// What is fetched further ahead than this many items may be gone again before its turn.
pub const AHEAD_MAX: usize = 256;

/// For a value that owns memory elsewhere.
pub trait Prefetch {
    /// Fetches what copying or dropping it would touch.
    fn prefetch(&self);
}

impl Prefetch for u64 {
    fn prefetch(&self) {}
}

impl<T: Prefetch> Prefetch for Option<T> {
    fn prefetch(&self) {
        self.iter().for_each(T::prefetch);
    }
}

#[inline]
pub fn fetch<T: ?Sized>(value: &T) {
    fetch_bytes(ptr::from_ref(value).cast(), size_of_val(value).min(FETCHED_BYTES_MAX));
}

/// Fetches the start of what a value of a program's own type seems to point to, such as its strings and lists. The value
/// itself should be at hand. A word is taken for a pointer if it lies near the value's own address.
#[inline]
pub fn fetch_pointees<T: ?Sized>(_value: &T) {
    #[cfg(target_arch = "x86_64")]
    {
        const WORDS_MAX: usize = 32;
        const POINTEE_BYTES: usize = 4 * LINE_BYTES;
        let start = ptr::from_ref(_value).cast::<*const u8>();
        for place in
            (0..WORDS_MAX.min(size_of_val(_value) / size_of::<usize>())).map(|at| start.wrapping_add(at))
        {
            let word: *const u8;
            #[expect(unsafe_code, reason = "safe code cannot read a value's bytes")]
            // SAFETY: the word lies within the value. Read so, it has some value even if it is padding.
            unsafe {
                std::arch::asm!(
                    "mov {word}, [{place}]",
                    word = lateout(reg) word,
                    place = in(reg) place,
                    options(nostack, readonly, preserves_flags),
                );
            }
            if word.addr().abs_diff(start.addr()) < 1 << 32 {
                fetch_bytes(word, POINTEE_BYTES);
            }
        }
    }
}

/// Reads a large structure through, which the processor streams many times faster than it finds fields one by one.
/// Asking for so many lines at once gains little, as `journal/plain-stream-sending.md` shows.
#[inline]
pub fn read_through<T: ?Sized>(value: &mut T) {
    let (bytes, start) = (size_of_val(value), ptr::from_mut(value).cast::<MaybeUninit<u8>>());
    #[expect(unsafe_code, reason = "safe code cannot read a value's bytes, nor keep an unused read")]
    // SAFETY: each byte lies within the value, which nobody else can write, and it need not be initialized.
    (0..bytes).step_by(LINE_BYTES).for_each(|at| _ = unsafe { start.add(at).read_volatile() });
}

/// Likewise for bytes that are about to be read by leaps.
#[inline]
pub fn read_bytes_through(bytes: &[u8]) {
    std::hint::black_box(bytes.iter().step_by(LINE_BYTES).fold(0, |all, byte| all | byte));
}

/// With a constant size it has no branch.
#[inline]
fn fetch_bytes(start: *const u8, bytes: usize) {
    (0..bytes.div_ceil(LINE_BYTES)).for_each(|line| fetch_line(start.wrapping_add(line * LINE_BYTES)));
    fetch_line(start.wrapping_add(bytes.saturating_sub(1)));
}

/// What lies this many places after an item of a list, whether or not the list goes that far.
#[inline]
pub fn fetch_after<T>(item: &T, places: usize) {
    fetch_bytes(ptr::from_ref(item).wrapping_add(places).cast(), size_of::<T>());
}

/// Where a queue's next item will lie, unless the queue wraps or grows there.
#[inline]
pub fn fetch_back<T>(queue: &VecDeque<T>) {
    let (front, back) = queue.as_slices();
    fetch_end(if back.is_empty() { front } else { back });
}

/// Has an empty queue begin again at the start of its memory, where [`fetch_back`] expects it.
#[inline]
pub fn rewind<T>(queue: &mut VecDeque<T>) {
    debug_assert!(queue.is_empty());
    queue.clear();
}

/// Where a list's next item will lie.
#[inline]
pub fn fetch_end<T>(list: &[T]) {
    fetch_bytes(list.as_ptr_range().end.cast(), size_of::<T>());
}

/// The counts of references, which lie just before a shared value.
#[inline]
pub fn fetch_counts<T: ?Sized>(shared: &T) {
    fetch_line(ptr::from_ref(shared).cast::<u8>().wrapping_sub(size_of::<usize>()));
}

#[inline]
fn fetch_line(_address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    #[expect(unsafe_code, reason = "the standard library has no stable, safe form of this")]
    // SAFETY: a prefetch has no effect on the program, whatever the address.
    unsafe {
        std::arch::x86_64::_mm_prefetch(_address.cast(), std::arch::x86_64::_MM_HINT_T0)
    }
}

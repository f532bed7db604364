//! Each thread shelves the smaller blocks that it frees, and fetches the next into the cache before it is asked for.
//!
//! A node's memory is cold after every sleep. mimalloc keeps its free lists inside the blocks, so each allocation
//! would wait for one miss, and filling the block for more.
//!
//! mimalloc also gives each thread a page for each size that it asks for, and a page that has been in use stays resident.
//! Most of a node's threads need a few blocks of many sizes. So its first blocks are larger than was asked, and share pages.

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ptr::NonNull,
    sync::atomic::{AtomicBool, Ordering},
};

use libmimalloc_sys::mi_malloc;
use mimalloc::MiMalloc;

const ALIGN: usize = 16;
const LINE_BYTES: usize = 64;
const BLOCK_BYTES_MAX: usize = 16 << 10;
const SHELVES: usize = shelf_for(BLOCK_BYTES_MAX) + 1;
/// The other shelves are for buffers that come and go within a tick. They are short, and fetch nothing.
const SMALL_SHELVES: usize = shelf_for(2048) + 1;
const LARGE_BLOCKS_MAX: u16 = 8;
/// Not a power of two, so that the shelves spread over the cache.
const SHELF_BLOCKS: usize = 504;
/// A block is fetched this many allocations before its turn.
const AHEAD: usize = 2;
/// The processor fetches the rest of a longer block by itself, if it is used at all.
const FETCHED_LINES: usize = 4;
/// A thread's first few blocks for each shelf have one of these sizes.
const FIRST_BLOCKS: u8 = 16;
const FIRST_BYTES: [usize; 4] = [128, 512, 2 << 10, 8 << 10];

/// The allocator of the `tidegate` command, for a node binary of your own. It keeps freed memory for a minute, unless
/// the node nears its bound.
///
/// ```
/// #[global_allocator]
/// static HEAP: tidegate::Heap = tidegate::Heap;
/// # fn main() { tidegate::commands::prepare_process() }
/// ```
pub struct Heap;

static IS_IN_USE: AtomicBool = AtomicBool::new(false);

pub(super) fn is_in_use() -> bool {
    IS_IN_USE.load(Ordering::Relaxed)
}

struct Shelves {
    counts: [Cell<u16>; SHELVES],
    /// How many of its first blocks each has had.
    firsts: [Cell<u8>; SHELVES],
    blocks: [[Cell<*mut u8>; SHELF_BLOCKS]; SHELVES],
}

/// A thread's shelves. They lie in the heap, which unlike thread-local memory is in huge pages.
struct Own(NonNull<Shelves>);

thread_local!(static OWN: Option<Own> = Own::new());

impl Own {
    fn new() -> Option<Self> {
        IS_IN_USE.store(true, Ordering::Relaxed);
        // SAFETY: the layout is not empty, and zeroes are empty shelves.
        NonNull::new(unsafe { MiMalloc.alloc_zeroed(Layout::new::<Shelves>()) }.cast()).map(Self)
    }

    fn shelves(&self) -> &Shelves {
        // SAFETY: they live as long as this does, and no other thread has them.
        unsafe { self.0.as_ref() }
    }

    /// `None` too if the thread has no shelves, as while it ends.
    #[inline]
    fn with<R>(work: impl FnOnce(&Shelves) -> Option<R>) -> Option<R> {
        OWN.try_with(|own| work(own.as_ref()?.shelves())).ok()?
    }
}

/// Sizes go up in steps of [`ALIGN`], and then in four steps to each doubling, as mimalloc's do.
const fn shelf_for(bytes: usize) -> usize {
    let units = (bytes - 1) / ALIGN;
    let shift = (units | 4).ilog2() as usize - 2;
    4 * shift + (units >> shift)
}

fn block_of(shelf: usize) -> Layout {
    let shift = (shelf / 4).saturating_sub(1);
    // SAFETY: the alignment is a power of two, and the size is small.
    unsafe { Layout::from_size_align_unchecked(((shelf - 4 * shift + 1) << shift) * ALIGN, ALIGN) }
}

fn shelf_of(layout: Layout) -> Option<usize> {
    (layout.size() <= BLOCK_BYTES_MAX && layout.align() <= ALIGN).then(|| shelf_for(layout.size()))
}

impl Shelves {
    #[inline]
    fn take(&self, shelf: usize) -> Option<*mut u8> {
        let left = self.counts[shelf].get().checked_sub(1)?;
        self.counts[shelf].set(left);
        let (blocks, left) = (&self.blocks[shelf], usize::from(left));
        if shelf < SMALL_SHELVES {
            let (soon, bytes) = (blocks[left.saturating_sub(AHEAD)].get(), block_of(shelf).size());
            (0..FETCHED_LINES).for_each(|line| fetch(soon.wrapping_add((line * LINE_BYTES).min(bytes - 1))));
            fetch(blocks[left].as_ptr().cast::<u8>().wrapping_sub(2 * LINE_BYTES));
        }
        Some(blocks[left].get())
    }

    /// The size for a new block, if it is one of the shelf's first.
    fn first_bytes(&self, shelf: usize) -> Option<usize> {
        let (had, bytes) = (&self.firsts[shelf], block_of(shelf).size());
        had.set(Some(had.get()).filter(|&had| had < FIRST_BLOCKS)? + 1);
        FIRST_BYTES.into_iter().find(|&shared| shared >= bytes)
    }

    /// `None` if the shelf is full.
    #[inline]
    fn put(&self, shelf: usize, block: *mut u8) -> Option<()> {
        let count = &self.counts[shelf];
        if shelf >= SMALL_SHELVES && count.get() == LARGE_BLOCKS_MAX {
            return None;
        }
        self.blocks[shelf].get(usize::from(count.get()))?.set(block);
        count.set(count.get() + 1);
        Some(())
    }
}

impl Drop for Own {
    fn drop(&mut self) {
        for shelf in 0..SHELVES {
            while let Some(block) = self.shelves().take(shelf) {
                // SAFETY: mimalloc gave it out with at least this layout, and only the shelf had it.
                unsafe { MiMalloc.dealloc(block, block_of(shelf)) }
            }
        }
        // SAFETY: likewise.
        unsafe { MiMalloc.dealloc(self.0.as_ptr().cast(), Layout::new::<Shelves>()) }
    }
}

/// For a shelf that is empty.
#[inline(never)]
fn alloc_for(shelf: usize) -> *mut u8 {
    let bytes = Own::with(|own| own.first_bytes(shelf)).unwrap_or(block_of(shelf).size());
    // SAFETY: any size may be asked for.
    unsafe { mi_malloc(bytes).cast() }
}

/// mimalloc's aligned call takes a slower way and a larger block, though every block of such a size is aligned.
unsafe fn alloc_afresh(layout: Layout) -> *mut u8 {
    // SAFETY: the caller's layout is not empty, and mimalloc frees the blocks of both calls alike.
    unsafe {
        match layout.align() {
            ..=ALIGN => mi_malloc(layout.size().next_multiple_of(ALIGN)).cast(),
            _ => MiMalloc.alloc(layout),
        }
    }
}

/// For a thread that has slept. The first use of each shelf would otherwise wait for its top.
pub(super) fn fetch_tops() {
    Own::with(|own| {
        for (blocks, count) in own.blocks.iter().zip(&own.counts) {
            let top = blocks.as_ptr().wrapping_add(count.get().into()).cast::<u8>();
            [top.wrapping_sub(LINE_BYTES), top].into_iter().for_each(fetch);
        }
        Some(())
    });
}

fn fetch(_line: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch has no effect on the program, whatever the address.
    unsafe {
        std::arch::x86_64::_mm_prefetch(_line.cast(), std::arch::x86_64::_MM_HINT_T0)
    }
}

// SAFETY: every block is mimalloc's. A small one has at least its shelf's layout, which covers all that map to that shelf,
// and it is on one shelf or with one owner.
//
// None is inlined: copies would fill the instruction cache, and they have crashed LLVM 22.
unsafe impl GlobalAlloc for Heap {
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match shelf_of(layout) {
            Some(shelf) => Own::with(|own| own.take(shelf)).unwrap_or_else(|| alloc_for(shelf)),
            None => unsafe { alloc_afresh(layout) },
        }
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let shelf = shelf_of(layout);
        if shelf.and_then(|shelf| Own::with(|own| own.put(shelf, block))).is_none() {
            unsafe { MiMalloc.dealloc(block, shelf.map_or(layout, block_of)) }
        }
    }

    /// mimalloc knows which of its pages are still untouched.
    #[inline(never)]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if shelf_of(layout).is_none() {
            return unsafe { MiMalloc.alloc_zeroed(layout) };
        }
        let block = unsafe { self.alloc(layout) };
        if !block.is_null() {
            unsafe { block.write_bytes(0, layout.size()) }
        }
        block
    }

    #[inline(never)]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        let wanted = unsafe { Layout::from_size_align_unchecked(bytes, layout.align()) };
        match (shelf_of(layout), shelf_of(wanted)) {
            (None, None) => unsafe { MiMalloc.realloc(block, layout, bytes) },
            (old, new) if old == new => block,
            _ => unsafe {
                let moved = self.alloc(wanted);
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, layout.size().min(bytes));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static HEAP: Heap = Heap;

    #[test]
    fn a_shelf_has_the_smallest_blocks_that_fit() {
        for bytes in 1..=BLOCK_BYTES_MAX {
            let shelf = shelf_for(bytes);
            assert!(block_of(shelf).size() >= bytes && (shelf == 0 || block_of(shelf - 1).size() < bytes));
        }
    }

    #[test]
    fn a_thread_with_a_few_blocks_of_each_size_needs_few_pages_and_one_with_many_wastes_little() {
        let given = |bytes| {
            let block = std::mem::ManuallyDrop::new(Vec::<u8>::with_capacity(bytes));
            // SAFETY: the block is mimalloc's, and is never freed.
            unsafe { libmimalloc_sys::mi_usable_size(block.as_ptr().cast()) }
        };
        let thread = std::thread::spawn(move || {
            let sizes =
                std::collections::BTreeSet::from_iter((0..SHELVES).map(|it| given(block_of(it).size())));
            // Eight, and those of any blocks that the thread's start has left on its shelves.
            assert!(sizes.len() <= SHELVES / 2, "{sizes:?}");
            assert_eq!((0..SHELF_BLOCKS).map(|_| given(640)).min(), Some(640));
        });
        thread.join().unwrap();
    }

    #[test]
    fn blocks_keep_their_bytes_as_they_grow_shrink_and_change_threads() {
        let filled =
            |number: usize| vec![number as u8; 1 + number * 7 % ((2 * BLOCK_BYTES_MAX) >> (number % 8))];
        let made = std::thread::spawn(move || (0..20_000).map(filled).collect::<Vec<_>>());
        let mut blocks = made.join().unwrap();
        for (number, block) in blocks.iter_mut().enumerate() {
            block.resize(1 + fastrand::usize(..(2 * BLOCK_BYTES_MAX) >> fastrand::u32(..8)), number as u8);
            block.shrink_to_fit();
            assert!(block.as_ptr().addr().is_multiple_of(ALIGN));
            assert!(vec![0_u8; block.len()].iter().all(|&byte| byte == 0));
        }
        assert!(blocks.iter().enumerate().all(|(number, it)| it.iter().all(|&byte| byte == number as u8)));
    }
}

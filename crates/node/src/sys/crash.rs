//! Halts a thread whose handler would end the process, so that the node can still say which turn it was.
//!
//! The thread is never unwound or resumed, so none of its frames is freed behind anyone's back, and a job owns
//! all that it changes. What it can still harm is a lock that it holds. The C library's allocator has the only
//! ones that the node needs, so a stack that overflows in that library is lent a reserve until the thread is out
//! of it. Should the node stand still all the same, the halted thread ends the process.
//!
//! Any other thread that would end the process first gives the node time to log the turn that it may work for.
//!
//! Everything that a signal reaches here is safe in a signal handler: atomics and plain system calls.

use std::{
    cell::Cell,
    ffi::{c_int, c_void},
    mem::{self, MaybeUninit},
    ops::Range,
    ptr,
    sync::{
        OnceLock,
        atomic::{AtomicBool, AtomicI64, AtomicU8, AtomicU64, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use rustix::process::Pid;
use tidegate_proto::Instant;

use crate::host_now;

/// What a handler may use, unless `RUST_MIN_STACK` asks for more.
const STACK_BYTES: usize = 4 << 20;
/// Untouched, and so free, unless a stack overflows inside the C library.
const RESERVE_BYTES: usize = 16 << 20;
const SIGNAL_STACK_BYTES: usize = 64 << 10;
const PAGE_BYTES_MAX: usize = 64 << 10;
const SIGNALS: [c_int; 6] =
    [libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE, libc::SIGTRAP, libc::SIGABRT];
/// The least that a thread in its reserve runs before it is interrupted again.
const LOOK_AGAIN_NANOSECONDS: i64 = 1_000;
const NAP: Duration = Duration::from_millis(500);
/// For this many naps in a row the node may stand still, or take to stop after a crash that it cannot outlive.
/// Naps are counted, not timed, so that a pause of the whole process is not held against it.
const NAPS_MAX: u32 = 6;
/// Each halted thread keeps its stack and what its job had allocated. With this many, the node starts afresh. Each that
/// calls exit uses up a hook, so there are as many of those.
pub(crate) const HALTED_MAX: u32 = 512;

/// How a handler would have ended the process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub(crate) enum Crash {
    Overflow = 1,
    /// An overflow that could not be led out of the C library.
    OverflowInLibrary,
    Abort,
    /// Memory may be corrupt.
    Fault,
    Exit,
    /// It was [told to halt](LastWords::demand) before it had used up the memory.
    Greed,
}

impl Crash {
    const ALL: [Self; 6] =
        [Self::Overflow, Self::OverflowInLibrary, Self::Abort, Self::Fault, Self::Exit, Self::Greed];

    /// Whether the rest of the process is sound.
    pub(crate) fn is_survivable(self) -> bool {
        matches!(self, Self::Overflow | Self::Abort | Self::Exit | Self::Greed)
    }
}

/// Rises while a node runs.
pub(crate) struct Pulse(AtomicU64);

/// The nodes of this process that have not ended.
static NODES: AtomicU64 = AtomicU64::new(0);

impl Default for Pulse {
    fn default() -> Self {
        NODES.fetch_add(1, SeqCst);
        Self(AtomicU64::new(0))
    }
}

impl Drop for Pulse {
    fn drop(&mut self) {
        self.end();
    }
}

impl Pulse {
    const ENDED: u64 = u64::MAX;

    pub(crate) fn beat(&self) {
        self.0.fetch_add(1, SeqCst);
    }

    pub(crate) fn end(&self) {
        if self.0.swap(Self::ENDED, SeqCst) != Self::ENDED {
            NODES.fetch_sub(1, SeqCst);
        }
    }
}

/// Where a halted thread says what happened to it.
#[derive(Default)]
pub(crate) struct LastWords {
    said: AtomicU8,
    are_demanded: AtomicBool,
}

impl LastWords {
    pub(crate) fn read(&self) -> Option<Crash> {
        let said = self.said.load(SeqCst);
        Crash::ALL.into_iter().find(|&crash| crash as u8 == said)
    }

    /// Halts the thread, if it is still in the job that has these words.
    pub(crate) fn demand(&self, thread: Pid) {
        if self.are_demanded.swap(true, SeqCst) {
            return;
        }
        // SAFETY: the kernel reads a plain struct. The signal looks like a reminder, which is ignored outside a job.
        unsafe {
            let mut info: libc::siginfo_t = mem::zeroed();
            (info.si_signo, info.si_code) = (libc::SIGABRT, libc::SI_TIMER);
            let (process, thread) = (libc::getpid(), thread.as_raw_pid());
            libc::syscall(libc::SYS_rt_tgsigqueueinfo, process, thread, libc::SIGABRT, &raw const info);
        }
    }
}

static LAST_HALT: AtomicI64 = AtomicI64::new(i64::MIN);

/// When a thread of this process was last halted, on the host's clock.
pub(crate) fn last_halt() -> Instant {
    Instant(LAST_HALT.load(SeqCst))
}

static STRAY_HALT: AtomicI64 = AtomicI64::new(i64::MAX);
/// The jobs that are running.
static JOBS: AtomicU64 = AtomicU64::new(0);

/// When a thread that runs no jobs crashed or called exit. It may have been working for a handler. It ends the
/// process within a few seconds.
pub(crate) fn stray_halt() -> Instant {
    Instant(STRAY_HALT.load(SeqCst))
}

/// The size of stack that [`contain`] needs.
pub(super) fn stack_bytes() -> usize {
    let asked = std::env::var("RUST_MIN_STACK").ok().and_then(|bytes| bytes.parse().ok());
    STACK_BYTES.max(asked.unwrap_or(0)).saturating_add(RESERVE_BYTES)
}

/// What such a stack counts for in the limit on data, and in that on addresses.
pub(crate) fn stack_mapped_bytes() -> [u64; 2] {
    let whole = stack_bytes();
    [whole - RESERVE_BYTES, whole].map(|bytes| bytes as u64)
}

// These have no destructor, so a signal handler may use them.
thread_local! {
    static CONTAINED: Cell<Option<(*const LastWords, *const Pulse)>> = const { Cell::new(None) };
    static HAS_STRAYED: Cell<bool> = const { Cell::new(false) };
    static RESERVE: Cell<(usize, usize)> = const { Cell::new((0, 0)) };
    /// While the reserve is open: the timer that interrupts the thread, its last setting, and where the thread then was.
    static LENT: Cell<Option<(c_int, i64, Option<StackPoint>)>> = const { Cell::new(None) };
}

/// Runs `job`, which must not unwind. If it crashes, this fills `words` and never returns.
pub(crate) fn contain<R>(words: &LastWords, pulse: &Pulse, job: impl FnOnce() -> R) -> R {
    thread_local!(static STACKS: Stacks = Stacks::prepare());
    STACKS.with(|_| ());
    JOBS.fetch_add(1, SeqCst);
    CONTAINED.set(Some((words, pulse)));
    let result = job();
    CONTAINED.set(None);
    JOBS.fetch_sub(1, SeqCst);
    if let Some((timer, ..)) = LENT.take() {
        // SAFETY: the timer is this thread's own.
        unsafe { libc::syscall(libc::SYS_timer_delete, timer) };
        protect_reserve(libc::PROT_NONE);
    }
    result
}

/// A thread's stack for signals, and the reserve at the end of its own.
struct Stacks {
    _for_signals: Box<[MaybeUninit<u8>]>,
    before: libc::stack_t,
}

impl Stacks {
    fn prepare() -> Self {
        PROCESS.get_or_init(Process::prepare);
        let mut for_signals = Box::new_uninit_slice(SIGNAL_STACK_BYTES);
        let ours = libc::stack_t {
            ss_sp: for_signals.as_mut_ptr().cast(),
            ss_flags: 0,
            ss_size: SIGNAL_STACK_BYTES,
        };
        // SAFETY: the calls fill plain structs, and the signal stack is taken back before it is freed.
        unsafe {
            let (mut before, mut attributes) = (mem::zeroed(), mem::zeroed());
            libc::sigaltstack(&ours, &mut before);
            if libc::pthread_getattr_np(libc::pthread_self(), &mut attributes) == 0 {
                let (mut end, mut size) = (ptr::null_mut(), 0);
                libc::pthread_attr_getstack(&attributes, &mut end, &mut size);
                libc::pthread_attr_destroy(&mut attributes);
                if size >= RESERVE_BYTES + STACK_BYTES / 2 {
                    RESERVE.set((end.expose_provenance(), RESERVE_BYTES));
                    protect_reserve(libc::PROT_NONE);
                }
            }
            Self { _for_signals: for_signals, before }
        }
    }
}

impl Drop for Stacks {
    fn drop(&mut self) {
        // The C library gives the stack to a later thread.
        protect_reserve(libc::PROT_READ | libc::PROT_WRITE);
        // The stack that was there before may have been freed.
        self.before.ss_flags = libc::SS_DISABLE;
        // SAFETY: this only switches the signal stack off.
        unsafe { libc::sigaltstack(&self.before, ptr::null_mut()) };
    }
}

fn protect_reserve(access: c_int) -> bool {
    let (start, bytes) = RESERVE.get();
    // SAFETY: these are whole pages at the far end of this thread's stack, which no live frame reaches when
    // they are closed.
    bytes > 0 && unsafe { libc::mprotect(ptr::with_exposed_provenance_mut(start), bytes, access) } == 0
}

/// What the signal handler needs to know of the process.
struct Process {
    /// A forked child has all of this too, but no node.
    id: libc::pid_t,
    before: [libc::sigaction; SIGNALS.len()],
    /// Where the allocator's code is, unless it is part of the program.
    library: Range<usize>,
    /// The C library points this at its message when it aborts, as it does on finding the heap corrupt.
    abort_message: usize,
}

static PROCESS: OnceLock<Process> = OnceLock::new();

impl Process {
    fn prepare() -> Self {
        // SAFETY: the handlers have the signatures that the flags announce, and the name ends with a zero.
        unsafe {
            let mut action: libc::sigaction = mem::zeroed();
            action.sa_sigaction = on_signal as *const () as usize;
            action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_RESTART;
            // A reminder that fell into the handler would find the thread outside the C library, and halt it there.
            libc::sigaddset(&mut action.sa_mask, libc::SIGABRT);
            let before = SIGNALS.map(|signal| {
                let mut before = mem::zeroed();
                libc::sigaction(signal, &action, &mut before);
                before
            });
            for _ in 0..HALTED_MAX {
                libc::atexit(on_exit);
                at_quick_exit(on_exit);
            }
            let abort_message = libc::dlsym(libc::RTLD_DEFAULT, c"__abort_msg".as_ptr()).expose_provenance();
            let allocator = libc::dlsym(libc::RTLD_DEFAULT, c"malloc".as_ptr()).addr();
            let library = mapped_code().into_iter().find(|code| code.contains(&allocator));
            let library = library.filter(|code| !code.contains(&action.sa_sigaction));
            Self { id: libc::getpid(), before, library: library.unwrap_or_default(), abort_message }
        }
    }

    fn is_this_one(&self) -> bool {
        rustix::process::getpid().as_raw_pid() == self.id
    }

    fn library_aborted(&self) -> bool {
        let message = ptr::with_exposed_provenance::<*const c_void>(self.abort_message);
        // SAFETY: it is the address of a pointer in the C library, which is never unloaded.
        !message.is_null() && !unsafe { message.read_volatile() }.is_null()
    }
}

/// The mappings of this process that can be executed.
pub(super) fn mapped_code() -> Vec<Range<usize>> {
    let range = |line: &str| {
        let (range, rights) = line.split_once(' ')?;
        let (start, end) = range.split_once('-').filter(|_| rights.get(2..3) == Some("x"))?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    std::fs::read_to_string("/proc/self/maps").unwrap_or_default().lines().filter_map(range).collect()
}

unsafe extern "C" {
    fn at_quick_exit(hook: extern "C" fn()) -> c_int;
}

pub(super) extern "C" fn on_exit() {
    match PROCESS.get().filter(|process| process.is_this_one()) {
        Some(_) if CONTAINED.get().is_some() => {
            halt(Crash::Exit);
            // The handler's own status may say that all went well.
            end_process(1)
        }
        Some(_) => linger(),
        None => {}
    }
}

/// Stands in for `_exit` and `_Exit`, which have no hook.
extern "C" fn exit_at_once(code: c_int) -> ! {
    on_exit();
    end_process(code)
}

fn end_process(code: c_int) -> ! {
    loop {
        // SAFETY: it touches no memory.
        unsafe { libc::syscall(libc::SYS_exit_group, code, 0, 0, 0, 0, super::exits::PASS) };
    }
}

// Unlike `no_mangle` functions, these give way to a static C library, and no shared library exports them.
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
std::arch::global_asm!(
    ".pushsection .text.tidegate_exit, \"ax\"",
    ".p2align 2",
    ".weak _exit, _Exit",
    ".type _exit, %function",
    ".type _Exit, %function",
    "_exit:",
    "_Exit:",
    concat!(cfg_select! { target_arch = "x86_64" => "jmp", _ => "b", }, " {}"),
    ".popsection",
    sym exit_at_once,
);

/// Holds up a thread of the program's own that is about to end the process. One nap commits a turn that has
/// returned, and the others are for one that waits for this thread.
fn linger() {
    if RESERVE.get().1 > 0 || HAS_STRAYED.replace(true) || NODES.load(SeqCst) == 0 {
        return;
    }
    STRAY_HALT.fetch_min(host_now().0, SeqCst);
    for _ in 0..NAPS_MAX {
        thread::sleep(NAP);
        if JOBS.load(SeqCst) == 0 {
            break;
        }
    }
}

extern "C" fn on_signal(signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    let Some(process) = PROCESS.get().filter(|process| process.is_this_one()) else { return die(signal) };
    // SAFETY: the kernel passes both, and each field is read only for the codes that have it.
    let (code, address, is_own, place) = unsafe {
        let code = (*info).si_code;
        let is_own = code > 0 || code == libc::SI_TKILL && (*info).si_pid() == libc::getpid();
        (code, if code > 0 { (*info).si_addr().addr() } else { 0 }, is_own, place(context))
    };
    let is_reminder = code == libc::SI_TIMER && signal == libc::SIGABRT && RESERVE.get().1 > 0;
    let (end, reserved) = RESERVE.get();
    // The guard page lies just beyond the reserve.
    let is_at_stack = place.is_some_and(|(_, stack)| address.abs_diff(stack) <= PAGE_BYTES_MAX);
    let overflows = signal == libc::SIGSEGV && code > 0 && (address.abs_diff(end) < reserved || is_at_stack);
    // A virtual machine in the program may have a use for faults.
    if code > 0 && !overflows && is_handled_elsewhere(process, signal, info, context) {
        return;
    }
    if CONTAINED.get().is_none() || !is_own && !is_reminder {
        if is_own {
            linger();
        }
        if !is_reminder && (code > 0 && !overflows || !is_handled_elsewhere(process, signal, info, context)) {
            die(signal);
        }
        return;
    }
    // SAFETY: `contain` borrows the words, and its frame is still on this thread's stack.
    let is_demanded = CONTAINED.get().is_some_and(|(words, _)| unsafe { &*words }.are_demanded.load(SeqCst));
    if is_reminder && !is_demanded && LENT.get().is_none() {
        // It was meant for this thread's last job.
        return;
    }
    let crash = if !overflows && !is_reminder {
        if signal == libc::SIGABRT && !process.library_aborted() { Crash::Abort } else { Crash::Fault }
    } else if place.is_some_and(|(at, _)| !process.library.contains(&at)) {
        if is_demanded { Crash::Greed } else { Crash::Overflow }
    } else if (is_reminder || LENT.get().is_none()) && run_a_little_longer(place, is_demanded).is_some() {
        return;
    } else if is_reminder && is_demanded {
        // It waits in the library, and so takes no more for now.
        return;
    } else {
        Crash::OverflowInLibrary
    };
    halt(crash);
    die(libc::SIGABRT);
}

/// Opens the reserve, and has the thread interrupted again in a moment.
fn run_a_little_longer(place: Option<StackPoint>, is_demanded: bool) -> Option<()> {
    // SAFETY: the kernel reads and fills plain structs. The timer is made without the C library, which may allocate.
    unsafe {
        let (timer, wait, before) = LENT.get().or_else(|| {
            let (mut event, mut timer): (libc::sigevent, c_int) = (mem::zeroed(), 0);
            (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, libc::SIGABRT);
            event.sigev_notify_thread_id = libc::gettid();
            let made =
                libc::syscall(libc::SYS_timer_create, libc::CLOCK_MONOTONIC, &raw mut event, &raw mut timer);
            (made == 0 && protect_reserve(libc::PROT_READ | libc::PROT_WRITE)).then_some((timer, 0, None))
        })?;
        // Leaving this handler can take longer than the wait, and the thread would then never move.
        let wait = match (is_demanded, place == before) {
            (false, true) => wait * 5 / 4,
            (false, false) => wait * 7 / 8,
            // It may be asleep, and must not get far when it wakes.
            (true, true) => wait,
            (true, false) => wait / 2,
        } + LOOK_AGAIN_NANOSECONDS;
        LENT.set(Some((timer, wait, place)));
        let mut setting: libc::itimerspec = mem::zeroed();
        setting.it_value.tv_nsec = wait;
        (libc::syscall(libc::SYS_timer_settime, timer, 0, &raw const setting, 0) == 0).then_some(())
    }
}

/// A thread's instruction and its stack pointer.
type StackPoint = (usize, usize);

/// Where the thread was interrupted.
///
/// # Safety
/// `context` is a signal handler's.
unsafe fn place(context: *mut c_void) -> Option<StackPoint> {
    // SAFETY: as the caller promises.
    let _registers = unsafe { &(*context.cast::<libc::ucontext_t>()).uc_mcontext };
    cfg_select! {
        target_arch = "x86_64" => Some([libc::REG_RIP, libc::REG_RSP].map(|at| _registers.gregs[at as usize] as usize).into()),
        target_arch = "aarch64" => Some((_registers.pc as usize, _registers.sp as usize)),
        _ => None,
    }
}

/// Returns at once outside a job, and otherwise only when the process is to end.
fn halt(crash: Crash) {
    let Some((words, pulse)) = CONTAINED.take() else { return };
    // SAFETY: `contain` borrows both, and its frame is still on this thread's stack.
    let (words, pulse) = unsafe { (&*words, &*pulse) };
    words.said.store(crash as u8, SeqCst);
    JOBS.fetch_sub(1, SeqCst);
    LAST_HALT.store(host_now().0, SeqCst);
    let mut naps = 0;
    while naps < NAPS_MAX {
        let before = pulse.0.load(SeqCst);
        thread::sleep(NAP);
        // Rust lets only one thread exit, so the program's own would wait for this one for ever.
        let must_end = crash == Crash::Exit && before == Pulse::ENDED;
        if must_end && NODES.load(SeqCst) == 0 {
            return;
        }
        let is_well = !must_end && (before == Pulse::ENDED || before != pulse.0.load(SeqCst));
        naps = if is_well && crash.is_survivable() { 0 } else { naps + 1 };
    }
}

/// Offers a signal to whoever had it before. Rust's own handler declines one by restoring its default.
fn is_handled_elsewhere(
    process: &Process,
    signal: c_int,
    info: *mut libc::siginfo_t,
    context: *mut c_void,
) -> bool {
    type WithInfo = extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void);
    let before = SIGNALS.iter().zip(&process.before).find(|(known, _)| **known == signal).map(|(_, it)| it);
    let Some(before) = before.filter(|it| ![libc::SIG_DFL, libc::SIG_IGN].contains(&it.sa_sigaction)) else {
        return false;
    };
    // SAFETY: the flag says which of the two signatures the function has, and the actions are plain structs.
    unsafe {
        let (mut ours, mut after): (libc::sigaction, libc::sigaction) = mem::zeroed();
        libc::sigaction(signal, ptr::null(), &mut ours);
        if before.sa_flags & libc::SA_SIGINFO != 0 {
            mem::transmute::<usize, WithInfo>(before.sa_sigaction)(signal, info, context);
        } else {
            mem::transmute::<usize, extern "C" fn(c_int)>(before.sa_sigaction)(signal);
        }
        libc::sigaction(signal, &ours, &mut after);
        after.sa_sigaction != libc::SIG_DFL
    }
}

/// The signal has its default effect once this handler returns, or at once.
pub(super) fn die(signal: c_int) {
    // SAFETY: neither call touches memory.
    unsafe {
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_reminder_interrupts_the_handler_of_a_signal() {
        PROCESS.get_or_init(Process::prepare);
        for signal in SIGNALS {
            // SAFETY: the calls fill and read a plain struct.
            let is_held_back = unsafe {
                let mut action: libc::sigaction = mem::zeroed();
                libc::sigaction(signal, ptr::null(), &mut action);
                libc::sigismember(&action.sa_mask, libc::SIGABRT) == 1
            };
            assert!(is_held_back, "{signal}");
        }
    }
}

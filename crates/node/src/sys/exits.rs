//! Makes the system calls that would end the process at once count as calls of `exit`.
//!
//! No hook runs at a raw `exit_group`, or at a `SIGKILL` that the process sends itself. The next leader would run that
//! turn again, and end too. So the threads that run handlers have a seccomp filter, which turns those calls into a signal.
//!
//! A filter passes to every program that such a thread starts. It therefore traps only calls that are made from the code
//! which this process had mapped, and those programs have theirs elsewhere.

use std::{
    cell::Cell,
    ffi::{c_int, c_long, c_void},
    mem,
    ops::Range,
    ptr,
    sync::OnceLock,
};

use libc::{BPF_ABS, BPF_JEQ, BPF_JGE, BPF_JGT, BPF_JMP, BPF_LD, BPF_RET, sock_filter};

/// As a call's sixth argument, it lets the call through.
pub(super) const PASS: c_long = 0x7469_6465;
/// Tells this filter's signals from another's.
const MARK: u32 = 0x7467;
/// The C library's `syscall` is a stub of at most this many bytes.
const STUB_BYTES: usize = 64;
/// With more, the filter would be too long for the kernel.
const RANGES_MAX: usize = 256;
const ARCHITECTURE: u32 = cfg_select! { target_arch = "x86_64" => 0xc000_003e, _ => 0xc000_00b7, };

// Where a filter finds the lower half of each fact about a call.
const NUMBER_AT: u32 = 0;
const ARCHITECTURE_AT: u32 = 4;
const PLACE_AT: u32 = 8;
const ARGUMENTS_AT: [u32; 6] = [16, 24, 32, 40, 48, 56];

thread_local!(static IS_FILTERED: Cell<bool> = const { Cell::new(false) });

/// Gives what a thread that this one starts must call before it runs a handler.
pub(super) fn trap_in_next_thread() -> impl FnOnce() + Send {
    static FILTER: OnceLock<Option<Vec<sock_filter>>> = OnceLock::new();
    let filter = FILTER.get_or_init(|| take_signal().then(filter)).as_deref().filter(|_| !IS_FILTERED.get());
    move || {
        filter.into_iter().for_each(install);
        IS_FILTERED.set(true);
    }
}

/// False if the program has its own use for the signal.
fn take_signal() -> bool {
    // SAFETY: the handler has the signature that the flags announce, and the actions are plain structs.
    unsafe {
        let (mut before, mut action): (libc::sigaction, libc::sigaction) = mem::zeroed();
        libc::sigaction(libc::SIGSYS, ptr::null(), &mut before);
        action.sa_sigaction = on_trap as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO;
        before.sa_sigaction == libc::SIG_DFL && libc::sigaction(libc::SIGSYS, &action, ptr::null_mut()) == 0
    }
}

/// A system that refuses the filter leaves the thread as it was.
fn install(filter: &[sock_filter]) {
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_ptr().cast_mut() };
    _ = rustix::thread::set_no_new_privs(true);
    // SAFETY: the kernel only reads the program.
    unsafe {
        if libc::prctl(libc::PR_GET_SECCOMP) == 0 {
            // Without this flag, kernels before 5.16 slow a filtered thread down.
            let flags = libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
            libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &raw const program);
        } else {
            // A service manager's filter may end a process that makes that call.
            libc::prctl(libc::PR_SET_SECCOMP, c_long::from(libc::SECCOMP_MODE_FILTER), &raw const program);
        }
    }
}

/// Compares one fact with a number, and must come out so.
type Test = (u32, u32, u32, bool);

fn equals(at: u32, number: c_long) -> Test {
    (at, BPF_JEQ, number as u32, true)
}

fn statement(code: u32, k: u32) -> sock_filter {
    sock_filter { code: code as u16, jt: 0, jf: 0, k }
}

/// Does `then` if all the tests hold, and otherwise goes on after it.
fn when(tests: &[Test], then: sock_filter) -> Vec<sock_filter> {
    let test = |(index, &(at, comparison, k, holds)): (usize, &Test)| {
        let rest = (2 * (tests.len() - index) - 1) as u8;
        let (jt, jf) = if holds { (0, rest) } else { (rest, 0) };
        [statement(BPF_LD | BPF_ABS, at), sock_filter { jt, jf, ..statement(BPF_JMP | comparison, k) }]
    };
    tests.iter().enumerate().flat_map(test).chain([then]).collect()
}

/// Traps a call that is made from this code, and allows any other.
fn trap_from(code: impl Iterator<Item = Range<usize>>) -> Vec<sock_filter> {
    let (allow, trap) = (libc::SECCOMP_RET_ALLOW, libc::SECCOMP_RET_TRAP | MARK);
    let mut program = when(&[equals(ARGUMENTS_AT[5], PASS)], statement(BPF_RET, allow));
    for (start, end) in code.take(RANGES_MAX).map(|range| (range.start as u64, range.end as u64)) {
        // A filter compares only 32 bits at a time.
        for upper in start >> 32..=end >> 32 {
            let (first, last) = (start.max(upper << 32), end.min(upper << 32 | u64::from(u32::MAX)));
            let within = [
                (PLACE_AT + 4, BPF_JEQ, upper as u32, true),
                (PLACE_AT, BPF_JGE, first as u32, true),
                (PLACE_AT, BPF_JGT, last as u32, false),
            ];
            program.extend(when(&within, statement(BPF_RET, trap)));
        }
    }
    program.push(statement(BPF_RET, allow));
    program
}

fn filter() -> Vec<sock_filter> {
    let (mut code, stub) = (super::crash::mapped_code(), libc::syscall as *const () as usize);
    // Programs that are linked to fixed addresses share those.
    code.retain(|range| u32::try_from(range.start).is_err());
    // The C library's own `exit_group` follows the hooks, or ends a child that takes no signals.
    let outside_library = code.iter().filter(|range| !range.contains(&stub)).cloned();
    let exits = trap_from(std::iter::once(stub..stub + STUB_BYTES).chain(outside_library));
    let kills = trap_from(code.into_iter());

    let ([first, second, third, ..], kill) = (ARGUMENTS_AT, c_long::from(libc::SIGKILL));
    let (native, own) =
        ((ARCHITECTURE_AT, BPF_JEQ, ARCHITECTURE, true), (first, BPF_JEQ, std::process::id(), true));
    let call = |number| equals(NUMBER_AT, number);
    let cases: [(&[Test], usize); 3] = [
        (&[call(libc::SYS_exit_group), native], 0),
        (&[call(libc::SYS_kill), native, own, equals(second, kill)], exits.len()),
        (&[call(libc::SYS_tgkill), native, own, equals(third, kill)], exits.len()),
    ];
    let mut choice = vec![statement(BPF_RET, libc::SECCOMP_RET_ALLOW)];
    for (tests, beyond) in cases {
        choice = [when(tests, statement(BPF_JMP, (choice.len() + beyond) as u32)), choice].concat();
    }
    [choice, exits, kills].concat()
}

/// Gives the node its time, and then makes the call after all.
extern "C" fn on_trap(signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel passes both, with the registers as they were at the call. None of the calls touches memory.
    unsafe {
        if (*info).si_errno != MARK as c_int {
            return super::crash::die(signal);
        }
        super::crash::on_exit();
        let _registers = &mut (*context.cast::<libc::ucontext_t>()).uc_mcontext;
        let _repeat = |[number, first, second, third]: [c_long; 4]| {
            let result = libc::syscall(number, first, second, third, 0, 0, PASS);
            if result < 0 { -c_long::from(*libc::__errno_location()) } else { result }
        };
        cfg_select! {
            target_arch = "x86_64" => {
                let call = [libc::REG_RAX, libc::REG_RDI, libc::REG_RSI, libc::REG_RDX];
                _registers.gregs[libc::REG_RAX as usize] = _repeat(call.map(|at| _registers.gregs[at as usize]));
            }
            target_arch = "aarch64" => {
                _registers.regs[0] = _repeat([8, 0, 1, 2].map(|at| _registers.regs[at] as c_long)) as u64;
            }
            _ => {}
        }
    }
}

//! Handlers that would end the process. All three nodes share this one, so a death fails the test.

use std::{ffi::c_int, hint::black_box, process::Command};

use rustix::{
    param::page_size,
    process::{Resource, Rlimit, Signal, getpid, getrlimit, kill_process, setrlimit},
};
use tidegate_node::{Error, NodeHandle};
use tidegate_proto::{
    ActorId, Address, Kind, Lane, Letter, Outcome, Pool, Reason, ShardId, Span, Terms, Together,
};

use crate::fixture::*;

const AS_CHILD: &str = "TIDEGATE_TEST_CRASH";
const RUNS: &str = "the handler runs";
const PASSED: &str = "the other nodes serve";

fn recurse(depth: u64, each: fn()) -> u64 {
    each();
    if black_box(depth) == u64::MAX { 0 } else { black_box(recurse(depth + 1, each)) + 1 }
}

#[allow(unsafe_code)]
unsafe extern "C" {
    safe fn _exit(code: c_int) -> !;
    safe fn exit(code: c_int) -> !;
    safe fn quick_exit(code: c_int) -> !;
    safe fn raise(signal: c_int) -> c_int;
}

#[allow(unsafe_code)]
fn exit_by_system_call() {
    // SAFETY: it touches no memory.
    unsafe { libc::syscall(libc::SYS_exit_group, 3) };
}

#[allow(unsafe_code)]
fn exit_as_a_library_would() {
    // SAFETY: that is the function's signature.
    let exit: extern "C" fn(c_int) =
        unsafe { std::mem::transmute(libc::dlsym(libc::RTLD_DEFAULT, c"_Exit".as_ptr())) };
    exit(3)
}

/// In steps, so that the node sees it grow.
fn take_some_memory() {
    let piece = |_| (std::thread::sleep(std::time::Duration::from_millis(30)), vec![1_u8; 16 << 20]).1;
    black_box(Vec::from_iter((0..8).map(piece)));
}

pub(crate) fn misbehave(how: &[u8]) {
    if std::env::var_os(AS_CHILD).is_some() && !how.ends_with(b"behind its back") {
        println!("{RUNS}");
    }
    match how {
        b"overflow" => _ = recurse(0, || ()),
        // Too large for the allocator's cache, so the stack ends while its lock is held.
        b"overflow in malloc" => _ = recurse(0, || drop(black_box(Vec::<u8>::with_capacity(4096)))),
        b"abort" => std::process::abort(),
        b"allocate" => drop(black_box(Vec::<u8>::with_capacity(1 << 60))),
        b"take memory" => {
            let mut kept = std::collections::LinkedList::new();
            loop {
                black_box(&mut kept).push_back(vec![1_u8; 4_000]);
                // Slowly, so that a busy machine still has time to notice.
                if kept.len() % 100 == 0 {
                    std::thread::sleep(std::time::Duration::from_millis(2));
                }
            }
        }
        b"take some memory" => take_some_memory(),
        b"take some memory on another thread" => std::thread::spawn(take_some_memory).join().unwrap(),
        b"another thread" => _ = std::thread::spawn(|| recurse(0, || ())).join(),
        b"block" => std::thread::sleep(std::time::Duration::from_secs(1)),
        b"exit" => std::process::exit(3),
        b"exit as C does" => exit(0),
        b"exit at once" => _exit(3),
        b"exit quickly" => quick_exit(3),
        b"exit from a library" => exit_as_a_library_would(),
        b"exit on another thread" => _ = std::thread::spawn(|| std::process::exit(3)).join(),
        b"exit at once on another thread" => _ = std::thread::spawn(|| _exit(3)).join(),
        b"exit by a system call" => exit_by_system_call(),
        b"exit by a system call on another thread" => _ = std::thread::spawn(exit_by_system_call).join(),
        b"exit by a kill" => kill_process(getpid(), Signal::KILL).unwrap(),
        b"exit by a raised kill" => _ = raise(libc::SIGKILL),
        b"exit by another program's kill" => {
            _ = Command::new("sh").args(["-c", "kill -9 $PPID"]).status();
        }
        b"start programs" => {
            assert_eq!(Command::new("sh").args(["-c", "exit 3"]).status().unwrap().code(), Some(3));
            assert!(Command::new("/no/such/program").status().is_err());
        }
        b"exit behind its back" => drop(std::thread::spawn(|| _exit(3))),
        b"abort behind its back" => drop(std::thread::spawn(|| std::process::abort())),
        #[allow(unsafe_code)]
        // SAFETY: none. It is what a faulty C library does.
        b"fault" => unsafe { std::ptr::without_provenance_mut::<u8>(black_box(16)).write_volatile(1) },
        _ => panic!("no such way to crash"),
    }
}

#[track_caller]
fn assert_fails(client: &Caller, how: &str, reason: &str) {
    let outcome = client.outcome(client.send_payload(1, CRASH, how.as_bytes()));
    let is_named = matches!(&outcome, Outcome::Missed(Reason::HandlerFailed(why)) if why.contains(reason));
    assert!(is_named, "{how}: {outcome:?}");
}

fn is_reported(node: &NodeHandle) -> bool {
    let troubles = node.status().expect("the node runs").observation.troubles;
    troubles.iter().any(|trouble| trouble.name == "handler_crashed" && trouble.detail.contains("counter"))
}

#[test]
fn a_turn_that_overflows_or_aborts_is_failed_and_named_and_no_node_dies() {
    let site = Site::new();
    let nodes = site.start_all();
    let ways = [
        ("overflow", "overflowed its stack"),
        ("overflow in malloc", "overflowed its stack"),
        ("abort", "aborted"),
        ("allocate", "aborted"),
    ];
    for (count, (how, reason)) in (1..).zip(ways) {
        let client = site.client();
        assert_fails(&client, how, reason);
        client.assert_delivers(STOP, 0);
        assert_eq!(client.count(10_000), count);
    }
    assert!(nodes.iter().filter(|node| is_reported(node)).count() >= 1);
}

#[test]
fn a_turn_that_crashes_in_a_run_is_not_tried_again_and_its_neighbours_count() {
    let site = Site::new();
    let (_nodes, client) = (site.start_all(), site.client());
    assert_eq!(client.count(0), 1);
    let tickets = client.handle.with(Lane::Prompt, |_, client, now| {
        let send = |at| {
            let (kind, payload) = if at == 20 { (CRASH, &b"abort"[..]) } else { (Kind(100), &[7][..]) };
            let letter = Letter { to: Address::Actor(COUNTER), kind, payload: payload.into() };
            client.send(now, 1, [letter], Together::Independent, terms(kind))
        };
        Vec::from_iter((0..40).map(send))
    });
    let outcomes = tickets.into_iter().map(|ticket| client.outcome(ticket));
    let failed = Vec::from_iter(outcomes.enumerate().filter(|(_, it)| !matches!(it, Outcome::Delivered(_))));
    assert!(matches!(failed[..], [(20, Outcome::Missed(Reason::HandlerFailed(_)))]), "{failed:?}");
    assert_eq!(site.hangs.try_iter().count(), 1);
}

#[test]
fn a_timer_that_crashed_is_reported_to_its_actor_and_no_leader_tries_it_again() {
    let site = Site::new();
    let (nodes, client) = (site.start_all(), site.client());
    client.send_payload(1, CRASH_LATER, b"overflow");
    eventually("the actor is told", || client.count(0) > 100);
    assert!(site.hangs.try_iter().count() >= 1);
    nodes[0].stop().unwrap();
    client.count(0);
    std::thread::sleep(std::time::Duration::from_millis(500));
    assert_eq!(site.hangs.try_iter().count(), 0);
}

#[test]
fn a_sender_that_keeps_sending_poison_wears_out_no_node_and_holds_up_nobody() {
    let site = Site::new();
    let (nodes, poisoner, other) = (site.start_all(), site.client(), site.client());
    let tickets: Vec<_> = (0..200).map(|_| poisoner.send_payload(1, CRASH, b"overflow")).collect();
    for ticket in tickets {
        assert!(matches!(poisoner.outcome(ticket), Outcome::Missed(_) | Outcome::Refused(_)));
    }
    assert!(site.hangs.try_iter().count() < 40);
    assert_eq!(other.count(0), 1);
    assert!(nodes.iter().all(|node| node.status().is_some()));
}

#[test]
fn a_node_that_crashes_have_worn_out_stops_only_once_its_shard_can_spare_it() {
    let site = Site::new();
    let nodes = site.start_all();
    // Each is new to the node, so none is paused.
    let clients: Vec<_> = (0..66).map(|_| site.client()).collect();
    nodes[2].stop().unwrap();
    let is_out = |node: &NodeHandle| node.status().expect("the node runs").node.shards[0].out.is_some();
    eventually("the third node is out", || nodes[..2].iter().all(is_out));
    for client in clients.iter().flat_map(|client| [client; 2]) {
        assert_fails(client, "overflow", "overflowed its stack");
    }
    clients[0].assert_delivers(STOP, 0);
    let _back = site.start(2).unwrap();
    eventually("a worn node stops", || nodes[..2].iter().any(|node| node.status().is_none()));
}

/// The halted thread ends the process a few seconds later, so this runs in a child.
#[test]
fn after_a_fault_or_an_exit_the_turn_is_failed_and_only_its_node_stops() {
    if let Ok(how) = std::env::var(AS_CHILD) {
        let site = Site::new();
        let (nodes, client) = (site.start_all(), site.client());
        log_to_stdout();
        assert_fails(&client, &how, if how.starts_with("exit") { "called exit" } else { &how });
        eventually("a node stops", || nodes.iter().any(|node| node.status().is_none()));
        let stopped: Vec<_> = nodes.iter().filter(|node| node.status().is_none()).collect();
        assert!(matches!(stopped[..], [node] if matches!(node.wait(), Err(Error::Crashed(_)))));
        assert_eq!(client.count(0), 1);
        println!("{PASSED}");
        loop {
            std::thread::park();
        }
    }
    let ways = [
        "fault",
        "another thread",
        "exit",
        "exit at once",
        "exit quickly",
        "exit from a library",
        "exit on another thread",
        "exit at once on another thread",
    ];
    pass_in_children("after_a_fault_or_an_exit_the_turn_is_failed_and_only_its_node_stops", &ways);
}

#[test]
fn so_it_is_if_the_handler_goes_round_the_c_library() {
    let ways = [
        "exit by a system call",
        "exit by a system call on another thread",
        "exit by a kill",
        "exit by a raised kill",
    ];
    pass_in_children("after_a_fault_or_an_exit_the_turn_is_failed_and_only_its_node_stops", &ways);
}

/// Each node leads a shard whose handler ends the process, twice.
#[test]
fn nodes_whose_handlers_all_exit_stop_one_at_a_time() {
    if let Ok(how) = std::env::var(AS_CHILD) {
        let site = Site::at_home(Vec::from_iter((0..3).map(|home| (Pool::Equipment, 1, home))));
        let (nodes, client) = (site.start_all(), site.client());
        let actors = [0, 1, 2].map(|shard| ActorId { shard: ShardId(shard), slot: 0 });
        actors.into_iter().for_each(|actor| assert_eq!(client.count_of(actor, 0), 1));
        let send = |sender| actors.map(|actor| client.send_to(actor, sender, CRASH, how.as_bytes()));
        for ticket in [1, 2].map(send).concat() {
            assert!(matches!(client.outcome(ticket), Outcome::Missed(Reason::HandlerFailed(_))));
        }
        eventually("a node stops", || nodes.iter().any(|node| node.status().is_none()));
        let stopped_at = std::time::Instant::now();
        actors.into_iter().for_each(|actor| assert_eq!(client.count_of(actor, 0), 2));
        // A node that has begun to stop takes up to a second, and the next turn comes after three.
        std::thread::sleep(std::time::Duration::from_millis(1_300).saturating_sub(stopped_at.elapsed()));
        assert_eq!(nodes.iter().filter(|node| node.status().is_none()).count(), 1);
        println!("{PASSED}");
        loop {
            std::thread::park();
        }
    }
    pass_in_children("nodes_whose_handlers_all_exit_stop_one_at_a_time", &["exit as C does", "exit at once"]);
}

/// A node cannot wait after a fault. See sockets-3 in the journal.
#[test]
#[should_panic(expected = "fault")]
fn so_do_nodes_whose_handlers_all_fault() {
    pass_in_children("nodes_whose_handlers_all_exit_stop_one_at_a_time", &["fault"]);
}

/// This is what is left of recovery-6.
#[test]
#[should_panic(expected = "exit by another program's kill")]
fn so_it_is_if_the_handler_has_another_program_kill_the_node() {
    let ways = ["exit by another program's kill"];
    pass_in_children("after_a_fault_or_an_exit_the_turn_is_failed_and_only_its_node_stops", &ways);
}

#[test]
fn programs_that_a_handler_starts_end_as_they_would_anywhere() {
    let site = Site::new();
    let (_nodes, client) = (site.start_all(), site.client());
    let outcome = client.outcome(client.send_payload(1, CRASH, b"start programs"));
    assert!(matches!(outcome, Outcome::Delivered(_)), "{outcome:?}");
}

/// Otherwise the next leader would run it again.
#[test]
fn a_turn_counts_before_a_thread_that_it_left_behind_ends_the_process() {
    if let Ok(how) = std::env::var(AS_CHILD) {
        let site = Site::new();
        let (_nodes, client) = (site.start_all(), site.client());
        let outcome = client.outcome(client.send_payload(1, CRASH, how.as_bytes()));
        assert!(matches!(outcome, Outcome::Delivered(_) | Outcome::Missed(Reason::HandlerFailed(_))));
        println!("{PASSED}");
        loop {
            std::thread::park();
        }
    }
    let ways = ["exit behind its back", "abort behind its back"];
    pass_in_children("a_turn_counts_before_a_thread_that_it_left_behind_ends_the_process", &ways);
}

#[test]
fn a_turn_that_takes_memory_in_pieces_is_halted_short_of_the_limit_of_its_process() {
    if let Ok(how) = std::env::var(AS_CHILD) {
        let site = Site::new();
        let (nodes, client) = (site.start_all(), site.client());
        log_to_stdout();
        let pages = std::fs::read_to_string("/proc/self/statm").unwrap();
        let mapped = pages.split(' ').nth(5).unwrap().parse::<u64>().unwrap() * page_size() as u64;
        setrlimit(
            Resource::Data,
            Rlimit { current: Some(mapped + (400 << 20)), ..getrlimit(Resource::Data) },
        )
        .unwrap();
        let long = Terms { deadline: Span::secs(60), ..terms(CRASH) };
        let outcome = client.outcome(client.send_on(long, COUNTER, 1, CRASH, how.as_bytes()));
        assert!(
            matches!(&outcome, Outcome::Missed(Reason::HandlerFailed(why)) if why.contains("using up")),
            "{outcome:?}"
        );
        for count in 1..=30 {
            std::thread::sleep(std::time::Duration::from_millis(100));
            assert_eq!(client.count(10_000), count);
        }
        assert!(nodes.iter().all(|node| node.status().is_some()));
        println!("{PASSED}");
        std::process::abort();
    }
    pass_in_children(
        "a_turn_that_takes_memory_in_pieces_is_halted_short_of_the_limit_of_its_process",
        &["take memory"],
    );
}

#[test]
fn no_turn_is_blamed_for_memory_while_plenty_is_free() {
    let site = Site::new();
    let (_nodes, client) = (site.start_all(), site.client());
    for how in ["take some memory", "take some memory on another thread"] {
        let outcome = client.outcome(client.send_payload(1, CRASH, how.as_bytes()));
        assert!(matches!(outcome, Outcome::Delivered(_)), "{how}: {outcome:?}");
    }
}

/// One file of each of the nodes' own threads.
fn of_io_threads(file: &str) -> Vec<String> {
    let read = |task: std::path::PathBuf| {
        let read = |file| std::fs::read_to_string(task.join(file)).ok();
        read("comm").filter(|name| name.trim() == "tidegate-io").and(read(file))
    };
    std::fs::read_dir("/proc/self/task").unwrap().filter_map(|task| read(task.ok()?.path())).collect()
}

/// The reads of files that they have made.
fn reads_by_io_threads() -> u64 {
    let reads = |io: &String| io.lines().find_map(|line| line.strip_prefix("syscr: ")?.parse::<u64>().ok());
    of_io_threads("io").iter().filter_map(reads).sum()
}

/// That holds up the whole process. It shows as the first use of 5,000 pages.
#[test]
fn only_the_first_node_of_a_process_gathers_huge_pages() {
    if std::env::var(AS_CHILD).is_ok() {
        let site = Site::new();
        let _nodes = site.start_all();
        let faults = |stat: &String| stat.split(' ').nth(9).unwrap().parse::<u64>().unwrap();
        let faults = Vec::from_iter(of_io_threads("stat").iter().map(faults));
        assert!(faults.len() >= 3 && faults.iter().filter(|&&it| it > 4_000).count() <= 1, "{faults:?}");
        println!("{PASSED}");
        std::process::abort();
    }
    pass_in_children("only_the_first_node_of_a_process_gathers_huge_pages", &["start"]);
}

#[test]
fn the_nodes_own_thread_asks_the_kernel_nothing_about_each_handler_that_hangs() {
    const HUNG: u32 = 100;
    if std::env::var(AS_CHILD).is_ok() {
        let site = Site::with(&[(Pool::Equipment, 1), (Pool::Planning, HUNG as usize)]);
        let (_nodes, client) = (site.start_all(), site.client());
        let long = Terms { deadline: Span::secs(60), ..terms(HANG) };
        (0..HUNG).for_each(|slot| _ = client.send_on(long, ActorId { slot, ..PLANNERS[0] }, slot, HANG, &[]));
        (0..HUNG).for_each(|_| site.hangs.recv_timeout(PATIENCE).unwrap());
        let (before, began) = (reads_by_io_threads(), std::time::Instant::now());
        std::thread::sleep(std::time::Duration::from_secs(1));
        let each_second = reads_by_io_threads().saturating_sub(before) as f64 / began.elapsed().as_secs_f64();
        assert!(before > 0 && each_second < f64::from(50 * HUNG), "{each_second}");
        println!("{PASSED}");
        std::process::abort();
    }
    pass_in_children("the_nodes_own_thread_asks_the_kernel_nothing_about_each_handler_that_hangs", &["hang"]);
}

/// From now on, in one order with what the handlers say.
fn log_to_stdout() {
    tracing_subscriber::fmt().with_max_level(tracing::Level::WARN).init();
}

/// Whether a crash ran twice since a busy host had its leader deposed, with every node still running.
fn was_deposed(said: &str) -> bool {
    let Some((before, _)) = said.rsplit_once(RUNS) else { return false };
    before.contains(RUNS) && before.split(" ERROR ").next().unwrap().contains("took over a shard")
}

fn pass_in_children(test: &str, ways: &[&str]) {
    for how in ways {
        let mut child = Command::new(std::env::current_exe().unwrap());
        child.args([&format!("crashes::{test}"), "--exact", "--nocapture"]);
        // A child ends with no chance to remove its nodes' data.
        let scratch = tempfile::tempdir().unwrap();
        child.env(AS_CHILD, how).env("TMPDIR", scratch.path());
        let mut output = child.output().unwrap();
        for _ in 1..3 {
            if was_deposed(&String::from_utf8_lossy(&output.stdout)) {
                output = child.output().unwrap();
            }
        }
        assert!(String::from_utf8_lossy(&output.stdout).contains(PASSED), "{how}: {output:?}");
        assert!(!output.status.success());
    }
}

#[test]
fn nodes_outlast_a_system_that_has_no_thread_for_them() {
    if let Ok(how) = std::env::var(AS_CHILD) {
        // Root has no such limit. Threads that this one starts inherit its user.
        _ = std::os::unix::fs::chown(std::env::temp_dir(), Some(61_399), None);
        _ = rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(61_399));
        let site = Site::with_planners();
        let (nodes, client, limit) = (site.start_all(), site.client(), getrlimit(Resource::Nproc));
        setrlimit(Resource::Nproc, Rlimit { current: Some(1), ..limit }).unwrap();
        // It takes the I/O thread, whose standby then gets none of its own.
        let long = Terms { deadline: Span::secs(60), ..terms(CRASH) };
        let slow = client.send_on(long, COUNTER, 1, CRASH, how.as_bytes());
        site.hangs.recv_timeout(PATIENCE).unwrap();
        let waiting = client.send_on(long, PLANNERS[0], 2, COUNT, &[]);
        let is_short = |node: &NodeHandle| {
            let troubles = node.status().expect("the node runs").observation.troubles;
            troubles.iter().any(|trouble| trouble.name == "threads_short")
        };
        eventually("a node says that it is short", || nodes.iter().any(is_short));
        client.assert_delivers(STOP, 0);
        setrlimit(Resource::Nproc, limit).unwrap();
        for outcome in [slow, waiting].map(|ticket| client.outcome(ticket)) {
            assert!(matches!(outcome, Outcome::Delivered(_)), "{outcome:?}");
        }
        assert!(nodes.iter().all(|node| node.status().is_some()));
        println!("{PASSED}");
        drop((nodes, site));
        std::process::abort();
    }
    pass_in_children("nodes_outlast_a_system_that_has_no_thread_for_them", &["block"]);
}

#[test]
fn a_node_that_has_no_thread_to_spare_outlasts_a_stop_that_hangs() {
    if std::env::var(AS_CHILD).is_ok() {
        _ = std::os::unix::fs::chown(std::env::temp_dir(), Some(61_398), None);
        _ = rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(61_398));
        let site = Site::with(&[(Pool::Equipment, 12)]);
        let (nodes, client, limit) = (site.start_all(), site.client(), getrlimit(Resource::Nproc));
        let (said, heard) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            while said.send(nodes.iter().all(|node| node.status().is_some())).is_ok() {
                std::thread::sleep(std::time::Duration::from_millis(100));
            }
        });
        setrlimit(Resource::Nproc, Rlimit { current: Some(1), ..limit }).unwrap();
        for slot in 0..12 {
            client.send_on(terms(STOP), ActorId { slot, ..COUNTER }, slot, HUNG_STOP, &[]);
            _ = site.hangs.recv_timeout(std::time::Duration::from_millis(300));
        }
        let all_answer = (0..300).all(|_| heard.recv_timeout(std::time::Duration::from_secs(3)) == Ok(true));
        println!("{}", if all_answer { PASSED } else { "a node hangs" });
        std::process::abort();
    }
    pass_in_children("a_node_that_has_no_thread_to_spare_outlasts_a_stop_that_hangs", &["hang"]);
}

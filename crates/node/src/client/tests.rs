//! A client's twin. The test's thread stands for the first I/O thread. No test assumes that the machine is fast.

use std::{net::UdpSocket, thread, time::Duration};

use rustix::thread::sched_getaffinity;
use tidegate_link::NodeKeys;
use tidegate_proto::{Grant, NodeSpec};

use super::*;

const PATIENCE: Duration = Duration::from_secs(30);

struct Rig<T> {
    driver: Arc<Mutex<Driver>>,
    state: Arc<Mutex<State<T>>>,
    /// It stands for the only node, and never answers.
    node: UdpSocket,
}

/// `None` on a single core, where a client has no twin.
fn rig<T: ClientTask>(task: T) -> Option<(Rig<T>, Twin)> {
    let node = UdpSocket::bind((Ipv4Addr::new(127, fastrand::u8(1..), fastrand::u8(..), 1), 7300)).unwrap();
    let spec = NodeSpec { name: String::new(), zone: String::new(), domain: None };
    let (nodes, host_names) = (vec![node.local_addr().unwrap()], Default::default());
    let setup = ClientSetup {
        cluster: Arc::new(Cluster { nodes: vec![spec], ..Cluster::default() }),
        network: Network { nodes, host_names, mtu: 1500, cluster: Digest::default() },
        key: NodeKeys::generate().issue("gate", Grant::everything()).unwrap(),
        faults: None,
    };
    let (wire, state) = bind(setup, task).unwrap();
    let (driver, state) = (Arc::new(Mutex::new(Driver::new(wire))), Arc::new(Mutex::new(state)));
    let twin = twin_for(&driver, &state);
    (sched_getaffinity(None).unwrap().count() > 1).then_some((Rig { driver, state, node }, twin))
}

#[test]
fn while_the_first_thread_has_no_core_the_twin_reads_and_runs_the_task_on_other_cores() {
    let (stepped, steps) = mpsc::channel();
    let task = move |_: &mut Client, now: Instant| {
        _ = stepped.send(sched_getaffinity(None).unwrap());
        now + Span::millis(1)
    };
    let (all, Some((rig, mut twin))) = (sched_getaffinity(None).unwrap(), rig(task)) else { return };
    twin.tend(true);
    let (own, theirs) = (sched_getaffinity(None).unwrap(), steps.recv_timeout(PATIENCE).unwrap());
    assert_eq!(own.count() + theirs.count(), all.count());
    assert!((0..1024).all(|core| (own.is_set(core) != theirs.is_set(core)) == all.is_set(core)));

    let socket = rig.driver.lock().wire.safety_socket().upgrade().unwrap();
    rig.node
        .send_to(b"junk", socket2::SockRef::from(&socket).local_addr().unwrap().as_socket().unwrap())
        .unwrap();
    let steps = std::iter::from_fn(|| steps.recv_timeout(PATIENCE).ok());
    assert!(steps.take(30_000).any(|_| rig.state.lock().io.received_datagrams == 1));
    twin.tend(false);
    assert_eq!(sched_getaffinity(None).unwrap(), all);
}

#[test]
fn the_twin_can_come_and_go_and_the_client_still_stops() {
    let (stepped, steps) = mpsc::channel();
    let task = move |_: &mut Client, now: Instant| {
        _ = stepped.send(thread::current().id());
        now + Span::micros(200)
    };
    let Some((rig, mut twin)) = rig(task) else { return };
    let (first, began) = (thread::current().id(), std::time::Instant::now());
    let mut changes = 0;
    let goes_on = drive(&rig.driver, &rig.state, Until::Stopped, |_| {
        assert!(began.elapsed() < PATIENCE);
        // The twin is called until it has done a cycle, and then dismissed for one of the first thread.
        let are_first = Vec::from_iter(steps.try_iter().map(|it| it == first));
        changes += u32::from(changes % 2 == 1 || are_first.contains(&false));
        twin.tend(changes % 2 == 0);
        rig.state.lock().is_stopping = changes >= 40;
        true
    });
    assert!(!goes_on && changes >= 40);
}

#[test]
fn a_panic_of_the_task_on_the_twin_ends_the_first_thread() {
    let first = thread::current().id();
    let task = move |_: &mut Client, now: Instant| {
        assert!(thread::current().id() == first, "a defect");
        now + Span::millis(1)
    };
    let Some((rig, mut twin)) = rig(task) else { return };
    let began = std::time::Instant::now();
    let driven = panic::catch_unwind(AssertUnwindSafe(|| {
        drive(&rig.driver, &rig.state, Until::Stopped, |_| {
            twin.tend(true);
            began.elapsed() < PATIENCE
        })
    }));
    assert_eq!(driven.unwrap_err().downcast_ref::<&str>(), Some(&"a defect"));
}

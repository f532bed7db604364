//! The client, against nodes on real sockets and files. Deadlines are long, so a slow machine passes.

use std::{
    pin::pin,
    sync::Arc,
    task::{self, Wake, Waker},
    time::Instant,
};

use futures_lite::future::{block_on, poll_once, zip};
use tidegate::{
    AskError, Client, ClusterFile, Deployment, Detached, Disconnected, Error, Grant, Json, Layout,
    NodeHandle, NodeId, NodeKeys, Priority, Signal, TrySendError, prelude::*, proto::Role,
};

use crate::terminal::*;

/// Three node entries, and a lock that keeps other tests off their ports.
pub(crate) fn nodes_on_free_ports() -> (String, tidegate_node::FileLock) {
    let (first, lock) = crate::ports::reserve(9);
    let entry = |n: u16| format!("[[node]]\nname = 'n{n}'\naddress = '127.0.0.1:{}'\n", first + 3 * n);
    ((0..3).map(entry).collect(), lock)
}

struct Cluster {
    nodes: Vec<NodeHandle>,
    layout: Layout,
    keys: NodeKeys,
    _data: tempfile::TempDir,
    _ports: tidegate_node::FileLock,
}

impl Cluster {
    fn start() -> (Self, Client) {
        Self::start_with(&app(), &RULES.replace("150ms", "20s"))
    }

    fn start_with(app: &App, rules: &str) -> (Self, Client) {
        let ((text, _ports), _data) = (nodes_on_free_ports(), crate::scratch::directory());
        let layout = ClusterFile::parse("cluster.toml", &(text + ENTRIES)).unwrap().layout;
        let (deployment, keys) = (Deployment::new(layout.clone(), app, rules).unwrap(), NodeKeys::generate());
        let start = |n: u32| deployment.start_node(NodeId(n), keys.clone(), _data.path().join(n.to_string()));
        let nodes = (0..3).map(|n| start(n).unwrap()).collect();
        let cluster = Self { nodes, layout, keys, _data, _ports };
        cluster.await_whole();
        let client = cluster.connect(Grant::everything());
        (cluster, client)
    }

    /// So that the start takes nothing from a deadline, and each shard can then spare a node.
    fn await_whole(&self) {
        let is_whole = |node: &NodeHandle| {
            let shards = node.status().unwrap().node.shards;
            shards.len() == self.layout.cluster().shards.len()
                && shards.iter().all(|it| {
                    it.role != Role::Recovering && it.leader.is_some() && !it.is_blank && it.out.is_none()
                })
        };
        let began = Instant::now();
        while !self.nodes.iter().all(is_whole) {
            assert!(began.elapsed() < secs(60), "some replica never started");
            std::thread::sleep(millis(5));
        }
    }

    fn connect(&self, grant: Grant) -> Client {
        Client::blocking_connect(&self.layout, self.keys.issue("test", grant).unwrap()).unwrap()
    }

    fn crane(&self, index: u32) -> Addr<Crane> {
        self.layout.directory().nth(index).unwrap()
    }
}

fn patient() -> Terms {
    Terms::control(secs(10))
}

#[track_caller]
fn delivered(report: Report) {
    assert!(report.is_delivered(), "{report:?}");
}

#[test]
fn messages_arrive_in_order_and_survive_a_node() {
    let (cluster, client) = Cluster::start();
    let crane = cluster.crane(0);
    let sent: Vec<_> = (100..1100).map(|n| client.send(crane, &Note(n), patient()).unwrap()).collect();
    assert_eq!(sent[0].blocking_accepted(), Ok(()));
    sent.iter().for_each(|sent| delivered(sent.blocking_outcome()));
    cluster.nodes[0].stop().unwrap();
    let notes: Notes = client.blocking_ask(crane, &Query, patient()).unwrap();
    assert_eq!(notes.0, Vec::from_iter(100..1100));
}

#[test]
fn try_send_fails_at_once_where_send_gives_the_message_back() {
    let (cluster, client) = Cluster::start();
    let (crane, overdue) = (cluster.crane(0), patient().backdate(secs(11)));
    let refusal = client.try_send(crane, &Note(1), overdue).err();
    assert!(matches!(refusal, Some(TrySendError::Refused(Reason::DeadlineTooShort { .. }))), "{refusal:?}");
    let report = block_on(poll_once(client.send(crane, &Note(2), overdue).unwrap().outcome()));
    assert_eq!(report.expect("it needs no other thread").message::<Note>().map(|note| note.0), Some(2));
    delivered(client.try_send(crane, &Note(3), patient()).unwrap().blocking_outcome());
    let stop = client.try_send(crane, &Stop, Terms::safety(secs(10)).backdate(secs(11))).unwrap();
    // Its report is due at once, so on a slow host the first says that it is unconfirmed.
    let (began, first, last) = (std::time::Instant::now(), stop.blocking_outcome(), stop.blocking_settled());
    let is_unconfirmed = first.outcome == Outcome::Unconfirmed { last: false };
    assert!(
        (first.failure().is_some() || is_unconfirmed) && last.failure().is_some(),
        "{first:?}, then {last:?}"
    );
    // A stop that had taken a whole deadline anew would settle only after 10 s.
    assert!(began.elapsed() < secs(5));
    assert_eq!(client.blocking_ask::<Notes, _, _>(crane, &Query, patient()).unwrap().0, [3]);
}

#[test]
fn broadcasts_report_each_recipient_and_groups_the_whole() {
    let (cluster, client) = Cluster::start();
    let (quay, nobody) = (client.directory().set("quay").unwrap(), client.directory().set("nobody").unwrap());
    let group = |last| Group::ordered().with(cluster.crane(0), &Note(1)).with(cluster.crane(1), &Note(last));
    block_on(async {
        let whole = client.send_group(group(2), patient()).unwrap();
        assert_eq!(whole.accepted().await, Ok(()));
        delivered(whole.outcome().await);
        let torn = client.send_group(group(13), patient()).unwrap().settled().await;
        assert!(torn.failure().is_some_and(|why| why.to_string().contains("unlucky")), "{torn:?}");

        let stop = Json { kind: "stop", text: "{}" };
        let reports = client.broadcast_json(quay, stop, Terms::safety(secs(10))).unwrap().outcomes().await;
        assert_eq!(reports.iter().filter(|report| report.is_delivered()).count(), 3, "{reports:?}");
        let refusal = client.broadcast(nobody, &Stop, Terms::safety(secs(10))).err().unwrap();
        assert!(refusal.to_string().contains("would reach nobody"), "{refusal}");
        assert_eq!(client.broadcast(nobody, &Note(1), patient()).unwrap().outcomes().await, []);
    });
    assert!(client.send_group(Group::atomic(), patient()).is_err());
}

#[test]
fn questions_replies_and_failures_find_their_own_waiters() {
    fn sendable<T: Send>(future: T) -> T {
        future
    }
    let (cluster, client) = Cluster::start();
    let planner = client.directory().find::<Planner>("planner/0").unwrap();
    let other = client.new_sender();
    other.send(planner, &Order::Echo(9), patient()).unwrap();
    client.send(cluster.crane(1), &Note(5), patient()).unwrap();
    let ask = |index| sendable(client.ask::<Notes, _, _>(cluster.crane(index), &Query, patient()));
    let (first, second) = block_on(zip(ask(0), ask(1)));
    assert_eq!((first.unwrap().0, second.unwrap().0), (vec![], vec![5]));
    assert_eq!(other.blocking_next_reply().unwrap().message(), Some(Note(9)));

    let json =
        block_on(client.ask_json(cluster.crane(1).into(), Json { kind: "query", text: "null" }, patient()));
    assert_eq!(json.unwrap().json(), Some(("notes".into(), "[5]")));
    let failed = client.blocking_ask::<Notes, _, _>(cluster.crane(0), &Note(13), patient());
    assert!(matches!(failed, Err(AskError::NotDelivered(_))), "{failed:?}");
    let ignored = client.blocking_ask::<Notes, _, _>(cluster.crane(0), &Note(1), Terms::control(secs(3)));
    assert!(matches!(ignored, Err(AskError::Unanswered)), "{ignored:?}");
}

#[test]
fn an_endpoint_gets_commands_then_silence_and_yields_to_its_successor() {
    let (cluster, client) = Cluster::start();
    let endpoint = client.directory().endpoint("hoist/2").unwrap();
    let gateway = cluster.connect(Grant::everything());
    let mut hoist = gateway.attach(endpoint);
    hoist.blocking_attached().unwrap();
    client.send(cluster.crane(2), &locked("A"), patient()).unwrap();
    client.send(cluster.crane(2), &lift("A"), patient()).unwrap();
    assert!(matches!(hoist.blocking_next(), Ok(Signal::GoSafe(first)) if first.is_first()));
    let Ok(Signal::Command(command)) = hoist.blocking_next() else { panic!("no command") };
    assert_eq!((command.message(), command.from), (Some(lift("A")), cluster.crane(2).id()));
    assert!(gateway.time_left(&command).is_some_and(|left| left <= secs(5)));

    let mut hoist = hoist.silence_after(millis(50));
    assert!(matches!(hoist.blocking_next(), Ok(Signal::Silence)));
    client.attach(endpoint).blocking_attached().unwrap();
    assert_eq!(hoist.blocking_next().err(), Some(Detached));
}

#[test]
fn a_gateway_that_leaves_goes_on_saying_so_while_nobody_answers() {
    let (mut cluster, client) = Cluster::start();
    let hoist = client.attach(client.directory().endpoint("hoist/0").unwrap());
    hoist.blocking_attached().unwrap();
    cluster.nodes.drain(..).for_each(|node| node.stop().unwrap());
    let began = Instant::now();
    hoist.leave();
    client.disconnect().unwrap();
    assert!(began.elapsed() > millis(800));
}

#[test]
fn it_does_not_if_its_binding_has_no_time_left() {
    let (mut cluster, _) = Cluster::start();
    let gateways = [0, 1, 2].map(|number| {
        let gateway = cluster.connect(Grant::everything());
        let hoist = gateway.attach(gateway.directory().endpoint(&format!("hoist/{number}")).unwrap());
        hoist.blocking_attached().unwrap();
        (gateway, hoist)
    });
    cluster.nodes.drain(..).for_each(|node| node.stop().unwrap());
    // A busy machine may stall one of them.
    let waits = gateways.each_ref().map(|(gateway, hoist)| {
        let began = Instant::now();
        hoist.leaver().leave();
        assert!(block_on(poll_once(gateway.flush_sends())).is_some());
        gateway.disconnect_within(Duration::ZERO).unwrap();
        began.elapsed()
    });
    assert!(waits.iter().any(|&wait| wait < millis(500)), "{waits:?}");
}

#[test]
fn a_gateway_that_panics_costs_a_resume_even_if_its_own_client_attaches_again() {
    let crane = ActorDef::<Crane>::default().handles_safety::<Stop>().handles_safety::<GoOn>();
    let (cluster, client) = Cluster::start_with(
        &App::new().actor(crane).actor(ActorDef::<Planner>::default()).provide(Port("Keelhaven")),
        "[[synchronizer]]\nname = 'brake'\nscope = ['crane']\ntrips = [{ message = 'stop', resume = 'go_on' }]",
    );
    let (successor, mut hoists) = (cluster.connect(Grant::everything()), Vec::new());
    for (number, successor) in [(0, &successor), (1, &client)] {
        let endpoint = client.directory().endpoint(&format!("hoist/{number}")).unwrap();
        let mut hoist = client.attach(endpoint);
        let gateway = std::thread::spawn(move || {
            // A gateway that spins can take its first signal before the client has told it that it is attached.
            std::iter::repeat_with(|| block_on(poll_once(hoist.next()))).flatten().next().unwrap().unwrap();
            panic!("the controller does not answer");
        });
        assert!(gateway.join().is_err());
        hoists.push(successor.attach(endpoint).silence_after(millis(50)));
        let began = Instant::now();
        while client.blocking_inspect(&format!("crane/{number}")).unwrap().stops.is_empty() {
            assert!(began.elapsed() < secs(30), "crane/{number} was not stopped");
            _ = block_on(poll_once(hoists[number].next()));
        }
    }
}

#[test]
fn a_gateway_whose_key_the_nodes_no_longer_take_is_detached() {
    let (mut cluster, client) = Cluster::start();
    let mut hoist = client.attach(client.directory().endpoint("hoist/0").unwrap()).silence_after(secs(60));
    assert!(matches!(hoist.blocking_next(), Ok(Signal::GoSafe(_))));
    cluster.nodes.drain(..).for_each(|node| node.stop().unwrap());
    let (deployment, keys) =
        (Deployment::new(cluster.layout.clone(), &app(), RULES).unwrap(), NodeKeys::generate());
    let data = crate::scratch::directory();
    let start = |n: u32| deployment.start_node(NodeId(n), keys.clone(), data.path().join(n.to_string()));
    let _nodes: Vec<_> = (0..3).map(|n| start(n).unwrap()).collect();
    assert_eq!(hoist.blocking_next().err(), Some(Detached));
}

#[derive(serde::Serialize, serde::Deserialize)]
struct GoOn;
messages!(GoOn = "go_on");

impl HandleSafety<GoOn> for Crane {
    const BUDGET: Duration = micros(5);
    fn handle(_: &mut Self::Latch, _: GoOn, _: &mut SafetyContext) -> Handled {
        Ok(())
    }
}

#[test]
fn a_brake_after_the_deadline_does_not_count_however_late_one_asks() {
    let crane = ActorDef::<Crane>::default().handles_safety::<Stop>().handles_safety::<GoOn>();
    let (cluster, client) = Cluster::start_with(
        &App::new().actor(crane).actor(ActorDef::<Planner>::default()).provide(Port("Keelhaven")),
        "[[synchronizer]]\nname = 'brake'\nscope = ['crane']\ntrips = [{ message = 'stop', resume = 'go_on' }]",
    );
    let hoist = client.attach(client.directory().endpoint("hoist/0").unwrap());
    hoist.blocking_attached().unwrap();
    let stop = |within| client.send(cluster.crane(0), &Stop, Terms::safety(within)).unwrap();
    let late = stop(millis(200));
    assert!(!late.blocking_braked());
    // Replicas tell of trips in order, so word of the first has come with that of this one.
    let patient = stop(secs(10));
    let mut hoist = hoist.silence_after(secs(60));
    loop {
        match hoist.blocking_next().unwrap() {
            Signal::Trip(trip) if trip.ticket == patient.ticket() => break,
            other => assert!(!matches!(other, Signal::Silence), "the trip never came"),
        }
    }
    assert!(patient.blocking_braked(), "{:?}", patient.blocking_outcome());
    assert!(!late.blocking_braked());
}

#[test]
fn a_key_allows_only_what_it_was_granted() {
    let (cluster, client) = Cluster::start();
    let targets = Some(vec!["crane/0".into()]);
    let tool = cluster.connect(Grant {
        priority: Priority::Normal,
        targets,
        endpoints: Some(vec![]),
        operator: false,
        ..Grant::everything()
    });
    let outcome = |index, terms| tool.send(cluster.crane(index), &Note(1), terms).unwrap().blocking_outcome();
    delivered(outcome(0, Terms::normal(secs(10))));
    assert_eq!(outcome(0, patient()).outcome, Outcome::Refused(Reason::Forbidden));
    assert_eq!(outcome(1, Terms::normal(secs(10))).outcome, Outcome::Refused(Reason::Forbidden));
    assert_eq!(
        tool.attach(client.directory().endpoint("hoist/0").unwrap()).blocking_attached(),
        Err(Detached)
    );

    let stranger = NodeKeys::generate().issue("test", Grant::everything()).unwrap();
    assert!(matches!(Client::blocking_connect(&cluster.layout, stranger), Err(Error::Unreachable(_))));
}

/// Ends the connection with a message, a group and a broadcast open, none of which is released yet.
fn expect_true_outcomes_after(end: impl FnOnce(&Client, Addr<Crane>)) {
    let (cluster, client) = Cluster::start();
    let mut hoist = client.attach(client.directory().endpoint("hoist/0").unwrap()).silence_after(millis(1));
    let (began, held) = (Instant::now(), Terms::control(secs(6)).release(secs(5)));
    let (quay, slow) = (client.directory().set("quay").unwrap(), client.new_sender());
    let group = Group::atomic().with(cluster.crane(0), &Note(2)).with(cluster.crane(1), &Note(2));
    let open = [
        slow.send(cluster.crane(0), &Note(1), held).unwrap().into(),
        slow.send_group(group, held).unwrap().into(),
        slow.broadcast_json(quay, Json { kind: "note", text: "3" }, held).unwrap(),
    ];
    end(&client, cluster.crane(2));

    assert_eq!(client.blocking_next_reply().err(), Some(Disconnected));
    assert!(client.has_ended());
    assert!(matches!(hoist.blocking_next(), Ok(Signal::Silence)));
    assert_eq!(hoist.blocking_next().err(), Some(Detached));
    let late = client.send(cluster.crane(0), &Note(4), patient()).unwrap().blocking_outcome();
    assert_eq!((late.message(), late.outcome), (Some(Note(4)), Outcome::Refused(Reason::Disconnected)));
    client.blocking_flush();

    let reports: Vec<_> = open.iter().flat_map(|sent| sent.blocking_settled()).map(|it| it.outcome).collect();
    assert_eq!(reports, vec![Outcome::Unconfirmed { last: true }; 5]);
    assert!(began.elapsed() >= secs(6), "they could still have started");
}

#[test]
fn a_disconnected_client_ends_every_wait_with_a_true_outcome() {
    expect_true_outcomes_after(|client, _| client.disconnect().unwrap());
}

#[test]
fn so_does_a_client_whose_thread_has_panicked() {
    struct Bomb;
    impl Wake for Bomb {
        fn wake(self: Arc<Self>) {
            panic!("a waker runs on the client's thread");
        }
    }
    expect_true_outcomes_after(|client, crane| {
        let waker = Waker::from(Arc::new(Bomb));
        let sent = client.send(crane, &Note(9), patient().release(secs(2))).unwrap();
        // The panic leaves its list of waiters in no state to be dropped.
        let mut outcome = std::mem::ManuallyDrop::new(Box::pin(sent.outcome()));
        assert!(outcome.as_mut().poll(&mut task::Context::from_waker(&waker)).is_pending());
        assert!(block_on(client.next_reply_or_end()).is_none());
        assert!(client.disconnect().is_err());
    });
}

#[test]
fn a_disconnect_ends_waits_that_have_an_hour_left() {
    let (cluster, client) = Cluster::start();
    let (hour, crane) = (secs(3600), cluster.crane(0));
    let mut hoist = client.attach(client.directory().endpoint("hoist/0").unwrap()).silence_after(hour);
    cluster.nodes.iter().for_each(|node| node.stop().unwrap());
    block_on(async {
        let mut question = pin!(client.ask::<Notes, _, _>(crane, &Query, Terms::control(hour)));
        let (mut flush, mut reply) = (pin!(client.flush()), pin!(client.next_reply()));
        assert!(poll_once(&mut question).await.is_none());
        assert!(poll_once(&mut flush).await.is_none());
        assert!(poll_once(&mut reply).await.is_none());
        client.disconnect().unwrap();

        assert!(matches!(poll_once(question).await, Some(Err(AskError::Unanswered))));
        assert_eq!(poll_once(flush).await, Some(()));
        assert!(matches!(poll_once(reply).await, Some(Err(Disconnected))));
        assert!(matches!(poll_once(hoist.next()).await, Some(Ok(Signal::Silence))));
        assert!(matches!(poll_once(hoist.next()).await, Some(Err(Detached))));
        let later = poll_once(client.ask::<Notes, _, _>(crane, &Query, Terms::control(hour))).await;
        assert!(matches!(later, Some(Err(AskError::NotDelivered(_)))), "{later:?}");
    });
}

#[test]
fn a_flush_ends_whether_or_not_the_connection_has() {
    let (cluster, client) = Cluster::start();
    client.blocking_ask::<Notes, _, _>(cluster.crane(0), &Query, patient()).unwrap();
    client.blocking_flush();
    client.disconnect().unwrap();
    client.blocking_flush();
}

#[test]
fn answers_pass_the_replies_that_nobody_reads() {
    let (cluster, client) = Cluster::start();
    let planner = client.directory().find::<Planner>("planner/0").unwrap();
    let echo = |n| client.send(planner, &Order::Echo(n), patient()).unwrap();
    // A few at a time, since a log that has stalled has no room for all. The simulator sends them in one burst.
    for first in (0..1_100).step_by(25) {
        Vec::from_iter((first..first + 25).map(echo))
            .iter()
            .for_each(|sent| delivered(sent.blocking_outcome()));
    }
    // Until the replies have come.
    std::thread::sleep(secs(1));
    client.blocking_ask::<Notes, _, _>(cluster.crane(0), &Query, patient()).unwrap();
    assert_eq!(client.blocking_next_reply().unwrap().message(), Some(Note(0)));
}

#[test]
fn a_group_that_its_client_refuses_names_the_member_at_fault() {
    let (cluster, client) = Cluster::start();
    let large = locked(&"x".repeat(5 << 20));
    let group = Group::atomic().with(cluster.crane(0), &locked("A")).with(cluster.crane(1), &large);
    let report = client.send_group(group, patient()).unwrap().blocking_outcome();
    assert!(matches!(report.failure(), Some(Reason::TooLarge { .. })));
    assert_eq!(report.to, cluster.crane(1).into());
}

//! What watchers are told is true, and telling them costs no stop.

use tidegate_proto::{observe::*, *};
use tidegate_sim::World;

use crate::{lab::*, puppet::STOP};

const HOME: NodeId = NodeId(0);

/// The last answer in 200 ms.
fn ask(lab: &mut Lab, asker: ClientId, node: NodeId, question: Question) -> Answer {
    let mut answer = None;
    for _ in 0..10 {
        lab.with_client(asker, |client, now| client.ask(now, node, question.clone()));
        lab.run_for(ms(20));
        answer =
            lab.with_client(asker, |client, _| std::iter::from_fn(|| client.poll_answer()).last()).or(answer);
    }
    answer.expect("the node never answered").1
}

pub(crate) fn observation(lab: &mut Lab, node: NodeId) -> Observation {
    let Answer::Status(status) = ask(lab, lab.client, node, Question::Status) else { panic!("wrong answer") };
    status.1
}

fn failures(lab: &mut Lab, asker: ClientId) -> Vec<Failure> {
    let question = Question::Failures(Filter::default());
    let Answer::Failures(failures) = ask(lab, asker, HOME, question) else { panic!("wrong answer") };
    failures
}

#[test]
fn a_crowd_of_watchers_costs_no_stop_and_gets_one_answer_a_tick() {
    in_lab(|lab| {
        let watchers: Vec<_> = (0..20).map(|_| lab.add_client(Grant::everything())).collect();
        lab.await_settled(Span::secs(1));
        let began = lab.now();
        for (millis, &watcher) in (0..1_000).flat_map(|at| watchers.iter().map(move |watcher| (at, watcher)))
        {
            let ask_all =
                |client: &mut Client, now| (0..3).for_each(|n| client.ask(now, NodeId(n), Question::Status));
            lab.at(began + ms(millis), move |world| world.with_client(watcher, ask_all));
        }
        lab.keep_stopping(0, ms(500));
        lab.kill(node(1));
        lab.keep_stopping(0, ms(500));
        let ticks = ((lab.now() - began).0 / lab.cluster().settings.tick.0) as usize;
        let from_home = |client: &mut Client, _| {
            std::iter::from_fn(|| client.poll_answer()).filter(|(node, _)| *node == HOME).count()
        };
        let answers: Vec<_> = watchers.iter().map(|&watcher| lab.with_client(watcher, from_home)).collect();
        assert!(
            answers.iter().all(|&count| count + 1 >= ticks / watchers.len())
                && answers.iter().sum::<usize>() <= ticks + 1,
            "{answers:?}"
        );
        lab.restart(NodeId(1));
    });
}

#[test]
fn a_paused_leader_reports_its_fall_and_none_of_its_successors_deliveries_as_failed() {
    in_lab(|lab| {
        let held = lab.send_note(planner(0, 0), window(100, 200));
        lab.await_acceptance(&held);
        let cut = lab.partition([node(0)]);
        lab.run_for(ms(2));
        lab.pause(node(0));
        lab.keep_stopping(0, ms(400));
        lab.expect_delivered(&held);
        // It wakes to find the held message expired, before it hears of its successor.
        lab.resume(node(0));
        lab.run_for(ms(100));
        lab.heal(cut);
        lab.run_for(ms(300));
        assert!(lab.status(HOME).unwrap().counters.missed.iter().sum::<u64>() > 0, "it never expired there");
        let seen: Vec<_> = (0..3).map(|n| observation(lab, NodeId(n))).collect();
        assert!(seen.iter().all(|seen| seen.failures.is_empty()), "{seen:?}");
        let has = |seen: &Observation, what| seen.events.iter().any(|event| event.what == what);
        assert!(has(&seen[0], Happening::LeftLead { shard: ShardId(0), willingly: false }));
        let cause = Some(TakeoverCause::StopWaiting);
        assert!(seen.iter().any(|seen| has(seen, Happening::TookLead { shard: ShardId(0), cause })));
    });
}

#[test]
fn the_histogram_has_every_stop_and_no_time_beyond_what_its_sender_saw() {
    in_lab(|lab| {
        let mut longest = Span::ZERO;
        for _ in 0..50 {
            let sent = lab.send_stop([carrier(0, 0)]);
            lab.expect_on_time(&sent);
            longest = longest.max(lab.reports(&sent, 0).last().unwrap().0);
        }
        let stops = observation(lab, HOME).stops;
        assert_eq!(stops.count(), 50);
        let doubt = lab.status(HOME).unwrap().clock_width * 2;
        assert!(stops.total > Span::ZERO && stops.total / 50 <= longest + doubt, "{stops:?} {longest:?}");
    });
}

#[test]
fn a_stop_that_one_leader_ran_and_the_next_committed_is_timed() {
    in_lab(|lab| {
        let sent = lab.send_stop([carrier(0, 0)]);
        let delivered = |world: &World, n| world.status(NodeId(n)).unwrap().counters.delivered[0];
        assert!(lab.run_until(ms(10), |world| delivered(world, 0) == 1));
        lab.run_for(Span::micros(100));
        lab.kill(node(0));
        lab.expect_on_time(&sent);
        let timed: u64 = [1, 2].map(|n| observation(lab, NodeId(n)).stops.count()).iter().sum();
        assert_eq!((timed, delivered(lab, 1) + delivered(lab, 2)), (1, 0));
        lab.restart(HOME);
    });
}

#[test]
fn a_stop_that_vouchers_finished_is_not_called_late_after_a_slow_takeover() {
    // For some of these, the takeover comes just after the deadline.
    (8..=20).for_each(expect_no_false_alarm);
}

fn expect_no_false_alarm(deadline_ms: i64) {
    in_lab(|lab| {
        let stop = lab.stop(carrier(0, 0));
        let sent = lab.send(&stop, terms(Priority::Safety, deadline_ms));
        assert!(lab.run_until(ms(10), |world| world.status(HOME).unwrap().counters.delivered[0] == 1));
        lab.run_for(Span::micros(100));
        lab.kill(node(0));
        lab.expect_on_time(&sent);
        let seen = [1, 2].map(|n| observation(lab, NodeId(n)));
        assert!(seen.iter().all(|seen| seen.failures.is_empty()), "{seen:?}");
        lab.restart(HOME);
    });
}

#[test]
fn a_flood_is_counted_exactly_and_hides_no_other_failure() {
    Lab::new(1, |_| {}).run(|lab| {
        let hurried = lab.send_note(carrier(0, 0), Terms { deadline: Span::micros(100), ..control(0) });
        lab.failure(&hurried);
        let flooder = lab.add_client(Grant::everything());
        lab.await_settled(Span::secs(1));
        // All in one burst, which the sender's own throttle is too late for.
        let flood: Vec<_> = (0..3_000).map(|_| lab.work(planner(0, 1), ms(1), Span::micros(950))).collect();
        World::send(lab, flooder, flood, Together::Independent, terms(Priority::Bulk, 500));
        lab.run_for(ms(700));
        let is_refused =
            |report: &Report| matches!(report.outcome, Outcome::Refused(Reason::Overloaded { .. }));
        let refused = lab.journal(flooder).reports.iter().filter(|(_, report)| is_refused(report)).count();
        let counts = observation(lab, HOME).failures;
        let counted = counts.iter().find(|it| (it.priority, &*it.reason) == (Priority::Bulk, "overloaded"));
        assert!(refused > 2_000 && counted.unwrap().count == refused as u64, "{refused} {counts:?}");

        let kept = failures(lab, lab.client);
        assert!(kept.len() <= 2 * 16 + 1 && kept.last().unwrap().priority == Priority::Control, "{kept:?}");
        let trace = kept.iter().find(|it| it.reason_name() == "overloaded").unwrap().trace.unwrap();
        assert!(matches!(trace.hold, Some(Hold::WorkerShare(_))) && trace.booked > ms(200), "{trace:?}");
    });
}

#[test]
fn a_trace_says_when_a_message_was_accepted_and_what_held_it() {
    in_lab(|lab| {
        let hangs = lab.work(planner(0, 0), Span::micros(10), ms(300));
        let sent = lab.send(&hangs, control(30));
        assert!(matches!(lab.failure(&sent), Reason::HandlerFailed(_)));
        let trace = failures(lab, lab.client)[0].trace.unwrap();
        assert_eq!(trace.hold, Some(Hold::Handler));
        assert!(trace.accepted.is_some_and(|at| Span::ZERO < at && at < ms(8)), "{trace:?}");
        assert!(ms(30) <= trace.decided && trace.decided < trace.committed && trace.led_from < Span::ZERO);
    });
}

#[test]
fn a_key_sees_only_failures_of_messages_that_it_could_have_sent() {
    in_lab(|lab| {
        let targets = Some(vec!["Planning-0-1".into()]);
        let tool = lab.add_client(Grant { targets, operator: false, ..Grant::everything() });
        lab.await_settled(Span::secs(1));
        for slot in [0, 1] {
            let letter = lab.letter(Address::Actor(planner(0, slot)), crate::puppet::UNKNOWN, 4);
            let sent = lab.send(&letter, control(100));
            assert_eq!(lab.failure(&sent), Reason::NoHandler);
        }
        assert_eq!(failures(lab, lab.client).len(), 2);
        let seen: Vec<_> = failures(lab, tool).iter().map(|failure| failure.route.unwrap().to).collect();
        assert_eq!(seen, [Address::Actor(planner(0, 1))]);
    });
}

#[test]
fn a_key_does_not_see_why_another_member_of_a_group_failed() {
    in_lab(|lab| {
        let targets = Some(vec!["Planning-0-1".into()]);
        let tool = lab.add_client(Grant { targets, operator: false, ..Grant::everything() });
        lab.await_settled(Span::secs(1));
        let letters = vec![lab.note(planner(0, 0)), lab.note(planner(0, 1))];
        lab.script(&letters[0], |_, _| panic!("a secret"));
        let sent = lab.send_all(letters, Together::Atomic, control(200));
        lab.outcomes(&sent);
        let own = failures(lab, tool)
            .into_iter()
            .filter(|it| it.route.unwrap().to == Address::Actor(planner(0, 1)));
        let seen: String = own.map(|it| it.reason.unwrap().to_string()).collect();
        assert!(seen.contains("the handler failed") && !seen.contains("a secret"), "{seen}");
    });
}

#[test]
fn a_stop_that_reached_no_node_is_a_trouble_once_one_can_be_told() {
    in_lab(|lab| {
        let troubles =
            |lab: &mut Lab| observation(lab, HOME).troubles.into_iter().map(|it| it.name).collect::<Vec<_>>();
        let mut stop = lab.stop(carrier(0, 0));
        let sent = lab.send(&stop, terms(Priority::Safety, 20));
        lab.expect_delivered(&sent);
        assert!(troubles(lab).is_empty());
        stop.payload = vec![0; 1 << 20].into();
        let sent = lab.send(&stop, terms(Priority::Safety, 20));
        assert!(matches!(lab.failure(&sent), Reason::TooLarge { .. }));
        lab.run_for(Span::secs(1));
        assert_eq!(troubles(lab), ["stop_failed"]);
        lab.run_for(Span::secs(61));
        assert!(!observation(lab, HOME).troubles[0].stands, "it was told for ever");
    });
}

#[test]
fn a_stop_to_a_dead_shard_is_a_trouble_on_a_node_that_lives() {
    in_lab(|lab| {
        let client = lab.client;
        let connected = |lab: &mut Lab| lab.with_client(client, |client, _| client.nodes_connected());
        let all = connected(lab);
        (0..2).for_each(|number| lab.kill(node(number)));
        let sent = lab.send_stop([carrier(0, 0)]);
        lab.run_for(Span::secs(5));
        assert!(matches!(lab.reports(&sent, 0)[0].1, Outcome::Unconfirmed { .. }));
        assert!(observation(lab, NodeId(2)).troubles.iter().any(|it| it.name == "stop_failed" && it.stands));
        assert_eq!(connected(lab), all - 2);
        (0..2).for_each(|number| lab.restart(NodeId(number)));
        lab.run_for(Span::secs(2));
        assert_eq!(connected(lab), all);
    });
}

#[test]
fn a_clock_that_jumps_is_reported() {
    in_lab(|lab| {
        lab.jump_clock(node(0), ms(500));
        lab.run_for(ms(500));
        let events: Vec<_> = observation(lab, HOME).events.iter().map(|event| event.what.clone()).collect();
        assert!(events.iter().any(|what| matches!(what, Happening::Recovered { .. })), "{events:?}");
        assert!(events.iter().any(|what| matches!(what, Happening::ClockContradicted { .. })), "{events:?}");
        assert!(events.contains(&Happening::ClockSuspect), "{events:?}");
    });
}

#[test]
fn a_safety_command_that_brakes_nothing_is_one_failed_stop() {
    let stop_and_count = |lab: &mut Lab| {
        let machine = Address::Actor(ActorId { shard: ShardId(0), slot: 0 });
        let (stop, brake) = (lab.letter(machine, STOP, 4), lab.command());
        lab.relay(&stop, &brake, terms(Priority::Safety, 20));
        lab.send(&stop, terms(Priority::Safety, 20));
        lab.run_for(ms(300));
        let stops = observation(lab, HOME).failures.into_iter().filter(|it| it.priority == Priority::Safety);
        stops.map(|it| format!("{} {:?} {}", it.count, it.fate, it.reason)).collect::<Vec<_>>()
    };
    in_lab(|lab| {
        let (refused, unconfirmed) = ("1 Refused not_attached", "1 Unconfirmed none");
        assert_eq!(stop_and_count(lab), [refused]);
        let gateway = lab.attach_gateway();
        assert_eq!(stop_and_count(lab), [refused]);
        let cut = lab.partition([Peer::Client(gateway)]);
        assert_eq!(stop_and_count(lab), [refused, unconfirmed]);
        lab.heal(cut);
        lab.run_for(Span::secs(2));
        assert_eq!(stop_and_count(lab), [refused, unconfirmed]);
    });
}

#[test]
fn a_command_that_fails_at_its_gateway_is_listed_under_its_own_kind() {
    crate::brakes::at_quay(1, false, |quay| {
        let kind = quay.lab.command().kind;
        quay.hold(true);
        quay.drive(100);
        quay.lab.run_for(ms(300));
        let gateway = quay.gateway_peer();
        quay.lab.kill(gateway);
        quay.drive(100);
        quay.lab.run_for(ms(300));
        let seen = failures(quay.lab, quay.lab.client);
        let seen: Vec<_> = seen.iter().map(|it| (it.fate, it.route.unwrap().kind)).collect();
        assert_eq!(seen, [(Fate::Unconfirmed, kind), (Fate::Missed, kind)]);
    });
}

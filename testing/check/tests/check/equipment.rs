//! What gateways were handed, judged on one host and from digests alike.

use tidegate_check::{BrakeFigures, Part, Passed, Record, Signal, Violation::*, Why};

use super::*;

const EQUIPPED: &str = r#"
name = "equipped"
seed = 3
warmup = "500ms"
duration = "4s"
cluster = { nodes = 6 }
terminal = { zones = 2, carriers = 8, cranes = 2, planners = 8, gateways = true }
traffic = [
  { name = "stop", kind = "stop", from = "client", rate = 2, arrival = "periodic", local = 1.0, priority = "safety", deadline = "20ms", resume_after = "30ms" },
  { name = "lift", kind = "lift", from = "client", rate = 20, arrival = "periodic", local = 1.0, priority = "control", deadline = "100ms", gap = ["50ms", "50ms"], start = "490ms" },
]
"#;
/// Of zone 0, with node 1 as its home.
const CRANE: u32 = 8;
const NAME: u64 = 77;

/// A flawless run, and a stop to [`CRANE`] with its resume, and the lifts due 10 ms before and 90 ms after it.
struct Scene {
    drill: Drill,
    stop: MessageId,
    due: Nanos,
    lift_before: MessageId,
    lift_after: MessageId,
}

fn is_handed(id: MessageId) -> impl Fn(&Draft) -> bool {
    move |draft| {
        let is_it =
            matches!(draft.event, Event::Signal { signal: Signal::Command(it), .. } if it.message == id);
        is_it && draft.author == Author::Gateway(CRANE)
    }
}

impl Scene {
    fn new() -> Self {
        let mut drill = Drill::of(EQUIPPED);
        drill.remove(|draft| matches!(draft.event, Event::HandOver { .. }));
        let turns = drill.records().into_iter().filter_map(|packed| packed.unpack());
        drill.drafts.extend(turns.filter_map(|Record { author, after, at, event }| {
            let (Author::Actor(actor, _), Event::Delivery { message, .. }) = (author, event) else {
                return None;
            };
            let signal =
                Signal::Command(Passed { message, turn: after.length + 1, stamp: Record::stamp(at) });
            let event = Event::Signal { signal, doubt_us: 0 };
            (!message.is_confirmation()).then_some(Draft {
                author: Author::Gateway(actor),
                at: at + MS,
                event,
                counts: true,
            })
        }));
        let due_at = |traffic, due| {
            let all = operations(&drill.plan, traffic);
            all.iter().find(|it| it.due == due * MS && drill.drafts.iter().any(is_handed(it.id))).unwrap().id
        };
        let (stop, lift_before, lift_after) =
            (due_at("stop", 2000), due_at("lift", 1990), due_at("lift", 2090));
        assert_eq!(drill.plan.roster.home(CRANE), 1);
        let mut scene = Self { drill, stop, due: EPOCH + 2000 * MS, lift_before, lift_after };
        scene.push(Author::Client(0), 0, Event::Named { name: NAME, message: stop });
        scene
    }

    fn push(&mut self, author: Author, after_ms: Nanos, event: Event) {
        self.drill.drafts.push(Draft { author, at: self.due + after_ms * MS, event, counts: true });
    }

    fn hand(&mut self, after_ms: Nanos, signal: Signal) {
        self.push(Author::Gateway(CRANE), after_ms, Event::Signal { signal, doubt_us: 0 });
    }

    /// The gateway is not handed this message's command.
    fn withhold(&mut self, id: MessageId) -> Passed {
        let Event::Signal { signal: Signal::Command(passed), .. } = self.drill.find(is_handed(id)).event
        else {
            unreachable!()
        };
        self.drill.remove(is_handed(id));
        passed
    }

    fn hand_at(&mut self, id: MessageId, after_ms: Nanos) {
        self.drill.find(is_handed(id)).at = self.due + after_ms * MS;
    }

    fn fault(&mut self, effect: Effect, nodes: &[u32], from_ms: Nanos, until_ms: Nanos) {
        self.drill.fault(effect, nodes, self.due + from_ms * MS, self.due + until_ms * MS);
    }

    /// Both checkers find just these, and agree on the brakes.
    #[track_caller]
    fn finds(&self, expected: &[(Violation, u64)]) -> BrakeFigures {
        let [local, merged] = [self.drill.verdict(), hosts::merged(&self.drill)].map(|verdict| {
            assert_found(&verdict, expected);
            verdict.traffic["stop"].brakes.clone().unwrap()
        });
        assert_eq!(format!("{local:?}"), format!("{merged:?}"));
        local
    }

    /// How many lifts are not valid, and how many of the others are not on time.
    fn lifts_lost(&self) -> (u64, u64) {
        let [local, merged] = [self.drill.verdict(), hosts::merged(&self.drill)].map(|verdict| {
            let lifts = &verdict.traffic["lift"];
            assert_eq!(lifts.offered - lifts.valid, lifts.superseded_by_stops);
            (lifts.superseded_by_stops, lifts.valid - lifts.on_time)
        });
        assert_eq!(local, merged);
        local
    }
}

#[test]
fn a_flawless_run_brakes_and_resumes_every_stop() {
    let scene = Scene::new();
    let (brakes, stops) = (scene.finds(&[]), &scene.drill.verdict().traffic["stop"]);
    assert_eq!((stops.offered, stops.on_time, stops.resumed, brakes.braked), (8, 8, 8, 8));
    assert!(brakes.brake_max_ms.is_some_and(|ms| (2.0..2.1).contains(&ms)), "{brakes:?}");
    assert_eq!(scene.lifts_lost(), (0, 0));
}

#[test]
fn a_stop_that_never_reaches_one_gateway_is_a_lost_brake() {
    let mut scene = Scene::new();
    scene.withhold(scene.stop);
    let brakes = scene.finds(&[(LostBrake, 1)]);
    assert_eq!((brakes.braked, brakes.brake_max_ms), (7, None));
    assert!(brakes.late_brakes[0].ends_with("crane/0 (node 1), due at 1.500000 s: never"), "{brakes:?}");
}

#[test]
fn go_safe_stands_for_earlier_commands_until_50_ms_after_their_deadline() {
    for (at, braked, lost) in [(19, 8, 0), (70, 7, 0), (75, 7, 1)] {
        let mut scene = Scene::new();
        let (stop, resume) = (scene.withhold(scene.stop), scene.withhold(scene.stop.resume()));
        scene.hand(at, Signal::GoSafe(Some(if at < 30 { stop } else { resume })));
        scene.hand(80, Signal::GoSafe(Some(resume)));
        assert_eq!(scene.finds(&[(LostBrake, 1)][..lost]).braked, braked);
    }
}

#[test]
fn a_trip_brakes_once_and_lets_nothing_pass_until_its_command_comes() {
    let mut scene = Scene::new();
    let stop = scene.withhold(scene.stop);
    scene.hand(1, Signal::Trip(NAME));
    scene.hand(25, Signal::GoSafe(Some(stop)));
    assert_eq!(scene.finds(&[]).braked, 8);
    scene.hand_at(scene.lift_before, 5);
    scene.finds(&[(LostBrake, 1)]);
    scene.hand(6, Signal::Trip(NAME));
    scene.finds(&[(Duplicate, 1), (LostBrake, 1)]);
}

/// The crane's stop is refused, and a default stop begins at this time. Gives that turn's command too.
fn with_default_stop(after_ms: Nanos) -> (Scene, Signal) {
    let mut scene = Scene::new();
    let stop = scene.withhold(scene.stop);
    // The default stop takes the missed one's place in the latch.
    let message = MessageId::default_stop(0);
    let is_here = |draft: &Draft| draft.author == Author::Actor(CRANE, Part::Latch);
    let turn = scene.drill.find(|draft| is_turn(stop.message)(draft) && is_here(draft));
    (turn.at, turn.event) =
        (scene.due + after_ms * MS, Event::Delivery { message, stamp: 0, took: 0, latch_turns: 0 });
    let default = Passed { message, stamp: Record::stamp(turn.at), ..stop };
    let is_mine = |draft: &Draft| matches!(draft.event, Event::Report { target: CRANE, .. });
    if let Event::Report { outcome, .. } =
        &mut scene.drill.find(|it| is_report(stop.message)(it) && is_mine(it)).event
    {
        *outcome = Outcome::Refused(Why::Overloaded);
    }
    (scene, Signal::Command(default))
}

#[test]
fn only_a_default_stop_closes_the_trip_of_a_stop_that_missed() {
    let (mut scene, command) = with_default_stop(5);
    scene.hand(1, Signal::Trip(NAME));
    // The default stop is lost, and the resume and the ten lifts before the next stop pass the open trip.
    assert!(scene.drill.verdict().violations[&LostBrake] > 11);
    scene.hand(6, command);
    let brakes = scene.finds(&[]);
    assert_eq!((brakes.braked, brakes.default_stops), (8, 1));
}

#[test]
fn a_default_stop_closes_a_later_trip_only_if_that_is_of_an_earlier_stop_and_comes_with_its_command() {
    let lost_brakes = |began_ms, trip_ms, command_ms| {
        let (mut scene, command) = with_default_stop(began_ms);
        scene.hand(trip_ms, Signal::Trip(NAME));
        scene.hand(command_ms, command);
        scene.drill.verdict().violations.get(&LostBrake).copied().unwrap_or(0)
    };
    assert_eq!(lost_brakes(5, 7, 8), 0);
    assert!(lost_brakes(-2, 7, 8) > 10, "the stop was due after the turn began");
    assert!(lost_brakes(5, 9, 8) > 10, "the trip came after the command");
}

/// The crane's stop is refused, and trips at 7 ms. A replay, which `change` may spoil, began at 5 ms and is handed over at 8.
fn replayed(change: impl Fn(&mut MessageId, &mut u32, &mut u32)) -> Scene {
    let mut scene = Scene::new();
    let stop = scene.withhold(scene.stop);
    let is_here = |draft: &Draft| draft.author == Author::Actor(CRANE, Part::Latch);
    let turn = scene.drill.find(|draft| is_turn(stop.message)(draft) && is_here(draft));
    let Event::Delivery { message, stamp, latch_turns, .. } = &mut turn.event else { unreachable!() };
    (turn.at, *message, *latch_turns) = (scene.due + 5 * MS, message.replay(), 0);
    change(message, stamp, latch_turns);
    let replay = Passed { message: *message, stamp: Record::stamp(turn.at), ..stop };
    let is_mine = |draft: &Draft| matches!(draft.event, Event::Report { target: CRANE, .. });
    if let Event::Report { outcome, .. } =
        &mut scene.drill.find(|it| is_report(stop.message)(it) && is_mine(it)).event
    {
        *outcome = Outcome::Refused(Why::Overloaded);
    }
    scene.hand(7, Signal::Trip(NAME));
    scene.hand(8, Signal::Command(replay));
    scene
}

#[test]
fn a_replay_closes_the_trip_of_its_own_stop_whenever_that_came() {
    assert_eq!(replayed(|_, _, _| {}).finds(&[]).default_stops, 1);
    let of_an_earlier_stop = replayed(|message, _, _| message.0 -= 1).drill.verdict();
    assert!(of_an_earlier_stop.violations[&LostBrake] > 10);
}

#[test]
fn a_replays_command_may_be_late_only_behind_its_own_stops_open_trip() {
    // The command is due at 75 ms.
    for (trip, tripped_at, lost) in [(NAME, 1, 0), (NAME, 74, 0), (NAME, 78, 1), (NAME + 1, 1, 1)] {
        let mut scene = replayed(|_, _, _| {});
        let is_trip = |draft: &Draft| matches!(draft.event, Event::Signal { signal: Signal::Trip(_), .. });
        scene.drill.remove(is_trip);
        scene.hand(tripped_at, Signal::Trip(trip));
        let (replay, resume) = (scene.withhold(scene.stop.replay()), scene.withhold(scene.stop.resume()));
        scene.hand(79, Signal::GoSafe(Some(replay)));
        scene.hand(80, Signal::GoSafe(Some(resume)));
        scene.finds(&[(LostBrake, 1)][..lost]);
    }
}

#[test]
fn a_replay_has_the_sender_and_the_fields_of_its_stop() {
    replayed(|_, _, sender| *sender = 1).finds(&[(FalseOutcome, 1)]);
    assert_found(&replayed(|_, stamp, _| *stamp += 1).drill.verdict(), &[(LostState, 1)]);
}

#[test]
fn an_earlier_command_after_a_stop_or_in_its_place_is_a_lost_brake() {
    let mut scene = Scene::new();
    scene.hand_at(scene.lift_before, 5);
    scene.finds(&[(LostBrake, 1)]);
    scene.withhold(scene.stop);
    scene.finds(&[(LostBrake, 2)]);

    let mut scene = Scene::new();
    scene.hand_at(scene.stop, 33);
    scene.finds(&[(Late, 1), (LostBrake, 1)]);
}

#[test]
fn a_later_command_waits_for_a_safety_command() {
    let mut scene = Scene::new();
    let resume = scene.withhold(scene.stop.resume());
    scene.hand(95, Signal::GoSafe(Some(resume)));
    scene.finds(&[(Reordered, 1)]);
}

#[test]
fn a_command_comes_once_and_from_a_turn_that_counts() {
    let mut scene = Scene::new();
    let stop = scene.withhold(scene.stop);
    [2, 3].into_iter().for_each(|at| scene.hand(at, Signal::Command(stop)));
    scene.hand(4, Signal::Command(Passed { stamp: stop.stamp + 1, ..stop }));
    scene.finds(&[(Duplicate, 1), (LostState, 1)]);
}

#[test]
fn a_command_may_come_from_a_turn_after_its_actors_last_answer() {
    // The actors answer 10 s after the traffic has drained.
    for (after_ms, later_turns, lost) in [(60_000, 1000, 0), (2000, 1000, 1), (60_000, 0, 1)] {
        let mut scene = Scene::new();
        let stop = scene.withhold(scene.stop);
        scene.hand(2, Signal::Command(stop));
        let unknown = Passed { turn: stop.turn + later_turns, stamp: stop.stamp + 1, ..stop };
        scene.hand(after_ms, Signal::Command(unknown));
        scene.finds(&[(LostState, 1)][..lost]);
    }
}

#[test]
fn only_a_struck_gateway_is_left_out_and_it_must_still_be_told() {
    for (effect, nodes, from, until, left_out, lost) in [
        (Effect::PauseGateway, &[1][..], 15, 300, 2, 0),
        (Effect::KillGateway, &[1], -600, -90, 2, 0),
        (Effect::Partition { one_way: false }, &[0, 1], -10, 300, 5, 0),
        (Effect::PauseGateway, &[1], 25, 300, 0, 0),
        (Effect::PauseGateway, &[1], 15, 100, 2, 1),
        (Effect::Kill, &[1, 2], -10, 100, 0, 0),
        (Effect::KillGateway, &[1], -600, -110, 2, 1),
        (Effect::KillGateway, &[2], -10, 100, 1, 1),
        (Effect::Kill, &[1], -10, 100, 0, 1),
    ] {
        let mut scene = Scene::new();
        scene.fault(effect, nodes, from, until);
        let (stop, resume) = (scene.stop, scene.stop.resume());
        let is_silent = |it: &Draft| {
            it.author == Author::Gateway(CRANE) && (scene.due..scene.due + 400 * MS).contains(&it.at)
        };
        let silenced: Vec<_> = scene.drill.drafts.extract_if(.., |it| is_silent(it)).collect();
        assert!(silenced.iter().any(is_handed(stop)) && silenced.iter().any(is_handed(resume)));
        scene.hand(400, Signal::GoSafe(None));
        let brakes = scene.finds(&[(LostBrake, 2)][..lost]);
        let is_left_out = nodes.contains(&1) && left_out > 0;
        // The stop is for five machines.
        let has_none = left_out == 5;
        assert_eq!(
            (brakes.gateways_left_out, brakes.braked, brakes.stops_without_gateways),
            (left_out, 7 + u64::from(is_left_out && !has_none), u64::from(has_none)),
            "{effect:?} {from}"
        );
    }
}

#[test]
fn a_lift_that_is_not_handed_over_fails_unless_a_stop_superseded_it() {
    let mut scene = Scene::new();
    scene.withhold(scene.lift_before);
    assert_eq!(scene.lifts_lost(), (1, 0));
    // No stop was under way for the first. The next stop reached the gateway while the second one's command
    // lived, but was due too late to excuse it.
    let early = MessageId(scene.lift_before.0 + 9);
    scene.withhold(scene.lift_after);
    scene.withhold(early);
    scene.hand_at(MessageId(scene.stop.0 + 1), 990);
    assert_eq!(scene.lifts_lost(), (1, 2));
}

/// The crane's gateway hears nothing of the stop or its resume for 400 ms. They are promised by 71 and 101 ms.
fn late_brake() -> Scene {
    let mut scene = Scene::new();
    let silence = scene.due..scene.due + 400 * MS;
    scene.drill.remove(|it| it.author == Author::Gateway(CRANE) && silence.contains(&it.at));
    scene.hand(400, Signal::GoSafe(None));
    scene
}

#[test]
fn a_late_brake_beside_a_short_stall_or_one_off_its_path_is_caught() {
    let (own, node) = (Author::Gateway(CRANE), Author::Node);
    for (authors, from, until, lost, is_caught) in [
        (&[own][..], 0, 400, 400, false),
        (&[own], 0, 70, 70, true),
        (&[own], 0, 400, 200, true),
        (&[own], 110, 400, 290, true),
        (&[Author::Gateway(0), Author::Client(0), node(3), node(4)], 0, 400, 400, true),
        (&[node(1)], 0, 400, 400, true),
        (&[node(1), node(2)], 0, 400, 400, false),
        (&[node(1), node(2)], 0, 70, 70, true),
    ] {
        let mut scene = late_brake();
        for &author in authors {
            scene.drill.stall(author, scene.due + from * MS..scene.due + until * MS, lost * MS);
        }
        scene.finds(&[(LostBrake, 2)][..is_caught.into()]);
        assert_eq!(scene.drill.verdict().excused[&Excused::BrakeByStall], if is_caught { 0 } else { 2 });
    }
}

#[test]
fn a_gateway_has_as_much_longer_to_come_back_as_it_was_stalled_meanwhile() {
    for (from, until, is_caught) in [(-300, -50, false), (-300, -200, true), (-900, -300, true)] {
        let mut scene = late_brake();
        scene.fault(Effect::KillGateway, &[1], -500, -300);
        let stall = scene.due + from * MS..scene.due + until * MS;
        scene.drill.stall(Author::Gateway(CRANE), stall, (until - from) * MS);
        scene.finds(&[(LostBrake, 2)][..is_caught.into()]);
    }
}

#[test]
fn a_late_brake_beside_a_slight_fault_or_one_off_its_path_is_caught() {
    let link = |ms, loss| Effect::SlowLink {
        delay: Duration::from_millis(ms),
        jitter: Duration::ZERO,
        loss,
        one_way: false,
    };
    for (effect, nodes, until, is_caught) in [
        (link(1, 0.5), &[1][..], 400, false),
        (link(50, 0.0), &[1], 400, false),
        (link(1, 0.0), &[1], 400, true),
        (link(1, 0.5), &[4], 400, true),
        (Effect::PauseGateway, &[1], 30, true),
        (Effect::Pause, &[1, 2], 30, true),
        (Effect::Pause, &[3, 4, 5], 400, true),
        (Effect::SlowHandler { factor: 100.0 }, &[0, 1, 2], 400, true),
    ] {
        let mut scene = late_brake();
        scene.fault(effect, nodes, 0, until);
        scene.finds(&[(LostBrake, 2)][..is_caught.into()]);
        assert_eq!(scene.drill.verdict().excused[&Excused::BrakeByFault], if is_caught { 0 } else { 2 });
    }
}

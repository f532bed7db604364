//! What the page makes of a shard's records.

use tidegate_proto::{
    EndpointId, Kind, Reason, Span,
    history::{Contents, Ending, Gap, Occasion, Source, Told},
};

use super::*;
use crate::{ClusterFile, millis};

fn layout(entries: &str) -> Layout {
    let node = |n| format!("[[node]]\nname = 'node-{n}'\naddress = '127.0.0.1:{}'\n", 7400 + 3 * n);
    let file = (0..3).map(node).collect::<String>() + "[[actors]]\ntype = 'crane'\ncount = 1\n";
    ClusterFile::parse("cluster.toml", &(file + entries)).unwrap().layout
}

fn equipment() -> Equipment {
    Equipment::new(&layout(""))
}

fn told(ago: Duration, what: Happened) -> Told {
    let at = (SystemTime::now() - ago).duration_since(std::time::UNIX_EPOCH).unwrap().as_micros() as i64;
    Told { at, slot: Some(0), what: Some(what), shown: None }
}

fn letter() -> Contents {
    Contents { kind: Kind(1), priority: Priority::Safety, payload: None }
}

fn stop() -> Happened {
    let (from, took) = (Source::Key("button".into()), Span::millis(3));
    Happened::Message { from, letter: letter(), ending: Ending::Delivered, took }
}

fn ended(occasion: Occasion, ending: Ending, ms: i64, settles: bool) -> Happened {
    Happened::SafetyCommand {
        to: EndpointId(0),
        letter: letter(),
        ending,
        took: Span::millis(ms),
        occasion,
        settles,
    }
}

fn command(occasion: Occasion) -> Happened {
    ended(occasion, Ending::Delivered, 2, false)
}

fn stop_after(ms: i64) -> Occasion {
    Occasion::Stop { before: Span::millis(ms) }
}

fn standing(stops: Vec<Told>) -> Finding {
    Finding::Stops { stops, end: Default::default(), are_declared: true }
}

fn give(equipment: &mut Equipment, now: Instant, finding: Finding) -> Value {
    let reply = Reply { freshness: Freshness::Current, finding, from: tidegate_proto::NodeId(0) };
    equipment.take(now, ShardId(0), Ok(reply));
    equipment.to_json(now)
}

/// The page's state, once it has read these after a pause of this long.
fn after(pause: Duration, found: Vec<Found>) -> Value {
    let (mut equipment, began) = (equipment(), Instant::now());
    give(&mut equipment, began, standing(Vec::new()));
    let mark = |found: &Found| RingMark {
        next: 1,
        seam: None,
        at: if let Found::Record(told) = found { told.at } else { i64::MAX / 2000 },
    };
    let found = found.into_iter().map(|found| (Ring::Safety, mark(&found), found)).collect();
    give(&mut equipment, began + pause, Finding::History(Page { found, ..Page::default() }))
}

fn records(ago: Duration, all: impl IntoIterator<Item = Happened>) -> Vec<Found> {
    all.into_iter().map(|what| Found::Record(told(ago, what).into())).collect()
}

#[test]
fn a_stop_that_was_read_earlier_is_not_shown_once_its_machine_has_retired() {
    let (mut equipment, now) = (equipment(), Instant::now());
    let before = give(&mut equipment, now, standing(vec![told(Duration::ZERO, stop())]));
    assert_eq!(before["stopped"][0]["actors"], json!(["crane/0"]));
    equipment.layout = layout("[[retired]]\nactors = ['crane/0']\n");
    assert_eq!(equipment.to_json(now)["stopped"], json!([]));
}

#[test]
fn a_late_stop_is_not_hidden_by_a_prompt_one_that_follows() {
    let all = [command(stop_after(300)), command(stop_after(5))];
    let brakes = &after(millis(500), records(Duration::ZERO, all))["brakes"]["main"];
    assert_eq!(
        [&brakes["in_time"], &brakes["late"], &brakes["max_ms"]],
        [&json!(1), &json!(1), &json!(302.0)]
    );
}

#[test]
fn only_the_command_of_a_stop_whose_time_is_known_is_in_time_or_late() {
    let all = [Occasion::DefaultStop, Occasion::Resume, Occasion::Unknown].map(command);
    let brakes = &after(millis(500), records(Duration::ZERO, all))["brakes"]["main"];
    let counts = ["in_time", "late", "not_handed", "untimed", "default_stops"].map(|key| &brakes[key]);
    assert_eq!(counts, [0, 0, 0, 1, 1]);
}

#[test]
fn a_command_that_is_settled_late_counts_once_and_is_the_slowest() {
    let all = [
        command(stop_after(1)),
        ended(stop_after(1), Ending::Unconfirmed, 50, false),
        ended(stop_after(1), Ending::Missed(Reason::Expired), 200, true),
    ];
    let brakes = &after(millis(500), records(Duration::ZERO, all))["brakes"]["main"];
    assert_eq!(["in_time", "late", "not_handed"].map(|key| &brakes[key]), [1, 1, 0]);
    assert_eq!(brakes["max_ms"], 201.0);
}

#[test]
fn a_brake_whose_trip_was_prompt_is_in_time_once_however_late_its_command() {
    let tripped = Occasion::Tripped { after: Span::millis(4) };
    let all = [
        ended(tripped, Ending::Unconfirmed, 50, false),
        ended(tripped, Ending::Missed(Reason::Expired), 200, true),
    ];
    let brakes = &after(millis(500), records(Duration::ZERO, all))["brakes"]["main"];
    assert_eq!(["in_time", "late", "not_handed"].map(|key| &brakes[key]), [1, 0, 0]);
}

#[test]
fn what_is_read_late_has_its_true_age() {
    let state = after(secs(70), records(secs(40), [command(stop_after(3))]));
    assert!(state["brakes"]["main"]["points"][0][0].as_u64().unwrap() >= 40_000, "{state}");
}

#[test]
fn brakes_that_the_history_has_dropped_are_said_to_be_missing() {
    assert_eq!(after(millis(500), Vec::new())["zones_lacking_brakes"], json!([]));
    assert_eq!(
        after(millis(500), vec![Found::Gap(Gap::Dropped(9))])["zones_lacking_brakes"],
        json!(["main"])
    );
}

#[test]
fn stops_of_one_key_at_different_times_are_shown_apart() {
    let stops = [9, 1].map(|ago| told(secs(ago), stop())).into();
    let state = give(&mut equipment(), Instant::now(), standing(stops));
    assert_eq!(state["stopped"].as_array().unwrap().len(), 2);
}

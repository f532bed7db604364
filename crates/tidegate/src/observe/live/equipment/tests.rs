//! What the page makes of a shard's records.

use tidegate_proto::{
    EndpointId, Kind, Span,
    history::{Contents, Ending, Found, Gap, Happened, Source, Told},
};

use super::*;
use crate::{ClusterFile, millis};

fn equipment() -> Equipment {
    let node = |n| format!("[[node]]\nname = 'node-{n}'\naddress = '127.0.0.1:{}'\n", 7400 + 3 * n);
    let file = (0..3).map(node).collect::<String>() + "[[actors]]\ntype = 'crane'\ncount = 1\n";
    Equipment::new(&ClusterFile::parse("cluster.toml", &file).unwrap().layout)
}

fn told(ago: Duration, what: Happened) -> Told {
    let at = (SystemTime::now() - ago).duration_since(std::time::UNIX_EPOCH).unwrap().as_micros() as i64;
    Told { at, slot: Some(0), what: Some(what), shown: None }
}

fn letter() -> Contents {
    Contents { kind: Kind(1), priority: Priority::Safety, payload: None }
}

fn stop(from: fn(Box<str>) -> Source, ms: i64) -> Happened {
    let (from, took) = (from("button".into()), Span::millis(ms));
    Happened::Message { from, letter: letter(), ending: Ending::Delivered, took }
}

fn command() -> Happened {
    Happened::Command {
        to: EndpointId(0),
        letter: letter(),
        ending: Ending::Delivered,
        took: Span::millis(2),
    }
}

fn give(equipment: &mut Equipment, now: Instant, finding: Finding) -> Value {
    let reply = Reply { freshness: Freshness::Current, finding, from: tidegate_proto::NodeId(0) };
    equipment.take(now, ShardId(0), Ok(reply));
    equipment.to_json(now)
}

/// The page's state, once it has read these after a pause of this long.
fn after(pause: Duration, found: Vec<Found>) -> Value {
    let (mut equipment, began) = (equipment(), Instant::now());
    give(&mut equipment, began, Finding::Stops(Vec::new(), Default::default()));
    let mark = |found: &Found| RingMark {
        next: 1,
        at: if let Found::Record(told) = found { told.at } else { i64::MAX / 2000 },
    };
    let found = found.into_iter().map(|found| (Ring::Safety, mark(&found), found)).collect();
    give(&mut equipment, began + pause, Finding::History(Page { found, ..Page::default() }))
}

fn records(ago: Duration, all: impl IntoIterator<Item = Happened>) -> Vec<Found> {
    all.into_iter().map(|what| Found::Record(told(ago, what).into())).collect()
}

#[test]
fn a_late_stop_is_not_hidden_by_a_prompt_one_that_follows() {
    let all = [stop(Source::Key, 300), stop(Source::Key, 5), command(), command()];
    let brakes = &after(millis(500), records(Duration::ZERO, all))["brakes"]["main"];
    assert_eq!(
        [&brakes["in_time"], &brakes["late"], &brakes["max_ms"]],
        [&json!(1), &json!(1), &json!(302.0)]
    );
}

#[test]
fn the_brake_of_a_default_stop_is_not_called_in_time() {
    let state = after(millis(500), records(Duration::ZERO, [stop(Source::DefaultStop, 3), command()]));
    assert_eq!([&state["brakes"]["main"]["in_time"], &state["brakes"]["main"]["untimed"]], [0, 1]);
}

#[test]
fn what_is_read_late_has_its_true_age() {
    let state = after(secs(70), records(secs(40), [stop(Source::Key, 3), command()]));
    assert!(state["brakes"]["main"]["points"][0][0].as_u64().unwrap() >= 40_000, "{state}");
}

#[test]
fn brakes_that_the_history_has_dropped_are_said_to_be_missing() {
    assert_eq!(after(millis(500), Vec::new())["lacks_brakes"], false);
    assert_eq!(after(millis(500), vec![Found::Gap(Gap::Dropped(9))])["lacks_brakes"], true);
}

#[test]
fn stops_of_one_key_at_different_times_are_shown_apart() {
    let stops = [9, 1].map(|ago| told(secs(ago), stop(Source::Key, 3))).into();
    let state = give(&mut equipment(), Instant::now(), Finding::Stops(stops, Default::default()));
    assert_eq!(state["stopped"].as_array().unwrap().len(), 2);
}

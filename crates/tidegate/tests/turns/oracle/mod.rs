//! One swarm for all stops, judged only by calls, outcomes and what gateways were handed.
//!
//! It is written from the manual. [`judge`] says which moves are forbidden, and [`ending`] that every stop can be ended.
//! [`draw`] lists what a seed may vary, and the rules that it can be held to.
//!
//! `SEEDS=0..10000 cargo test -p tidegate --test turns oracle::chosen -- --ignored --nocapture` runs more, on
//! every core. It shortens the story of one failure of each kind, unless `STORIES` is `whole` or `none`.

mod cast;
mod changes;
mod draw;
mod ending;
mod faults;
mod judge;
mod listing;
mod record;
mod search;
mod steps;
mod stories;
mod terminal;

use self::{
    draw::Rules,
    search::{Stories, search},
};

fn hold_to(rules: &str) {
    search(Rules(rules), 0..40, 1, Stories::Whole);
}

#[test]
fn what_needs_none_of_the_four_rules_holds() {
    hold_to("0");
}

#[test]
fn a_stop_is_one_value() {
    hold_to("1");
}

#[test]
fn one_table_says_what_stands() {
    hold_to("2");
}

#[test]
fn a_trips_stop_is_owed_until_a_leader_has_logged_it() {
    hold_to("3");
}

#[test]
fn success_needs_a_word_and_a_word_lapses() {
    hold_to("4");
}

#[test]
fn a_stop_counts_from_its_date() {
    hold_to("35");
}

/// A timer's resume follows its own actor's later stop, and a late stop follows a full outage. A machine that is being
/// added inherits an unpaired `halt`, and an actor's paired stop beside that actor's alarm. Stops meet edits.
#[test]
fn the_seeds_that_once_failed_pass() {
    for seed in [35, 132, 177, 419, 1656, 2306, 2577, 2620] {
        search(Rules("123"), seed..seed + 1, 1, Stories::Whole);
    }
    for seed in [1026, 11487, 13298, 13361] {
        search(Rules("1234"), seed..seed + 1, 1, Stories::Whole);
    }
}

/// A button's stop of a fixed set is late, and a machine has been added meanwhile.
#[test]
fn a_late_stop_reaches_a_member_that_its_sender_did_not_know() {
    search(Rules("1234"), 13457..13458, 1, Stories::Whole);
}

#[test]
#[ignore = "runs the rules and seeds that the environment names"]
fn chosen_rules_and_seeds() {
    let variable = |name, default: &str| std::env::var(name).unwrap_or(default.into());
    let seeds = variable("SEEDS", "0..100");
    let (first, end) = seeds.split_once("..").expect("SEEDS is like 0..1000");
    let stories = match &*variable("STORIES", "") {
        "none" => Stories::None,
        "whole" => Stories::Whole,
        _ => Stories::Shortened,
    };
    let threads = std::thread::available_parallelism().map_or(1, Into::into);
    search(
        Rules(&variable("RULES", "12345")),
        first.parse().unwrap()..end.parse().unwrap(),
        threads,
        stories,
    );
}

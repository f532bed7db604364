//! The quick suite, and proof that the checks can fail.

use clap::ValueEnum;
use tidegate_model::{
    Choices, Model, Stop, ensure, explore,
    group::Rule,
    require,
    suite::{Check, QUICK},
    walk,
};

#[test]
fn the_quick_suite_finds_no_violation() {
    for arguments in QUICK {
        let coverage =
            Check::from_arguments(arguments).run().unwrap_or_else(|found| panic!("{arguments}\n{found:?}"));
        assert!(coverage.states > 1000, "{arguments} explores only {coverage:?}");
    }
}

#[test]
fn replication_fails_without_any_one_of_its_assumptions() {
    let bounds = "--walks 200000 --takeovers 12 --epochs 8 --proposals 5 --restarts 8 --bad-disks 4 --delayed 6 \
         --instant-syncs";
    for assumption in ["one-bad-disk-at-a-time", "old-runs-are-silenced", "envelopes-reach-one-run"] {
        let check = Check::from_arguments(&format!("replication {bounds} --without {assumption}"));
        assert!(check.run().is_err(), "no counterexample without {assumption}");
    }
}

#[test]
fn a_group_breaks_without_any_one_of_its_rules() {
    for rule in Rule::value_variants() {
        let name = rule.to_possible_value().unwrap().get_name().to_owned();
        let check = Check::from_arguments(&format!(
            "group --walks 100000 --held --takeovers 2 --alarms 2 --failures 1 --without {name}"
        ));
        let violation = check.run().expect_err(&name).violation;
        assert!(
            ["the group is torn", "an accepted group is refused or lost"].contains(&&*violation),
            "{name}: {violation}"
        );
    }
}

/// Walks right or up on a grid of 10 by 10, by one or two squares.
struct Grid {
    trap: (usize, usize),
    dead_end: (usize, usize),
}

const NOWHERE: (usize, usize) = (99, 99);

impl Model for Grid {
    type State = (usize, usize);

    fn start(&self) -> Self::State {
        (0, 0)
    }

    fn step(&self, at: &mut Self::State, choices: &mut Choices) -> Result<(), Stop> {
        let axis = if choices.either() { &mut at.0 } else { &mut at.1 };
        *axis += 1 + choices.pick(2);
        require(*axis < 10)?;
        choices.note(format_args!("{at:?}"));
        ensure(*at != self.trap, "trapped")
    }

    fn finish(&self, at: &mut Self::State, _: &mut Choices) -> Result<(), Stop> {
        ensure(*at != self.dead_end, "stuck")
    }
}

#[test]
fn the_search_visits_each_state_once_and_gives_shortest_counterexamples() {
    let coverage = explore(&Grid { trap: NOWHERE, dead_end: NOWHERE }).unwrap();
    assert_eq!((coverage.states, coverage.depth), (100, 10));
    assert_eq!(
        explore(&Grid { trap: (6, 0), dead_end: NOWHERE }).unwrap_err().steps,
        [["(2, 0)"], ["(4, 0)"], ["(6, 0)"]]
    );
    assert_eq!(explore(&Grid { trap: NOWHERE, dead_end: (3, 7) }).unwrap_err().violation, "stuck");
    assert_eq!(walk(&Grid { trap: (5, 5), dead_end: NOWHERE }, 100, 50).unwrap_err().violation, "trapped");
}

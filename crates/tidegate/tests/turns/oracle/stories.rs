//! Failures that seeds have found and that are still open, and their controls.

use fastrand::Rng;
use tidegate::{NodeId, prelude::*};

use super::{
    cast::Scope,
    draw::{Change, Draw, HOLDERS, OPERATOR, Pairing, Route, Rules, ZONES},
    record::{Call, Sender},
    steps::Trial,
    terminal::Terminal,
};

const RULES: Rules = Rules("1234");

fn begin(has_trip: bool, pairing: Pairing) -> Trial {
    let draw = Draw {
        has_trip,
        pairing,
        pairs_only_in_yard: false,
        second_family: None,
        is_one_zone: true,
        has_narrow_keys: false,
        routes: vec![Route::Key(1)],
        changes: vec![Change::Edit],
        ..Draw::new(&mut Rng::with_seed(0), RULES)
    };
    Trial::new(Terminal::new(0, draw))
}

fn judge(mut trial: Trial) {
    if let Some(it) = trial.end(RULES) {
        panic!("{}:\n{}{}", it.kind, trial.terminal.record.story(it.cart, it.at), it.text);
    }
}

/// Cart 3 stops cart 0, whose nodes have no power until after the stop's deadline.
fn stop_in_outages(is_applying: bool) {
    for (pairing, outage) in
        [Pairing::None, Pairing::Permit].into_iter().flat_map(|it| [2, 3, 5, 15].map(|s| (it, s)))
    {
        let mut trial = begin(true, pairing);
        if is_applying {
            trial.make(Change::Add, 0);
            trial.terminal.run(millis(1300));
        }
        let (began, terminal) = (trial.terminal.now(), &mut trial.terminal);
        ZONES[0].clone().for_each(|it| terminal.world.cut_power(NodeId(it)));
        let stop = Call::new(true, Sender::Cart(3, Route::SafetyTurn), Scope::Cart(0), began);
        terminal.raise(stop, Duration::ZERO, millis(20));
        terminal.run(secs(outage));
        ZONES[0].clone().for_each(|it| terminal.world.restart(NodeId(it)));
        terminal.record.unrest.push(began..terminal.now());
        judge(trial);
    }
}

#[test]
fn an_actors_stop_outlasts_an_outage() {
    stop_in_outages(false);
}

#[test]
fn an_actors_stop_outlasts_an_outage_during_an_addition() {
    stop_in_outages(true);
}

/// A button's stop is paired by its sender, and its key is revoked.
fn stop_of_a_revoked_key(is_edited: bool) {
    let mut trial = begin(false, Pairing::Sender);
    for key in 1..4 {
        let stop = Call::new(true, Sender::Key(key), Scope::Cart(2), trial.terminal.now());
        trial.terminal.send(stop, Terms::safety(millis(200)));
    }
    trial.terminal.run(millis(300));
    trial.make(Change::Revoke, 2);
    while is_edited && trial.terminal.pairing == Pairing::Sender {
        trial.make(Change::Edit, 2);
    }
    judge(trial);
}

#[test]
fn an_operator_ends_a_revoked_keys_stop() {
    stop_of_a_revoked_key(false);
}

#[test]
fn an_operator_ends_a_revoked_keys_stop_under_a_former_rule() {
    stop_of_a_revoked_key(true);
}

/// One key stops with two values of a field, by which an edit then pairs the stops. Another cart may be added first.
#[test]
fn an_edit_pairs_each_stop_that_stands() {
    for (pairing, scope) in [Pairing::None, Pairing::Sender].into_iter().flat_map(|it| {
        [Scope::Cart(2), Scope::Set("yard".into()), Scope::Set("terminal".into())].map(|scope| (it, scope))
    }) {
        let mut trial = begin(true, pairing);
        for by in HOLDERS {
            let stop = Call::new(true, Sender::Key(1), scope.clone(), trial.terminal.now());
            trial.terminal.send(Call { by: by.into(), ..stop }, Terms::safety(millis(200)));
            trial.terminal.run(millis(300));
        }
        trial.make(Change::Add, 0);
        trial.finish_applying();
        trial.edit(Pairing::Field);
        judge(trial);
    }
}

/// An operator ends a button's stop while its interlock is out of the file. The button's key may then be revoked.
#[test]
fn an_interlock_that_comes_back_closed_is_listed() {
    for is_revoked in [false, true] {
        let mut trial = begin(false, Pairing::Sender);
        let send = |trial: &mut Trial, is_stop, key| {
            let call = Call::new(is_stop, Sender::Key(key), Scope::Cart(2), trial.terminal.now());
            trial.terminal.send(call, Terms::safety(millis(200)));
            trial.terminal.run(millis(300));
        };
        (1..3).for_each(|key| send(&mut trial, true, key));
        trial.edit(Pairing::None);
        send(&mut trial, false, OPERATOR);
        trial.edit(Pairing::Sender);
        if is_revoked {
            trial.make(Change::Revoke, 2);
        }
        judge(trial);
    }
}

//! Failures that seeds have found, told so that no change of timing moves them, and faults that are planted for the judge.

use fastrand::Rng;
use tidegate::{NodeId, Reason, Span, prelude::*};

use super::{
    cast::Scope,
    draw::{Change, Draw, HOLDERS, OPERATOR, Pairing, Route, Rules, STOP_ONLY, ZONES},
    record::{Call, Sender, Stay},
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

/// A key that cannot resume stops a set to which a cart is being added, at each stage of that.
#[test]
fn a_cart_that_is_being_added_gets_its_sets_stop_that_is_no_trip() {
    for wait in (0..2400).step_by(300) {
        let mut trial = begin(false, Pairing::None);
        trial.make(Change::Add, 0);
        trial.terminal.run(millis(wait));
        let stop =
            Call::new(true, Sender::Key(STOP_ONLY), Scope::Set("terminal".into()), trial.terminal.now());
        trial.terminal.send(stop, Terms::safety(millis(200)));
        judge(trial);
    }
}

/// The record is made to say that the yard was empty for a stop, which in truth was never sent.
#[test]
fn the_judge_believes_that_a_set_is_empty_only_until_its_new_member_lives() {
    for is_born in [false, true] {
        let mut trial = begin(false, Pairing::None);
        trial.make(Change::Add, 0);
        let (added, terminal) = (trial.terminal.now(), &mut trial.terminal);
        terminal.run(secs(5));
        let born = terminal.record.births[&4];
        assert!(added < born && born < terminal.now());
        terminal.record.stays.retain(|it| it.set != "yard");
        terminal.record.stays.push(Stay::new(4, "yard", added, added));
        let at = born + Span::millis(if is_born { 1 } else { -1 });
        let mut stop = Call::new(true, Sender::Key(1), Scope::Set("yard".into()), at);
        stop.recipients = Some(1);
        stop.outcomes.insert(4, (at, Outcome::Refused(Reason::NotAMember)));
        terminal.record.calls.push(stop);
        let kind = trial.end(RULES).map(|it| it.kind);
        assert_eq!(kind.is_some_and(|it| it.ends_with("/SetDelivered")), is_born);
    }
}

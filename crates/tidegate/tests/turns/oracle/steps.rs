//! The random steps of a trial, and the stops and resumes among them.

use std::collections::BTreeMap;

use fastrand::Rng;
use tidegate::{Span, prelude::*};
use tidegate_sim::Backup;

use super::{
    cast::{Family, Scope},
    draw::{Change, Fault, HOLDERS, OPERATOR, Route, STOP_ONLY, Twist, pick},
    record::{Call, NEVER, Sender},
    terminal::Terminal,
};

pub(super) struct Trial {
    pub terminal: Terminal,
    /// That of the present step, so that leaving a step out changes no other's choices.
    pub rng: Rng,
    /// Each parked cart, with the number of that stop.
    pub parked: BTreeMap<u32, usize>,
    pub backup: Option<(Span, Backup)>,
    /// Until then some nodes are down or paused, and no other may fail.
    pub nodes_fail_until: Span,
}

impl Trial {
    pub(super) fn new(terminal: Terminal) -> Self {
        let (parked, backup, nodes_fail_until) = Default::default();
        Self { terminal, rng: Rng::with_seed(0), parked, backup, nodes_fail_until }
    }

    pub(super) fn step(&mut self, rng: Rng, is_last: bool) {
        self.rng = rng;
        let draw = &self.terminal.draw;
        let (route, fault) = (pick(&mut self.rng, &draw.routes), self.rng.choice(&draw.faults).copied());
        let key = if self.rng.u8(..4) == 0 { route } else { draw.routes[0] };
        match (self.rng.u8(..20), draw.finale.filter(|_| is_last)) {
            (_, Some(Fault::Island)) => {
                self.wait_for_calm(millis(600));
                self.call_in_fault(true, Route::Key(1), Some(Fault::Island));
            }
            (_, Some(finale)) => self.call_in_fault(true, key, Some(finale)),
            (0..3, _) => self.call(true, route),
            (3..6, _) => self.call_in_fault(true, route, fault),
            (6..12, _) => self.call(false, route),
            (12, _) => self.call_in_fault(false, route, fault),
            (13..17, _) => self.change(),
            (17..19, _) => _ = fault.map(|it| self.strike(it, route)),
            _ => self.wait_for_calm(millis(5300)),
        }
        self.terminal.stirred = self.terminal.now();
        let longest = pick(&mut self.rng, &[3_000, 60_000, 400_000, 1_500_000]);
        self.terminal.run(micros(self.rng.u64(1..longest)));
    }

    /// Waits until all faults have ended, and then for this long.
    pub(super) fn wait_for_calm(&mut self, time: Duration) {
        let now = self.terminal.now();
        let end = self.terminal.record.unrest.iter().map(|it| it.end).fold(now, Span::max);
        self.terminal.run((end - now).to_duration() + time);
    }

    fn call_in_fault(&mut self, is_stop: bool, route: Route, fault: Option<Fault>) {
        let fault = fault.filter(|&it| self.strike(it, route));
        self.terminal.run(micros(self.rng.u64(1..30_000)));
        if fault == Some(Fault::Island) {
            self.change_behind_island();
        }
        self.call(is_stop, route);
    }

    /// The rest of the cluster changes, and the operator resumes every cart.
    fn change_behind_island(&mut self) {
        let (terminal, change) = (&self.terminal, *self.terminal.draw.changes.last().unwrap());
        let resumes_at = terminal.record.unrest.last().unwrap().end - Span::millis(2500);
        self.make(change, self.terminal.draw.subject);
        self.terminal.run((resumes_at - self.terminal.now()).max(Span::ZERO).to_duration());
        for cart in 0..self.terminal.carts {
            let resume = Call::new(false, Sender::Key(OPERATOR), Scope::Cart(cart), self.terminal.now());
            self.terminal.send(resume, Terms::safety(millis(200)));
        }
        self.terminal.run(millis(300));
    }

    fn call(&mut self, is_stop: bool, route: Route) {
        let (rng, draw, now) = (&mut self.rng, &self.terminal.draw, self.terminal.now());
        let sender = match route {
            Route::Key(STOP_ONLY) if !is_stop => Sender::Key(OPERATOR),
            Route::Key(key) => Sender::Key(key),
            _ => Sender::Cart(draw.raiser, route),
        };
        let any_scope = match rng.u8(..8) {
            0 => Scope::Cart(rng.u32(..self.terminal.carts)),
            1 if !is_stop => Scope::Cart(draw.subject),
            _ => pick(rng, &draw.scopes),
        };
        let scope = match sender {
            Sender::Key(key) if key != OPERATOR && draw.has_narrow_keys => Scope::Set("yard".into()),
            Sender::Cart(cart, Route::OwnTimer) => Scope::Cart(cart),
            Sender::Cart(_, Route::Alarm) => draw.scopes[0].clone(),
            _ => any_scope,
        };
        let by = if route == Route::Alarm { HOLDERS[0] } else { pick(rng, &HOLDERS) }.into();
        let mut call = Call { by, ..Call::new(is_stop, sender, scope, now) };
        let within = millis(pick(rng, &[20, 20, 50, 1000]));
        call.remark = format!(", within {within:?}");
        if self.terminal.record.ended_at(sender) != NEVER {
            return;
        }
        match route {
            Route::Key(_) => self.press(call, within),
            Route::Turn | Route::SafetyTurn | Route::Alarm => {
                self.terminal.raise(call, Duration::ZERO, within)
            }
            _ => {
                let wait = millis(rng.u64(10..1500));
                call.remark += &format!(", after {wait:?}");
                self.terminal.raise(call, wait, within);
            }
        }
    }

    fn press(&mut self, mut call: Call, within: Duration) {
        let (rng, draw) = (&mut self.rng, &self.terminal.draw);
        call.family = draw.second_family.filter(|_| rng.bool()).unwrap_or(Family::Stop);
        call.deadline = call.asked + Span::from(within);
        let terms = if call.family == Family::Pause { Terms::control(within) } else { Terms::safety(within) };
        let twist = rng.choice(&draw.twists).filter(|_| {
            call.is_stop && (rng.bool() || matches!(draw.twists[..], [Twist::BehindJob | Twist::HeldDown]))
        });
        match twist.copied() {
            Some(twist @ (Twist::Backdated | Twist::Overdue)) => {
                let age =
                    if twist == Twist::Backdated { within * 4 / 5 } else { within + millis(rng.u64(..2000)) };
                call.deadline = call.deadline - Span::from(age);
                call.remark += &format!(", backdated by {age:?}");
                self.terminal.send(call, terms.backdate(age));
            }
            Some(Twist::Large) => {
                call.remark += ", large";
                self.terminal.send(Call { is_large: true, ..call }, terms);
            }
            Some(Twist::Repeated) => self.repeat(call, terms),
            Some(Twist::HeldDown) => self.hold_down(call, terms),
            Some(Twist::BehindJob) if let Sender::Key(key) = call.sender => {
                // It is due once a late stop has surely arrived.
                let calm = self.terminal.record.unrest.iter().map(|it| it.end).fold(call.asked, Span::max);
                let cart = if let Scope::Cart(cart) = call.scope { cart } else { draw.subject };
                self.terminal.send_job(key, cart, (calm - call.asked).to_duration() + millis(5500));
                self.terminal.send(call, terms);
            }
            Some(Twist::AtBirth) if self.terminal.carts < 7 => {
                self.make(Change::Add, 0);
                self.terminal.run(millis(self.rng.u64(1..2000)));
                self.press_again(&call, terms);
            }
            Some(Twist::Grouped) if call.family == Family::Pause && !draw.has_narrow_keys => {
                let carts = [draw.subject, (draw.subject + rng.u32(1..4)) % 4];
                call.remark += &format!(", in a group with cart {}", carts[1]);
                self.terminal.send_group(Call { scope: Scope::Cart(carts[0]), ..call }, carts, terms);
            }
            _ => self.terminal.send(call, terms),
        }
    }

    /// As a button does that waits for its stop to be delivered.
    fn repeat(&mut self, call: Call, terms: Terms) {
        for _ in 0..self.rng.u8(2..5) {
            self.press_again(&call, terms);
            self.terminal.run(millis(self.rng.u64(20..200)));
        }
    }

    fn hold_down(&mut self, call: Call, terms: Terms) {
        let members = self.terminal.record.stays.iter().filter(|it| it.set == "yard" && it.left == NEVER);
        let cart =
            self.rng.choice(Vec::from_iter(members.map(|it| it.cart))).unwrap_or(self.terminal.draw.subject);
        let mut between = [0, 1, 2];
        self.rng.shuffle(&mut between);
        for what in between.into_iter().chain([2]) {
            self.press_again(&call, terms);
            self.terminal.run(millis(self.rng.u64(20..100)));
            match what {
                0 => self.make(Change::Leave, cart),
                1 => {
                    let resume =
                        Call::new(false, Sender::Key(OPERATOR), call.scope.clone(), self.terminal.now());
                    self.terminal.send(Call { by: call.by.clone(), ..resume }, Terms::safety(millis(50)));
                }
                _ => {}
            }
            self.terminal.run(millis(self.rng.u64(20..100)));
        }
    }

    fn press_again(&mut self, first: &Call, terms: Terms) {
        let now = self.terminal.now();
        let deadline = now + (first.deadline - first.asked);
        self.terminal
            .send(Call { asked: now, given: now, surely_given: now, deadline, ..first.clone() }, terms);
    }
}

//! Every stop can be ended: after a calm the listing has each that binds, and the resumes that it names free every machine.

use tidegate::{ActorId, Span, prelude::*};
use tidegate_proto::inquiry::{Finding, Query};

use super::{
    cast::{Family, Move, Scope},
    draw::{HOLDERS, OPERATOR, Pairing, Route, Rules, STOP_ONLY},
    judge::{Binding, Judge, Violation},
    listing::Row,
    record::{Call, NEVER, Sender},
    steps::Trial,
};

/// A new gateway or endpoint may take no move for 12 s.
const FREE_WITHIN: Span = Span::secs(14);

impl Trial {
    pub(super) fn end(&mut self, rules: Rules) -> Option<Violation> {
        self.wait_for_calm(Duration::ZERO);
        self.finish_applying();
        // The longest timer is 1.5 s.
        self.terminal.run(millis(6800));
        for cart in self.living() {
            let began = self.terminal.now();
            while !self.unpark(cart) {
                assert!(self.terminal.now() - began < FREE_WITHIN, "cart {cart} cannot be unparked");
                self.terminal.run(millis(500));
            }
        }
        self.terminal.run(millis(200));
        let rows = self.terminal.list_stops();
        let unlisted = self.first_unlisted(&rows, rules);
        let stuck = unlisted.or_else(|| self.follow_listing(rows)).or_else(|| self.first_still_cart());
        self.judge(rules).first_forbidden_move().or(stuck)
    }

    fn judge<'a>(&'a mut self, rules: Rules<'a>) -> Judge<'a> {
        self.terminal.collect();
        Judge { draw: &self.terminal.draw, rules, record: &self.terminal.record }
    }

    fn living(&self) -> Vec<u32> {
        (0..self.terminal.carts).filter(|&it| !self.terminal.record.is_retired(it)).collect()
    }

    fn first_unlisted(&mut self, rows: &[Row], rules: Rules) -> Option<Violation> {
        let (at, judge) = (self.terminal.now(), self.judge(rules));
        // A machine with no trip is under a machine hold in place of a default stop.
        let has_row = |it: &Binding| judge.draw.has_trip || !matches!(it.stop.sender, Sender::Nobody(_));
        let mut standing = judge.standing(at).filter(|it| has_row(it) && !judge.record.is_retired(it.cart));
        standing.find_map(|binding| {
            let own = Vec::from_iter(rows.iter().filter(|it| it.cart == Some(binding.cart)));
            let mut of_kind = own.iter().filter(|it| it.family == binding.stop.family);
            let what = match of_kind.clone().count() {
                0 => "Unlisted",
                _ if !rules.has(2) || of_kind.any(|row| tells_of(row, &binding, &judge, at)) => return None,
                _ => "Mislisted",
            };
            let (own, (_, reasons)) = (list(own), judge.explain(&binding, at));
            let text = format!("`stops` lists for cart {}: {own}. {reasons}", binding.cart);
            Some(Violation {
                kind: format!("{what}/{:?}", binding.ground),
                cart: Some(binding.cart),
                at,
                text,
            })
        })
    }

    /// Resumes each row's set, then each machine that has left that set, and then each that is under a machine hold.
    fn follow_listing(&mut self, mut rows: Vec<Row>) -> Option<Violation> {
        self.terminal.remark(format!("`stops` lists {}", list(&rows)));
        if rows.iter().any(|it| it.is_former || it.sender == Some(Sender::Key(STOP_ONLY))) {
            self.terminal.restart_key(STOP_ONLY, true);
            self.terminal.run(millis(1500));
        }
        for is_to_sets in [true, false] {
            let mut resumes = Vec::new();
            for row in &rows {
                let set = row.set.filter(|_| is_to_sets || row.cart.is_none());
                let scope = set.map(|it| Scope::Set(it.into())).or(row.cart.map(Scope::Cart)).unwrap();
                for (sender, by) in self.holders(row) {
                    let resume = (row.family, sender, scope.clone(), by);
                    resumes.extend((!resumes.contains(&resume)).then_some(resume));
                }
            }
            resumes
                .into_iter()
                .for_each(|(family, sender, scope, by)| self.resume(family, sender, scope, by));
            self.terminal.run(millis(600));
            rows = self.terminal.list_stops();
        }
        for cart in self.living() {
            if self.is_held(cart) {
                self.resume(Family::Stop, Sender::Key(OPERATOR), Scope::Cart(cart), "default".into());
            }
        }
        let (cart, text) = (rows.first()?.cart, format!("`stops` still lists {}", list(&rows)));
        let kind = format!("Unending/{}", if cart.is_some() { "Machine" } else { "Set" });
        Some(Violation { kind, cart, at: self.terminal.now(), text })
    }

    /// Who is to resume this row, and with what in the field. A former rule's row that names no holder does not say, so there all do.
    fn holders(&self, row: &Row) -> Vec<(Sender, String)> {
        let (record, operator) = (&self.terminal.record, Sender::Key(OPERATOR));
        if row.is_former && row.sender.is_none() && row.by.is_none() {
            let stops = record.calls.iter().filter(|it| it.is_stop);
            return stops.map(|it| (self.stand_in(it.sender), it.by.clone())).collect();
        }
        // Every second cart shows that a button can end its own unpaired stop. The others show that an operator can.
        let is_own = |it: &Sender| matches!(it, Sender::Key(1 | 2)) && row.cart.is_some_and(|it| it % 2 == 0);
        let sender = row.sender.or(row.from.filter(is_own)).map_or(operator, |it| self.stand_in(it));
        vec![(sender, row.by.clone().unwrap_or(HOLDERS[0].into()))]
    }

    fn stand_in(&self, sender: Sender) -> Sender {
        match sender {
            _ if self.terminal.record.ended_at(sender) != NEVER => Sender::Key(OPERATOR),
            Sender::Nobody(_) => Sender::Key(OPERATOR),
            Sender::Cart(cart, _) => Sender::Cart(cart, Route::SafetyTurn),
            key => key,
        }
    }

    fn resume(&mut self, family: Family, sender: Sender, scope: Scope, by: String) {
        let call = Call { family, by, ..Call::new(false, sender, scope, self.terminal.now()) };
        match (sender, family) {
            (Sender::Cart(..), _) => self.terminal.raise(call, Duration::ZERO, millis(200)),
            (_, Family::Pause) => self.terminal.send(call, Terms::control(millis(200)).unbatched()),
            _ => self.terminal.send(call, Terms::safety(millis(200))),
        }
        self.terminal.run(millis(20));
    }

    fn is_held(&mut self, cart: u32) -> bool {
        let ActorId { shard, slot } = self.terminal.actor(cart).unwrap();
        let Some(Finding::Fleet(all)) = self.terminal.inquire(shard, Query::Fleet) else {
            panic!("that is no fleet")
        };
        all.iter().any(|it| it.slot == slot && it.is_held)
    }

    fn first_still_cart(&mut self) -> Option<Violation> {
        let drive = |by: &str| Move::Drive { by: by.into() };
        let wanted = [
            drive(HOLDERS[0]),
            if self.terminal.pairing == Pairing::Key { drive(HOLDERS[1]) } else { Move::Creep },
        ];
        let began = self.terminal.now();
        loop {
            self.terminal.probe();
            self.terminal.run(if self.terminal.now() == began { millis(50) } else { secs(1) });
            self.terminal.collect();
            let since = self.terminal.record.moves.iter().filter(|it| it.0 > began);
            let lacks =
                |cart| wanted.iter().find(|what| !since.clone().any(|it| it.1 == cart && it.2 == **what));
            let (cart, what) = self.living().into_iter().find_map(|cart| Some((cart, lacks(cart)?)))?;
            if self.terminal.now() - began > FREE_WITHIN {
                let text = format!("`stops` and `actors` list nothing, but cart {cart} takes no {what:?}");
                return Some(Violation {
                    kind: "Still".into(),
                    cart: Some(cart),
                    at: self.terminal.now(),
                    text,
                });
            }
        }
    }
}

/// Whether the row names the resume that this stop needs.
fn tells_of(row: &Row, binding: &Binding, judge: &Judge, at: Span) -> bool {
    let Binding { stop, .. } = binding;
    let is_sender = |sender: Option<Sender>| sender.is_some_and(|it| it.is(stop.sender));
    let is_gone = judge.record.ended_at(stop.sender) != NEVER;
    let fits = |pairing| match (pairing, stop.sender) {
        (Pairing::Sender, _) => row.set == stop.set() && is_sender(row.sender),
        (Pairing::Field | Pairing::Key, _) => row.set == stop.set() && row.by.as_ref() == Some(&stop.by),
        (_, Sender::Key(key)) if key != STOP_ONLY && !is_gone => is_sender(row.from),
        _ => true,
    };
    judge.is_nameless(binding, at) || judge.pairings(binding, at).into_iter().any(fits)
}

fn list<'a>(rows: impl IntoIterator<Item = &'a Row>) -> String {
    let rows = Vec::from_iter(rows.into_iter().map(Row::to_string));
    if rows.is_empty() { "nothing".into() } else { rows.join(" ") }
}

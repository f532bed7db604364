//! A move is handed over only if every stop that binds the machine has a resume that may end it, was decided later, and
//! could reach it. A job that a stop's client has sent before it never follows that stop, whatever resumes there are.
//!
//! Where the record leaves a time or a membership in doubt, the doubt counts for the product.

use tidegate::{Outcome, Span};

use super::{
    cast::{Family, Move, Scope},
    draw::{Draw, OPERATOR, Pairing, Route, Rules, STOP_ONLY},
    record::{Call, Record, Sender, Stay, Time, is_no_member},
};

/// A gateway that is cut off may hand over a move for this long after a stop.
const GATEWAY_GRACE: Span = Span::millis(100);
/// A trip's stop has arrived once the network has been calm for this long.
const CALM: Span = Span::secs(5);

/// Why a stop binds a machine.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Ground {
    /// Its sender was told so of this machine.
    Delivered,
    Braked,
    /// Its sender was told so of a whole set that the machine is in, and nothing of the machine.
    SetDelivered,
    SetBraked,
    /// The machine joined a dynamic set that had it.
    Joined,
    /// `apply` put the machine into a fixed set that had it.
    Added,
    /// It is a trip's, its sender lives, and the network has been calm.
    Calm,
    /// It is the stop of a crash, a birth, a parking or a restore.
    Default,
}

/// Why a resume does not end a stop.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// It was decided before the stop was given.
    OlderResume,
    /// It never ran at this machine.
    FailedResume,
    /// It was decided before the machine entered the stop's set, and was not sent to that set.
    ResumeBeforeEntry,
    OtherKind,
    /// The rules pair the stop, and the resume has another sender or value.
    OtherHolder,
    /// The rules pair the stop, and the resume went neither to its scope nor to the machine alone.
    OtherScope,
    /// The rules do not pair the stop, but it is of another key that could itself resume.
    OtherButton,
}

#[derive(Clone, Copy)]
pub(super) struct Binding<'a> {
    pub stop: &'a Call,
    pub number: usize,
    pub cart: u32,
    pub ground: Ground,
    from: Span,
    /// When the machine asked to enter the stop's set, if the stop binds it only for that.
    entered: Span,
}

pub(super) struct Violation {
    /// What happened, the flaw of the resume that is most likely to blame, and the ground.
    pub kind: String,
    pub cart: Option<u32>,
    pub at: Span,
    pub text: String,
}

pub(super) struct Judge<'a> {
    pub draw: &'a Draw,
    pub rules: Rules<'a>,
    pub record: &'a Record,
}

impl<'a> Judge<'a> {
    pub(super) fn first_forbidden_move(&self) -> Option<Violation> {
        let bindings = self.bindings();
        self.record.moves.iter().find_map(|(at, cart, what)| {
            let forbids = |it: &&Binding| {
                it.cart == *cart
                    && match *what {
                        Move::Job(stop) => it.number == stop && self.supersedes(it, *at),
                        _ => self.bars(it.stop, what) && self.stands(it, *at),
                    }
            };
            let binding = bindings.iter().filter(forbids).min_by_key(|it| it.ground as u8)?;
            let (flaw, reasons) = self.explain(binding, *at);
            let flaw = if let Move::Job(_) = what { "EarlierJob".into() } else { flaw };
            let (kind, text) = (format!("Moved/{flaw}/{:?}", binding.ground), format!("is handed {what:?}"));
            Some(Violation {
                kind,
                cart: Some(*cart),
                at: *at,
                text: format!("cart {cart} {text}. {reasons}"),
            })
        })
    }

    /// The stops that bind at this time, and that no resume can have ended.
    pub(super) fn standing(&self, at: Span) -> impl Iterator<Item = Binding<'a>> {
        self.bindings().into_iter().filter(move |it| self.stands(it, at))
    }

    fn bindings(&self) -> Vec<Binding<'a>> {
        let mut all = Vec::new();
        for (number, stop) in self.record.calls.iter().enumerate().filter(|it| it.1.is_stop) {
            let mut bind = |cart, ground, from: Option<Span>, entered| {
                all.extend(from.map(|from| Binding { stop, number, cart, ground, from, entered }));
            };
            for &cart in stop.outcomes.keys() {
                bind(cart, Ground::Delivered, stop.delivered_to(cart), Span::ZERO);
            }
            stop.braked.iter().for_each(|(&cart, &at)| bind(cart, Ground::Braked, Some(at), Span::ZERO));
            match (&stop.scope, stop.sender) {
                (&Scope::Cart(cart), Sender::Nobody(_)) => {
                    bind(cart, Ground::Default, Some(stop.surely_given), Span::ZERO);
                }
                (&Scope::Cart(cart), _) => {
                    bind(cart, Ground::Calm, self.arrived(stop, Span::ZERO), Span::ZERO)
                }
                (Scope::Set(set), _) => {
                    for stay in self.record.stays.iter().filter(|it| it.set == *set) {
                        let entered = if stay.confirmed < stop.given { Span::ZERO } else { stay.asked };
                        for (ground, from) in self.grounds_in_set(stop, stay) {
                            // A late stop is for those who were members when it was given.
                            let is_kept =
                                ground == Ground::Calm && stay.is_dynamic() && entered == Span::ZERO;
                            let is_in =
                                |&from: &Span| stay.left > if is_kept { stop.surely_given } else { from };
                            bind(stay.cart, ground, from.filter(is_in), entered);
                        }
                    }
                }
            }
        }
        all
    }

    /// From when a set's stop binds a member of which its sender may have been told nothing.
    fn grounds_in_set(&self, stop: &Call, stay: &Stay) -> [(Ground, Option<Span>); 4] {
        let was_member = stay.confirmed < stop.given;
        let delivered = stop.told_of_all(|_, it| matches!(it, Outcome::Delivered(_)));
        let in_time = Vec::from_iter(stop.braked.iter().filter(|it| *it.1 <= stop.deadline));
        let last_braked = in_time.iter().map(|it| *it.1).fold(stop.given, Span::max);
        let braked = match stop.recipients.is_some_and(|count| in_time.len() >= count) {
            true => Some(last_braked),
            false => stop.told_of_all(|cart, _| in_time.iter().any(|it| *it.0 == cart)),
        };
        let is_had = self.is_trip(stop) && self.reached_set(stop, stay).is_some_and(|at| at <= stay.asked);
        let is_meant = was_member && (self.birth_after(stop, stay.cart).is_none() || self.rules.has(4));
        let calm = self.arrived(stop, stay.confirmed).filter(|_| was_member || stay.is_dynamic());
        [
            (Ground::SetDelivered, delivered.filter(|_| is_meant)),
            (Ground::SetBraked, braked.filter(|_| is_meant).map(|at| at.max(last_braked))),
            (
                if stay.is_dynamic() { Ground::Joined } else { Ground::Added },
                is_had.then_some(stay.confirmed),
            ),
            (Ground::Calm, calm),
        ]
    }

    /// From when the set surely had the stop. An empty dynamic set has it once a shard has answered.
    fn reached_set(&self, stop: &Call, stay: &Stay) -> Option<Span> {
        if let Sender::Nobody(_) = stop.sender {
            return Some(stop.surely_given);
        }
        let delivered = stop.outcomes.keys().filter_map(|&cart| stop.delivered_to(cart));
        let answered = stop.told_of_all(|_, it| is_no_member(it));
        let unseen = answered.into_iter().chain(self.arrived(stop, Span::ZERO)).filter(|_| stay.is_dynamic());
        delivered.chain(unseen).min()
    }

    /// By when a trip's stop has arrived, whatever its sender was told. The wait begins no sooner than `since`.
    fn arrived(&self, stop: &Call, since: Span) -> Option<Span> {
        let mut calm = since.max(stop.surely_given);
        for unrest in &self.record.unrest {
            calm = if unrest.start < calm + CALM { calm.max(unrest.end) } else { calm };
        }
        let is_owed = self.rules.has(3) && self.is_trip(stop) && !matches!(stop.sender, Sender::Nobody(_));
        Some(calm + CALM).filter(|&at| is_owed && at < stop.silenced)
    }

    fn is_trip(&self, stop: &Call) -> bool {
        self.draw.has_trip && stop.family == Family::Stop
    }

    /// Whether the program and its rules mean this stop to prevent such a move.
    fn bars(&self, stop: &Call, what: &Move) -> bool {
        match (self.draw.pairing, stop.sender, what) {
            (_, Sender::Nobody(_), _) => true,
            (Pairing::Key, _, what) => *what == Move::Drive { by: stop.by.clone() },
            (Pairing::From, Sender::Key(_) | Sender::Cart(_, Route::OwnTimer), Move::Drive { .. }) => {
                stop.family != Family::Stop
            }
            _ => true,
        }
    }

    /// Whether its machine has had this safety message, which was sent to it, by that time.
    fn supersedes(&self, binding: &Binding, at: Span) -> bool {
        matches!(binding.ground, Ground::Delivered | Ground::Calm)
            && binding.entered == Span::ZERO
            && binding.stop.family != Family::Pause
            && binding.from + GATEWAY_GRACE < at
            && !self.is_lost(binding, at)
    }

    fn stands(&self, binding: &Binding, at: Span) -> bool {
        let is_unended =
            |binding: &Binding| self.resumes(binding, at).all(|it| self.flaw(it.1, binding, at).is_some());
        // A fixed set remembers nothing. It has a stop only while a member is under it.
        let is_kept_by = |stay: &Stay| {
            let member =
                Binding { cart: stay.cart, ground: Ground::Delivered, entered: Span::ZERO, ..*binding };
            let had_it = binding.stop.delivered_to(stay.cart).is_some_and(|it| it <= binding.entered);
            Some(&*stay.set) == binding.stop.set() && had_it && stay.left > at && is_unended(&member)
        };
        binding.from + GATEWAY_GRACE < at
            && !self.is_lost(binding, at)
            && is_unended(binding)
            && (binding.ground != Ground::Added || self.record.stays.iter().any(is_kept_by))
            && self
                .birth_after(binding.stop, binding.cart)
                .is_none_or(|born| self.is_inherited(binding, born))
    }

    /// When a new machine was first seen to live, if that was after this stop of its set. A trip's stop is kept for it.
    fn birth_after(&self, stop: &Call, cart: u32) -> Option<Span> {
        let born = self.record.births.get(&cart).copied().filter(|_| stop.delivered_to(cart).is_none());
        born.filter(|&born| stop.given < born && stop.set().is_some() && !self.is_trip(stop))
    }

    /// A machine gets any other stop from before its birth if a member is under that stop then.
    fn is_inherited(&self, binding: &Binding, born: Span) -> bool {
        let members =
            self.record.stays.iter().filter(|it| Some(&*it.set) == binding.stop.set() && it.left > born);
        members.filter(|it| binding.stop.delivered_to(it.cart).is_some()).any(|stay| {
            let member = Binding { cart: stay.cart, ground: Ground::Delivered, ..*binding };
            self.resumes(&member, born).all(|it| self.flaw(it.1, &member, born).is_some())
        })
    }

    /// A restore forgets what was not in the backup, and gives its own stop instead.
    fn is_lost(&self, binding: &Binding, at: Span) -> bool {
        let is_logged = [Ground::Delivered, Ground::Default].contains(&binding.ground);
        let mut since = self.record.restores.iter().filter(|it| binding.stop.asked < it.end && it.end < at);
        since.any(|it| !is_logged || binding.from > it.start)
    }

    /// The resumes that had set out by this time, and whose scope may have had the machine in it.
    fn resumes(&self, binding: &Binding, at: Span) -> impl Iterator<Item = (usize, &'a Call)> {
        let could_reach = move |resume: &Call| match &resume.scope {
            Scope::Cart(cart) => *cart == binding.cart,
            Scope::Set(set) => {
                let mut stays =
                    self.record.stays.iter().filter(|it| it.cart == binding.cart && it.set == *set);
                resume.scope == binding.stop.scope || stays.any(|it| it.asked < at && it.gone > resume.given)
            }
        };
        self.record
            .calls
            .iter()
            .enumerate()
            .filter(move |(_, it)| !it.is_stop && it.given < at && could_reach(it))
    }

    /// `None` if the resume may end the stop.
    fn flaw(&self, resume: &Call, binding: &Binding, at: Span) -> Option<Flaw> {
        let Binding { stop, cart, ground, entered, .. } = *binding;
        let has_failed = |outcome: &Outcome| matches!(outcome, Outcome::Refused(_) | Outcome::Missed(_));
        // A member that was under the stop gets no second turn for it by joining again.
        let follows_join = resume.given > entered && stop.delivered_to(cart).is_some_and(|it| it < entered);
        if resume.decided <= stop.given {
            Some(Flaw::OlderResume)
        } else if resume.family != stop.family {
            Some(Flaw::OtherKind)
        } else if ground == Ground::Delivered
            && resume.outcomes.get(&cart).is_some_and(|it| has_failed(&it.1))
        {
            Some(Flaw::FailedResume)
        } else if resume.decided <= entered && resume.scope != stop.scope && !follows_join {
            Some(Flaw::ResumeBeforeEntry)
        } else if self.is_nameless(binding, at) {
            None
        } else {
            let flaws = self.pairings(binding, at).into_iter().map(|it| self.flaw_under(it, resume, stop));
            flaws.collect::<Option<Vec<_>>>()?.pop()
        }
    }

    fn flaw_under(&self, pairing: Pairing, resume: &Call, stop: &Call) -> Option<Flaw> {
        let is_orphan = self.record.ended_at(stop.sender) < resume.decided;
        let is_operators = resume.sender == Sender::Key(OPERATOR);
        let is_holders = match (pairing, stop.sender, resume.sender) {
            (Pairing::Sender, ..) => resume.sender.is(stop.sender),
            (Pairing::Field | Pairing::Key, ..) => resume.by == stop.by,
            (_, Sender::Key(own), Sender::Key(other)) => {
                let may_end = own == other || is_operators || own == STOP_ONLY || is_orphan;
                return (!may_end && self.rules.has(2)).then_some(Flaw::OtherButton);
            }
            _ => return None,
        };
        if !(is_holders || is_orphan && is_operators) {
            return Some(Flaw::OtherHolder);
        }
        let is_elsewhere = resume.scope != stop.scope && resume.set().is_some();
        (is_elsewhere && self.rules.has(2)).then_some(Flaw::OtherScope)
    }

    /// Whether any resume ends the stop.
    ///
    /// A stop that has only tripped loses its holder with the gateway that knew it, and large fields travel with no trip.
    /// It has its holder back once it is delivered, or after a calm. A node with no list of members trips all who may have
    /// joined, and those that had not only need a resume of their own.
    pub(super) fn is_nameless(&self, &Binding { stop, cart, ground, .. }: &Binding, at: Span) -> bool {
        let has_crashed =
            self.record.crashes.iter().any(|&(of, it)| of == cart && stop.asked < it && it < at);
        let is_in = |it: &Stay| it.cart == cart && it.confirmed < stop.given && stop.deadline < it.left;
        let is_addressed =
            stop.set().is_none_or(|set| self.record.stays.iter().any(|it| it.set == set && is_in(it)));
        match (stop.sender, ground) {
            (Sender::Nobody(_) | Sender::Cart(_, Route::Alarm), _) => true,
            (_, Ground::Braked | Ground::SetBraked) => {
                has_crashed || stop.is_large || !is_addressed || !self.rules.has(1)
            }
            (_, Ground::Calm) => !self.rules.has(1),
            _ => false,
        }
    }

    /// Each pairing that may have held for this stop and machine.
    pub(super) fn pairings(
        &self,
        &Binding { stop, cart, ground, from, .. }: &Binding,
        at: Span,
    ) -> Vec<Pairing> {
        let in_force = self.record.pairings.iter().filter(|(_, it)| it.start < at && stop.asked < it.end);
        let mut stays = self.record.stays.iter().filter(|it| it.cart == cart && it.set == "yard");
        // A set's rule holds for no turn after the leave.
        let stay = stays.rfind(|it| it.asked <= stop.deadline);
        let was_in = stay
            .is_some_and(|it| it.confirmed < stop.given && it.left > stop.delivered_to(cart).unwrap_or(from));
        let is_yards = stop.set() == Some("yard") && (was_in || ground == Ground::Joined);
        let outside = (self.draw.pairs_only_in_yard && !is_yards).then_some(Pairing::None);
        outside.into_iter().chain(in_force.map(|it| it.0)).collect()
    }

    /// Names the flaw of the resume that ran last, and says in words why the stop stands.
    pub(super) fn explain(&self, binding: &Binding, at: Span) -> (String, String) {
        let Binding { stop, number, cart, ground, from, .. } = *binding;
        let began = stop.given.min(stop.surely_given);
        // Nobody is told when a cart's resume has run.
        let ran =
            |it: &Call| it.recipients.map_or(Some(it.given + Span::millis(300)), |_| it.delivered_to(cart));
        let since = self.resumes(binding, at).filter(|(_, it)| it.given > began || ran(it) > Some(began));
        let flaws = since.filter_map(|(number, it)| Some((number, it, self.flaw(it, binding, at)?)));
        let flaws = Vec::from_iter(flaws);
        let blamed = flaws.iter().max_by_key(|it| (it.2 != Flaw::FailedResume, it.1.given));
        let list =
            String::from_iter(flaws.iter().map(|(number, _, flaw)| format!(" #{number} is {flaw:?}.")));
        let text = format!("#{number}, the {stop}, binds it since {} ({ground:?}).{list}", Time(from));
        (blamed.map_or("NoResume".into(), |it| format!("{:?}", it.2)), text)
    }
}

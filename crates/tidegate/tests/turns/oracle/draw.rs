//! What one seed is about: its files, its few senders and scopes, and the sorts of step that it takes.
//!
//! Each seed has only a few of each, so that they meet often.

use std::{fmt, ops::Range};

use fastrand::Rng;

use super::cast::{Family, Scope};

/// The rules that the product is held to. A draw leaves out what only another rule mends.
///
/// 1. A stop is one value, and a resume counts from when it was decided.
/// 2. One table for each actor says what stands.
/// 3. A trip's stop is owed until a leader has logged it.
/// 4. Success needs a word, and a word lapses.
/// 5. A stop counts from its date, whatever happens before it arrives.
#[derive(Clone, Copy)]
pub(super) struct Rules<'a>(pub &'a str);

impl Rules<'_> {
    /// Rule 0 stands for what needs none of them.
    pub(super) fn has(self, rule: u8) -> bool {
        rule == 0 || self.0.as_bytes().contains(&(b'0' + rule))
    }

    fn allow<T: Clone>(self, choices: &[(u8, T)]) -> Vec<T> {
        choices.iter().filter(|it| self.has(it.0)).map(|it| it.1.clone()).collect()
    }
}

/// What the rules file puts between `stop` and `drive`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Pairing {
    None,
    /// An interlock that any resume opens.
    Plain,
    Sender,
    Field,
    Key,
    /// An interlock that only carts' stops close.
    From,
    /// `resume` grants a permit, which `stop` revokes.
    Permit,
    /// `heartbeat` grants it.
    Heartbeat,
}

/// How a stop or a resume sets out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Route {
    Key(usize),
    Turn,
    SafetyTurn,
    TimerTurn,
    SafetyTimerTurn,
    OwnTimer,
    Alarm,
}

/// What is unusual about a key's stop.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Twist {
    Backdated,
    Overdue,
    Repeated,
    Large,
    Grouped,
    /// Its key has just sent a job that waits.
    BehindJob,
    /// It is repeated, while the operator resumes and the subject leaves or joins.
    HeldDown,
    /// A cart has just been added.
    AtBirth,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Change {
    Join,
    Leave,
    Cross,
    Park,
    Add,
    Move,
    Restore,
    Revoke,
    Edit,
    /// The raiser retires, unless it has had to do with a dynamic set.
    RetireRaiser,
    /// Any other cart does.
    Retire,
    Endpoint,
    /// A second gateway attaches while the first still runs.
    Displace,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Fault {
    /// A key's client reaches no node.
    CutOff,
    /// It reaches only the other zone, and so only fallback nodes.
    CutFromZone,
    /// It reaches only one node of a zone.
    OneNodeOnly,
    NoQuorum,
    NodeDown,
    ZoneDown,
    Blackout,
    ZonesParted,
    Loss,
    GatewayCrash,
    SenderCrash,
    /// One node, a key's client and some gateways are cut off together.
    Island,
}

pub(super) const STEPS_MAX: usize = 22;
pub(super) const OPERATOR: usize = 0;
/// This key may not resume. The two between are buttons that may.
pub(super) const STOP_ONLY: usize = 3;
pub(super) const KEYS: [&str; 4] = ["operator", "button-1", "button-2", "stop-only"];
pub(super) const ZONES: [Range<u32>; 2] = [0..3, 3..6];
/// The node that leads each of the first carts.
pub(super) const HOMES: [u32; 4] = [0, 1, 3, 3];
pub(super) const FIXED_SETS: [(&str, &[u32]); 2] = [("terminal", &[0, 1, 2, 3]), ("quay", &[1, 2])];
pub(super) const DYNAMIC_SETS: [&str; 2] = ["yard", "berth"];
/// The values of the field `by`. Alarms have the first.
pub(super) const HOLDERS: [&str; 2] = ["a", "b"];

#[derive(Clone)]
pub(super) struct Draw {
    pub has_trip: bool,
    pub pairing: Pairing,
    /// Otherwise the pairing's rule holds for every cart.
    pub pairs_only_in_yard: bool,
    pub second_family: Option<Family>,
    /// Then there are no fallback nodes.
    pub is_one_zone: bool,
    /// The yard's first members. The berth has none.
    pub yard: &'static [u32],
    pub keeper: u32,
    /// Whether the buttons' keys name the yard alone.
    pub has_narrow_keys: bool,
    /// The cart that sends, and whose demands raise the alarms.
    pub raiser: u32,
    /// The cart that most changes are about.
    pub subject: u32,
    /// The first is a key.
    pub routes: Vec<Route>,
    /// The first is a set, to which the alarms go.
    pub scopes: Vec<Scope>,
    pub twists: Vec<Twist>,
    pub changes: Vec<Change>,
    pub faults: Vec<Fault>,
    /// The last step is a stop in this fault. Earlier ones are mostly resumed before a calm could show them to be lost.
    pub finale: Option<Fault>,
    pub steps: usize,
    /// Whether a fault may outlast the runtime's waits of 10 and 12 s.
    pub has_long_faults: bool,
}

pub(super) fn pick<T: Clone>(rng: &mut Rng, all: &[T]) -> T {
    all[rng.usize(..all.len())].clone()
}

fn some<T: Clone>(rng: &mut Rng, mut all: Vec<T>, count: Range<usize>) -> Vec<T> {
    rng.shuffle(&mut all);
    all.truncate(rng.usize(count));
    all
}

impl Draw {
    pub(super) fn new(rng: &mut Rng, rules: Rules) -> Self {
        use {Change::*, Fault::*, Pairing as P, Route::*, Twist::*};
        let pairings = [(0, P::None), (0, P::Plain), (0, P::Sender), (0, P::Sender), (0, P::Field)];
        let rarer = [(0, P::Permit), (1, P::From), (2, P::Key), (2, P::Heartbeat)];
        let pairing = pick(rng, &rules.allow(&[&pairings[..], &rarer].concat()));
        let keys = [(0, Key(OPERATOR)), (0, Key(1)), (0, Key(2)), (0, Key(STOP_ONLY))];
        let carts =
            [(0, Turn), (0, SafetyTurn), (0, OwnTimer), (1, TimerTurn), (1, SafetyTimerTurn), (1, Alarm)];
        let mut routes = [some(rng, rules.allow(&keys), 1..4), some(rng, rules.allow(&carts), 0..3)].concat();
        // Only rule 2 lets anyone end an alarm's paired stop.
        routes.retain(|&it| it != Alarm || rules.has(2) || ![P::Sender, P::Field].contains(&pairing));
        let twists = [(0, Repeated), (0, Large), (1, Backdated), (1, Overdue), (2, Grouped)];
        let dated = [(5, BehindJob), (5, HeldDown), (5, AtBirth)];
        let mut twists = some(rng, rules.allow(&[&twists[..], &dated].concat()), 0..3);
        let changes =
            [(0, Join), (0, Join), (0, Park), (0, Restore), (2, Leave), (2, Cross), (2, Add), (2, Move)];
        let rarer = [(2, Revoke), (2, Edit), (2, RetireRaiser), (4, Retire), (4, Endpoint), (4, Displace)];
        let mut changes = some(rng, rules.allow(&[&changes[..], &rarer].concat()), 0..4);
        changes.retain(|&it| it != Edit || [P::None, P::Plain, P::Sender, P::Field].contains(&pairing));
        let faults = [CutOff, CutFromZone, OneNodeOnly, NoQuorum, NodeDown, ZoneDown, Blackout, ZonesParted];
        let mut faults = some(rng, [&faults[..], &[Loss, GatewayCrash, SenderCrash]].concat(), 0..4);
        // Two seeds in three surely have what one of the rules is about.
        let theme = rng.choice(Vec::from_iter(rules.0.chars())).filter(|_| rng.u8(..3) > 0);
        if theme == Some('1') {
            routes.push(pick(rng, &[TimerTurn, SafetyTimerTurn]));
            twists.push(Overdue);
        }
        if theme == Some('5') {
            twists = vec![pick(rng, &dated).1];
        }
        // Earlier stops would hide that of a leaver, so such a story is short.
        let is_held_down = theme == Some('5') && twists == [HeldDown];
        let finale = match theme {
            _ if is_held_down => Some(CutOff),
            Some('5') if twists != [AtBirth] => Some(pick(rng, &[CutOff, CutOff, CutFromZone, OneNodeOnly])),
            Some('3') => Some(pick(rng, &[CutOff, CutOff, CutOff, Blackout, CutFromZone, OneNodeOnly])),
            Some('4') => Some(Island),
            _ => None,
        };
        if finale == Some(Island) {
            faults.extend(rng.bool().then_some(Island));
            changes.push(pick(rng, &[Add, Endpoint, Endpoint, Displace, Displace]));
        }
        let is_rare = |rng: &mut Rng, rule| rules.has(rule) && rng.u8(..5) == 0;
        let (subject, set) = (rng.u32(..4), |name: &str| Scope::Set(name.into()));
        let sets = ["yard", "yard", "yard", "terminal", "quay", "berth"].map(set);
        let mut scopes = vec![pick(rng, &sets[..5])];
        scopes.extend(some(rng, [&sets[2..], &[Scope::Cart(subject)]].concat(), 0..3));
        if is_held_down {
            scopes = vec![set("yard")];
        }
        if finale == Some(Island) {
            scopes.extend([set("terminal"), Scope::Cart(subject)]);
        }
        Self {
            has_trip: !(is_rare(rng, 2) || theme == Some('5') && finale.is_none() && rng.bool()),
            pairing,
            pairs_only_in_yard: is_rare(rng, 2) && [P::Sender, P::Field].contains(&pairing),
            second_family: is_rare(rng, 2).then(|| pick(rng, &[Family::Halt, Family::Pause])),
            is_one_zone: rng.u8(..4) == 0,
            yard: pick(rng, &[&[][..], &[1, 2], &[2, 3], &[1]]),
            keeper: pick(rng, &[0, 2]),
            has_narrow_keys: is_rare(rng, 2),
            raiser: rng.u32(..4),
            subject,
            routes,
            scopes,
            twists,
            changes,
            faults,
            finale,
            steps: rng.usize(match finale {
                _ if is_held_down => 1..3,
                Some(_) => 1..12,
                None => 6..STEPS_MAX + 1,
            }),
            has_long_faults: is_rare(rng, 2) || is_rare(rng, 4),
        }
    }

    /// Whether `drive` must check the cart's flags, because the rules alone are not meant to hold it.
    pub(super) fn drive_heeds_flags(&self) -> bool {
        let is_edited = self.changes.contains(&Change::Edit);
        self.pairs_only_in_yard || is_edited || [Pairing::None, Pairing::Heartbeat].contains(&self.pairing)
    }

    pub(super) fn zone_name(&self, node: u32) -> &'static str {
        if self.is_one_zone || ZONES[0].contains(&node) { "west" } else { "east" }
    }

    pub(super) fn cluster_file(&self) -> String {
        let node = |n| {
            format!(
                "[[node]]\nname = 'n{n}'\naddress = '127.0.0.1:{}'\nzone = '{}'\n",
                1 + 3 * n,
                self.zone_name(n)
            )
        };
        let set = |name: &str, members: &[u32]| {
            let members = Vec::from_iter(members.iter().map(|it| format!("cart/{it}")));
            format!("[[set]]\nname = '{name}'\nmembers = {members:?}\n")
        };
        let dynamic = format!("may_join = ['cart']\nkept_by = ['cart/{}']\n", self.keeper);
        let mut file = String::from_iter((0..6).map(node).chain(HOMES.map(|home| cart_entry(home, &[]))));
        file.extend(FIXED_SETS.map(|(name, members)| set(name, members)));
        file + MOTORS + &set("yard", self.yard) + &dynamic + &set("berth", &[]) + &dynamic
    }

    pub(super) fn rules_file(&self, pairing: Pairing) -> String {
        let synchronizer = |name: &str, scope: &str, rule: &str| {
            format!("[[synchronizer]]\nname = '{name}'\nscope = ['{scope}']\n{rule}\n")
        };
        let interlock = |after: &str, until: &str| {
            let pairing = match pairing {
                Pairing::Sender => ", paired_by = '@sender'",
                Pairing::Field => ", paired_by = 'by'",
                Pairing::Key => ", key = 'by'",
                _ => "",
            };
            format!("interlock = [{{ message = 'drive', after = {after}, until = '{until}'{pairing} }}]")
        };
        let permit =
            |after| format!("requires = [{{ message = 'drive', after = '{after}', revoked_by = 'stop' }}]");
        let scope = if self.pairs_only_in_yard { "yard" } else { "cart" };

        let mut file = String::new();
        if let Some((stop, resume)) = self.second_family.map(|it| (it.kind(true), it.kind(false))) {
            file += &format!("stops = ['{stop}']\nresumes = ['{resume}']\n");
            file += &synchronizer("second", scope, &interlock(&format!("'{stop}'"), resume));
        }
        if self.has_trip {
            let trip = "trips = [{ message = 'stop', default = { by = 'default' }, resume = 'resume' }]";
            file += &synchronizer("brake", "cart", trip);
        }
        let rule = match pairing {
            Pairing::None => None,
            Pairing::From => Some(interlock("{ kind = 'stop', from = ['cart'] }", "resume")),
            Pairing::Permit => Some(permit("resume")),
            Pairing::Heartbeat => Some(permit("heartbeat")),
            _ => Some(interlock("'stop'", "resume")),
        };
        file.extend(rule.map(|rule| synchronizer("zone", scope, &rule)));
        if let (true, Scope::Set(set)) = (self.routes.contains(&Route::Alarm), &self.scopes[0]) {
            for (cue, send) in [("watch", "stop"), ("wake", "resume")] {
                let demand = format!(
                    "[[synchronizer.demand]]\nafter = '{cue}'\nexpect = 'answer'\nwithin = '100ms'\n\
                     otherwise = {{ send = '{send}', with = {{ by = 'a' }}, to = ['{set}'], deadline = '50ms' }}"
                );
                file += &synchronizer(cue, &format!("cart/{}", self.raiser), &demand);
            }
        }
        file
    }
}

/// After further carts, it gives them their motors.
pub(super) const MOTORS: &str = "[[endpoint]]\nname = 'motor'\neach = 'cart'\n";

pub(super) fn cart_entry(home: u32, sets: &[&str]) -> String {
    format!("[[actors]]\ntype = 'cart'\ncount = 1\nequipment = true\nnode = 'n{home}'\nsets = {sets:?}\n")
}

impl fmt::Display for Draw {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let scope = if self.pairs_only_in_yard { "the yard" } else { "all carts" };
        let trip = if self.has_trip { "a trip" } else { "no trip" };
        write!(f, "`stop` is {trip}, with pairing {:?} for {scope}. ", self.pairing)?;
        if let Some(family) = self.second_family {
            write!(f, "`{}` is a stop too. ", family.kind(true))?;
        }
        if self.has_narrow_keys {
            write!(f, "The buttons' keys name only the yard. ")?;
        }
        let zones = if self.is_one_zone { "one zone" } else { "zones of nodes 0-2 and 3-5" };
        write!(f, "Carts 0-3 are on nodes {HOMES:?}, in {zones}. The quay is carts 1 and 2. ")?;
        write!(f, "The yard starts with {:?}. Cart {} keeps it and the berth.", self.yard, self.keeper)
    }
}

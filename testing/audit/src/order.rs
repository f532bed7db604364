//! The messages of the audit, in a form that can be both recorded and sent.

use crate::clock::{MS, duration};
use serde::{Deserialize, Serialize};
use tidegate::{Address, Directory, Group, Kind, Message, Priority, Report, Set, Terms};

/// A winch is equipment, a vault is a planner, and a hoist is a winch's endpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Party {
    Winch(u32),
    Vault(u32),
    Hoist(u32),
}

impl Party {
    pub(crate) fn address(self, directory: &Directory) -> Address {
        match self {
            Party::Winch(n) => directory.actor(&format!("winch/{n}")).map(Address::Actor),
            Party::Vault(n) => directory.actor(&format!("vault/{n}")).map(Address::Actor),
            Party::Hoist(n) => directory.endpoint(&format!("hoist/{n}")).map(Address::from),
        }
        .expect("the party is in the cluster file")
    }

    pub(crate) fn at(address: Address, directory: &Directory) -> Party {
        let name = directory.name(address).and_then(|name| name.split_once('/'));
        match name.and_then(|(sort, n)| Some((sort, n.parse().ok()?))) {
            Some(("winch", n)) => Party::Winch(n),
            Some(("vault", n)) => Party::Vault(n),
            Some(("hoist", n)) => Party::Hoist(n),
            _ => panic!("{address:?} is no party"),
        }
    }

    pub(crate) fn is_endpoint(self) -> bool {
        matches!(self, Party::Hoist(_))
    }
}

/// Each is a kind of message. `rules.toml` says what holds for those that are not explained here.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, strum::EnumIter, strum::IntoStaticStr,
)]
#[strum(serialize_all = "lowercase")]
pub(crate) enum Verb {
    /// Does nothing but count.
    Note,
    /// Adds its amount to the balance.
    Pay,
    /// Makes the actor send messages of its own.
    Relay,
    /// Overruns its budget by `amount` microseconds.
    Dawdle,
    /// Changes the state and sends, then fails or panics.
    Fail,
    /// Makes the actor send `amount` droplets to its partner.
    Spray,
    /// Makes a winch cross to the other yard, unless it is crossing already.
    Roam,
    /// Makes the actor ask its partner a question.
    Ask,
    /// Makes the actor spawn a guest, and tell it twice to depart.
    Spawn,
    /// Makes the actor send a wide group.
    Muster,
    /// Makes the actor reply to the sender.
    Echo,
    /// Makes a winch set a timer that a rule may hold, or a safety timer.
    Arm,
    /// Comes from a timer.
    Ring,
    Locked,
    Unlock,
    Lift,
    Halt,
    Resume,
    Drive,
    Pulse,
    Timed,
    Cycle,
    Tick,
    Ping,
    Pong,
    Watch,
    Calm,
    Enter,
    Leave,
    Clear,
    Cross,
    Tandem,
    Open,
    Pass,
    Permit,
    Berth,
    Dock,
    Undock,
}

impl Verb {
    pub(crate) fn is_safety(self) -> bool {
        matches!(self, Verb::Halt | Verb::Resume)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Order {
    /// Shared by the members of a group or a broadcast. With the recipient, it names one message.
    pub id: u64,
    pub verb: Verb,
    pub key: u32,
    pub amount: i32,
    /// Bytes of padding.
    pub size: u32,
}

/// The numbers of the stops in `rules.toml`: the one that a gateway asks for, and the watchdog's.
pub(crate) const DEFAULT_STOP: u64 = 0;
pub(crate) const ALARM_STOP: u64 = 1;

impl Order {
    fn padding(self) -> impl Iterator<Item = u8> {
        (0..self.size).map(move |at| (at ^ at >> 8 ^ at >> 16 ^ self.id as u32) as u8)
    }
}

/// An order on the wire between actors.
#[derive(Serialize, Deserialize)]
pub(crate) struct Letter {
    key: u32,
    order: Order,
    #[serde(with = "serde_bytes")]
    padding: Vec<u8>,
}

impl Message for Letter {
    const NAME: &str = "note";
    fn kind(&self) -> Kind {
        Kind(tidegate::proto::name_hash(self.order.verb.into()))
    }
}

impl Letter {
    pub(crate) fn new(order: Order) -> Letter {
        Letter { key: order.key, order, padding: order.padding().collect() }
    }

    /// The order. If its padding was damaged, its size is one that nobody sends.
    pub(crate) fn open(&self) -> Order {
        let intact = self.order.padding().eq(self.padding.iter().copied());
        Order { size: if intact { self.order.size } else { u32::MAX }, ..self.order }
    }
}

/// An order on its way to an endpoint.
#[derive(Serialize, Deserialize)]
pub(crate) struct Actuate {
    pub order: Order,
}

/// A reply to the order of this number.
#[derive(Serialize, Deserialize)]
pub(crate) struct Echoed(pub u64);

/// One message of a flood.
#[derive(Serialize, Deserialize)]
pub(crate) struct Droplet {
    pub flood: u32,
    pub number: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Alarm {}

#[derive(Serialize, Deserialize)]
pub(crate) struct Inspect;

#[derive(Serialize, Deserialize)]
pub(crate) struct Depart;

tidegate::messages!(
    Depart = "depart",
    Actuate = "actuate",
    Echoed = "echoed",
    Droplet = "droplet",
    Alarm = "alarm",
    Inspect = "inspect",
    crate::record::Statement = "statement"
);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Shape {
    Single,
    /// To the winches of this zone.
    Broadcast(u32),
    /// To this yard, a set that changes. Its members are listed as all who may join.
    Yard(u32),
    Atomic,
    Ordered,
    Timer,
}

impl Shape {
    pub(crate) fn is_broadcast(self) -> bool {
        matches!(self, Shape::Broadcast(_) | Shape::Yard(_))
    }
}

pub(crate) fn yard(number: u32, directory: &Directory) -> Set {
    directory.set(&format!("yard-{number}")).expect("there are two yards")
}

/// One call that sends. Its times are in milliseconds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Dispatch {
    pub shape: Shape,
    pub members: Vec<(Party, Order)>,
    pub priority: Priority,
    pub deadline: i64,
    pub release: i64,
    pub backdate: i64,
}

/// The order that a report gives back.
pub(crate) fn given_back(report: &Report) -> Option<Order> {
    let letter = report.message::<Letter>().map(|letter| letter.open());
    letter.or_else(|| report.message::<Actuate>().map(|command| command.order))
}

/// A dispatch in the terms of the runtime's API.
pub(crate) enum Post {
    One(Address, Letter),
    Command(Address, Actuate),
    All(Set, Letter),
    Group(Group),
}

impl Dispatch {
    pub(crate) fn new(shape: Shape, to: &[Party], verb: Verb, priority: Priority, deadline: i64) -> Dispatch {
        let order = Order { id: fastrand::u64(ALARM_STOP + 1..1 << 56), verb, key: 0, amount: 0, size: 0 };
        let members = to.iter().map(|&party| (party, order)).collect();
        Dispatch { shape, members, priority, deadline, release: 0, backdate: 0 }
    }

    pub(crate) fn one(to: Party, verb: Verb, priority: Priority, deadline: i64) -> Dispatch {
        Dispatch::new(Shape::Single, &[to], verb, priority, deadline)
    }

    pub(crate) fn with(mut self, change: impl Fn(&mut Order)) -> Dispatch {
        self.members.iter_mut().for_each(|(_, order)| change(order));
        self
    }

    pub(crate) fn id(&self) -> u64 {
        self.members[0].1.id
    }

    pub(crate) fn terms(&self) -> Terms {
        let mut terms = Terms::new(self.priority, duration(self.deadline * MS)).report_success();
        if self.release > 0 {
            terms = terms.release(duration(self.release * MS));
        }
        terms.backdate(duration(self.backdate * MS))
    }

    pub(crate) fn post(&self, directory: &Directory) -> Post {
        let (to, order) = self.members[0];
        let add = |group: Group, &(to, order): &(Party, Order)| {
            group.with(to.address(directory), &Letter::new(order))
        };
        match self.shape {
            Shape::Single if to.is_endpoint() => Post::Command(to.address(directory), Actuate { order }),
            Shape::Single | Shape::Timer => Post::One(to.address(directory), Letter::new(order)),
            Shape::Broadcast(zone) => {
                let set = directory.set(&format!("quay-{zone}")).expect("each zone has a set");
                Post::All(set, Letter::new(order))
            }
            Shape::Yard(number) => Post::All(yard(number, directory), Letter::new(order)),
            Shape::Atomic => Post::Group(self.members.iter().fold(Group::atomic(), add)),
            Shape::Ordered => Post::Group(self.members.iter().fold(Group::ordered(), add)),
        }
    }
}

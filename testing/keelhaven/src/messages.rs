//! What the terminal's actors, clients and gateways say to each other.

use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use tidegate::{Kind, Message, proto::name_hash};
use tidegate_check::{Chain, Cursor, MessageId, Nanos, Passed};
use tidegate_scenario::{self as scenario, Traffic};

use crate::filler::Filler;

/// A message of any traffic. Each traffic is a kind of its own, with its own budget and rules.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Order {
    /// Names the operation, so a lift and its confirmation share it.
    #[serde(with = "container")]
    container: MessageId,
    step: Step,
    /// Of the turn that sent it.
    #[serde(with = "postcard::fixint::le")]
    pub(crate) stamp: u32,
    #[serde(default)]
    pub(crate) filler: Filler,
}

impl Order {
    /// The fields before the filler, and the byte in which the runtime names the format.
    const HEADER_BYTES: usize = 14;

    pub(crate) fn new(id: MessageId, stamp: u32, bytes: usize) -> Self {
        let filler = Filler::taking(bytes.saturating_sub(Self::HEADER_BYTES));
        let step = match (id.is_confirmation(), id.is_resume()) {
            (true, _) => Step::Confirmation,
            (_, true) => Step::Resume,
            _ => Step::Main,
        };
        Self { container: id.operation(), step, stamp, filler }
    }

    /// The fields of a traffic's default stop, for the rules file.
    pub(crate) fn default_stop(traffic: usize) -> String {
        let container = MessageId::default_stop(traffic);
        format!(r#"{{ container = "{container}", step = "Main", stamp = [0, 0, 0, 0] }}"#)
    }

    pub(crate) fn id(&self) -> MessageId {
        match self.step {
            Step::Main => self.container,
            Step::Confirmation => self.container.confirmation(),
            Step::Resume => self.container.resume(),
        }
    }
}

/// Eight bytes on the wire, and a name wherever people read it, as in a rule's key.
mod container {
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
    use tidegate_check::MessageId;

    pub(super) fn serialize<S: Serializer>(id: &MessageId, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_str(id) } else { id.serialize(to) }
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<MessageId, D::Error> {
        if !from.is_human_readable() {
            return MessageId::deserialize(from);
        }
        String::deserialize(from)?.parse().map_err(D::Error::custom)
    }
}

impl Message for Order {
    const NAME: &str = "order";

    fn kind(&self) -> Kind {
        static KINDS: LazyLock<Vec<[Kind; 3]>> = LazyLock::new(|| {
            let steps = [Step::Main, Step::Confirmation, Step::Resume];
            let kinds = |traffic| steps.map(|step| Kind(name_hash(&step.name(traffic))));
            (0..MessageId::TRAFFICS_MAX).map(kinds).collect()
        });
        KINDS[self.container.traffic()][self.step as usize]
    }
}

/// Which of an operation's messages an order is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Step {
    Main,
    Confirmation,
    Resume,
}

impl Step {
    pub(crate) fn all_of(traffic: &Traffic) -> &'static [Self] {
        match traffic.kind {
            scenario::Kind::Lift { .. } => &[Self::Main, Self::Confirmation],
            scenario::Kind::Stop { .. } => &[Self::Main, Self::Resume],
            _ => &[Self::Main],
        }
    }

    /// The name of that kind of message.
    pub(crate) fn name(self, traffic: usize) -> String {
        format!("{}-{traffic}", [Order::NAME, "twistlock-confirmed", "resume"][self as usize])
    }
}

/// An actor's timer: some of its operations are due.
#[derive(Serialize, Deserialize)]
pub(crate) struct Wake;

impl Message for Wake {
    const NAME: &str = "wake";
}

/// An actor's safety timer: some of its stops are due. A latch is small, so this keeps their schedule.
#[derive(Serialize, Deserialize)]
pub(crate) struct Raise {
    /// The true time at which the warm-up began.
    pub(crate) epoch: Nanos,
    pub(crate) cursor: Cursor,
}

impl Message for Raise {
    const NAME: &str = "raise";
}

/// What a turn publishes for its traffic's readers.
#[derive(Serialize, Deserialize)]
pub(crate) struct Seen {
    pub(crate) container: String,
    pub(crate) stamp: u32,
}

impl Message for Seen {
    const NAME: &str = "seen";
}

/// From a carrier or crane to its machine.
#[derive(Serialize, Deserialize)]
pub(crate) struct Relayed(pub(crate) Passed);

impl Message for Relayed {
    const NAME: &str = "relayed";
}

/// Why a client calls the roll of its zone's actors.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum RollCall {
    Ready,
    /// The warm-up starts at this true time.
    Begin(Nanos),
    Collect,
    /// A zone that is behind takes turns while its actors answer, so they are asked again once all have.
    CollectAgain,
}

impl Message for RollCall {
    const NAME: &str = "roll-call";
}

/// The answer to a [`RollCall`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Present {
    pub(crate) call: RollCall,
    pub(crate) at: Nanos,
    pub(crate) body: Chain,
    pub(crate) latch: Chain,
    /// Of the body, and of the latch.
    pub(crate) moves: [Vec<Chain>; 2],
    pub(crate) intact: bool,
}

impl Message for Present {
    const NAME: &str = "present";
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_payload_has_the_size_that_the_scenario_asks_for() {
        for (asked, expected) in [(0, 15), (32, 32), (64, 64), (1024, 1024), (4 << 20, 4 << 20)] {
            let order = Order::new(MessageId(u64::MAX), u32::MAX, asked);
            assert_eq!(1 + postcard::to_stdvec(&order).unwrap().len(), expected);
        }
    }
}

//! The order in which frames leave while they wait for the window.

use super::frame::{Frame, Path};
use crate::{
    Instant, Lane, Priority, Span,
    wire::{gateway::ToGateway, line::DEFAULT_STOP},
};

/// By priority. Each message waits for two commits, so the log has none of this patience.
const OF_MESSAGES: [Span; 4] = [Span::ZERO, Span::millis(4), Span::millis(30), Span::millis(200)];
const OF_RECEIPTS: [Span; 4] = [Span::ZERO, Span::millis(25), Span::millis(30), Span::millis(200)];
const OF_THE_REST: Span = Span::millis(30);
/// A trip's command lets the rest of its stop go first.
const OF_TRIPPED_COMMANDS: Span = Span::millis(10);
const COMMIT_BYTES_MAX: usize = 1200;
const PROMPT_AHEAD_BY: Span = Span::millis(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Errand {
    /// The first copy of a stop or a trip, which never waits.
    Brake,
    /// The rest of a stop.
    Stop,
    /// A small part of a log, the answer to one, or a group's word. Reports and accepted work wait for these.
    Commit,
    Other,
}

impl Errand {
    /// A rate that is wrongly low must not stop everything, so nothing waits for longer than this after its turn.
    /// On a shared link, a log that crosses it needs more than an even share.
    pub(super) fn overdue_max(self, is_shared: bool) -> Span {
        Span::millis(match self {
            Self::Brake | Self::Stop => 10,
            Self::Commit if is_shared => 3,
            Self::Commit | Self::Other => 200,
        })
    }
}

/// Within its errand, a frame lets those go first that become due up to this much later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Patience(pub Errand, Span);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SendTurn(pub Errand, pub Instant);

impl SendTurn {
    pub(super) const NEVER: Self = Self(Errand::Other, Instant::NEVER);
}

impl Patience {
    pub(super) const MAX: Self = Self(Errand::Other, OF_MESSAGES[3]);

    pub(super) fn on(lane: Lane) -> Self {
        match lane {
            Lane::Safety => Self(Errand::Stop, Span::ZERO),
            Lane::Prompt => Self(Errand::Other, Span::ZERO - PROMPT_AHEAD_BY),
            Lane::Lazy => Self(Errand::Other, Span::ZERO),
        }
    }

    #[inline]
    pub(super) fn of(lane: Lane, frame: &Frame) -> Self {
        let brake = Self(Errand::Brake, Span::ZERO);
        match (lane, frame) {
            (Lane::Safety | Lane::Prompt, Frame::ToGateway(said)) if !said.is_repeat => match said.word {
                ToGateway::Commands(_) if lane == Lane::Prompt => Self(Errand::Stop, OF_TRIPPED_COMMANDS),
                ToGateway::Trips(_) => brake,
                _ => Self::on(lane),
            },
            (Lane::Safety, Frame::Fan(fan)) if fan.submit().is_some() => brake,
            (Lane::Safety, Frame::Submit(submit))
                if submit.path == Path::All
                    && submit.items.iter().any(|it| it.message.kind != DEFAULT_STOP) =>
            {
                brake
            }
            (Lane::Prompt | Lane::Lazy, Frame::Replicate(_) | Frame::Group { .. })
                if frame.bulk_bytes() < COMMIT_BYTES_MAX =>
            {
                Self(Errand::Commit, Span::ZERO)
            }
            (Lane::Safety | Lane::Prompt, _) | (_, Frame::Replicate(_)) => Self::on(lane),
            (_, Frame::Submit(it)) => Self(Errand::Other, OF_MESSAGES[it.stream.track.priority() as usize]),
            (_, Frame::Receipt(it)) => Self(Errand::Other, OF_RECEIPTS[it.stream.track.priority() as usize]),
            (_, Frame::Trunked(_)) => Self::MAX,
            _ => Self(Errand::Other, OF_THE_REST),
        }
    }

    /// Whether nothing as urgent as a control message has it.
    pub(super) fn is_great(self) -> bool {
        self >= Self(Errand::Other, OF_RECEIPTS[Priority::Control as usize])
    }

    pub(super) fn turn(self, due: Instant) -> SendTurn {
        SendTurn(self.0, due + self.1)
    }
}

//! What replicas and gateways say to each other.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{
    Epoch, MessageId, Run, Stamp, Track,
    line::{AttachmentEpoch, CommandId, StopMark},
    stop::{OwedStop, Stop},
};
use crate::{
    Address, Blob, ClientId, EndpointId, Instant, Kind, LowerTime, Moment, NodeId, SetId, ShardId, Span,
    Term, Ticket, UpperTime,
};

/// A word's lists nearly always have one item.
pub(crate) type TripIds = SmallVec<[MessageId; 1]>;
pub(crate) type Trips = SmallVec<[TripWord; 1]>;

/// A word between one shard and one gateway. Its times are on the timeline of its stamp.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Addressed<Word> {
    pub shard: ShardId,
    pub client: ClientId,
    pub endpoint: EndpointId,
    pub stamp: Stamp,
    /// To a gateway: this has been sent before. From one: it has lately needed such a repeat.
    pub is_repeat: bool,
    pub word: Word,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum FromGateway {
    /// It names the epoch that it was told of. So only a gateway that can hear, and still wants to, displaces another.
    /// `attempt` counts this client's attachments.
    Attach { attempt: u32, replaces: Option<AttachmentEpoch> },
    /// Keeps the path open, and asks whether it still counts and whether stops can reach it.
    Here {
        epoch: AttachmentEpoch,
        /// On the gateway's clock. The answer names it.
        asked: Instant,
        /// No replica in a quorum has answered lately, so it asks the leader to answer after a commit.
        wants_proof: bool,
        /// These two are for operators: who has not answered lately, and what its program has taken.
        unheard: Unheard,
        intake: Intake,
    },
    /// It hands over nothing more of these attachments.
    Leave { departure: Departure, is_tripped: bool },
    /// The trips in `handed` have been handed over. Those in `spent` never will be, and need no further copy.
    /// It names its epoch only while it has its lease, and without that the word confirms nothing.
    Tripped { handed: TripIds, spent: TripIds, epoch: Option<AttachmentEpoch> },
    /// It has a line's commands up to the `last`, and these are their outcomes so far.
    Received { slot: u32, epoch: AttachmentEpoch, last: CommandId, outcomes: SmallVec<[HandOver; 1]> },
    /// Ordinary commands wait in it, and it asks whether they still stand.
    Waiting,
    /// It keeps other shards' commands back until this one says that it holds no machine for an operator.
    IsHeld { asked: Instant },
    /// This attachment wants the trips that come to that node, and no earlier one speaks for the machine.
    StandBy { epoch: AttachmentEpoch },
}

/// Who has left a gateway's calls unanswered for three seconds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Unheard {
    pub all_replicas: bool,
    pub all_fallbacks: bool,
}

/// What a gateway's program has taken. Its client goes on receiving and calling while that program hangs.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Intake {
    /// Of the shard's commands that the client has received, it has taken all whose turns had ended by then.
    /// None until it has taken the "go safe" that begins its attachment.
    pub taken_until: Option<UpperTime>,
    /// It has taken a trip that is still open.
    pub is_tripped: bool,
    /// It has taken nothing since it let a command expire, or since an earlier call found a signal waiting.
    pub is_hung: bool,
    /// It is hung only by a command that has expired, and has asked for the next signal since.
    pub is_waiting_again: bool,
    pub bars: Bars,
}

/// What keeps one shard's commands from a gateway's program, and can outlast any stop. It calls at once when these change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bars {
    /// It waits out another gateway's word, or for the default stop that follows.
    pub by_predecessor: bool,
    /// Another shard may hold the machine, does not answer, or has sent an earlier gateway what has yet to expire.
    pub by_other_shard: bool,
}

/// The end of a client's attachments to one endpoint at one shard, and of its requests for them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Departure {
    /// The last attempt that has ended.
    pub attempt: u32,
    /// The last attempt whose welcome it got, or zero. Only a welcome says what earlier gateways owed.
    pub welcomed: u32,
}

/// What became of consecutive safety commands at their gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct HandOver {
    pub run: Run,
    /// Completes the [`CommandId`] of the one command in the run. A run of those that never arrived has none.
    pub ended: Option<UpperTime>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToGateway {
    /// The epoch that an attachment must name, and what the request named instead.
    Occupied {
        epoch: AttachmentEpoch,
        named: Option<AttachmentEpoch>,
        /// A gateway has that epoch, and has been heard lately.
        is_served: bool,
    },
    Attached {
        attempt: u32,
        welcome: Welcome,
    },
    /// The answer to [`FromGateway::Here`]. It takes the lane that stops take.
    Heard {
        asked: Instant,
        /// The shard's replicas, if this one is in step with a quorum. Then it hears of every stop that counts, and of a
        /// successor.
        quorum: Option<[NodeId; 3]>,
    },
    /// This epoch is over. With none, the key does not allow it.
    Detached {
        epoch: Option<AttachmentEpoch>,
    },
    /// The answer to [`FromGateway::Leave`].
    Left {
        attempt: u32,
    },
    Trips(Trips),
    Commands(Commands),
    /// From a replica that cannot send this command, which is the last of its line.
    GoSafe {
        slot: u32,
        epoch: AttachmentEpoch,
        command: CommandId,
    },
    /// These ordinary commands are withdrawn. All others still stood at `as_of`.
    Standing {
        withdrawn: Vec<(Track, u64)>,
        as_of: Option<Moment>,
    },
    /// The answer to [`FromGateway::IsHeld`], if no hold stands.
    Free {
        asked: Instant,
    },
    /// The answer to [`FromGateway::StandBy`].
    StandingBy {
        epoch: AttachmentEpoch,
        /// It is a witness of a stop for this machine that the log may lack.
        has_untold: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Welcome {
    pub epoch: AttachmentEpoch,
    /// The turn of any stop that was sent after this sends its command to this attachment.
    pub made: Moment,
    /// By then all that was sent to earlier gateways has expired.
    pub clear_at: LowerTime,
    /// The latest safety command, and the slot of the actor that sent it.
    pub latest: Option<(u32, Kind, Blob)>,
    /// When the turns of the latest two actors' last ones ended. Others may yet send it older commands.
    pub ended: Vec<(u32, Moment)>,
    /// `None` if no other gateway's word can stand for its own.
    pub predecessor: Option<Box<Predecessor>>,
    /// The latest stops whose turns have counted, and sent their commands to no gateway or to an earlier one.
    pub latched: Vec<(MessageId, Epoch)>,
    /// The shard holds the machine for an operator, so other shards' commands must wait.
    pub is_held: bool,
}

/// A gateway on whose word a node may still say that the machine has braked.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Predecessor {
    /// The nodes that may take that word.
    pub relays: Vec<NodeId>,
    /// The stops that it may be handed. Each with its actor's slot, and with a set if the actor has a default stop for
    /// each set.
    pub stops: Vec<(u32, Kind, Option<SetId>)>,
    /// It had this endpoint, and may have taken a stop with it. Otherwise it serves another of the actor's.
    pub is_replaced: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct TripWord {
    pub id: MessageId,
    /// As in [`OwedStop`].
    pub epoch: Epoch,
    pub slot: u32,
    pub stop: Stop,
    pub holds_set: bool,
    pub from: Address,
    pub ticket: Ticket,
    /// It counts as sent this long before it was given. Only the age that the gateway's program sees rests on that.
    pub backdate: Span,
    pub expires: UpperTime,
}

impl TripWord {
    /// Larger fields would slow the brake, so only witnesses carry those.
    pub(crate) const FIELDS_BYTES_MAX: usize = 200;

    pub(crate) fn owed(&self) -> OwedStop {
        let &Self { id, epoch, slot, ref stop, holds_set, expires, .. } = self;
        OwedStop {
            id,
            epoch,
            slot,
            sender: super::local_part(self.from),
            stop: stop.clone(),
            lasted: Span::ZERO,
            expires,
            holds_set,
            is_for_actor: true,
            is_late: false,
        }
    }
}

/// What a gateway asks for when a trip has had no command: a turn for that trip's stop, or else a default stop.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DefaultStop {
    pub kind: Kind,
    /// It wants this set's.
    pub scope: Option<SetId>,
    /// The latest trip that it stands for. `None` if only an earlier gateway may have had one.
    pub trip: Option<OwedStop>,
    /// When it was asked for, on the timeline of that.
    pub asked: Moment,
}

/// Consecutive safety commands of one line. Any before them that the gateway lacks have expired.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Commands {
    pub slot: u32,
    pub epoch: AttachmentEpoch,
    /// They are only synced by one replica in this term. A second replica's word makes them committed.
    pub vouched: Option<Term>,
    /// The shard needs no outcome below this number.
    pub floor: u64,
    pub first: u64,
    pub commands: Vec<CommandWord>,
    /// The latest command beyond these that is late or a declared stop's: its number, and when its turn ended.
    pub brake: Option<(u64, Moment)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct CommandWord {
    pub kind: Kind,
    pub payload: Blob,
    pub expires: UpperTime,
    /// When its turn began, and ended.
    pub began: Moment,
    pub ended: Moment,
    pub stop: Option<StopMark>,
    /// It is neither a stop itself, nor "go safe". Even a stop's turn can send such a command, say to lower a load.
    pub may_move: bool,
    /// That stop's trip, unless the gateway is known to have had it.
    pub trip: Option<TripWord>,
    /// Those before it were for earlier gateways.
    pub opens_epoch: bool,
}

#[cfg(test)]
mod tests {
    use super::{super::stop::Stopper, *};
    use crate::codec::exactly;

    /// A trip crosses the radio, where each byte delays the brake.
    #[test]
    fn a_trip_takes_few_bytes_beyond_its_senders_name_and_its_fields() {
        let (client, day) = (ClientId(u64::MAX), Span::millis(86_400_000).0);
        let given = Moment { upper: UpperTime(day), lower: LowerTime(day) };
        let (from, payload) = (Stopper::Key("button-1".into()), Blob::from(vec![0; 32]));
        let trip = TripWord {
            id: postcard::from_bytes(&exactly(&(1u8, client, 0u8, 100u64))).unwrap(),
            epoch: Epoch(1),
            slot: 100,
            stop: Stop { kind: Kind(u32::MAX), from, payload, scope: Some(SetId(u32::MAX)), given },
            holds_set: true,
            from: Address::Client { client, sender: 0 },
            ticket: Ticket(100),
            backdate: Span::ZERO,
            expires: given.upper,
        };
        assert_eq!(exactly(&trip).len() - "button-1".len() - 32, 68);
    }
}

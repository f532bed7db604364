//! A stream with a tail, against a plain list of its messages.

use proptest::prelude::*;

use super::*;
use crate::{
    Moment, Priority, Reason, ShardId, Span,
    stream::{Party, Share},
};

const MEMORY: usize = 1 << 30;
const CHANNELS: u32 = 3;

#[derive(Clone, Copy, Debug)]
enum Step {
    /// So many to the tail.
    Append(u32),
    /// One as a flight.
    Push,
    SendFrames(usize),
    SendFlights,
    Settle {
        count: u64,
        is_success: bool,
    },
    Spill(u64),
    AskLatest,
}

fn steps() -> impl Strategy<Value = Vec<(Step, u32)>> {
    let step = prop_oneof![
        3 => (1..40_u32).prop_map(Step::Append),
        1 => Just(Step::Push),
        3 => (1..4_usize).prop_map(Step::SendFrames),
        2 => Just(Step::SendFlights),
        3 => (1..90_u64, any::<bool>()).prop_map(|(count, is_success)| Step::Settle { count, is_success }),
        1 => (0..30_u64).prop_map(Step::Spill),
        2 => Just(Step::AskLatest),
    ];
    prop::collection::vec((step, 0..1000_u32), 1..60)
}

/// Each message's ticket is its number.
struct Both {
    flow: Outflow,
    room: Room,
    settings: Settings,
    model: Model,
}

#[derive(Default)]
struct Model {
    messages: Vec<Message>,
    has_left: Vec<bool>,
    /// Each of those below has been told of once.
    settled: usize,
}

impl Listener for Model {
    fn tell(&mut self, id: MessageId, flight: &Flight, _: &Status) {
        assert_eq!([id.seq, flight.ticket.0], [self.settled as u64; 2]);
        assert!(self.has_left[self.settled] && flight.message == self.messages[self.settled]);
        self.settled += 1;
    }

    fn tell_delivered(&mut self, _: Party, stubs: impl Iterator<Item = Stub>, status: &Status) {
        assert!(matches!(status, Status::Delivered { .. }));
        for Stub { ticket, target, kind, .. } in stubs {
            let sent = &self.messages[self.settled];
            assert_eq!((ticket.0, target, kind), (self.settled as u64, sent.target, sent.kind));
            assert!(self.has_left[self.settled]);
            self.settled += 1;
        }
    }
}

fn stream() -> StreamKey {
    StreamKey { party: Party::Shard(ShardId(0)), track: Track::of(Priority::Normal, Span::ZERO) }
}

impl Both {
    fn new_message(&mut self, noise: u32) -> (Message, Ticket) {
        let (sender, target, kind) = (noise % CHANNELS, noise / CHANNELS % CHANNELS, Kind(noise % 2));
        let payload = vec![noise as u8; noise as usize * 7 % 3000].into();
        let message =
            Message { sender, target, kind, payload, sent: Moment::default(), ..Message::tombstone() };
        assert!(!self.room.take_sent(MEMORY, Share::sent(stream().party, Priority::Normal, &message)));
        self.model.messages.push(message.clone());
        self.model.has_left.push(false);
        (message, Ticket(self.model.messages.len() as u64 - 1))
    }

    /// As [`Outbound`](crate::stream::Outbound) does it.
    fn take(&mut self, step: Step, noise: u32) {
        let are_flights_sent = self.flow.sent == self.flow.end();
        match step {
            Step::Append(count) if are_flights_sent => (0..count).for_each(|at| {
                let (message, ticket) = self.new_message(noise + at * at);
                self.flow.append((&Record::of(&message), UpperTime::NEVER), &[], ticket);
            }),
            Step::Append(_) | Step::Push => {
                self.flow.spill(u64::MAX, &self.settings);
                let (message, ticket) = self.new_message(noise);
                self.flow.push(flight(message, ticket, Box::default(), Instant::NEVER), &self.settings);
                self.flow.published = self.flow.end();
            }
            Step::SendFrames(most) if are_flights_sent => {
                for (first, packed, _) in self.flow.take_unsent(most, |_| Instant::NEVER) {
                    for (seq, record) in (first as usize..).zip(packed.records()) {
                        assert_eq!(record.message(), self.model.messages[seq]);
                        assert!(!std::mem::replace(&mut self.model.has_left[seq], true));
                    }
                }
            }
            Step::SendFrames(_) | Step::SendFlights => {
                self.model.has_left[self.flow.sent as usize..self.flow.end() as usize].fill(true);
                self.flow.sent = self.flow.end();
            }
            Step::Settle { count, is_success } => self.settle(count, is_success),
            Step::Spill(count) => self.flow.spill(self.flow.end() + count, &self.settings),
            Step::AskLatest => {
                for channel in (0..CHANNELS * CHANNELS).map(|at| (at % CHANNELS, at / CHANNELS)) {
                    let last = self.model.messages.iter().rposition(|it| (it.sender, it.target) == channel);
                    let expected = last.filter(|&seq| seq >= self.model.settled).map(|seq| seq as u64);
                    assert_eq!(self.flow.latest(channel), expected, "{channel:?}");
                }
            }
        }
    }

    fn settle(&mut self, count: u64, is_success: bool) {
        let Self { flow, room, model, .. } = self;
        let left = model.has_left.iter().take_while(|&&it| it).count() as u64;
        let (stream, end) = (stream(), left.min(flow.base + count));
        let status = match is_success {
            true => Status::Delivered { from: UpperTime(1), until: LowerTime(2) },
            false => Status::refused(Reason::Expired),
        };
        flow.finish_first(stream, end, room, |seq, flight| {
            model.tell(MessageId { stream, seq }, flight, &status);
            true
        });
        assert_eq!(flow.settle_tail((stream, end, &status), (room, LowerTime::LONG_AGO), model), end);
        flow.tidy(stream, room, LowerTime::default());
    }

    fn compare(&self) {
        let Self { flow, room, model, .. } = self;
        assert_eq!([flow.base, flow.next()], [model.settled, model.messages.len()].map(|it| it as u64));
        assert_eq!(flow.unsent(), model.has_left.iter().filter(|&&it| !it).count() as u64);
        assert_eq!(room.held(), model.messages[model.settled..].iter().map(Message::bytes).sum::<usize>());
        for (seq, flight) in flow.iter() {
            assert_eq!((seq, &flight.message), (flight.ticket.0, &model.messages[seq as usize]));
        }
    }
}

proptest! {
    #[test]
    fn each_message_leaves_once_settles_once_and_is_found_by_its_successor(steps in steps()) {
        let (room, settings, model) = Default::default();
        let mut both = Both { flow: Outflow::starting_at(0, 0), room, settings, model };
        for (step, noise) in steps.into_iter().chain([(Step::AskLatest, 0)]) {
            both.take(step, noise);
            both.compare();
        }
    }
}

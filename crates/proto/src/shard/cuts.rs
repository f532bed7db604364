//! A replica's part in a [backup](crate::backup): as leader it copies its state at the cut, and then hands that out.
//!
//! The copy is encoded at once, but for its large bodies. Those follow a few at a time, as the client asks for them.

use super::Shard;
use crate::{
    ClientId, Instant, Lane, Peer, Position, Span,
    backup::{Answer, Request, Setback, ShardCut},
    host::Host,
    job::Task,
    net::{download::CHUNK_BYTES, frame::Frame},
    operations::Operation,
    state::{Op, Portion},
};

/// A cut of which its client has said nothing for this long is dropped, and so is one that is not committed by then.
const FORGET_AFTER: Span = Span::secs(5);

pub(super) struct Cut {
    client: ClientId,
    number: u32,
    heard: Instant,
    /// `None` while it is only planned.
    made: Option<Made>,
}

struct Made {
    about: ShardCut,
    /// The entry that follows the cut, until it is committed.
    awaited: Option<Position>,
    /// Where the present portion starts.
    offset: u64,
    /// `None` while it is being encoded.
    portion: Option<Portion>,
}

impl Made {
    fn ready(&self) -> Option<&Portion> {
        self.portion.as_ref().filter(|_| self.awaited.is_none())
    }

    fn announcement(&self) -> Option<Answer> {
        let Portion { bytes, rest } = self.ready()?;
        let until = self.offset + bytes.len() as u64;
        let bytes = until + rest.iter().map(|&(_, bytes)| bytes as u64).sum::<u64>();
        Some(Answer::Encoded { about: ShardCut { bytes, ..self.about }, until })
    }
}

impl Shard {
    pub(super) fn handle_cut_request(
        &mut self,
        host: &mut Host,
        client: ClientId,
        number: u32,
        request: Request,
    ) {
        let is_own = self.cut.as_ref().is_some_and(|it| (it.client, it.number) == (client, number));
        let answer = match request {
            _ if !host.permit(client).is_some_and(|it| it.grant.operator) => {
                Answer::Failed(Setback::Forbidden)
            }
            Request::Release if is_own => return self.drop_cut(host),
            Request::Release => return,
            _ if is_own => self.serve_cut(host, request).unwrap_or(Answer::Failed(Setback::Lost)),
            Request::Plan if self.leader.is_none() => return self.redirect(host, Peer::Client(client)),
            Request::Plan => match self.cut.as_deref() {
                Some(other) if other.client != client => Answer::Failed(Setback::Busy),
                Some(later) if later.number > number => return,
                _ if host.net.eras.latest_cut() >= number => Answer::Past,
                _ => {
                    self.drop_cut(host);
                    self.cut = Some(Box::new(Cut { client, number, heard: host.net.now(), made: None }));
                    host.next_cut = host.next_cut.min(number.into());
                    self.serve_cut(host, request).unwrap_or(Answer::Failed(Setback::Lost))
                }
            },
            _ => Answer::Failed(Setback::Lost),
        };
        self.answer_on_cut(host, client, number, answer);
    }

    fn serve_cut(&mut self, host: &mut Host, request: Request) -> Option<Answer> {
        let Cut { number, heard, made, .. } = self.cut.as_deref_mut()?;
        if made.as_ref().is_none_or(|it| it.awaited.is_none()) {
            *heard = host.net.now();
        }
        Some(match (request, made.as_mut().filter(|it| it.ready().is_some())) {
            (Request::Plan, _) => Answer::Planned { proof: host.net.eras.prove(*number)? },
            (Request::Fetch { ticket, offset, bytes }, Some(made)) if offset >= made.offset => {
                let portion = &made.ready()?.bytes;
                let part = portion.read(
                    portion.len().min((offset - made.offset) as usize),
                    CHUNK_BYTES.min(bytes as usize),
                );
                Answer::Part { ticket, offset, bytes: part.into() }
            }
            (Request::Encode { from }, Some(made))
                if from == made.offset + made.ready()?.bytes.len() as u64 =>
            {
                let (number, rest) = (*number, made.portion.take()?.rest);
                made.offset = from;
                let Some(encode) = self.state.next_portion(rest) else {
                    self.drop_cut(host);
                    return None;
                };
                self.start_in_background(host, Task::EncodeCut(number, Box::new(encode)));
                Answer::Kept
            }
            (Request::Encode { .. }, Some(made)) => made.announcement()?,
            _ => Answer::Kept,
        })
    }

    /// Makes the cut if it has begun. Otherwise gives the number of one that is planned.
    pub(crate) fn cut_if_due(&mut self, host: &mut Host) -> Option<u32> {
        let number = self.cut.as_ref().filter(|it| it.made.is_none())?.number;
        if host.net.eras.latest_cut() < number {
            return Some(number);
        }
        self.seal(host);
        let mut cut = self.cut.take().filter(|_| self.leader.is_some())?;
        let (position, seats) = (self.replica.log().last(), self.replica.seats());
        let about =
            ShardCut { shard: self.id, position, seats, version: host.net.edition().number, bytes: 0 };
        debug_assert!(!self.tail.has_open_entry(), "the state is ahead of the cut");
        let state = self.state.clone();
        self.state.keep_bodies(true);
        self.start_in_background(host, Task::EncodeCut(number, Box::new(move || state.first_portion())));
        let (router, ref mut cx) = self.lead(host)?;
        // The era is logged ahead of any change.
        router.record_now(cx, Op::Nothing);
        cut.made = Some(Made { about, awaited: Some(self.replica.log().last()), offset: 0, portion: None });
        self.cut = Some(cut);
        self.settle(host, Lane::Prompt);
        None
    }

    /// Call it in each step while there is one, so that it sees the commit before the log is trimmed.
    #[cold]
    pub(super) fn tend_cut(&mut self, host: &mut Host) {
        let Some(cut) = &mut self.cut else { return };
        let is_passed = |entry: &mut Position| entry.index <= self.replica.committed();
        match cut.made.as_mut().and_then(|made| made.awaited.take_if(is_passed)) {
            Some(entry) if self.replica.log().holds(entry) => self.announce_portion(host),
            None if host.net.now() - cut.heard <= FORGET_AFTER => {}
            _ => self.drop_cut(host),
        }
    }

    pub(super) fn handle_portion(&mut self, host: &mut Host, number: u32, portion: Portion) {
        let Some(made) = self.cut.as_mut().filter(|it| it.number == number).and_then(|it| it.made.as_mut())
        else {
            return self.discard(host, portion);
        };
        made.portion = Some(portion);
        self.announce_portion(host);
    }

    fn announce_portion(&self, host: &mut Host) {
        if let Some(Cut { client, number, made: Some(made), .. }) = self.cut.as_deref() {
            made.announcement().into_iter().for_each(|it| self.answer_on_cut(host, *client, *number, it));
        }
    }

    fn drop_cut(&mut self, host: &mut Host) {
        if let Some(made) = self.cut.take().and_then(|it| it.made) {
            let kept = self.state.keep_bodies(false);
            self.discard(host, (made, kept));
        }
    }

    fn answer_on_cut(&self, host: &mut Host, client: ClientId, number: u32, answer: Answer) {
        let frame =
            Frame::Operation { shard: self.id, what: Box::new(Operation::CutAnswer { number, answer }) };
        host.net.send(Peer::Client(client), host.net.step.at_once(Lane::Prompt), frame);
    }
}

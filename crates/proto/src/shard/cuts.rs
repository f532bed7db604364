//! A replica's part in a [backup](crate::backup): as leader it copies its state at the cut, and then hands that out.
//!
//! The copy is encoded at once, but for its large bodies. Those follow a few at a time, as the client asks for them,
//! and then the files of its topics.

use super::Shard;
use crate::{
    Blob, ClientId, Instant, Lane, Peer, Position, ShardId, Span,
    backup::{Answer, Request, Setback, ShardCut},
    codec,
    host::Host,
    io::PartRequest,
    job::{EncodedCut, Task},
    net::{download::CHUNK_BYTES, frame::Frame},
    operations::Operation,
    state::{Op, Portion},
    topics::TopicFile,
};

/// A cut of which its client has said nothing for this long is dropped, and so is one that is not committed by then.
const FORGET_AFTER: Span = Span::secs(5);
const FILE_PORTION_BYTES: u64 = 4 << 20;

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
    /// Those that are yet to follow.
    files: Vec<TopicFile>,
}

impl Made {
    fn ready(&self) -> Option<&Portion> {
        self.portion.as_ref().filter(|_| self.awaited.is_none())
    }

    fn announcement(&self) -> Option<Answer> {
        Some(Answer::Encoded { about: self.about, until: self.offset + self.ready()?.bytes.len() as u64 })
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
            (Request::Plan, _) => Answer::Planned {
                proof: host.net.eras.prove(*number)?,
                rotated_out: host.net.eras.rotated_out(),
            },
            (Request::Fetch(PartRequest { ticket, offset, bytes }), Some(made)) if offset >= made.offset => {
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
                if rest.is_empty() {
                    let read = next_files(host, self.id, &mut made.files);
                    self.start_in_background(host, Task::EncodeCut(number, Box::new(read)));
                    return Some(Answer::Kept);
                }
                let Some(encode) = self.state.next_portion(rest) else {
                    self.drop_cut(host);
                    return None;
                };
                self.start_in_background(
                    host,
                    Task::EncodeCut(number, Box::new(|| EncodedCut::Next(encode()))),
                );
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
        let version = host.net.edition().number;
        let about = ShardCut { shard: self.id, position, seats, version, bytes: 0, file_bytes: 0 };
        debug_assert!(!self.tail.has_open_entry(), "the state is ahead of the cut");
        let state = self.state.clone();
        self.state.keep_bodies(true);
        let encode = move || {
            let files = state.added.retained.filed();
            let file_bytes = files.iter().copied().map(ShardCut::bytes_of).sum();
            EncodedCut::First(state.first_portion(), files, file_bytes)
        };
        self.start_in_background(host, Task::EncodeCut(number, Box::new(encode)));
        let (router, ref mut cx) = self.lead(host)?;
        // The era is logged ahead of any change.
        router.record_now(cx, Op::Nothing);
        let awaited = Some(self.replica.log().last());
        cut.made = Some(Made { about, awaited, offset: 0, portion: None, files: Vec::new() });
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

    pub(super) fn handle_portion(&mut self, host: &mut Host, number: u32, encoded: EncodedCut) {
        let Some(Cut { client, made: Some(made), .. }) =
            self.cut.as_deref_mut().filter(|it| it.number == number)
        else {
            return self.discard(host, encoded);
        };
        made.portion = Some(match encoded {
            EncodedCut::First(portion, files, file_bytes) => {
                let bytes = portion.bytes.len() + portion.rest.iter().map(|(_, bytes)| bytes).sum::<usize>();
                (made.about.bytes, made.about.file_bytes, made.files) = (bytes as u64, file_bytes, files);
                portion
            }
            EncodedCut::Next(portion) => portion,
            EncodedCut::Lacks(file) => {
                let client = *client;
                self.filing.note_lacking(file);
                self.drop_cut(host);
                return self.answer_on_cut(host, client, number, Answer::Failed(Setback::LacksFiles));
            }
        });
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

/// Gives the work of reading the last few of these.
fn next_files(
    host: &Host,
    shard: ShardId,
    files: &mut Vec<TopicFile>,
) -> impl FnOnce() -> EncodedCut + use<> {
    let (disk, mut taken, mut total) = (host.topic_disk().cloned(), Vec::new(), 0);
    while let Some(file) = files.pop_if(|_| total < FILE_PORTION_BYTES) {
        total += file.bytes;
        taken.push(file);
    }
    move || {
        let mut bytes = Vec::new();
        for file in taken {
            let Some(rows) = disk.as_ref().and_then(|it| it.read(shard, file).ok()?) else {
                return EncodedCut::Lacks(file);
            };
            codec::append(&(file, Blob::from(rows)), &mut bytes);
        }
        EncodedCut::Next(Portion { bytes: bytes.into(), rest: Vec::new() })
    }
}

//! A replica's part in a [backup](crate::backup): it copies its state at the cut, and hands that out if it is asked.
//!
//! The copy is encoded at once, but for its large bodies. Those follow a few at a time, as the client asks for them,
//! and then the files of its topics.

use std::{collections::BTreeSet, sync::Arc};

use super::Shard;
use crate::{
    Blob, ClientId, Entry, Instant, Lane, Peer, Position, ShardId, Span,
    backup::{Answer, Request, Setback, ShardCut},
    codec,
    host::Host,
    io::PartRequest,
    job::{EncodedCut, Task},
    net::{download::CHUNK_BYTES, eras::cut_of, frame::Frame},
    operations::Operation,
    state::{Op, Portion, Record, State, StreamChange},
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
    /// Until it counts, and is encoded.
    state: Option<Box<State>>,
    /// The entry that follows the cut, until it is committed.
    awaited: Option<Position>,
    /// Where the present portion starts.
    offset: u64,
    /// `None` while it is being encoded.
    portion: Option<Portion>,
    /// Those that are yet to follow.
    files: Vec<TopicFile>,
    /// All that the copy lists, once that is known.
    listed: Option<Arc<BTreeSet<TopicFile>>>,
}

impl Cut {
    fn counts(&self) -> bool {
        self.made.as_ref().is_some_and(|it| it.awaited.is_none())
    }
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
            Request::Plan => match self.cut.as_deref() {
                Some(other) if other.client != client => Answer::Failed(Setback::Busy),
                Some(later) if later.number > number => return,
                _ if host.net.eras.latest_cut() >= number => Answer::Past,
                _ => {
                    self.drop_cut(host);
                    self.cut = Some(Box::new(Cut { client, number, heard: host.net.now(), made: None }));
                    self.serve_cut(host, request).unwrap_or(Answer::Failed(Setback::Lost))
                }
            },
            _ => Answer::Failed(Setback::Lost),
        };
        if matches!(request, Request::Plan) && self.leader.is_none() {
            self.redirect(host, Peer::Client(client));
        }
        self.answer_on_cut(host, client, number, answer);
    }

    fn serve_cut(&mut self, host: &mut Host, request: Request) -> Option<Answer> {
        let Cut { number, heard, made, .. } = self.cut.as_deref_mut()?;
        if made.as_ref().map_or(host.net.eras.latest_cut() < *number, |it| it.awaited.is_none()) {
            *heard = host.net.now();
        }
        Some(match (request, made.as_mut().filter(|it| it.ready().is_some())) {
            (Request::Plan, _) => Answer::Planned {
                proof: host.net.eras.prove(*number)?,
                rotated_out: host.net.eras.rotated_out(),
                leads: self.leader.is_some(),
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
            (Request::Encode { .. } | Request::Keep, Some(made)) => made.announcement()?,
            _ => Answer::Kept,
        })
    }

    /// The node has entered a later cut's era. A leader logs that at once, planned or not, since its followers copy there.
    pub(crate) fn enter_cut(&mut self, host: &mut Host) {
        if self.leader.is_none() || cut_of(self.state.era()) >= host.net.eras.latest_cut() {
            return;
        }
        self.seal(host);
        self.copy_before_leading(host);
        let Some((router, ref mut cx)) = self.lead(host) else { return };
        // The era is logged ahead of any change.
        router.record_now(cx, Op::Nothing);
        self.settle(host, Lane::Prompt);
    }

    /// Call it while the state reflects the whole log, before this replica's next entry as leader.
    pub(super) fn copy_before_leading(&mut self, host: &Host) {
        if self.cut.as_ref().is_some_and(|it| it.number <= host.net.eras.latest_cut()) {
            debug_assert!(!self.tail.has_open_entry(), "the state is ahead of the cut");
            let last = self.replica.log().last();
            self.copy_unless_past(last, Position { term: self.replica.term(), index: last.index + 1 });
        }
    }

    /// Call it while there is a cut, before a follower applies this entry.
    #[cold]
    pub(super) fn copy_before_applying(&mut self, entry: &Entry) {
        let Some(number) = self.cut.as_ref().map(|it| it.number) else { return };
        let begins_cut = |op: &Op| matches!(op, &Op::Stream(StreamChange::Era(era)) if cut_of(era) >= number);
        if cut_of(self.state.era()) < number
            && postcard::from_bytes::<Record>(&entry.bytes).is_ok_and(|it| it.ops.iter().any(begins_cut))
            && let Some(position) = self.replica.log().position(entry.position.index - 1)
        {
            self.copy_unless_past(position, entry.position);
        }
    }

    /// Copies the state, which is at `position`, unless the log has reached the cut's era. So it replaces a copy whose `next`
    /// entry another leader has overwritten.
    fn copy_unless_past(&mut self, position: Position, next: Position) {
        let Some(cut) = self.cut.as_deref_mut().filter(|it| cut_of(self.state.era()) < it.number) else {
            return;
        };
        let about = ShardCut {
            shard: self.id,
            position,
            seats: self.replica.seats(),
            version: 0,
            bytes: 0,
            file_bytes: 0,
        };
        let (state, awaited) = (Some(Box::new(self.state.clone())), Some(next));
        cut.made =
            Some(Made { about, state, awaited, offset: 0, portion: None, files: Vec::new(), listed: None });
        self.state.keep_bodies(true);
    }

    /// Call it in each step while there is one, so that it sees the commit before the log is trimmed.
    #[cold]
    pub(super) fn tend_cut(&mut self, host: &mut Host) {
        if self.cut.as_ref().is_some_and(|it| it.number <= host.net.eras.latest_cut() && !it.counts()) {
            self.catch_up();
        }
        let Some(cut) = self.cut.as_deref_mut() else { return };
        let is_passed = |entry: &mut Position| entry.index <= self.replica.committed();
        match cut.made.as_mut().and_then(|made| made.awaited.take_if(is_passed)) {
            Some(entry) if self.replica.log().holds(entry) => self.encode_copy(host),
            // The next leader may have begun before it heard of the cut.
            Some(_) => drop((cut.made.take(), self.state.keep_bodies(false))),
            None if host.net.now() - cut.heard <= FORGET_AFTER => {}
            None => self.drop_cut(host),
        }
    }

    fn encode_copy(&mut self, host: &mut Host) {
        let Some(Cut { number, made: Some(made), .. }) = self.cut.as_deref_mut() else { return };
        let (number, Some(state)) = (*number, made.state.take()) else { return };
        made.about.version = host.net.edition().number;
        let encode = move || {
            let files = state.added.retained.filed();
            let file_bytes = files.iter().copied().map(ShardCut::bytes_of).sum();
            EncodedCut::First(state.first_portion(), files, file_bytes)
        };
        self.start_in_background(host, Task::EncodeCut(number, Box::new(encode)));
    }

    /// The files of topics that must stay on the disk for a backup. `None` while that is not known.
    pub(super) fn files_of_cut(&self) -> Option<Arc<BTreeSet<TopicFile>>> {
        self.cut
            .as_ref()
            .and_then(|it| it.made.as_ref())
            .map_or(Some(Arc::default()), |made| made.listed.clone())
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
                made.listed = Some(Arc::new(files.iter().copied().collect()));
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

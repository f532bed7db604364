//! A client's one try at a [backup](crate::backup). It repeats each request, so a replica repeats nothing.

use std::collections::{BTreeMap, VecDeque};

use super::Client;
use crate::{
    Blob, Instant, Lane, NodeId, Peer, Pool, ShardId, Span,
    backup::{Answer, Piece, Request, Setback, ShardCut},
    net::{Net, download::Pacer, frame::Frame, parts::Parts},
    operations::Operation,
    topics::TopicFile,
};

/// So many nodes are fetched from at once, each as fast as a replica that catches up.
const SOURCES_MAX: usize = 4;
const REPEAT_AFTER: Span = Span::millis(100);
const KEEP_EVERY: Span = Span::millis(500);
const PATIENCE: Span = Span::secs(5);
/// Their answers must fit the socket's buffer together.
const ASKED_PER_TICK: usize = 64;
/// Nothing more is fetched while the program has yet to take this much.
const UNTAKEN_BYTES_MAX: usize = 8 << 20;

pub(super) struct Backup {
    number: u32,
    /// Of that cut, once a leader has planned it.
    proof: u64,
    rotated_out: std::collections::BTreeSet<u64>,
    is_cut: bool,
    unfinished: BTreeMap<ShardId, Source>,
    slots: [(Pacer, Option<Fetching>); SOURCES_MAX],
    pieces: VecDeque<Piece>,
    untaken_bytes: usize,
    setback: Option<(ShardId, Setback)>,
}

struct Source {
    /// The leader that has planned the cut.
    node: Option<NodeId>,
    heard: Instant,
    due: Instant,
}

struct Fetching {
    shard: ShardId,
    node: NodeId,
    /// `None` until its first portion is encoded.
    about: Option<ShardCut>,
    encoded: u64,
    parts: Parts,
    /// How much has come in order.
    given: u64,
    /// The start of the file that is coming.
    file: Vec<u8>,
}

impl Client {
    /// Begins a try at a backup, in place of any other.
    pub fn begin_backup(&mut self, now: Instant) {
        self.net.set_now(now);
        self.end_backup();
        let source = || Source { node: None, heard: now, due: now };
        self.backup = Some(Box::new(Backup {
            number: self.net.eras.latest_cut().max(self.last_cut_tried).saturating_add(1),
            proof: 0,
            rotated_out: Default::default(),
            is_cut: false,
            unfinished: (0..self.net.cluster.shards.len() as u32).map(|it| (ShardId(it), source())).collect(),
            slots: Default::default(),
            pieces: VecDeque::new(),
            untaken_bytes: 0,
            setback: None,
        }));
    }

    /// The try is over after [`Piece::End`] or a setback.
    pub fn poll_backup(&mut self) -> Option<Result<Piece, (ShardId, Setback)>> {
        let backup = self.backup.as_mut()?;
        let next = match (backup.setback, backup.pieces.pop_front()) {
            (Some(setback), _) => Err(setback),
            (None, Some(piece)) => Ok(piece),
            (None, None) => Ok(backup.unfinished.is_empty().then_some(Piece::End)?),
        };
        match &next {
            Ok(Piece::Cut { .. } | Piece::RotatedOut(_) | Piece::Shard(_)) => {}
            Ok(Piece::Part(_, bytes) | Piece::File(_, _, bytes)) => backup.untaken_bytes -= bytes.len(),
            Ok(Piece::End) | Err(_) => self.end_backup(),
        }
        Some(next)
    }

    fn end_backup(&mut self) {
        let Some(backup) = self.backup.take() else { return };
        for (&shard, source) in &backup.unfinished {
            ask(&mut self.net, (shard, source.node), backup.number, Request::Release);
        }
        // No answer to this try may pass for one to the next.
        self.last_cut_tried = backup.number;
    }
}

impl Backup {
    pub(super) fn handle(
        &mut self,
        net: &mut Net,
        (shard, from): (ShardId, NodeId),
        number: u32,
        answer: Answer,
    ) {
        let now = net.now();
        let Some(source) = self.unfinished.get_mut(&shard).filter(|_| number == self.number) else { return };
        if self.is_cut && source.node != Some(from) {
            return;
        }
        source.heard = now;
        let slot = self.slots.iter_mut().find(|(_, it)| it.as_ref().is_some_and(|it| it.shard == shard));
        match (answer, slot) {
            (Answer::Planned { proof, rotated_out }, _) if !self.is_cut => {
                self.rotated_out.extend(rotated_out);
                (self.proof, source.node, source.due) = (proof, Some(from), now + KEEP_EVERY)
            }
            (Answer::Past, _) if number == u32::MAX => self.setback = Some((shard, Setback::Lost)),
            (Answer::Past, _) if !self.is_cut => {
                self.number = net.eras.latest_cut().max(number).saturating_add(1);
                self.unfinished.values_mut().for_each(|it| (it.node, it.due) = (None, now));
            }
            (Answer::Encoded { about, until }, Some((_, Some(fetching)))) => {
                fetching.encoded = fetching.encoded.max(until);
                self.pieces.extend(fetching.about.replace(about).is_none().then_some(Piece::Shard(about)));
            }
            (Answer::Part { ticket, offset, bytes }, Some((pacer, Some(fetching)))) => {
                pacer.handle_answer(now, ticket);
                fetching.parts.handle(offset, bytes);
            }
            (Answer::Failed(setback), _) => self.setback = Some((shard, setback)),
            _ => {}
        }
    }

    pub(super) fn advance(&mut self, net: &mut Net) {
        let now = net.now();
        if !self.is_cut && self.unfinished.values().all(|it| it.node.is_some()) {
            self.is_cut = true;
            net.eras.begin_cut(self.number, self.proof);
            self.pieces.push_back(Piece::Cut { number: self.number, proof: self.proof });
            self.pieces.push_back(Piece::RotatedOut(std::mem::take(&mut self.rotated_out)));
            self.unfinished.values_mut().for_each(|it| it.due = now);
        }
        if self.is_cut {
            (0..SOURCES_MAX).for_each(|at| self.tend_slot(net, at));
        }
        if !net.step.on_tick {
            return;
        }
        let mut due = Vec::from_iter(self.unfinished.iter_mut().filter(|(_, it)| it.due <= now));
        due.sort_by_key(|(_, it)| it.due);
        for (&shard, source) in due.into_iter().take(ASKED_PER_TICK) {
            let mut fetchings = self.slots.iter().flat_map(|(_, it)| it);
            let (request, wait) = match source.node {
                None => (Request::Plan, REPEAT_AFTER),
                _ if let Some(next) =
                    fetchings.find(|it| it.shard == shard).and_then(Fetching::next_portion) =>
                {
                    (next, REPEAT_AFTER)
                }
                _ => (Request::Keep, KEEP_EVERY),
            };
            ask(net, (shard, source.node), self.number, request);
            source.due = now + wait;
            if now - source.heard > PATIENCE {
                self.setback = Some((shard, Setback::Silent));
            }
        }
    }

    fn tend_slot(&mut self, net: &mut Net, at: usize) {
        if let (pacer, Some(fetching)) = &mut self.slots[at] {
            let given = fetching.given;
            while let Some(bytes) = fetching.parts.pop() {
                for (piece, bytes) in fetching.unpack(bytes) {
                    self.untaken_bytes += bytes;
                    self.pieces.push_back(piece);
                }
            }
            let had_parts = fetching.given > given;
            if fetching.about.is_none_or(|it| it.bytes + it.file_bytes != fetching.given) {
                if let Some(next) = fetching.next_portion().filter(|_| had_parts) {
                    self.unfinished.entry(fetching.shard).and_modify(|it| it.due = net.now() + REPEAT_AFTER);
                    ask(net, (fetching.shard, Some(fetching.node)), self.number, next);
                } else if self.untaken_bytes < UNTAKEN_BYTES_MAX {
                    fetching.ask_for_parts(net, pacer, self.number);
                }
                return;
            }
            ask(net, (fetching.shard, Some(fetching.node)), self.number, Request::Release);
            self.unfinished.remove(&fetching.shard);
            self.slots[at].1 = None;
        }
        // One shard of a node at a time, since each slot has its own pace.
        let is_free = |node| self.slots.iter().flat_map(|(_, it)| it).all(|it| it.node != node);
        let mut sources = self.unfinished.iter().filter_map(|(&shard, it)| Some((shard, it.node?)));
        if let Some((shard, node)) = sources.find(|&(_, node)| is_free(node)) {
            let (parts, file) = Default::default();
            self.slots[at].1 = Some(Fetching { shard, node, about: None, encoded: 0, parts, given: 0, file });
            self.unfinished.entry(shard).and_modify(|it| it.due = net.now() + REPEAT_AFTER);
            ask(net, (shard, Some(node)), self.number, Request::Encode { from: 0 });
        }
    }
}

impl Fetching {
    fn next_portion(&self) -> Option<Request> {
        self.parts.has_all_below(self.encoded).then_some(Request::Encode { from: self.encoded })
    }

    fn ask_for_parts(&mut self, net: &mut Net, pacer: &mut Pacer, number: u32) {
        pacer.give_up(net);
        while let Some(part) =
            self.parts.ask(net, pacer, (self.shard, Pool::Planning), self.node, self.encoded)
        {
            ask(net, (self.shard, Some(self.node)), number, Request::Fetch(part));
        }
    }

    /// The pieces that these next bytes complete, with their sizes. No part has both state and files.
    fn unpack(&mut self, bytes: Blob) -> Vec<(Piece, usize)> {
        let (is_state, length) = (self.about.is_some_and(|it| self.given < it.bytes), bytes.len());
        self.given += length as u64;
        if is_state {
            return vec![(Piece::Part(self.shard, bytes), length)];
        }
        self.file.extend_from_slice(&bytes);
        let mut files = Vec::new();
        while let Ok(((file, rows), rest)) = postcard::take_from_bytes::<(TopicFile, Blob)>(&self.file) {
            let (length, used) = (rows.len(), self.file.len() - rest.len());
            files.push((Piece::File(self.shard, file, rows), length));
            self.file.drain(..used);
        }
        files
    }
}

fn ask(net: &mut Net, (shard, node): (ShardId, Option<NodeId>), number: u32, request: Request) {
    let frame = Frame::Operation { shard, what: Box::new(Operation::CutRequest { number, request }) };
    let send_by = net.step.at_once(Lane::Prompt);
    if let Some(node) = node {
        return net.send(Peer::Node(node), send_by, frame);
    }
    net.send_to_replicas(shard, send_by, &frame);
    net.doubt_replicas(shard, crate::net::Need::Urgent);
}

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
/// With a replica that is being fetched from, if another has the cut too.
const SWITCH_AFTER: Span = Span::secs(1);
/// A shard's third replica may be down, so the cut waits no longer for it.
const STRAGGLERS: Span = Span::millis(250);
/// The nodes keep files and memory for a cut, so it ends if the program takes nothing for this long.
const UNTAKEN_FOR_MAX: Span = Span::secs(30);
/// Their answers must fit the socket's buffer together.
const ASKED_PER_TICK: usize = 24;
/// Nothing more is fetched while the program has yet to take this much.
const UNTAKEN_BYTES_MAX: usize = 8 << 20;

pub(super) struct Backup {
    number: u32,
    /// Of that cut, once a leader has planned it.
    proof: u64,
    rotated_out: std::collections::BTreeSet<u64>,
    /// When every shard had enough replicas with the plan.
    planned_at: Option<Instant>,
    is_cut: bool,
    unfinished: BTreeMap<ShardId, Source>,
    slots: [(Pacer, Option<Fetching>); SOURCES_MAX],
    pieces: VecDeque<Piece>,
    untaken_bytes: usize,
    /// When the program last asked for a piece.
    taken_at: Instant,
    setback: Option<(ShardId, Setback)>,
}

struct Source {
    /// The replicas that have planned the cut, and have not lost it.
    holders: BTreeMap<NodeId, Holder>,
    /// One of them led when it did.
    is_led: bool,
    began: Instant,
    due: Instant,
}

struct Holder {
    heard: Instant,
    /// Its copy can be fetched.
    is_ready: bool,
}

impl Source {
    fn new(now: Instant) -> Self {
        Self { holders: BTreeMap::new(), is_led: false, began: now, due: now }
    }

    fn is_planned(&self) -> bool {
        self.is_led && self.holders.len() >= 2
    }

    /// Those that have answered lately.
    fn ready(&self, now: Instant) -> impl Iterator<Item = NodeId> {
        self.holders
            .iter()
            .filter(move |(_, it)| it.is_ready && now - it.heard <= SWITCH_AFTER)
            .map(|it| *it.0)
    }
}

struct Fetching {
    shard: ShardId,
    node: NodeId,
    /// `None` until the replica has answered.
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
        self.backup = Some(Box::new(Backup {
            number: self.net.eras.latest_cut().max(self.last_cut_tried).saturating_add(1),
            proof: 0,
            rotated_out: Default::default(),
            planned_at: None,
            is_cut: false,
            unfinished: (0..self.net.cluster.shards.len() as u32)
                .map(|it| (ShardId(it), Source::new(now)))
                .collect(),
            slots: Default::default(),
            pieces: VecDeque::new(),
            untaken_bytes: 0,
            taken_at: now,
            setback: None,
        }));
    }

    /// The try is over after [`Piece::End`] or a setback.
    pub fn poll_backup(&mut self) -> Option<Result<Piece, (ShardId, Setback)>> {
        let backup = self.backup.as_mut()?;
        backup.taken_at = self.net.now();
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
        let Some(mut backup) = self.backup.take() else { return };
        backup.release_all(&mut self.net);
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
        if let Answer::Planned { .. } = answer {
            source.holders.entry(from).or_insert(Holder { heard: now, is_ready: false });
        }
        if let Some(holder) = source.holders.get_mut(&from) {
            (holder.heard, holder.is_ready) =
                (now, holder.is_ready || matches!(answer, Answer::Encoded { .. }));
        }
        let is_from = |it: &Fetching| (it.shard, it.node) == (shard, from);
        let slot = self.slots.iter_mut().find(|(_, it)| it.as_ref().is_some_and(is_from));
        match (answer, slot) {
            (Answer::Planned { proof, rotated_out, leads }, _) if !self.is_cut => {
                self.rotated_out.extend(rotated_out);
                (self.proof, source.is_led) = (proof, source.is_led || leads);
            }
            (Answer::Past, _) if self.is_cut => {}
            (Answer::Past, _) if number == u32::MAX => self.setback = Some((shard, Setback::Lost)),
            (Answer::Past, _) => {
                (self.number, self.planned_at) = (net.eras.latest_cut().max(number).saturating_add(1), None);
                self.unfinished.values_mut().for_each(|it| *it = Source::new(now));
            }
            (Answer::Encoded { about, until }, Some((_, Some(fetching)))) => {
                fetching.encoded = fetching.encoded.max(until);
                self.pieces.extend(fetching.about.replace(about).is_none().then_some(Piece::Shard(about)));
            }
            (Answer::Part { ticket, offset, bytes }, Some((pacer, Some(fetching)))) => {
                pacer.handle_answer(now, ticket);
                fetching.parts.handle(offset, bytes);
            }
            (Answer::Failed(setback), _) if self.is_cut => self.give_up(net, (shard, from), setback),
            (Answer::Failed(setback), _) => self.setback = Some((shard, setback)),
            _ => {}
        }
    }

    /// Does without one replica's copy. The try ends with that setback if it was the shard's last.
    fn give_up(&mut self, net: &mut Net, (shard, node): (ShardId, NodeId), setback: Setback) {
        let Some(source) = self.unfinished.get_mut(&shard) else { return };
        if source.holders.remove(&node).is_none() {
            return;
        }
        ask(net, (shard, Some(node)), self.number, Request::Release);
        self.setback = self.setback.or(source.holders.is_empty().then_some((shard, setback)));
        for slot in &mut self.slots {
            if slot.1.as_ref().is_some_and(|it| (it.shard, it.node) == (shard, node)) {
                // What it has lost to that node says nothing of the way to the next.
                *slot = Default::default();
            }
        }
    }

    fn release(&mut self, net: &mut Net, shard: ShardId) {
        let holders = self.unfinished.remove(&shard).into_iter().flat_map(|it| it.holders.into_keys());
        // A replica may have the plan though its answer was lost.
        for node in holders.map(Some).chain([None]) {
            ask(net, (shard, node), self.number, Request::Release);
        }
    }

    fn release_all(&mut self, net: &mut Net) {
        while let Some(&shard) = self.unfinished.keys().next() {
            self.release(net, shard);
        }
    }

    pub(super) fn advance(&mut self, net: &mut Net) {
        let now = net.now();
        if self.pieces.is_empty() {
            self.taken_at = now;
        } else if let Some(&shard) =
            self.unfinished.keys().next().filter(|_| now - self.taken_at > UNTAKEN_FOR_MAX)
        {
            self.setback.get_or_insert((shard, Setback::Untaken));
        }
        if self.setback.is_some() {
            // The program may not come back to end the try.
            return self.release_all(net);
        } else if self.is_cut {
            (0..SOURCES_MAX).for_each(|at| self.tend_slot(net, at));
        } else if self.unfinished.values().all(Source::is_planned)
            && (now - *self.planned_at.get_or_insert(now) >= STRAGGLERS
                || self.unfinished.values().all(|it| it.holders.len() >= 3))
        {
            self.is_cut = true;
            net.eras.begin_cut(self.number, self.proof);
            self.pieces.push_back(Piece::Cut { number: self.number, proof: self.proof });
            self.pieces.push_back(Piece::RotatedOut(std::mem::take(&mut self.rotated_out)));
            self.unfinished.values_mut().for_each(|it| it.due = now);
        }
        if net.step.on_tick {
            let mut due = Vec::from_iter(
                self.unfinished.iter().filter(|(_, it)| it.due <= now).map(|(&id, it)| (it.due, id)),
            );
            due.sort_unstable();
            due.into_iter().take(ASKED_PER_TICK).for_each(|(_, shard)| self.repeat(net, shard));
        }
    }

    /// Asks a shard's replicas again for what it needs of them, and gives up those that are silent.
    fn repeat(&mut self, net: &mut Net, shard: ShardId) {
        let (now, Some(source)) = (net.now(), self.unfinished.get_mut(&shard)) else { return };
        if !self.is_cut {
            ask(net, (shard, None), self.number, Request::Plan);
            if !source.is_planned() {
                net.doubt_replicas(shard, crate::net::Need::Urgent);
            }
            source.due = now
                + if source.is_planned() && source.holders.len() >= 3 { KEEP_EVERY } else { REPEAT_AFTER };
            if !source.is_planned() && now - source.began > PATIENCE {
                self.setback = Some((shard, Setback::Silent));
            }
            return;
        }
        let fetching = self.slots.iter().flat_map(|(_, it)| it).find(|it| it.shard == shard);
        let (next, has_ready) =
            (fetching.and_then(Fetching::next_portion), source.ready(now).next().is_some());
        let mut silent = Vec::new();
        for (&node, holder) in &source.holders {
            let is_fetched = fetching.is_some_and(|it| it.node == node);
            ask(net, (shard, Some(node)), self.number, next.filter(|_| is_fetched).unwrap_or(Request::Keep));
            let patience = if is_fetched && has_ready { SWITCH_AFTER } else { PATIENCE };
            silent.extend((now - holder.heard > patience).then_some(node));
        }
        source.due = now + if next.is_some() || !has_ready { REPEAT_AFTER } else { KEEP_EVERY };
        silent.into_iter().for_each(|node| self.give_up(net, (shard, node), Setback::Silent));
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
            let shard = fetching.shard;
            self.release(net, shard);
            self.slots[at].1 = None;
        }
        // One shard of a node at a time, since each slot has its own pace. Those with the fewest copies left go first.
        let (now, busy) = (net.now(), || self.slots.iter().flat_map(|(_, it)| it));
        let waiting = self.unfinished.iter().filter(|(shard, _)| busy().all(|it| it.shard != **shard));
        let sources = waiting.filter_map(|(&shard, source)| {
            let node = source.ready(now).find(|&node| busy().all(|it| it.node != node))?;
            Some((source.ready(now).count(), shard, node))
        });
        if let Some((_, shard, node)) = sources.min() {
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
}

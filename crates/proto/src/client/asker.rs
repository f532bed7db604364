//! A client's open inquiries. Each shard is asked one at a time, and beside that for kept answers and by each reader
//! of topics.

use std::collections::{BTreeMap, VecDeque};

use crate::{
    Instant, Lane, NodeId, Peer, Priority, ShardId, Span,
    inquiry::{Freshness, Inquiry, NoReply, PART_BYTES, Query, Reply, Response, WAIT_MAX},
    net::{Net, frame::Frame},
    operations::Operation,
    wire::Party,
};

/// Their answers must fit the socket's buffer together.
const ASKED_PER_TICK: usize = 24;
const REPEAT_AFTER: Span = Span::millis(40);
/// An attempt that gets no further for this long gives way to another.
const ATTEMPT_FOR: Span = Span::secs(1);
/// The last attempt is open to any replica.
const ATTEMPTS: u32 = 3;
/// However often a replica says that it is at work.
const WORKING_MAX: Span = Span::secs(20);

/// A reader asks for one more part at once after each long page that came whole, up to this many.
const PARTS_MAX: u8 = 16;

/// Its inquiries are made one at a time.
type Line = (ShardId, Purpose);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Purpose {
    State,
    Answers,
    /// Of this reader of topics.
    Records(u64),
}

struct Open {
    id: u64,
    inquiry: Inquiry,
    attempts: u32,
    /// Whose reply it has a part of.
    from: Option<NodeId>,
    bytes: Vec<u8>,
    /// Parts that have overtaken others, by their offsets.
    early: BTreeMap<usize, crate::Blob>,
    /// The end of what it has last asked for.
    asked_until: usize,
    /// When this attempt began or had a part, and when it last had any word.
    advanced: Option<(Instant, Instant)>,
    unanswered: u32,
    due: Instant,
}

#[derive(Default)]
pub(crate) struct Asker {
    numbered: u64,
    /// An inquiry or a response has come since the last step.
    has_news: bool,
    /// Beyond the first.
    further_parts: u8,
    queues: BTreeMap<Line, VecDeque<Open>>,
    replies: VecDeque<(u64, Result<Reply, NoReply>)>,
}

impl Asker {
    pub(crate) fn open(&mut self, shard: ShardId, query: Query, freshness: Freshness) -> u64 {
        (self.numbered, self.has_news) = (self.numbered + 1, true);
        let purpose = match &query {
            Query::Records(request) => Purpose::Records(request.reader),
            Query::Answers(_) => Purpose::Answers,
            _ => Purpose::State,
        };
        let (id, inquiry) = (self.numbered, Inquiry { attempt: 0, query, freshness, offset: 0, parts: 1 });
        let (attempts, from, bytes, early, asked_until, advanced, unanswered) = Default::default();
        let open = Open {
            id,
            inquiry,
            attempts,
            from,
            bytes,
            early,
            asked_until,
            advanced,
            unanswered,
            due: Instant::LONG_AGO,
        };
        self.queues.entry((shard, purpose)).or_default().push_back(open);
        id
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.queues.is_empty()
    }

    pub(crate) fn poll(&mut self) -> Option<(u64, Result<Reply, NoReply>)> {
        self.replies.pop_front()
    }

    pub(crate) fn handle(
        &mut self,
        now: Instant,
        from: NodeId,
        shard: ShardId,
        attempt: u64,
        response: Response,
    ) {
        let mut lines = self.queues.range_mut((shard, Purpose::State)..=(shard, Purpose::Records(u64::MAX)));
        let Some((&line, queue)) = lines.find(|(_, queue)| queue[0].inquiry.attempt == attempt) else {
            return;
        };
        let open = &mut queue[0];
        if open.from.is_some_and(|node| node != from) {
            return;
        }
        self.has_news = true;
        match response {
            Response::Forbidden => self.close(line, Err(NoReply::Forbidden)),
            Response::Working => {
                open.advanced.iter_mut().for_each(|(_, heard)| *heard = now);
                open.unanswered = open.unanswered.min(1);
                if open.waits() {
                    open.due =
                        open.due.max(open.advanced.map_or(now, |(at, _)| at + WAIT_MAX + REPEAT_AFTER));
                }
            }
            Response::Part { offset, total, bytes } if offset == open.bytes.len() => {
                open.bytes.reserve(total.min(open.asked_until).saturating_sub(offset));
                open.bytes.extend_from_slice(&bytes);
                while let Some(part) = open.early.remove(&open.bytes.len()) {
                    open.bytes.extend_from_slice(&part);
                }
                let due = if open.bytes.len() < open.asked_until { now + REPEAT_AFTER } else { now };
                (open.from, open.advanced, open.unanswered, open.due) =
                    (Some(from), Some((now, now)), 0, due);
                if open.bytes.len() >= total {
                    if total > PART_BYTES && matches!(line.1, Purpose::Records(_)) {
                        self.further_parts = (self.further_parts + 1).min(PARTS_MAX - 1);
                    }
                    let (freshness, finding) = (open.inquiry.freshness, postcard::from_bytes(&open.bytes));
                    let reply = finding.map(|finding| Reply { from, freshness, finding });
                    self.close(line, reply.map_err(|_| NoReply::Silent));
                }
            }
            Response::Part { offset, bytes, .. }
                if (open.bytes.len()..open.asked_until).contains(&offset) =>
            {
                open.from = Some(from);
                open.early.insert(offset, bytes);
            }
            Response::Part { .. } => {}
        }
    }

    pub(crate) fn advance(&mut self, net: &mut Net) {
        let (now, on_tick) = (net.now(), net.step.on_tick);
        if !std::mem::take(&mut self.has_news) && !on_tick {
            return;
        }
        let ready = self.queues.iter().filter(|(_, queue)| on_tick || queue[0].is_eager());
        let mut due: Vec<_> = ready.map(|(&line, queue)| (queue[0].due, line)).collect();
        due.retain(|(due, _)| *due <= now);
        due.sort_unstable();
        let mut asked = 0;
        for (_, line) in due {
            let open = &mut self.queues.get_mut(&line).expect("it is due")[0];
            asked += usize::from(!open.waits());
            if asked > ASKED_PER_TICK && !open.waits() {
                continue;
            } else if open.from.is_some() && open.bytes.len() < open.asked_until {
                self.further_parts /= 2;
            }
            if open.advanced.is_none_or(|(at, heard)| now - heard > ATTEMPT_FOR || now - at > WORKING_MAX) {
                if open.attempts == ATTEMPTS {
                    self.close(line, Err(NoReply::Silent));
                    continue;
                }
                self.numbered += 1;
                open.begin_attempt(now, self.numbered);
            }
            open.inquiry.parts = 1 + if let Purpose::Records(_) = line.1 { self.further_parts } else { 0 };
            open.ask(net, line.0);
        }
    }

    fn close(&mut self, line: Line, result: Result<Reply, NoReply>) {
        let Some(queue) = self.queues.get_mut(&line) else { return };
        self.replies.extend(queue.pop_front().map(|open| (open.id, result)));
        if queue.is_empty() {
            self.queues.remove(&line);
        }
    }
}

impl Open {
    /// Whether it waits for no tick. The other queries are asked of every shard at once, and again and again.
    fn is_eager(&self) -> bool {
        self.from.is_some()
            || match &self.inquiry.query {
                Query::Records(request) => request.waits || self.inquiry.freshness != Freshness::Current,
                query => matches!(query, Query::Actor(_) | Query::Rules(..) | Query::Answers(_)),
            }
    }

    /// Whether the shard keeps it until there are records. So it needs to wake no node, and its answer is small.
    fn waits(&self) -> bool {
        self.from.is_none() && matches!(&self.inquiry.query, Query::Records(request) if request.waits)
    }

    fn begin_attempt(&mut self, now: Instant, number: u64) {
        self.attempts += 1;
        (self.inquiry.attempt, self.from, self.advanced) = (number, None, Some((now, now)));
        self.bytes.clear();
        self.early.clear();
        self.unanswered = self.unanswered.min(2);
        if self.attempts == ATTEMPTS {
            self.inquiry.freshness = Freshness::Any;
        }
    }

    fn ask(&mut self, net: &mut Net, shard: ShardId) {
        let what = Box::new(Operation::Inquiry(Inquiry { offset: self.bytes.len(), ..self.inquiry.clone() }));
        let frame = Frame::Operation { shard, what };
        let send_by = match self.is_eager() && !self.waits() {
            true => net.step.send_by(Priority::Control, Span::ZERO),
            false => net.step.at_once(Lane::Lazy),
        };
        match self.from {
            Some(node) => net.send(Peer::Node(node), send_by, frame),
            // One lost packet is no reason to doubt the leader.
            None if self.unanswered < 2 => net.send_to(Party::Shard(shard), send_by, frame),
            None => {
                net.send_to_replicas(shard, send_by, &frame);
                net.doubt_replicas(shard, crate::net::Need::Urgent);
            }
        }
        self.unanswered += 1;
        self.asked_until = self.bytes.len() + usize::from(self.inquiry.parts) * PART_BYTES;
        self.due = net.now() + REPEAT_AFTER * i64::from(self.unanswered.min(5));
    }
}

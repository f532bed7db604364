//! A client's open inquiries. Each shard is asked one at a time.

use std::collections::{BTreeMap, VecDeque};

use crate::{
    Instant, Lane, NodeId, Peer, Priority, ShardId, Span,
    inquiry::{Freshness, Inquiry, NoReply, Reply, Response, Topic},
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

struct Open {
    id: u64,
    inquiry: Inquiry,
    attempts: u32,
    /// Whose reply it has a part of.
    from: Option<NodeId>,
    bytes: Vec<u8>,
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
    queues: BTreeMap<ShardId, VecDeque<Open>>,
    replies: VecDeque<(u64, Result<Reply, NoReply>)>,
}

impl Asker {
    pub(crate) fn open(&mut self, shard: ShardId, topic: Topic, freshness: Freshness) -> u64 {
        (self.numbered, self.has_news) = (self.numbered + 1, true);
        let (id, inquiry) = (self.numbered, Inquiry { attempt: 0, topic, freshness, offset: 0 });
        let (attempts, from, bytes, advanced, unanswered) = Default::default();
        let open = Open { id, inquiry, attempts, from, bytes, advanced, unanswered, due: Instant::LONG_AGO };
        self.queues.entry(shard).or_default().push_back(open);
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
        let Some(open) = self.queues.get_mut(&shard).and_then(VecDeque::front_mut) else { return };
        if open.inquiry.attempt != attempt || open.from.is_some_and(|node| node != from) {
            return;
        }
        self.has_news = true;
        match response {
            Response::Forbidden => self.close(shard, Err(NoReply::Forbidden)),
            Response::Working => {
                open.advanced.iter_mut().for_each(|(_, heard)| *heard = now);
                open.unanswered = open.unanswered.min(1);
            }
            Response::Part { offset, total, bytes } if offset == open.bytes.len() => {
                open.bytes.extend_from_slice(&bytes);
                (open.from, open.advanced, open.unanswered, open.due) =
                    (Some(from), Some((now, now)), 0, now);
                if open.bytes.len() >= total {
                    let (freshness, finding) = (open.inquiry.freshness, postcard::from_bytes(&open.bytes));
                    let reply = finding.map(|finding| Reply { from, freshness, finding });
                    self.close(shard, reply.map_err(|_| NoReply::Silent));
                }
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
        let mut due: Vec<_> = ready.map(|(&shard, queue)| (queue[0].due, shard)).collect();
        due.retain(|(due, _)| *due <= now);
        due.sort_unstable();
        for (_, shard) in due.into_iter().take(ASKED_PER_TICK) {
            let open = &mut self.queues.get_mut(&shard).expect("it is due")[0];
            if open.advanced.is_none_or(|(at, heard)| now - heard > ATTEMPT_FOR || now - at > WORKING_MAX) {
                if open.attempts == ATTEMPTS {
                    self.close(shard, Err(NoReply::Silent));
                    continue;
                }
                self.numbered += 1;
                open.begin_attempt(now, self.numbered);
            }
            open.ask(net, shard);
        }
    }

    fn close(&mut self, shard: ShardId, result: Result<Reply, NoReply>) {
        let Some(queue) = self.queues.get_mut(&shard) else { return };
        self.replies.extend(queue.pop_front().map(|open| (open.id, result)));
        if queue.is_empty() {
            self.queues.remove(&shard);
        }
    }
}

impl Open {
    /// Whether it waits for no tick. The other topics are asked of every shard at once, and again and again.
    fn is_eager(&self) -> bool {
        self.from.is_some() || matches!(self.inquiry.topic, Topic::Actor(_) | Topic::Rules(..))
    }

    fn begin_attempt(&mut self, now: Instant, number: u64) {
        self.attempts += 1;
        (self.inquiry.attempt, self.from, self.advanced) = (number, None, Some((now, now)));
        self.bytes.clear();
        self.unanswered = self.unanswered.min(2);
        if self.attempts == ATTEMPTS {
            self.inquiry.freshness = Freshness::Any;
        }
    }

    fn ask(&mut self, net: &mut Net, shard: ShardId) {
        let what = Box::new(Operation::Inquiry(Inquiry { offset: self.bytes.len(), ..self.inquiry.clone() }));
        let frame = Frame::Operation { shard, what };
        let send_by = match self.is_eager() {
            true => net.step.send_by(Priority::Control, Span::ZERO),
            false => net.step.at_once(Lane::Lazy),
        };
        match self.from {
            Some(node) => net.send(Peer::Node(node), send_by, frame),
            // One lost packet is no reason to doubt the leader.
            None if self.unanswered < 2 => net.send_to(Party::Shard(shard), send_by, frame),
            None => {
                net.send_to_replicas(shard, send_by, &frame);
                net.doubt_replicas(shard);
            }
        }
        self.unanswered += 1;
        self.due = net.now() + REPEAT_AFTER * i64::from(self.unanswered.min(5));
    }
}

//! Asks shards about their committed state.
//!
//! An answer is read under the layout that it was made in. So a reply is held back until the client has its sender's,
//! and whoever asks every shard lists them again after each reply.

use rustc_hash::FxHashMap;
use tidegate_proto::{
    self as proto, Instant, Lane, ShardId, Span,
    inquiry::{Freshness, NoReply, Query, Reply},
};

use super::{Client, Connection};
use crate::Unknown;

/// A reply waits this long for its layout.
const LAYOUT_WITHIN: Span = Span::secs(15);
const LOOK_EVERY: Span = Span::millis(2);

/// Why an actor, the history or a topic could not be read.
#[derive(Clone, Debug, PartialEq, thiserror::Error, miette::Diagnostic)]
#[non_exhaustive]
pub enum ReadError {
    /// The cluster has no such actor, or no longer.
    #[error(transparent)]
    Unknown(#[from] Unknown),
    /// The key is neither an operator's, nor was it issued with `--read`.
    #[error("this key may not read states or the history")]
    #[diagnostic(help("use an operator's key, or one from `key issue NAME --read`"))]
    Forbidden,
    /// No pattern of the key covers one of the reader's.
    #[error("this key may not read all of these topics")]
    #[diagnostic(help(
        "ask only for those that it names, or use a key from `key issue NAME --topic PATTERN`"
    ))]
    TopicForbidden,
    /// The texts are not names of topics, or patterns.
    #[error("{0}")]
    Pattern(String),
    /// None of its replicas answered for three seconds, or only one that cannot know whether the actor lives.
    #[error("no replica of shard {0} answered")]
    #[diagnostic(help(
        "`status` says what the shard is waiting for. A node that hears under half of the nodes answers only the cluster key"
    ))]
    Silent(u32),
    /// The shards that answered have a newer layout, which did not come in 15 s. It may have further shards and actors.
    #[error("the cluster has a newer layout, which could not be fetched")]
    #[diagnostic(help("check that all three ports of the nodes can be reached from here"))]
    OldLayout,
    /// The text is not a cursor of this cluster.
    #[error("{0}")]
    Cursor(String),
    /// The client was disconnected.
    #[error("the connection has ended")]
    Disconnected,
}

type Answered = async_channel::Sender<(ShardId, Result<Reply, ReadError>)>;

struct Asked {
    shard: ShardId,
    answered: Answered,
    needs_layout: bool,
}

impl Asked {
    fn end(&self, result: Result<Reply, ReadError>) {
        // Nobody may be waiting any more.
        _ = self.answered.try_send((self.shard, result));
    }
}

/// All of a connection's inquiries that have no result yet.
#[derive(Default)]
pub(super) struct OpenInquiries {
    unanswered: FxHashMap<u64, Asked>,
    /// Each with its reply, and until when that waits for its layout.
    held: Vec<(Asked, Reply, Instant)>,
}

impl OpenInquiries {
    pub(super) fn has(&self, number: u64) -> bool {
        self.unanswered.contains_key(&number)
    }

    pub(super) fn hear(&mut self, now: Instant, number: u64, result: Result<Reply, NoReply>) {
        let Some(asked) = self.unanswered.remove(&number) else { return };
        match result {
            Ok(reply) if asked.needs_layout => self.held.push((asked, reply, now + LAYOUT_WITHIN)),
            Ok(reply) => asked.end(Ok(reply)),
            Err(NoReply::Forbidden) => asked.end(Err(ReadError::Forbidden)),
            Err(NoReply::Silent) => asked.end(Err(ReadError::Silent(asked.shard.0))),
        }
    }

    /// Passes on the replies whose layout has come. Gives when to look again.
    pub(super) fn advance(&mut self, client: &proto::Client, now: Instant) -> Instant {
        let lacks = |reply: &Reply| client.lacks_layout_of(reply.from);
        for (asked, reply, _) in self.held.extract_if(.., |(_, reply, until)| !lacks(reply) || *until <= now)
        {
            asked.end(if lacks(&reply) { Err(ReadError::OldLayout) } else { Ok(reply) });
        }
        if self.held.is_empty() { Instant::NEVER } else { now + LOOK_EVERY }
    }

    pub(super) fn end(&mut self) {
        let all = self.unanswered.drain().map(|it| it.1).chain(self.held.drain(..).map(|it| it.0));
        all.for_each(|it| it.end(Err(ReadError::Disconnected)));
    }
}

impl Connection {
    fn inquire(&self, shard: ShardId, query: Query, freshness: Freshness, answered: &Answered) {
        // To park a machine is to stop it, which waits for no layout.
        let asked =
            Asked { shard, answered: answered.clone(), needs_layout: !matches!(query, Query::Parking(_)) };
        self.handle.with(Lane::Prompt, |hub, client, _| {
            if hub.has_ended() {
                asked.end(Err(ReadError::Disconnected));
            } else {
                hub.inquiries.unanswered.insert(client.inquire(shard, query, freshness), asked);
            }
        });
    }
}

/// Inquiries that are under way together. Each has one result, within seconds.
pub(crate) struct Inquiries {
    client: Client,
    answered: Answered,
    answers: async_channel::Receiver<(ShardId, Result<Reply, ReadError>)>,
}

impl Inquiries {
    pub(crate) fn new(client: &Client) -> Self {
        let (answered, answers) = async_channel::unbounded();
        Self { client: client.clone(), answered, answers }
    }

    pub(crate) fn client(&self) -> &Client {
        &self.client
    }

    pub(crate) fn ask(&self, shard: ShardId, query: Query, freshness: Freshness) {
        self.client.connection().inquire(shard, query, freshness, &self.answered);
    }

    /// Gives each shard's result, also of those that the answers show `apply` to have added.
    pub(crate) async fn ask_all(&self, query: Query) -> Vec<(ShardId, Result<Reply, ReadError>)> {
        let (mut results, mut asked) = (Vec::new(), 0);
        loop {
            let known = self.client.directory().cluster().shards.len();
            (asked..known).for_each(|it| self.ask(ShardId(it as u32), query.clone(), Freshness::Current));
            asked = asked.max(known);
            if results.len() == asked {
                return results;
            }
            results.push(self.next().await);
        }
    }

    pub(crate) async fn next(&self) -> (ShardId, Result<Reply, ReadError>) {
        self.answers.recv().await.expect("it holds a sender")
    }

    pub(crate) fn try_next(&self) -> Option<(ShardId, Result<Reply, ReadError>)> {
        self.answers.try_recv().ok()
    }
}

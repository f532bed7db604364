//! Asks shards about their committed state.

use tidegate_proto::{
    Lane, ShardId,
    inquiry::{Freshness, NoReply, Query, Reply},
};

use super::{Client, Connection};
use crate::Unknown;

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
    /// The text is not a cursor of this cluster.
    #[error("{0}")]
    Cursor(String),
    /// The client was disconnected.
    #[error("the connection has ended")]
    Disconnected,
}

pub(super) type Answered = async_channel::Sender<(ShardId, Result<Reply, ReadError>)>;

pub(super) fn result_of(shard: ShardId, result: Result<Reply, NoReply>) -> Result<Reply, ReadError> {
    result.map_err(|why| match why {
        NoReply::Forbidden => ReadError::Forbidden,
        NoReply::Silent => ReadError::Silent(shard.0),
    })
}

impl Connection {
    pub(super) fn inquire(&self, shard: ShardId, query: Query, freshness: Freshness, answered: &Answered) {
        self.handle.with(Lane::Prompt, |hub, client, _| {
            if hub.has_ended() {
                _ = answered.try_send((shard, Err(ReadError::Disconnected)));
            } else {
                hub.inquiries.insert(client.inquire(shard, query, freshness), (shard, answered.clone()));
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

    pub(crate) async fn next(&self) -> (ShardId, Result<Reply, ReadError>) {
        self.answers.recv().await.expect("it holds a sender")
    }

    pub(crate) fn try_next(&self) -> Option<(ShardId, Result<Reply, ReadError>)> {
        self.answers.try_recv().ok()
    }
}

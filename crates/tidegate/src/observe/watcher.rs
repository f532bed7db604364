//! A client that only asks.

use std::{
    collections::BTreeMap,
    sync::Mutex,
    thread,
    time::{self, Duration},
};

use tidegate_node::link::ClientKey;
use tidegate_proto::{
    Lane, NodeId, NodeStatus,
    observe::{Answer, Filter, Observation, Question},
};

use super::{Findings, Overview};
use crate::{Catalogue, Client, Error, Layout, millis, secs};

/// A node that has not answered by then is called silent.
const PATIENCE: Duration = secs(2);
const ASK_EVERY: Duration = millis(50);

pub(crate) type Reading = (NodeStatus, Observation);

/// Asks a cluster's nodes about themselves. Any client key will do.
pub struct Watcher {
    client: Mutex<Client>,
}

impl Watcher {
    /// Starts connecting to every node, and does not wait for them.
    pub fn start(layout: &Layout, key: ClientKey) -> Result<Self, Error> {
        Ok(Self { client: Client::start(layout, key)?.into() })
    }

    pub(crate) fn client(&self) -> Client {
        self.client.lock().expect("nothing panics under this lock").clone()
    }

    /// Starts anew under the nodes' own layout, if they refuse the one that it was given. True if it has.
    pub(super) fn restart_if_refused(&self) -> Result<bool, Error> {
        let Some(new) = futures_lite::future::block_on(self.client().restart_if_refused())? else {
            return Ok(false);
        };
        *self.client.lock().expect("nothing panics under this lock") = new;
        Ok(true)
    }

    /// The names that the nodes have now. Blocks and fails like [`overview`](Self::overview).
    pub(crate) fn directory(&self) -> Result<std::sync::Arc<crate::Directory>, Error> {
        let client = futures_lite::future::block_on(self.client().settle(|_| true))?;
        *self.client.lock().expect("nothing panics under this lock") = client.clone();
        Ok(client.current_directory())
    }

    /// The cluster as it is now. Blocks for two seconds if a node is silent, and fails if all are.
    pub fn overview(&self) -> Result<Overview, Error> {
        let (layout, answers) = self.survey(&Question::Status)?;
        let readings: Vec<_> = answers.into_iter().map(|answer| answer.and_then(reading)).collect();
        let overview = Overview::new(&layout, &readings.iter().map(Option::as_ref).collect::<Vec<_>>());
        Ok(Overview {
            file_differences: self.client().differences().iter().map(|it| it.to_string()).collect(),
            ..overview
        })
    }

    /// The latest failures, among messages that this key could have sent; with an operator's key, among all.
    /// The catalogue gives the kinds their names. Blocks and fails like [`overview`](Self::overview).
    pub fn explain(&self, filter: &Filter, catalogue: &Catalogue) -> Result<Findings, Error> {
        let (layout, answers) = self.survey(&Question::Failures(filter.clone()))?;
        Ok(Findings::new(&layout, catalogue, answers))
    }

    pub(super) fn ask(&self, question: &Question, wanted: impl Iterator<Item = NodeId>) {
        self.client().with_protocol(Lane::Prompt, |client, now| {
            wanted.for_each(|node| client.ask(now, node, question.clone()));
        });
    }

    pub(super) fn answers(&self) -> Vec<(NodeId, Answer)> {
        self.client()
            .with_protocol(Lane::Lazy, |client, _| std::iter::from_fn(|| client.poll_answer()).collect())
    }

    /// Why no node may be answering.
    pub(super) fn silence(&self) -> Error {
        Error::unreachable(self.client().refusal())
    }

    /// The layout as it is now, and each node's answer, by node number.
    fn survey(&self, question: &Question) -> Result<(Layout, Vec<Option<Answer>>), Error> {
        let (mut answers, began) = (BTreeMap::new(), time::Instant::now());
        // Late answers to an earlier survey.
        self.answers();
        while began.elapsed() < PATIENCE {
            self.restart_if_refused()?;
            let (lacks_layout, mut silent) = (self.client().lacks_layout(), self.client().nodes_in_service());
            silent.retain(|node| !answers.contains_key(node));
            if silent.is_empty() && !lacks_layout {
                break;
            }
            self.ask(question, silent.into_iter());
            thread::sleep(ASK_EVERY);
            let fits =
                |answer: &Answer| matches!(question, Question::Status) == matches!(answer, Answer::Status(_));
            answers.extend(self.answers().into_iter().filter(|(_, answer)| fits(answer)));
        }
        if answers.is_empty() {
            return Err(self.silence());
        }
        let layout = self.client().layout();
        let answers =
            (0..layout.cluster().nodes.len() as u32).map(|node| answers.remove(&NodeId(node))).collect();
        Ok((layout, answers))
    }
}

pub(super) fn reading(answer: Answer) -> Option<Reading> {
    if let Answer::Status(reading) = answer { Some(*reading) } else { None }
}

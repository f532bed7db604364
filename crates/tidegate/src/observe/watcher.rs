//! A client that only asks.

use std::{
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
    pub(crate) client: Client,
    pub(crate) layout: Layout,
}

impl Watcher {
    /// Starts connecting to every node, and does not wait for them.
    pub fn start(layout: &Layout, key: ClientKey) -> Result<Self, Error> {
        Ok(Self { client: Client::start(layout, key)?, layout: layout.clone() })
    }

    /// The cluster as it is now. Blocks for two seconds if a node is silent, and fails if all are.
    pub fn overview(&self) -> Result<Overview, Error> {
        let answers = self.survey(&Question::Status)?;
        let readings: Vec<_> = answers.into_iter().map(|answer| answer.and_then(reading)).collect();
        Ok(Overview::new(&self.layout, &readings.iter().map(Option::as_ref).collect::<Vec<_>>()))
    }

    /// The latest failures, among messages that this key could have sent; with an operator's key, among all.
    /// The catalogue gives the kinds their names. Blocks and fails like [`overview`](Self::overview).
    pub fn explain(&self, filter: &Filter, catalogue: &Catalogue) -> Result<Findings, Error> {
        Ok(Findings::new(&self.layout, catalogue, self.survey(&Question::Failures(filter.clone()))?))
    }

    pub(super) fn ask(&self, question: &Question, wanted: impl Iterator<Item = NodeId>) {
        self.client.with_protocol(Lane::Prompt, |client, now| {
            wanted.for_each(|node| client.ask(now, node, question.clone()));
        });
    }

    pub(super) fn answers(&self) -> Vec<(NodeId, Answer)> {
        self.client
            .with_protocol(Lane::Lazy, |client, _| std::iter::from_fn(|| client.poll_answer()).collect())
    }

    pub(super) fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.layout.addresses().len() as u32).map(NodeId)
    }

    /// Why no node may be answering.
    pub(super) fn silence(&self) -> Error {
        Error::unreachable(self.client.refusal())
    }

    /// Each node's answer, by node number.
    fn survey(&self, question: &Question) -> Result<Vec<Option<Answer>>, Error> {
        let (mut answers, began) = (vec![None; self.layout.addresses().len()], time::Instant::now());
        // Late answers to an earlier survey.
        self.answers();
        while answers.iter().any(Option::is_none) && began.elapsed() < PATIENCE {
            self.ask(question, self.nodes().filter(|node| answers[node.0 as usize].is_none()));
            thread::sleep(ASK_EVERY);
            for (node, answer) in self.answers() {
                if matches!(question, Question::Status) == matches!(answer, Answer::Status(_)) {
                    answers[node.0 as usize] = Some(answer);
                }
            }
        }
        if answers.iter().any(Option::is_some) { Ok(answers) } else { Err(self.silence()) }
    }
}

pub(super) fn reading(answer: Answer) -> Option<Reading> {
    if let Answer::Status(reading) = answer { Some(*reading) } else { None }
}

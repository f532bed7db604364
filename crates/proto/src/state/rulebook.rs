//! What a shard must know of its rules besides their cells.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::State;
use crate::{
    ClientId, ShardId,
    rules::{Book, Page, Pages, RuleId},
    tables::journal::{Journaled, Table},
};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Rulebook {
    pages: Table<RuleId, Arc<Page>>,
    opened: Table<(), bool>,
    /// The name of each sending client's key. A later leader may never have met the client.
    pub names: Table<ClientId, Arc<str>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RulebookChange {
    Page(RuleId, Option<Arc<Page>>),
    /// From here on, every cell has a page.
    Opened,
    Name(ClientId, Option<Arc<str>>),
}

impl Rulebook {
    pub(crate) fn pages(&self) -> &Pages {
        &self.pages
    }

    pub(crate) fn is_opened(&self) -> bool {
        self.opened.get(&()) == Some(&true)
    }

    pub(super) fn apply(&mut self, index: u64, change: &RulebookChange) {
        match change.clone() {
            RulebookChange::Page(id, page) => self.pages.set(index, id, page),
            RulebookChange::Opened => self.opened.set(index, (), Some(true)),
            RulebookChange::Name(client, name) => self.names.set(index, client, name),
        }
    }

    fn tables(&mut self) -> [&mut dyn Journaled; 3] {
        let Self { pages, opened, names } = self;
        [pages, opened, names]
    }
}

impl Journaled for Rulebook {
    fn undo(&mut self, index: u64) {
        self.tables().into_iter().for_each(|table| table.undo(index));
    }

    fn commit(&mut self, index: u64) {
        self.tables().into_iter().for_each(|table| table.commit(index));
    }
}

impl State {
    /// Tells the cells of the last full stop.
    pub(crate) fn doubt_cells(&mut self) {
        self.cells.doubt(self.outages());
    }

    pub(crate) fn with_book<T>(&self, shard: ShardId, read: impl FnOnce(Book<'_>) -> T) -> T {
        let rulebook = &self.added.rulebook;
        read(Book {
            shard,
            pages: rulebook.is_opened().then(|| rulebook.pages()),
            digest: self.rules.get(&()).copied(),
            cells: &self.cells,
            actor_type: &|slot| self.actor_type(slot),
            lent: self.loans.values().flat_map(|loan| loan.cells()).collect(),
        })
    }
}

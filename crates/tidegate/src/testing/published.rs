//! What the actors of a simulation have published.

use tidegate_proto::{
    ShardId,
    inquiry::{Finding, Freshness, Query, Reply},
    topics::{Bookmark, PageRequest, RecordPage, Wanted},
};

use super::{PATIENCE, Simulation};
use crate::topics::{Item, Record, Selection};

impl Simulation {
    /// The records that are kept of the topics that match this pattern, shard by shard. Some time passes.
    #[track_caller]
    pub fn published(&mut self, pattern: &str) -> Vec<Record> {
        Selection::of([pattern]).check().unwrap_or_else(|why| panic!("{why}"));
        let mut records = Vec::new();
        for shard in (0..self.directory.cluster().shards.len() as u32).map(ShardId) {
            let mut next = Some(Bookmark::default());
            while let Some(from) = next {
                let page = self.page(shard, pattern, from);
                for (_, item) in Item::all_of(&self.directory, shard, &page) {
                    records.extend(if let Item::Record(record) = item { Some(record) } else { None });
                }
                next = page.has_more.then_some(page.end);
            }
        }
        records
    }

    #[track_caller]
    fn page(&mut self, shard: ShardId, pattern: &str, from: Bookmark) -> RecordPage {
        let wanted = Wanted { patterns: vec![pattern.into()], ..Wanted::default() };
        let query = Query::Records(Box::new(PageRequest { reader: 0, wanted, from, waits: false }));
        self.world.with_client(self.client, |client, _| client.inquire(shard, query, Freshness::Current));
        let until = self.world.now() + PATIENCE;
        loop {
            match self.world.with_client(self.client, |client, _| client.poll_reply()) {
                Some((_, Ok(Reply { finding: Finding::Records(page), .. }))) => return page,
                None if self.world.now() < until => self.run_for(crate::millis(1)),
                _ => panic!("shard {} did not answer", shard.0),
            }
        }
    }
}

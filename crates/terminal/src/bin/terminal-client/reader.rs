//! Stores each record of the topic `moves` once, whenever this process is killed.
//!
//! The records and the cursor after them go into one transaction.

use anyhow::{Context, bail};
use terminal::messages::Job;
use tidegate::{
    Client,
    topics::{Item, Selection},
};

const BATCH_MAX: usize = 1000;

pub(crate) fn run(client: &Client, mut database: postgres::Client) -> anyhow::Result<()> {
    // The commit of a killed run may still be under way, and two runs at once would store everything twice.
    database.execute("select pg_advisory_lock(hashtext('moves'))", &[])?;
    let cursor: String = database.query_one("select cursor from reader", &[])?.get(0);
    let mut moves = client.subscribe(&Selection::of(["moves"]), cursor.parse()?)?;
    let (mut jobs, mut carriers) = (Vec::new(), Vec::new());
    while let Some(item) = moves.blocking_next()? {
        match item {
            Item::Record(record) => {
                jobs.push(record.message::<Job>().context("a move is no job")?.id);
                carriers.push(record.actor);
            }
            Item::Gap(gap) if gap.reason() == "restored" => {
                println!("shard {} was restored", gap.place.shard())
            }
            Item::Gap(gap) => bail!("moves were {}; compare the table with the yard", gap.reason()),
        }
        if jobs.len() == BATCH_MAX || !moves.is_ready() {
            let mut batch = database.transaction()?;
            batch.execute(
                "insert into moves select * from unnest($1::bigint[], $2::text[])",
                &[&jobs, &carriers],
            )?;
            batch.execute("update reader set cursor = $1", &[&moves.cursor().to_string()])?;
            batch.commit()?;
            jobs.clear();
            carriers.clear();
        }
    }
    Ok(())
}

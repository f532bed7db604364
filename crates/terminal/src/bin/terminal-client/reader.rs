//! Stores each record of the topic `moves` once, whenever this process is killed.
//!
//! The records and the cursor after them go into one statement, which holds no lock while its host is away.

use anyhow::{Context, bail};
use terminal::messages::Job;
use tidegate::{
    Client,
    topics::{Item, Selection},
};

const BATCH_MAX: usize = 1000;

/// Stores nothing unless the cursor is still the one that this run has read.
const STORE: &str = "
    with moved as (update reader set cursor = $4 where cursor = $3 returning 1),
        stored as (insert into moves select * from unnest($1::bigint[], $2::text[]) where exists (select from moved))
    select exists (select from moved)";

pub(crate) fn run(client: &Client, mut database: postgres::Client) -> anyhow::Result<()> {
    // The commit of a killed run may still be under way, and two runs at once would store everything twice.
    while !copy(client, &mut database)? {}
    Ok(())
}

/// False if another run has moved the cursor.
fn copy(client: &Client, database: &mut postgres::Client) -> anyhow::Result<bool> {
    let mut cursor: String = database.query_one("select cursor from reader", &[])?.get(0);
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
            let next = moves.cursor().to_string();
            if !database.query_one(STORE, &[&jobs, &carriers, &cursor, &next])?.get::<_, bool>(0) {
                return Ok(false);
            }
            cursor = next;
            jobs.clear();
            carriers.clear();
        }
    }
    Ok(true)
}

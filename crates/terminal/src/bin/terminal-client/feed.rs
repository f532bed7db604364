//! Hands each job to its crane once, whenever this process is killed.
//!
//! A job is marked only after its delivery. So a crash in between sends it again, and its id makes that harmless.

use std::thread::sleep;

use terminal::{Crane, messages::Job};
use tidegate::{Client, prelude::*};

const UNSENT: &str =
    "select id, container, crane, carrier from jobs where not is_sent order by id limit 1000";

pub(crate) fn run(client: &Client, mut database: postgres::Client) -> anyhow::Result<()> {
    loop {
        let mut sends = Vec::new();
        for row in database.query(UNSENT, &[])? {
            let job = Job { id: row.get("id"), container: row.get("container"), carrier: row.get("carrier") };
            // The directory follows `apply`, so it is asked each time.
            match client.directory().find::<Crane>(row.get("crane")) {
                Ok(crane) => {
                    let sent =
                        client.send_with_id(&job.id.to_string(), crane, &job, Terms::normal(secs(2)))?;
                    sends.push((job.id, sent));
                }
                Err(unknown) => eprintln!("job {} waits: {unknown}", job.id),
            }
        }
        let mut delivered = Vec::new();
        for (id, sent) in sends {
            match sent.blocking_outcome().outcome {
                Outcome::Delivered(_) => delivered.push(id),
                other => eprintln!("job {id} waits: {other:?}"),
            }
        }
        database.execute("update jobs set is_sent = true where id = any($1)", &[&delivered])?;
        if delivered.is_empty() {
            sleep(millis(100));
        }
    }
}

//! Prints what happened at one winch and its hoist, to explain a verdict.

use crate::clock::MS;
use crate::order::Party;
use crate::record::{Event, read_all};
use std::collections::HashSet;
use std::path::PathBuf;

#[derive(clap::Args)]
pub(crate) struct Show {
    /// A record of one machine
    directory: PathBuf,
    /// The number of the winch and of its hoist
    winch: u32,
    /// In milliseconds, as the verdict gives them
    from: i64,
    to: i64,
}

impl Show {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        let processes = read_all(&[self.directory])?;
        let mut lines = Vec::new();
        for (process, events) in processes.iter().enumerate() {
            let mut sent = HashSet::new();
            for event in events {
                match event {
                    Event::Ran(run) if run.actor == Party::Winch(self.winch) => {
                        let sends: Vec<u64> = run.sends.iter().map(|(_, sent)| sent.id()).collect();
                        let (serial, latch, cause) = (run.link.serial, run.latch.serial, &run.cause);
                        let line = format!("run {serial} after latch {latch}: {cause:?}, sends {sends:?}");
                        lines.push((run.start, process, line));
                    }
                    Event::Signalled { hoist, at, sign, .. } if *hoist == Party::Hoist(self.winch) => {
                        lines.push((*at, process, format!("gateway: {sign:?}")));
                    }
                    Event::Calling { at, dispatch, .. }
                        if dispatch.members.iter().any(|it| it.0 == Party::Winch(self.winch)) =>
                    {
                        let own = dispatch.members.iter().find(|it| it.0 == Party::Winch(self.winch));
                        let Some((_, order)) = own else { continue };
                        sent.insert(dispatch.id());
                        let line = format!(
                            "sends {order:?} as {:?}, due in {} ms",
                            dispatch.shape, dispatch.deadline
                        );
                        lines.push((*at, process, line));
                    }
                    Event::Reported { at, id, to, word, .. }
                        if sent.contains(id) && to.is_none_or(|it| it == Party::Winch(self.winch)) =>
                    {
                        lines.push((*at, process, format!("is told of {id}: {word:?}")));
                    }
                    _ => {}
                }
            }
        }
        lines.retain(|(at, ..)| (self.from * MS..self.to * MS).contains(&at.ns));
        lines.sort_by_key(|(at, ..)| at.ns);
        lines.iter().for_each(|(at, process, line)| println!("{at:?} process {process} {line}"));
        Ok(())
    }
}

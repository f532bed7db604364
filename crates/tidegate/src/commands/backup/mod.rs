//! `backup`: one cut of a serving cluster, in one file.

mod file;
mod progress;
mod restore;

use std::{
    collections::BTreeMap,
    io,
    path::PathBuf,
    thread,
    time::{Duration, Instant, SystemTime},
};

use futures_lite::future::block_on;
use miette::{IntoDiagnostic, WrapErr, ensure};
use tidegate_node::layout::Version;
use tidegate_proto::{Lane, backup::Piece};

pub(super) use self::restore::Restore;
use self::{
    file::{Draft, Header, Summary, Writer},
    progress::{Progress, size},
};
use super::{Access, amending::Amender, remark, say};
use crate::{Client, millis, secs};

#[derive(Debug, clap::Args)]
pub struct Backup {
    /// Where to write it. No file may be there, so put the date in its name
    file: PathBuf,
    #[command(flatten)]
    access: Access,
    /// Take no backup, but check that the file is a whole one. This needs no cluster or key
    #[arg(long)]
    verify: bool,
    /// For how long to begin again, if a shard has no leader, or loses every replica that has its cut
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    timeout: u64,
}

/// How one try has ended.
enum Try {
    Whole {
        shards: usize,
        state_bytes: u64,
    },
    /// With the reason why another is needed.
    Failed(String),
}

impl Backup {
    pub(super) fn run(self) -> miette::Result<()> {
        let path = self.file.display();
        if self.verify {
            say!("{path} is whole: {}.", Summary::verify(&self.file)?);
            return Ok(());
        }
        let (layout, key) = self.access.load()?;
        ensure!(key.grant().operator, help = "give one with --key", "a backup needs an operator's key");
        let unwritten = || format!("cannot write {path}");
        let draft = Draft::beside(&self.file).wrap_err_with(unwritten)?;
        let (began, patience) = (Instant::now(), Duration::from_secs(self.timeout));
        let (client, mut said) = (Client::start(&block_on(layout.fetch_running(&key))?, key)?, None);
        let mut first_setback = None;
        let (shards, state_bytes) = loop {
            let (version, _) = Amender::new(&client, patience.max(secs(5))).newest().map_err(|why| {
                let help = "`status` says what each shard needs";
                miette::miette!(
                    help = help,
                    "no backup was taken, since {}",
                    super::amending::reason_of(&why)
                )
            })?;
            let header =
                Header { taken: SystemTime::now(), tag: fastrand::u32(..), layout: version.to_bytes() };
            let tried = draft.writer(&header).and_then(|writer| try_once(&client, &version, writer));
            let why = match tried.into_diagnostic().wrap_err_with(unwritten)? {
                Try::Whole { shards, state_bytes } => break (shards, state_bytes),
                Try::Failed(why) => why,
            };
            // A large backup may have run for longer than the timeout before anything went wrong.
            ensure!(
                first_setback.get_or_insert_with(Instant::now).elapsed() < patience,
                help = "`status` says what each shard needs",
                "no backup was taken, since {why}"
            );
            if said.replace(why.clone()).as_ref() != Some(&why) {
                remark(format_args!("Beginning again, since {why}."));
            }
            // Two backups that hinder each other must not keep in step.
            thread::sleep(millis(fastrand::u64(100..500)));
        };
        let file_bytes = draft.keep_as(&self.file).into_diagnostic().wrap_err_with(unwritten)?;
        say!(
            "{path} has {shards} shards, with {} of state in {}. It took {:.1} s.",
            size(state_bytes),
            size(file_bytes),
            began.elapsed().as_secs_f64()
        );
        Ok(())
    }
}

fn try_once(client: &Client, version: &Version, mut writer: Writer<'_>) -> io::Result<Try> {
    let (all, changed) =
        (client.cluster().shards.len(), || Try::Failed("the layout is being changed".into()));
    if version.cluster().is_none_or(|it| it.shards.len() != all) {
        return Ok(changed());
    }
    client.with_protocol(Lane::Prompt, |client, now| client.begin_backup(now));
    let (mut shards, mut state_bytes, mut progress) = (BTreeMap::new(), 0, Progress::new());
    loop {
        progress
            .tell(|| format!("Fetching: {} of {all} shards, {} so far.", shards.len(), size(state_bytes)));
        let piece = match client.with_protocol(Lane::Lazy, |client, _| client.poll_backup()) {
            Some(Ok(piece)) => piece,
            Some(Err((shard, setback))) => return Ok(Try::Failed(format!("shard {} {setback}", shard.0))),
            None if client.has_ended() => return Ok(Try::Failed("the connection has ended".into())),
            None => {
                thread::sleep(millis(2));
                continue;
            }
        };
        writer.write(&piece)?;
        match piece {
            Piece::Cut { .. } | Piece::RotatedOut(_) => {}
            // A leader may lag by a version, but a later one may have rules that the file's layout lacks.
            Piece::Shard(cut) if cut.version > version.id().number => return Ok(changed()),
            Piece::Shard(cut) => _ = shards.insert(cut.shard, cut.bytes + cut.file_bytes),
            Piece::Part(_, part) | Piece::File(_, _, part) => state_bytes += part.len() as u64,
            Piece::End => {
                return writer
                    .finish()
                    .map(|()| Try::Whole { shards: all, state_bytes: shards.values().sum() });
            }
        }
    }
}

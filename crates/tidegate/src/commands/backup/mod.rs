//! `backup`: one cut of a serving cluster, in one file.

mod file;
mod restore;

use std::{
    io,
    path::PathBuf,
    thread,
    time::{Duration, Instant, SystemTime},
};

use futures_lite::future::block_on;
use humantime_serde::re::humantime::format_rfc3339_seconds;
use miette::{IntoDiagnostic, WrapErr, ensure};
use tidegate_node::layout::Version;
use tidegate_proto::{Lane, backup::Piece};

use self::file::{Contents, Draft, Header, Writer};
pub(super) use self::restore::Restore;
use super::{Access, amending::Amender, remark, say};
use crate::{Client, millis, secs};

const PROGRESS_EVERY: Duration = secs(1);

#[derive(Debug, clap::Args)]
pub struct Backup {
    /// Where to write it. An earlier backup there is replaced once the new one is whole
    file: PathBuf,
    #[command(flatten)]
    access: Access,
    /// Take no backup, but check that the file is a whole one. This needs no cluster or key
    #[arg(long)]
    verify: bool,
    /// For how long to begin again, if a shard has no leader or loses it
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    timeout: u64,
}

impl Backup {
    pub(super) fn run(self) -> miette::Result<()> {
        let path = self.file.display();
        if self.verify {
            say!("{path} is whole: {}.", describe(&Contents::read(&self.file, |_, _| false)?));
            return Ok(());
        }
        let (layout, key) = self.access.load()?;
        ensure!(key.grant().operator, help = "give one with --key", "a backup needs an operator's key");
        let unwritten = || format!("cannot write {path}");
        let (draft, proof) = (Draft::beside(&self.file).wrap_err_with(unwritten)?, key.proof());
        let (began, patience) = (Instant::now(), Duration::from_secs(self.timeout));
        let (client, mut said) = (Client::start(&block_on(layout.fetch_running(&key))?, key)?, None);
        let (shards, bytes) = loop {
            let version = Amender::new(&client, secs(10)).newest()?.0;
            let (taken, tag) = (SystemTime::now(), fastrand::u32(..));
            let writer =
                draft.writer(&Header { taken, tag, proof: proof.clone(), layout: version.to_bytes() });
            let tried = writer.and_then(|writer| try_once(&client, &version, writer));
            let why = match tried.into_diagnostic().wrap_err_with(unwritten)? {
                Ok(taken) => break taken,
                Err(why) => why,
            };
            ensure!(
                began.elapsed() < patience,
                help = "`status` says what each shard needs",
                "no backup was taken, since {why}"
            );
            if said.replace(why.clone()).as_ref() != Some(&why) {
                remark(format_args!("Beginning again, since {why}."));
            }
            thread::sleep(millis(fastrand::u64(100..500)));
        };
        let size = draft.keep_as(&self.file).into_diagnostic().wrap_err_with(unwritten)?;
        let took = began.elapsed().as_secs_f64();
        say!(
            "{path} has {shards} shards, with {} of state in {}. It took {took:.1} s.",
            size_of(bytes),
            size_of(size)
        );
        Ok(())
    }
}

/// Gives the number of shards and of their bytes, or why another try is needed.
fn try_once(
    client: &Client,
    version: &Version,
    mut writer: Writer<'_>,
) -> io::Result<Result<(usize, u64), String>> {
    let (cluster, changed) = (client.cluster(), || Ok(Err("the layout is being changed".into())));
    if version
        .cluster()
        .is_none_or(|it| it.step != cluster.step || it.phase() != tidegate_proto::Phase::Settled)
    {
        return changed();
    }
    client.with_protocol(Lane::Prompt, |client, now| client.begin_backup(now));
    let (mut shards, mut bytes, mut said_at) = (0, 0, Instant::now());
    loop {
        if said_at.elapsed() >= PROGRESS_EVERY {
            said_at = Instant::now();
            remark(format_args!(
                "Shard {shards} of {}, {} so far.",
                cluster.shards_in_service().count(),
                size_of(bytes)
            ));
        }
        let piece = match client.with_protocol(Lane::Lazy, |client, _| client.poll_backup()) {
            Some(Ok(piece)) => piece,
            Some(Err((shard, setback))) => return Ok(Err(format!("shard {} {setback}", shard.0))),
            None if client.has_ended() => return Ok(Err("the connection has ended".into())),
            None => {
                thread::sleep(millis(2));
                continue;
            }
        };
        writer.write(&piece)?;
        match piece {
            Piece::Shard(cut) if cut.version != version.id().number => return changed(),
            Piece::Shard(_) => shards += 1,
            Piece::Part(_, part) => bytes += part.len() as u64,
            Piece::End => return writer.finish().map(|()| Ok((shards, bytes))),
        }
    }
}

fn describe(contents @ Contents { header, version, shards }: &Contents) -> String {
    format!(
        "cluster {:?} at {}, with version {} of its layout and {} of state in {} shards",
        version.head().name,
        format_rfc3339_seconds(header.taken),
        version.id().number,
        size_of(contents.state_bytes()),
        shards.len()
    )
}

fn size_of(bytes: u64) -> String {
    if bytes < 1_000_000 {
        format!("{:.1} kB", bytes as f64 / 1e3)
    } else {
        format!("{:.1} MB", bytes as f64 / 1e6)
    }
}

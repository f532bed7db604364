//! Whether a directory is the one that its node last ran on, as that run left it.
//!
//! Nothing inside a directory can show that, since all of it may have been put back. Only a match of the
//! [tokens](crate::tokens) is proof.
//!
//! With no match it is empty, a copy or a volume that was rolled back, and two such make a restore. Or it is a *stray*:
//! no copy, but a directory that the node once ran on and has since left for another, like one that a mount had hidden.
//! Nobody has chosen to go back to that, so the shards that the other has held since count as damaged in it. To
//! tell the two apart, each directory has a random name, and a copy gets a new one.
//!
//! A directory that is just as the node left it, like a volume that is mounted late, lacks only what the node has taken
//! elsewhere since. Its other shards are in no doubt.

use std::{
    fs,
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use crate::{
    DiskError, LayoutsOwner, OpenError, Writing,
    checkpoint::random,
    disk::Directory,
    identity::Vintage,
    last_stop::LastStop,
    recovery::Recovered,
    token_files::{INSIDE_FILE, Inside, Outside, ShardBits},
    tokens::Renewal,
};

/// An empty file that each start makes anew.
const STARTED_FILE: &str = "started";
/// Notes when the file system made that file. No program that copies files can keep that time, so this shows a copy
/// even if the file outside was put back with it.
const CREATED_FILE: &str = "created.txt";

/// Where a node keeps its token outside its directory.
#[derive(Clone, Debug)]
pub struct Anchor {
    pub owner: LayoutsOwner,
    pub token: PathBuf,
    /// How many shards the cluster has at this start.
    pub shards: usize,
    /// The cluster is older than tokens, so a node that has none may have data all the same.
    pub predates_tokens: bool,
}

/// What a start has found out about its directory's past.
pub(crate) struct Continuity {
    /// With what the file outside is to say until its token is renewed, and the directory's name.
    anchor: Option<(Anchor, Outside, u64)>,
    pub(crate) doubt: Option<Doubt>,
}

/// The directory may lack what its node has confirmed.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Doubt {
    /// The shards with lower numbers may have run, whatever the directory says.
    pub(crate) shards: usize,
    /// The node has since held these in another directory.
    pub(crate) superseded: ShardBits,
    /// It is known to lack no entry of these.
    pub(crate) whole: ShardBits,
}

impl Continuity {
    /// Changes nothing in the directory. With no anchor, it knows a copy only by its creation time.
    pub(crate) fn read(
        directory: &Directory,
        path: &Path,
        anchor: Option<Anchor>,
        vintage: Vintage,
        found: &Recovered,
    ) -> Result<Self, OpenError> {
        let is_empty = vintage == Vintage::Unused;
        let stale_note = directory.read(CREATED_FILE)?.filter(|it| it != creation_time(path).as_bytes());
        let is_copy = stale_note.is_some();
        let is_marked = stale_note.is_some_and(|it| !it.trim_ascii().iter().all(u8::is_ascii_digit));
        let Some(Anchor { owner, token: file, shards, predates_tokens }) = anchor else {
            return Ok(Self { anchor: None, doubt: is_copy.then(Doubt::default) });
        };
        let bytes = LayoutsOwner::read(&file)?;
        let (inside, mut outside) = (Inside::read(directory)?, Outside::decode(bytes.as_deref(), shards));
        let (name, is_matched) = (inside.name.filter(|_| !is_copy), inside.tokens.contains(&outside.token));
        if !is_matched && !vintage.is_current() && has_started_since(path, &file) == Some(true) {
            return Err(OpenError::WentBack(file.parent().unwrap_or(&file).into()));
        }
        let rewrite = |bytes: &Vec<u8>| owner.keep(&file, bytes, Writing::InPlace);
        let trial = match bytes.as_ref().map_or_else(|| LayoutsOwner::probe(&file), rewrite) {
            // It could only say that every shard has run, and a new cluster would believe that for good.
            Err(why) if is_empty && bytes.is_none() => return Err(OpenError::Unanchored(path.into(), why)),
            trial => trial,
        };
        // One that 0.6.0 left has no name. It is a stray if it is no copy, and older than the token.
        let [started, anchored] = [&path.join(STARTED_FILE), &file].map(|it| created(it));
        let is_older =
            !is_copy && started.zip(anchored).is_some_and(|(started, anchored)| started < anchored);
        let is_stray =
            !is_matched && outside.home.is_some_and(|home| name.map_or(is_older, |name| name != home));
        if is_stray && name.is_none() && outside.upgraded.is_some_and(|upgraded| Some(upgraded) < started) {
            // The cluster may have gone on from old data. As a damaged replica, this one would take that over its own.
            return Err(OpenError::PassedOver(path.into()));
        } else if bytes.is_none() && inside.name.is_none() && !is_copy {
            outside.upgraded = started;
        }
        let may_await_volume = predates_tokens && is_empty && bytes.is_none();
        if may_await_volume {
            outside.logged = ShardBits::ALL;
        }
        let (stop, lacks) = (LastStop::read(&file), |stop| found.falls_short_of(stop));
        let tokens = if is_empty { &[][..] } else { &inside.tokens };
        let whole = (!is_matched || may_await_volume).then(|| outside.change_directory(tokens, lacks, stop));
        let whole = whole.filter(|_| !is_copy && trial.is_ok()).unwrap_or_default();
        if is_marked {
            // The file outside may have gone back too.
            outside.left.clear();
        }
        let doubt = |shards, why: &str| {
            tracing::warn!("{}: {why}", path.display());
            Some(Doubt {
                shards,
                whole,
                superseded: if is_stray { outside.held } else { ShardBits::default() },
            })
        };
        let doubt = if let Err(why) = trial {
            // Earlier starts may have failed to write there too, so neither a match nor a lack means anything.
            let advice = "let the node write there, or start it with `--layouts`";
            doubt(shards, &format!("this directory counts as a copy at each start: {why}; {advice}"))
        } else if is_marked {
            // The token may have gone back with the directory, and so may its count of shards.
            doubt(shards, "this directory is a copy")
        } else if is_stray {
            let why =
                "this directory is out of date, as its node has since run on another, or without its volume";
            doubt(outside.shards, why)
        } else if whole != ShardBits::default() && !is_empty {
            doubt(outside.shards, "its node has since run without this directory")
        } else if !is_matched {
            doubt(outside.shards, "this directory is a copy or is empty, though its node has run")
        } else if is_copy {
            doubt(outside.shards, "this directory is a copy")
        } else if stop.is_some_and(lacks) {
            doubt(
                outside.shards,
                "this directory lacks a stop that its node had written, so it counts as a copy",
            )
        } else {
            None
        };
        let anchor = Anchor { owner, token: file, shards, predates_tokens };
        // A shard that is new at this start has not run yet.
        let shards =
            if is_empty && bytes.is_none() { 0 } else { doubt.map_or(outside.shards, |it| it.shards) };
        Ok(Self {
            anchor: Some((
                anchor,
                Outside { shards, logged: found.logged(), ..outside },
                name.unwrap_or_else(random),
            )),
            doubt,
        })
    }

    pub(crate) fn anchor(&self) -> Option<Anchor> {
        self.anchor.as_ref().map(|(anchor, ..)| anchor.clone())
    }

    /// Makes this the directory that the node last ran on. Call it once the shards have any doubt on disk.
    pub(crate) fn renew(self, directory: &Directory, path: &Path) -> Result<Option<Renewal>, DiskError> {
        // After a crash, the old note must not stand beside the new file.
        if directory.read(CREATED_FILE)?.is_some() {
            directory.remove(CREATED_FILE)?;
        }
        directory.replace(STARTED_FILE, &[], &[])?;
        directory.replace(CREATED_FILE, creation_time(path).as_bytes(), &[])?;
        self.anchor
            .map(|(anchor, outside, name)| Renewal::start(directory, path, name, anchor, outside))
            .transpose()
    }
}

/// Whether this file has the token of the data directory as it is now.
pub fn is_token_of(token: &Path, data_dir: &Path) -> bool {
    let inside = Inside::decode(fs::read(data_dir.join(INSIDE_FILE)).ok().as_deref());
    fs::read(token).is_ok_and(|bytes| inside.tokens.contains(&Outside::decode(Some(&bytes), 0).token))
}

/// Whether a node has started on this directory since the token was last written.
///
/// If an earlier release has, the cluster went back and left `layouts/` behind. The layout in there is then of a history
/// that was given up, and may retire the very nodes that have the present data. A backup from before the upgrade was
/// last started earlier, and is only a copy.
fn has_started_since(path: &Path, token: &Path) -> Option<bool> {
    let started: u128 = fs::read_to_string(path.join(CREATED_FILE)).ok()?.trim().parse().ok()?;
    let written = fs::metadata(token).ok()?.modified().ok()?;
    Some(started > written.duration_since(UNIX_EPOCH).ok()?.as_nanos())
}

/// In nanoseconds since 1970, if the file system keeps such a time.
fn created(path: &Path) -> Option<u64> {
    let time = fs::metadata(path).and_then(|it| it.created()).ok()?;
    time.duration_since(UNIX_EPOCH).ok()?.as_nanos().try_into().ok()
}

fn creation_time(path: &Path) -> String {
    created(&path.join(STARTED_FILE)).map_or_else(String::new, |since| format!("{since}\n"))
}

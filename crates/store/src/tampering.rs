//! Makes old and damaged directories for drills.

use std::{
    fs, io,
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use crate::{
    DiskError,
    checkpoint::STRETCH_BYTES_MAX,
    disk::{Directories, Directory, RealDisk},
    error::Context,
    files::Save,
    identity,
    recovery::{self, FoundShard},
    roster::{self, Listed},
    spares,
    stash::Stashed,
    store::{POOLS, create_directory, name_of},
};

/// A read that races with the node's writes can look damaged, and is repeated for this long. A count of tries can be used
/// up within one burst of writes.
const COPY_PATIENCE: Duration = Duration::from_secs(20);

/// Copies a node's directory, which may be in use, to a new directory `to`. Each shard in the copy
/// is in a state that it had during the call.
pub fn copy_live(from: &Path, to: &Path) -> io::Result<()> {
    if fs::read_dir(to).is_ok_and(|mut entries| entries.next().is_some()) {
        return Err(io::Error::new(
            io::ErrorKind::DirectoryNotEmpty,
            format!("{} is not empty", to.display()),
        ));
    }
    copy_pools(from, to).map_err(io::Error::other)
}

fn copy_pools(from: &Path, to: &Path) -> Result<(), DiskError> {
    create_directory(to)?;
    let records =
        Directory::new(Arc::new(RealDisk), from.into()).list()?.into_iter().filter(|it| it.ends_with(".txt"));
    for name in records.chain([identity::FILE.into()]) {
        let bytes = fs::read(from.join(&name)).cannot("read", &from.join(&name))?;
        Directory::new(Arc::new(RealDisk), to.into()).replace(&name, &bytes, &[])?;
    }
    let began = Instant::now();
    let attempts = (0..).take_while(|_| began.elapsed() < COPY_PATIENCE);
    let mut reads = attempts.map(|_: u64| recovery::read(&directories(from)));
    let clean = reads.find(|read| !read.as_ref().is_ok_and(|found| !found.damage.is_empty()));
    let unsteady = io::Error::other("it is damaged, or changes faster than it can be read");
    let found = clean.ok_or(unsteady).cannot("copy", from)??;
    POOLS.into_iter().try_for_each(|pool| create_directory(&to.join(name_of(pool))))?;
    POOLS.into_iter().try_for_each(|pool| roster::write(directories(to).of(pool), &Listed::new()))?;
    for FoundShard { pool, mut checkpoint, .. } in found.shards {
        // Only an empty register is left out.
        let stored =
            found.stored.iter().find(|stored| stored.shard == checkpoint.shard).cloned().unwrap_or_default();
        (checkpoint.entries, checkpoint.stretches) = (stored.entries, Vec::new());
        checkpoint.shelf = Default::default();
        let snapshot = stored.snapshot.as_ref().map(|snapshot| (snapshot.bytes.clone(), Stashed::default()));
        Save::of(&mut checkpoint, snapshot, STRETCH_BYTES_MAX).run(directories(to).of(pool))?;
    }
    Ok(())
}

/// Most bytes of a segment are padding or no longer needed, so one flip seldom matters.
const DAMAGE_ATTEMPTS: usize = 500;

/// Flips bits in a stopped node's shard data until recovery would report damage. An error if the
/// directory holds too little for that.
pub fn damage(path: &Path, seed: u64) -> io::Result<()> {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut files = Vec::new();
    for pool in POOLS {
        for entry in fs::read_dir(path.join(name_of(pool)))? {
            files.push(entry?.path());
        }
    }
    files.retain(|path| {
        !path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(spares::PREFIX))
    });
    files.sort();
    for _ in 0..DAMAGE_ATTEMPTS {
        let Some(file) = rng.choice(&files) else { break };
        let bytes = fs::read(file)?;
        let from = rng.usize(..=bytes.len());
        let Some(at) = (0..from).rfind(|&at| bytes[at] != 0) else { continue };
        fs::File::options().write(true).open(file)?.write_all_at(&[bytes[at] ^ 1], at as u64)?;
        if !recovery::read(&directories(path)).map_err(io::Error::other)?.damage.is_empty() {
            return Ok(());
        }
    }
    Err(io::Error::other(format!("{} holds no shard data to damage", path.display())))
}

fn directories(path: &Path) -> Directories {
    Directories::inside(Arc::new(RealDisk), path)
}

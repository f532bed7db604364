//! What a node needs to know of its host: which boot this is, its wall clock, and that its data directory is still there.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::{LazyLock, mpsc},
    time::{Duration, SystemTime},
};

use tidegate_proto::{Boot, Instant, Node, Span};

use crate::{
    Error,
    clock::LocalClock,
    sys::{Rank, spawn},
};

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// Names this boot. It is the same for two processes only if their clocks have the same origin.
///
/// A node that cannot read it does not start, since it would find out only at a restart what that has lost.
pub(crate) fn read_boot() -> Result<u128, Error> {
    static BOOT: LazyLock<Result<u128, Error>> = LazyLock::new(|| boot_in(Path::new("/proc")));
    BOOT.clone()
}

fn boot_in(proc: &Path) -> Result<u128, Error> {
    let id = fs::read_to_string(proc.join("sys/kernel/random/boot_id"))
        .and_then(|id| u128::from_str_radix(&id.trim().replace('-', ""), 16).map_err(io::Error::other))
        .map_err(|cause| Error::NoBoot(cause.into()))?;
    // A container can have a clock of its own.
    let offsets = fs::read(proc.join("self/timens_offsets")).unwrap_or_default();
    Ok(offsets.into_iter().fold(id, |id, byte| id.wrapping_mul(257).wrapping_add(byte.into())))
}

pub(crate) fn tell_boot(node: &mut Node, clock: &LocalClock) -> Result<(), Error> {
    let ((host, now), id) = (clock.host_and_now(), read_boot()?);
    let injected = clock.0.as_ref().map_or(0, |faults| faults.clock_offset().0);
    node.handle_boot(now, Boot { id: id ^ injected as u128, ahead: now - host });
    Ok(())
}

/// Tells the node the time of day about once a second, in a cycle that runs anyway.
#[derive(Default)]
pub(crate) struct WallClock {
    told: Option<Instant>,
}

impl WallClock {
    pub(crate) fn tell(&mut self, node: &mut Node, now: Instant) {
        if self.told.is_none_or(|told| now - told >= Span::secs(1)) {
            self.told = Some(now);
            let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
            node.handle_wall_clock(now, Span(since_1970.try_into().unwrap_or(i64::MAX)));
        }
    }
}

/// A directory's device and inode, if it holds anything.
pub(crate) fn identify(path: &Path) -> io::Result<Option<(u64, u64)>> {
    let found = fs::metadata(path).and_then(|it| Ok((it, fs::read_dir(path)?.next().is_some())));
    match found {
        Ok((metadata, is_filled)) => Ok(is_filled.then(|| (metadata.dev(), metadata.ino()))),
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
            Ok(None)
        }
        Err(error) => Err(error),
    }
}

/// Calls `stop` if this directory, or a pool's within it, is removed, emptied, moved or unmounted. Writes to its open files
/// would go on succeeding, and be gone at the next start. It also calls `each_look` several times a second. Dropping
/// the result ends the watch.
pub(crate) fn watch_directory(
    data_dir: &Path,
    identity: Option<(u64, u64)>,
    each_look: impl Fn() + Send + 'static,
    stop: impl FnOnce(Error) + Send + 'static,
) -> Result<mpsc::Sender<()>, Error> {
    let paths = [data_dir.join("equipment"), data_dir.join("planning")];
    let mut known: Vec<_> =
        paths.into_iter().filter_map(|path| Some((identify(&path).ok()??, path))).collect();
    known.splice(..0, identity.map(|identity| (identity, data_dir.into())));
    let (keeper, kept) = mpsc::channel();
    spawn("tidegate-dirs", Rank::Background, move || {
        each_look();
        while kept.recv_timeout(LOOK_EVERY) == Err(mpsc::RecvTimeoutError::Timeout) {
            each_look();
            // Any other error is for the store to meet, or is no fault of the disk.
            if let Some((_, path)) =
                known.iter().find(|(id, path)| identify(path).is_ok_and(|it| it != Some(*id)))
            {
                return stop(Error::Vanished(path.clone()));
            }
        }
    })?;
    Ok(keeper)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hidden_boot_is_an_error_that_says_what_to_do() {
        let proc = tempfile::tempdir().unwrap();
        assert!(boot_in(proc.path()).unwrap_err().to_string().contains("ProcSubset"));
        assert!(boot_in(Path::new("/proc")).is_ok());
    }
}

//! Directories for clusters whose tests are not about disks.

use tempfile::TempDir;

const MEMORY: &str = "/dev/shm";
/// A node writes 100 MB as it starts, and 32 tests run at once.
const ROOM_BYTES: u64 = 32 << 30;

/// In memory if there is plenty, since so many nodes keep one disk from syncing for seconds.
pub(crate) fn directory() -> TempDir {
    match rustix::fs::statvfs(MEMORY) {
        Ok(room) if room.f_bavail * room.f_frsize >= ROOM_BYTES => tempfile::tempdir_in(MEMORY).unwrap(),
        _ => tempfile::tempdir().unwrap(),
    }
}

//! The lock that keeps two nodes out of one directory.

use std::{
    fs::{self, TryLockError},
    path::Path,
};

use crate::{OpenError, error::Context};

pub(crate) struct DirectoryLock(fs::File);

impl DirectoryLock {
    pub(crate) fn take(path: &Path) -> Result<Self, OpenError> {
        let directory = fs::File::open(path).cannot("open", path)?;
        match directory.try_lock() {
            Ok(()) => Ok(Self(directory)),
            Err(TryLockError::WouldBlock) => Err(OpenError::Locked(path.into())),
            Err(TryLockError::Error(error)) => Ok(Err(error).cannot("lock", path)?),
        }
    }
}

impl Drop for DirectoryLock {
    /// Closing is not enough: a child that another thread is starting shares the descriptor until its `exec`.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

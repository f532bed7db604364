//! Locks on files, such as the one that keeps two nodes out of one directory.

#![allow(clippy::disallowed_methods, reason = "this is the one place that may lock a file")]

use std::{
    fs::{File, TryLockError},
    io,
    path::Path,
};

use crate::{OpenError, error::Context};

/// An open file that nobody else can lock until this is dropped.
pub struct FileLock(File);

impl FileLock {
    /// Waits for whoever has the lock.
    pub fn take(file: File) -> io::Result<Self> {
        file.lock().map(|()| Self(file))
    }

    pub fn try_take(file: File) -> Result<Self, TryLockError> {
        file.try_lock().map(|()| Self(file))
    }

    pub(crate) fn of_directory(path: &Path) -> Result<Self, OpenError> {
        match Self::try_take(File::open(path).cannot("open", path)?) {
            Ok(lock) => Ok(lock),
            Err(TryLockError::WouldBlock) => Err(OpenError::Locked(path.into())),
            Err(TryLockError::Error(error)) => Ok(Err(error).cannot("lock", path)?),
        }
    }

    pub fn file(&self) -> &File {
        &self.0
    }
}

impl Drop for FileLock {
    /// Closing is not enough: a child that another thread is starting shares the descriptor until its `exec`.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

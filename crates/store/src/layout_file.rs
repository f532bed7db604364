//! The file in which a node keeps the cluster's layout, and its vote on the next.

use std::{path::Path, sync::Arc};

use crate::{
    DiskError,
    disk::{Directory, RealDisk},
};

const NAME: &str = "layout.version";

/// It needs no lock, since the file is only ever replaced whole.
pub fn read_layout_file(directory: &Path) -> Result<Option<Vec<u8>>, DiskError> {
    Directory::new(Arc::new(RealDisk), directory.into()).read(NAME)
}

/// For the process whose store has the directory open.
pub fn write_layout_file(directory: &Path, bytes: &[u8]) -> Result<(), DiskError> {
    Directory::new(Arc::new(RealDisk), directory.into()).replace(NAME, bytes, &[])
}

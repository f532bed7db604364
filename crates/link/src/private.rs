//! Whether a file is closed to other users.

use std::{fs::File, io, os::unix::fs::PermissionsExt};

use rustix::{fs::fgetxattr, process::geteuid};

/// An ACL is a version of four bytes, and then for each entry its tag (2), rights (2) and the id that it names (4).
const ACL: &str = "system.posix_acl_access";
const ACL_BYTES_MAX: usize = 4 + 8 * 64;
const OWNER: u16 = 0x01;
const NAMED_USER: u16 = 0x02;
const MASK: u16 = 0x10;

/// Only its owner and this process's user may use it. systemd's `LoadCredential=` lets the latter in by an ACL.
pub(crate) fn is_private(file: &File) -> io::Result<bool> {
    if file.metadata()?.permissions().mode() & 0o077 == 0 {
        return Ok(true);
    }
    // With an ACL, the group's bits of the mode are only the most that any of its entries may give.
    let mut acl = [0; ACL_BYTES_MAX];
    let Ok(bytes @ 4..) = fgetxattr(file, ACL, &mut acl) else { return Ok(false) };
    Ok(acl[4..bytes].chunks_exact(8).all(|entry| {
        let (tag, rights, id) = (u16::from_le_bytes([entry[0], entry[1]]), &entry[2..4], &entry[4..]);
        let is_this_user = tag == NAMED_USER && id == geteuid().as_raw().to_le_bytes();
        rights == [0, 0] || tag == OWNER || tag == MASK || is_this_user
    }))
}

//! Loopback ports for tests that run side by side.

use std::{fs::File, net::UdpSocket};

use tidegate_node::FileLock;

/// The first of `count` free ports, below the range that the kernel hands out. They are this test's for
/// as long as it keeps the lock.
pub(crate) fn reserve(count: u16) -> (u16, FileLock) {
    let claim = |first: u16| {
        let lock = File::create(std::env::temp_dir().join(format!("tidegate-test-port-{first}"))).ok()?;
        let lock = FileLock::try_take(lock).ok()?;
        (first..first + count)
            .all(|port| UdpSocket::bind(("127.0.0.1", port)).is_ok())
            .then_some((first, lock))
    };
    // One stride for all, or two tests could hold different locks on the same ports.
    assert!(count <= 16);
    (9_000..11_000).step_by(16).find_map(claim).expect("free ports")
}

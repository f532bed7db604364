//! What kind of disk a directory is on, and who else uses the host.

use std::{fs, net::SocketAddr, os::unix::fs::MetadataExt, path::Path};

use rustix::fs::{major, minor, statfs};
use tidegate_proto::NodeId;

/// The magic numbers of NFS, FUSE, Btrfs, ZFS, Ceph, CIFS, SMB2, 9P and bcachefs.
const THREADED_FILE_SYSTEMS: [u32; 9] = [
    0x6969,
    0x6573_5546,
    0x9123_683e,
    0x2fc1_2fc1,
    0x00c3_6400,
    0xff53_4d42,
    0xfe53_4d42,
    0x0102_1997,
    0xca45_1a4e,
];

/// The magic numbers of tmpfs and ramfs.
const MEMORY_FILE_SYSTEMS: [u32; 2] = [0x0102_1994, 0x8584_58f6];

/// Whether a power cut would empty this directory. It need not exist yet.
pub(crate) fn is_in_memory(directory: &Path) -> bool {
    let directory = std::path::absolute(directory).unwrap_or_default();
    let found = directory.ancestors().find_map(|path| statfs(path).ok());
    found.is_some_and(|it| MEMORY_FILE_SYSTEMS.contains(&(it.f_type as u32)))
}

/// Whether each sync passes through other threads, which a raised thread would keep from their core. That is so
/// for loop, RAID, mapped and network devices, and for some file systems. The directory need not exist yet.
pub(crate) fn syncs_need_threads(directory: &Path) -> bool {
    let directory = std::path::absolute(directory).unwrap_or_default();
    let Some((path, found)) = directory.ancestors().find_map(|path| Some((path, path.metadata().ok()?)))
    else {
        return false;
    };
    let device = format!("/sys/dev/block/{}:{}", major(found.dev()), minor(found.dev()));
    let file_system = statfs(path).map_or(0, |it| it.f_type as u32);
    is_threaded(&fs::read_link(device).unwrap_or_default(), file_system)
}

/// `device` is its place in sysfs. NVMe's multipath disks are listed as virtual, but need no thread.
fn is_threaded(device: &Path, file_system: u32) -> bool {
    device.to_string_lossy().contains("/virtual/block/") || THREADED_FILE_SYSTEMS.contains(&file_system)
}

/// How many nodes this one's host has, as far as their addresses show.
pub(crate) fn nodes_on_host(id: NodeId, nodes: &[SocketAddr]) -> usize {
    let own = nodes[id.0 as usize].ip();
    nodes.iter().filter(|node| node.ip() == own || node.ip().is_loopback() && own.is_loopback()).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_share_a_host_by_address_or_by_loopback() {
        let nodes = ["10.0.0.1:1", "10.0.0.1:4", "10.0.0.2:1", "127.0.0.1:1", "127.0.0.2:1"];
        let nodes = nodes.map(|address| address.parse().unwrap());
        assert_eq!([0, 2, 3].map(|id| nodes_on_host(NodeId(id), &nodes)), [2, 1, 2]);
    }

    #[test]
    fn stacked_devices_and_network_file_systems_need_threads_and_plain_disks_do_not() {
        let (ext4, tmpfs, nfs) = (0xef53, 0x0102_1994, 0x6969);
        let cases = [
            ("../../devices/virtual/block/loop0", ext4, true),
            ("../../devices/virtual/block/md0/md0p1", ext4, true),
            ("", nfs, true),
            ("../../devices/pci0000:00/0000:00:01.0/virtio1/block/vda/vda1", ext4, false),
            ("../../devices/virtual/nvme-subsystem/nvme-subsys0/nvme0n1", ext4, false),
            ("", tmpfs, false),
        ];
        for (device, file_system, expected) in cases {
            assert_eq!(is_threaded(Path::new(device), file_system), expected, "{device}");
        }
        assert!(!syncs_need_threads(Path::new("/proc/no/such/directory")));
    }
}

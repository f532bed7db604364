//! What a node keeps outside its data directory, since that may be emptied or put back to an older state.
//!
//! A shard's three former members, with old disks and files that list only themselves, would ask nobody else before they
//! ran it again. So a node keeps a copy of the agreed layout here.

use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::Arc,
};

use tidegate_layout::{Head, Stored, Version};
use tidegate_link::Digest;
use tidegate_proto::observe::Trouble;
use tidegate_store::{Anchor, DiskError, LayoutFile, LayoutsOwner, Writing};

use crate::{Error, device::is_in_memory, fit_for, host::read_boot};

pub(crate) const COPY: &str = "version";
pub(crate) const TOKEN: &str = "token";
pub(crate) const VOTE: &str = "vote";
pub(crate) const PARKED: &str = "parked";
const LAYOUT_UNCOPIED: Trouble = Trouble::condition(
    "layout_uncopied",
    "its next start would count as a restore, and with an old disk it would forget the newest layout; let it write \
     there, or start it with `--layouts`",
);
const LAYOUTS_IN_MEMORY: Trouble = Trouble::condition(
    "layouts_in_memory",
    "every power cut would count as a restore; stop the node, move that directory to a disk, and name it with `--layouts`",
);

/// One node's files in a directory `layouts`, which nodes and clusters may share. Its clones share their owner.
#[derive(Clone, Debug)]
pub struct OutsideFiles {
    layouts: PathBuf,
    /// The cluster's own directory in there.
    directory: PathBuf,
    node: String,
    owner: LayoutsOwner,
}

impl OutsideFiles {
    /// A cluster is known by its name and the mark of its key, as it is in a data directory.
    pub fn new(layouts: &Path, cluster: &str, mark: &str, node: &str) -> Self {
        let directory = layouts.join(format!("{}.{mark}", cluster.replace('%', "%25").replace('/', "%2F")));
        Self { layouts: layouts.into(), directory, node: node.into(), owner: LayoutsOwner::default() }
    }

    /// The directory `layouts` beside this path.
    pub fn layouts_beside(path: &Path) -> PathBuf {
        path.with_file_name("layouts")
    }

    /// Where a node keeps the rotations that it has seen. It reads them before it knows its cluster's name.
    pub fn rotations_in(layouts: &Path, mark: &str, node: &str) -> PathBuf {
        layouts.join(format!("{node}.{mark}.rotations.json"))
    }

    /// The node's file with this extension.
    fn file(&self, extension: &str) -> PathBuf {
        self.directory.join(format!("{}.{extension}", self.node))
    }

    pub(crate) fn parkings(&self) -> PathBuf {
        self.file(PARKED)
    }

    pub(crate) fn anchor(&self, shards: usize, predates_tokens: bool) -> Anchor {
        Anchor { owner: self.owner.clone(), token: self.file(TOKEN), shards, predates_tokens }
    }

    /// The newer of the layouts that the data directory and the copy have. Their node may be running. `given` is what
    /// its files or its seeds say.
    pub fn read_layout(&self, data_dir: &Path, given: &Head) -> Result<Stored, Error> {
        let inside = fit_for(data_dir, read_stored_layout(data_dir)?);
        let is_ours = |copy: &Version| {
            let mut own = inside.agreed.iter().map(|it| &**it.head()).chain([given]);
            own.any(|head| head.name == copy.head().name && head.shares_a_place_with(copy.head()))
        };
        let port =
            |head: &Head| head.nodes.iter().find(|it| it.spec.name == self.node).map(|it| it.address.port());
        let copy = fit_for(data_dir, self.read_copy()?);
        // A machine's own files may have other addresses for all nodes than the agreed version has.
        let fits = |it: &Version| is_ours(it) || copy.has_seen(given) || port(it.head()) == port(given);
        // A restore has read the copy, and may have given every node another address.
        let is_replaced = |it: &Version| {
            inside.agreed.as_ref().is_some_and(|own| own.id() > it.id())
                && crate::restore_of(data_dir).is_ok_and(|it| it.number > 0)
        };
        if !copy.agreed.as_ref().is_none_or(|it| fits(it) || is_replaced(it)) {
            return Err(Error::ForeignLayout(self.directory.clone()));
        }
        // Release 0.6.0 named its copy by the node alone, so that may be another cluster's.
        let old = read(&self.layouts.join(format!("{}.{COPY}", self.node)))?;
        let old = Some(old).filter(|it| it.agreed.as_ref().is_some_and(is_ours));
        Ok(inside.or_newer(old.unwrap_or_default()).or_newer(copy))
    }

    /// The copy, whichever files it goes with.
    pub fn read_copy(&self) -> Result<Stored, Error> {
        read(&self.file(COPY))
    }

    /// Whether any node of this cluster has left a copy here.
    pub(crate) fn has_any_copy(&self) -> bool {
        let mut files =
            fs::read_dir(&self.directory).into_iter().flatten().flatten().map(|entry| entry.path());
        files.any(|path| path.extension().is_some_and(|it| it == COPY))
    }

    /// The copies that nodes of this name have under this key, for one that does not know its cluster's name yet.
    pub fn copies_of(layouts: &Path, mark: &str, node: &str) -> Vec<Version> {
        let clusters = fs::read_dir(layouts).into_iter().flatten().flatten().map(|entry| entry.path());
        let own =
            clusters.filter(|path| path.extension().is_some_and(|it| it == mark)).chain([layouts.into()]);
        own.filter_map(|directory| read(&directory.join(format!("{node}.{COPY}"))).ok()?.agreed).collect()
    }

    /// This file is to hold these bytes from now on. A write that fails is repeated, and is a trouble meanwhile.
    pub fn keep(&self, path: &Path, bytes: &[u8]) {
        _ = self.owner.keep(path, bytes, Writing::Whole);
    }

    pub(crate) fn keep_layout(&self, stored: &Stored) {
        if stored.agreed.is_some() {
            self.keep(&self.file(COPY), &stored.copy().encode());
        }
    }

    /// Notes what the data directory now has of the layout, before the node tells anyone of its vote.
    ///
    /// These files go back only with their whole machine, which then boots. So within one boot, a match shows that the
    /// node has forgotten no vote. This fails only while an older note of this boot may stand, and prove the wrong thing.
    pub(crate) fn note_vote(&self, stored: &Stored, is_sure: bool) -> Result<(), DiskError> {
        let path = self.file(VOTE);
        let may_stand = || match fs::read(&path) {
            Ok(old) => old.starts_with(&boot()),
            Err(why) => !matches!(
                why.kind(),
                ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::PermissionDenied
            ),
        };
        let written = self.owner.keep(&path, &vote_note(stored, is_sure), Writing::InPlace);
        written.or_else(|why| if may_stand() { Err(why) } else { Ok(()) })
    }

    /// Whether the node last noted just this, in this boot, and was sure then that it had forgotten no vote.
    pub(crate) fn has_noted_vote(&self, stored: &Stored) -> bool {
        fs::read(self.file(VOTE)).is_ok_and(|note| note == vote_note(stored, true))
    }

    /// Release 0.7.0 left up to 10 MiB here that nothing uses.
    pub(crate) fn free_reserve(&self) {
        _ = fs::remove_file(self.directory.join("reserve"));
    }

    /// Gives a function that says what is wrong with these files just now. That touches no disk.
    pub(crate) fn troubles(&self, data_dir: &Path) -> impl Fn() -> Vec<(Trouble, String)> + use<> {
        let misplaced = (is_in_memory(&self.directory) && !is_in_memory(data_dir)).then(|| {
            let detail = format!("{} is in memory, while the data is on a disk", self.layouts.display());
            tracing::warn!(
                "every power cut will count as a restore: {detail}; give `--layouts` a place on a disk"
            );
            (LAYOUTS_IN_MEMORY, detail)
        });
        let owner = self.owner.clone();
        move || misplaced.iter().cloned().chain(owner.fault().map(|why| (LAYOUT_UNCOPIED, why))).collect()
    }

    /// The files of nodes of this name, in clusters of this name that have other keys. Those may be neighbours.
    pub fn under_other_keys(&self) -> impl Iterator<Item = Self> {
        let clusters = fs::read_dir(&self.layouts).into_iter().flatten().flatten().map(|entry| entry.path());
        let others =
            clusters.filter(|it| *it != self.directory && it.file_stem() == self.directory.file_stem());
        others.map(|directory| Self { directory, ..self.clone() })
    }

    /// Whether a node of this name and port has run in a cluster of this name, before its key was made anew.
    pub(crate) fn has_run_under_another_key(&self, port: u16) -> bool {
        let mut copies = self.under_other_keys().filter_map(|it| it.read_copy().ok()?.agreed);
        copies.any(|copy| {
            copy.head().nodes.iter().any(|it| it.spec.name == self.node && it.address.port() == port)
        })
    }

    /// Whether the copy could be written.
    pub(crate) fn probe(&self) -> Result<(), String> {
        LayoutsOwner::probe(&self.file(COPY)).map_err(|why| {
            let layouts = self.layouts.display();
            format!(
                "it can keep no copy of the layout outside its data: {why}; let it write to {layouts}, or start it \
                 with `--layouts`"
            )
        })
    }
}

/// No node starts without it.
fn boot() -> [u8; 16] {
    read_boot().unwrap_or_default().to_le_bytes()
}

fn vote_note(stored: &Stored, is_sure: bool) -> Vec<u8> {
    [&boot()[..], &Digest::of(&(stored.encode(), is_sure)).brief().to_le_bytes()].concat()
}

/// What a data directory alone has, which may be old. Its node may be running.
pub fn read_stored_layout(data_dir: &Path) -> Result<Stored, Error> {
    let file = LayoutFile::inside(data_dir);
    decode(file.read(), &file.directory.join(&file.name))
}

fn read(path: &Path) -> Result<Stored, Error> {
    decode(LayoutsOwner::read(path), path)
}

/// A damaged file counts as none.
fn decode(bytes: Result<Option<Vec<u8>>, DiskError>, path: &Path) -> Result<Stored, Error> {
    let bytes = bytes.map_err(|why| Error::Open(Arc::new(why.into())))?;
    let stored = bytes.map_or(Some(Stored::default()), |bytes| Stored::decode(&bytes));
    if stored.is_none() {
        tracing::warn!("{} is damaged, and will be fetched from the other nodes", path.display());
    }
    Ok(stored.unwrap_or_default())
}

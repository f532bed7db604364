//! What a node keeps outside its data directory, since that may be emptied or put back to an older state.
//!
//! A shard's three former members, with old disks and files that list only themselves, would ask nobody else before they
//! ran it again. So a node keeps a copy of the agreed layout here.
//!
//! Release 0.6.0 kept its copy under another name, and rewrites that file at each start if it is there. This release
//! stamps it, so one without the stamp shows that the node went back.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::UNIX_EPOCH,
};

use tidegate_layout::{Head, Stored, Version};
use tidegate_store::{DiskError, LayoutFile};

use crate::Error;

const COPY: &str = "version";
/// Release 0.6.0 ignores what follows a layout.
const STAMP: &[u8] = b"\nupgraded\n";

/// One node's files in a directory `layouts`, which nodes and clusters may share.
#[derive(Clone, Debug)]
pub struct OutsideFiles {
    layouts: PathBuf,
    /// The cluster's own directory in there.
    directory: PathBuf,
    node: String,
}

impl OutsideFiles {
    /// A cluster is known by its name and the mark of its key, as it is in a data directory.
    pub fn new(layouts: &Path, cluster: &str, mark: &str, node: &str) -> Self {
        let directory = layouts.join(format!("{}.{mark}", cluster.replace('%', "%25").replace('/', "%2F")));
        Self { layouts: layouts.into(), directory, node: node.into() }
    }

    /// The directory `layouts` beside this path.
    pub fn layouts_beside(path: &Path) -> PathBuf {
        path.with_file_name("layouts")
    }

    /// The node's file with this extension.
    pub fn file(&self, extension: &str) -> LayoutFile {
        LayoutFile { directory: self.directory.clone(), name: format!("{}.{extension}", self.node) }
    }

    /// The newer of the layouts that the data directory and the copy have. Their node may be running. `given` is what
    /// its files or its seeds say.
    pub fn read_layout(&self, data_dir: &Path, given: &Head) -> Result<Stored, Error> {
        let inside = read_stored_layout(data_dir)?;
        let is_ours = |copy: &Version| {
            let mut own = inside.agreed.iter().map(|it| &**it.head()).chain([given]);
            own.any(|head| head.name == copy.head().name && head.shares_a_place_with(copy.head()))
        };
        let port =
            |head: &Head| head.nodes.iter().find(|it| it.spec.name == self.node).map(|it| it.address.port());
        let copy = self.read_copy()?;
        // A machine's own files may have other addresses for all nodes than the agreed version has.
        let fits = |it: &Version| is_ours(it) || copy.has_seen(given) || port(it.head()) == port(given);
        if !copy.agreed.as_ref().is_none_or(fits) {
            return Err(Error::ForeignLayout(self.directory.clone()));
        }
        let old = Some(read(&self.old_copy())?).filter(|it| it.agreed.as_ref().is_some_and(is_ours));
        let is_rewritten =
            old.is_some() && matches!(self.old_copy().read(), Ok(Some(it)) if !it.ends_with(STAMP));
        let has_gone_back =
            inside.agreed.is_some() && (is_rewritten || self.has_later_old_start(data_dir) == Some(true));
        let own = inside.or_newer(old.unwrap_or_default());
        Ok(if has_gone_back { own.having_left(copy) } else { own.or_newer(copy) })
    }

    /// Release 0.6.0 named its copy by the node alone, so it may be another cluster's.
    fn old_copy(&self) -> LayoutFile {
        LayoutFile { directory: self.layouts.clone(), ..self.file(COPY) }
    }

    /// Whether a release that keeps no token has started on this data since the copy was written. That is the only
    /// trace of 0.6.0 if it had its `layouts` elsewhere.
    fn has_later_old_start(&self, data_dir: &Path) -> Option<bool> {
        let started: u128 = fs::read_to_string(data_dir.join("created.txt")).ok()?.trim().parse().ok()?;
        let copied = fs::metadata(self.directory.join(self.file(COPY).name)).ok()?.modified().ok()?;
        Some(
            !data_dir.join("token.txt").exists()
                && started > copied.duration_since(UNIX_EPOCH).ok()?.as_nanos(),
        )
    }

    /// Makes the copy of 0.6.0 say whether the node has gone back, unless that file is another cluster's.
    pub(crate) fn note_release(&self, stored: &Stored, may_go_back: bool) -> Result<(), DiskError> {
        let (Some(own), file) = (&stored.agreed, self.old_copy()) else { return Ok(()) };
        let blank = || may_go_back.then(|| Stored::default().encode().to_vec());
        let Some(bytes) = file.read()?.or_else(blank) else { return Ok(()) };
        let is_foreign = Stored::decode(&bytes).and_then(|it| it.agreed).is_some_and(|it| {
            it.head().name != own.head().name || !it.head().shares_a_place_with(own.head())
        });
        match stored.abandoned {
            _ if is_foreign => Ok(()),
            Some(_) => file.provide(&stored.copy().encode()),
            None => file.provide(&[bytes.strip_suffix(STAMP).unwrap_or(&bytes), STAMP].concat()),
        }
    }

    /// The copy, whichever files it goes with.
    pub fn read_copy(&self) -> Result<Stored, Error> {
        read(&self.file(COPY))
    }

    /// The copies that nodes of this name have under this key, for one that does not know its cluster's name yet.
    pub fn copies_of(layouts: &Path, mark: &str, node: &str) -> Vec<Version> {
        let clusters = fs::read_dir(layouts).into_iter().flatten().flatten().map(|entry| entry.path());
        let own =
            clusters.filter(|path| path.extension().is_some_and(|it| it == mark)).chain([layouts.into()]);
        own.filter_map(|directory| {
            read(&LayoutFile { directory, name: format!("{node}.{COPY}") }).ok()?.agreed
        })
        .collect()
    }

    pub(crate) fn keep_layout(&self, stored: &Stored) -> Result<(), DiskError> {
        if stored.agreed.is_some() && stored.abandoned.is_none() {
            self.file(COPY).provide(&stored.copy().encode())
        } else {
            Ok(())
        }
    }

    /// Whether a node of this name and port has run in a cluster of this name, before its key was made anew.
    pub(crate) fn has_run_under_another_key(&self, port: u16) -> bool {
        let clusters = fs::read_dir(&self.layouts).into_iter().flatten().flatten().map(|entry| entry.path());
        let others =
            clusters.filter(|it| *it != self.directory && it.file_stem() == self.directory.file_stem());
        let mut copies =
            others.filter_map(|directory| read(&LayoutFile { directory, ..self.file(COPY) }).ok()?.agreed);
        copies.any(|copy| {
            copy.head().nodes.iter().any(|it| it.spec.name == self.node && it.address.port() == port)
        })
    }

    /// Whether the copy could be written.
    pub(crate) fn probe(&self) -> Result<(), String> {
        self.file(COPY).probe().map_err(|why| {
            let layouts = self.layouts.display();
            format!(
                "it can keep no copy of the layout outside its data: {why}; let it write to {layouts}, or start it \
                 with `--layouts`"
            )
        })
    }
}

/// What a data directory alone has, which may be old. Its node may be running.
pub fn read_stored_layout(data_dir: &Path) -> Result<Stored, Error> {
    read(&LayoutFile::inside(data_dir))
}

/// A damaged file counts as none.
fn read(file: &LayoutFile) -> Result<Stored, Error> {
    let bytes = file.read().map_err(|why| Error::Open(Arc::new(why.into())))?;
    let stored = bytes.map_or(Some(Stored::default()), |bytes| Stored::decode(&bytes));
    if stored.is_none() {
        let path = file.directory.join(&file.name);
        tracing::warn!("{} is damaged, and will be fetched from the other nodes", path.display());
    }
    Ok(stored.unwrap_or_default())
}

//! A backup's file: one line of text, and then one Zstandard frame with a checksum.
//!
//! The frame holds a [`Header`] and the backup's [`Piece`]s, each in postcard behind its length.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    fmt,
    fs::{self, File},
    io::{self, BufRead, BufReader, Read, Seek, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    time::SystemTime,
};

use humantime_serde::re::humantime::format_rfc3339_seconds;
use miette::{IntoDiagnostic, WrapErr, bail, ensure, miette};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidegate_node::{FileLock, layout::Version};
use tidegate_proto::{
    Blob, NodeId, Rope, STATE_VERSION, ShardId,
    backup::{Piece, ShardCut},
    topics::TopicFile,
};

use super::progress::{Progress, size};

/// Format 1 lists no secrets that were rotated out.
const FORMAT: u32 = 2;
/// No earlier release took backups.
const FIRST_STATE_VERSION: u32 = 9;
const TITLE: &str = "tidegate backup ";
/// The fastest of the ordinary levels, so that the cluster holds its cut for no longer than it must.
const LEVEL: i32 = 1;
/// A node on the same disk would otherwise wait for all of the file at once.
const SYNC_EVERY_BYTES: u64 = 8 << 20;

fn first_line() -> String {
    format!("{TITLE}{FORMAT}, state {STATE_VERSION}\n")
}

#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Header {
    pub taken: SystemTime,
    /// Random. It becomes part of a restore's identity.
    pub tag: u32,
    pub layout: Blob,
}

/// The file under another name, until it is whole. Dropping this removes it.
pub(super) struct Draft {
    path: PathBuf,
    lock: FileLock,
}

const DRAFT_EXTENSION: &str = "partial";

impl Draft {
    /// The draft is always a new file, so that it has no other owner, mode or name.
    pub(super) fn beside(target: &Path) -> miette::Result<Self> {
        ensure!(
            target.symlink_metadata().is_err(),
            help = "put the date in each backup's name, and delete old ones yourself",
            "it exists, and `backup` replaces no file"
        );
        ensure!(
            target.extension().is_none_or(|it| it != DRAFT_EXTENSION),
            "only unfinished backups have names that end in .{DRAFT_EXTENSION}"
        );
        let path = target.with_added_extension(DRAFT_EXTENSION);
        Self::remove_abandoned(&path).wrap_err_with(|| format!("{} is in the way", path.display()))?;
        let file = File::options().create_new(true).write(true).mode(0o600).open(&path);
        Self::hold(path, file.into_diagnostic()?)
    }

    /// Fails unless nothing is there, or what a `backup` that has ended had begun.
    fn remove_abandoned(path: &Path) -> miette::Result<()> {
        let Ok(found) = path.symlink_metadata() else { return Ok(()) };
        ensure!(found.is_file(), "it is not a plain file");
        let (file, mut start) = (File::open(path).into_diagnostic()?, Vec::new());
        (&file).take(TITLE.len() as u64).read_to_end(&mut start).into_diagnostic()?;
        ensure!(TITLE.as_bytes().starts_with(&start), "it is not an unfinished backup");
        let _abandoned = Self::hold(path.into(), file)?;
        fs::remove_file(path).into_diagnostic()
    }

    fn hold(path: PathBuf, file: File) -> miette::Result<Self> {
        // The other backup may have finished between the opening and the lock.
        let draft = FileLock::try_take(file).ok().map(|lock| Self { path, lock }).filter(Self::has_its_name);
        draft.ok_or_else(|| miette!("another backup is writing to it"))
    }

    fn has_its_name(&self) -> bool {
        let inodes =
            [self.path.symlink_metadata(), self.lock.file().metadata()].map(|it| it.map(|it| it.ino()));
        matches!(inodes, [Ok(named), Ok(own)] if named == own)
    }

    /// Begins anew.
    pub(super) fn writer(&self, header: &Header) -> io::Result<Writer<'_>> {
        let mut file = self.lock.file();
        file.set_len(0)?;
        file.rewind()?;
        file.write_all(first_line().as_bytes())?;
        let mut writer = Writer { frame: zstd::Encoder::new(file, LEVEL)?, synced: 0 };
        writer.frame.include_checksum(true)?;
        writer.write(header)?;
        Ok(writer)
    }

    /// Gives its size.
    pub(super) fn keep_as(self, target: &Path) -> io::Result<u64> {
        self.lock.file().sync_all()?;
        if !self.has_its_name() {
            return Err(io::Error::other(format!("{} was moved or replaced", self.path.display())));
        }
        // A file may have come there meanwhile.
        tempfile::TempPath::try_from_path(&self.path)?.persist_noclobber(target)?;
        File::open(std::path::absolute(target)?.with_file_name("."))?.sync_all()?;
        Ok(self.lock.file().metadata()?.len())
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        if self.has_its_name() {
            _ = fs::remove_file(&self.path);
        }
    }
}

pub(super) struct Writer<'a> {
    frame: zstd::Encoder<'static, &'a File>,
    synced: u64,
}

impl Writer<'_> {
    pub(super) fn write(&mut self, record: &impl Serialize) -> io::Result<()> {
        let bytes = postcard::to_stdvec(record).map_err(io::Error::other)?;
        self.frame.write_all(&(bytes.len() as u32).to_le_bytes())?;
        self.frame.write_all(&bytes)?;
        let written = self.frame.get_mut().stream_position()?;
        if written - self.synced >= SYNC_EVERY_BYTES {
            self.synced = written;
            self.frame.get_ref().sync_data()?;
        }
        Ok(())
    }

    pub(super) fn finish(self) -> io::Result<()> {
        self.frame.finish().map(drop)
    }
}

/// What a file has, once it has been read to its end and found whole.
pub(super) struct Summary {
    pub header: Header,
    pub version: Version,
    pub cut: u32,
    pub proof: u64,
    /// The fingerprints of secrets.
    pub rotated_out: BTreeSet<u64>,
    pub shards: Vec<ShardCut>,
    /// How often each shard was begun and not finished, since the replica that gave it was lost.
    false_starts: BTreeMap<ShardId, u32>,
}

impl Summary {
    /// Reads all of the file, and keeps none of its states.
    pub(super) fn verify(path: &Path) -> miette::Result<Self> {
        Reader::open(path, "Checking")?.read(&BTreeMap::new(), |_| false, |_, _| Ok(()), |_, _, _| Ok(()))
    }

    /// Reads the file again, and gives each state and each file of topics as soon as it is whole. A state that is not
    /// wanted is empty.
    pub(super) fn read_shards(
        &self,
        path: &Path,
        is_wanted: impl Fn(&ShardCut) -> bool,
        take: impl FnMut(&ShardCut, Rope) -> miette::Result<()>,
        take_file: impl FnMut(&ShardCut, TopicFile, &[u8]) -> miette::Result<()>,
    ) -> miette::Result<()> {
        let again = Reader::open(path, "Writing")?.read(&self.false_starts, is_wanted, take, take_file)?;
        ensure!(again.header == self.header, "{} was replaced while it was read", path.display());
        Ok(())
    }

    /// The nodes that hold its shards.
    pub(super) fn members(&self) -> BTreeSet<NodeId> {
        self.shards.iter().flat_map(|cut| cut.seats.members).collect()
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "cluster {:?} as it was at {}, with {} of state in {} shards",
            self.version.head().name,
            format_rfc3339_seconds(self.header.taken),
            size(self.shards.iter().map(|cut| cut.bytes + cut.file_bytes).sum()),
            self.shards.len()
        )
    }
}

struct Reader<'a> {
    path: &'a Path,
    frame: zstd::Decoder<'static, BufReader<File>>,
    /// What the reading is for, in lines of progress.
    purpose: &'static str,
}

/// A shard whose parts are being read. A backup fetches only a few at a time, which bounds the memory.
struct Unfinished {
    cut: ShardCut,
    length: u64,
    state: Option<Vec<u8>>,
    is_skipped: bool,
}

impl<'a> Reader<'a> {
    fn open(path: &'a Path, purpose: &'static str) -> miette::Result<Self> {
        let open = || {
            let (mut file, mut line) = (BufReader::new(File::open(path).into_diagnostic()?), Vec::new());
            file.by_ref().take(64).read_until(b'\n', &mut line).into_diagnostic()?;
            check_first_line(&String::from_utf8_lossy(&line))?;
            zstd::Decoder::with_buffer(file).into_diagnostic()
        };
        Ok(Self { path, purpose, frame: open().wrap_err_with(|| format!("cannot use {}", path.display()))? })
    }

    /// It gives nothing of so many first starts of each shard as are `skipped`.
    fn read(
        mut self,
        skipped: &BTreeMap<ShardId, u32>,
        is_wanted: impl Fn(&ShardCut) -> bool,
        mut take: impl FnMut(&ShardCut, Rope) -> miette::Result<()>,
        mut take_file: impl FnMut(&ShardCut, TopicFile, &[u8]) -> miette::Result<()>,
    ) -> miette::Result<Summary> {
        let header: Header = self.record()?;
        let version = Version::from_bytes(&header.layout).ok_or_else(|| self.unsound())?;
        let all = version.cluster().ok_or_else(|| self.unsound())?.shards.len();
        let Piece::Cut { number: cut, proof } = self.record()? else { return Err(self.unsound()) };
        let (mut shards, mut unfinished) = (Vec::new(), BTreeMap::<ShardId, Unfinished>::new());
        let (mut bytes, mut progress, mut rotated_out) = (0, Progress::new(), BTreeSet::new());
        let mut false_starts = BTreeMap::new();
        loop {
            progress.tell(|| {
                format!("{}: {} of {all} shards, {} so far.", self.purpose, shards.len(), size(bytes))
            });
            let (shard, part, file) = match self.record()? {
                Piece::Shard(cut) => {
                    if unfinished.contains_key(&cut.shard) {
                        *false_starts.entry(cut.shard).or_default() += 1;
                    }
                    let is_skipped = false_starts.get(&cut.shard) < skipped.get(&cut.shard);
                    let state =
                        (!is_skipped && is_wanted(&cut)).then(|| Vec::with_capacity(cut.bytes as usize));
                    unfinished.insert(cut.shard, Unfinished { cut, length: 0, state, is_skipped });
                    continue;
                }
                Piece::Part(shard, part) => (shard, part, None),
                Piece::File(shard, file, rows) => (shard, rows, Some(file)),
                Piece::RotatedOut(secrets) => {
                    rotated_out.extend(secrets);
                    continue;
                }
                Piece::Cut { .. } => return Err(self.unsound()),
                Piece::End => break,
            };
            let Entry::Occupied(mut entry) = unfinished.entry(shard) else { return Err(self.unsound()) };
            let Unfinished { cut, length, state, is_skipped } = entry.get_mut();
            if file.is_some() != (*length >= cut.bytes)
                || file.is_some_and(|it| it.bytes != part.len() as u64)
            {
                return Err(self.unsound());
            }
            let added = file.map_or(part.len() as u64, ShardCut::bytes_of);
            (*length, bytes) = (*length + added, bytes + added);
            match file {
                _ if *is_skipped => {}
                Some(file) => take_file(cut, file, &part)?,
                None => state.iter_mut().for_each(|state| state.extend_from_slice(&part)),
            }
            if *length == cut.bytes && !*is_skipped {
                take(cut, state.take().unwrap_or_default().into())?;
            }
            if *length == cut.bytes.saturating_add(cut.file_bytes) {
                shards.push(entry.remove().cut);
            }
        }
        shards.sort_by_key(|cut| cut.shard);
        // The checksum is compared only at the frame's end.
        let is_whole = self.frame.read(&mut [0]).map_err(|why| self.unreadable(why))? == 0
            && unfinished.is_empty()
            && shards.iter().map(|cut| cut.shard.0 as usize).eq(0..all);
        is_whole
            .then_some(Summary { header, version, cut, proof, rotated_out, shards, false_starts })
            .ok_or_else(|| self.unsound())
    }

    fn record<T: DeserializeOwned>(&mut self) -> miette::Result<T> {
        let (mut length, mut bytes) = ([0; 4], Vec::new());
        self.frame.read_exact(&mut length).map_err(|why| self.unreadable(why))?;
        let read = self.frame.by_ref().take(u32::from_le_bytes(length).into()).read_to_end(&mut bytes);
        read.map_err(|why| self.unreadable(why))?;
        postcard::from_bytes(&bytes).map_err(|_| self.unsound())
    }

    fn unsound(&self) -> miette::Report {
        miette!("cannot use {}: it is damaged, since its parts do not fit together", self.path.display())
    }

    fn unreadable(&self, why: io::Error) -> miette::Report {
        match why.kind() {
            io::ErrorKind::UnexpectedEof => miette!("cannot use {}: it is cut off", self.path.display()),
            _ => miette!("cannot use {}: it is damaged or cannot be read: {why}", self.path.display()),
        }
    }
}

/// Later state versions only add to earlier ones, so a backup from an earlier release can be restored.
fn check_first_line(line: &str) -> miette::Result<()> {
    let Some(versions) = line.strip_prefix(TITLE) else { bail!("it is not a file that `backup` wrote") };
    let versions = versions.strip_suffix('\n').and_then(|it| it.split_once(", state "));
    let versions =
        versions.and_then(|(format, state)| format.parse::<u32>().ok().zip(state.parse::<u32>().ok()));
    let Some((format, state)) = versions else { bail!("it is damaged or cut off") };
    ensure!(
        format <= FORMAT && state <= STATE_VERSION.into(),
        help = "restore it with the release that wrote it, or a later one",
        "it is from a later release: it has format {format} and state version {state}, and this build reads up to \
         {FORMAT} and {STATE_VERSION}"
    );
    ensure!(format > 0 && state >= FIRST_STATE_VERSION, "it is damaged");
    Ok(())
}

#[cfg(test)]
mod tests {
    use tidegate_proto::{Position, replication::Seats};

    use super::*;
    use crate::layout::{Actors, Node, Plan};

    #[test]
    fn a_shard_that_was_begun_twice_is_read_once() {
        let mut plan = Plan::default();
        (0..3).for_each(|n| _ = plan.node(Node::new(format!("n{n}"), ([127, 0, 0, 1], 7100 + 3 * n).into())));
        plan.actors(Actors::new("crane", 1));
        let layout = plan.build().unwrap().draft(&Default::default()).to_bytes();
        let (shard, seats) = (ShardId(0), Seats::first([0, 1, 2].map(NodeId)));
        let file = TopicFile { bytes: 1, ..TopicFile::default() };
        let (position, file_bytes) = (Position::default(), ShardCut::bytes_of(file));
        let cut = ShardCut { shard, position, seats, version: 1, bytes: 1, file_bytes };
        let start = |state: u8| [Piece::Shard(cut), Piece::Part(shard, vec![state].into())];

        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("backup");
        let draft = Draft::beside(&path).unwrap();
        let mut writer = draft.writer(&Header { taken: SystemTime::now(), tag: 0, layout }).unwrap();
        let pieces = [Piece::Cut { number: 1, proof: 0 }].into_iter().chain(start(1)).chain(start(2));
        for piece in pieces.chain([Piece::File(shard, file, vec![3].into()), Piece::End]) {
            writer.write(&piece).unwrap();
        }
        writer.finish().unwrap();
        draft.keep_as(&path).unwrap();

        let mut states = Vec::new();
        let take = |_: &ShardCut, state: Rope| {
            states.push(state.read(0, 1));
            Ok(())
        };
        Summary::verify(&path).unwrap().read_shards(&path, |_| true, take, |_, _, _| Ok(())).unwrap();
        assert_eq!(states, [[2]]);
    }
}

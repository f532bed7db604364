//! A backup's file: one line of text, and then one Zstandard frame with a checksum.
//!
//! The frame holds a [`Header`] and the backup's [`Piece`]s, each in postcard behind its length.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, BufRead, BufReader, Read, Seek, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    time::SystemTime,
};

use miette::{IntoDiagnostic, WrapErr, ensure, miette};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidegate_node::{layout::Version, link::KeyProof};
use tidegate_proto::{
    Blob, Rope, STATE_VERSION, ShardId,
    backup::{Piece, ShardCut},
};

const TITLE: &str = "tidegate backup ";
/// The fastest of the ordinary levels, so that the cluster holds its cut for no longer than it must.
const LEVEL: i32 = 1;
/// A node on the same disk would otherwise wait for all of the file at once.
const SYNC_EVERY_BYTES: u64 = 8 << 20;

fn first_line() -> String {
    format!("{TITLE}1, state {STATE_VERSION}\n")
}

#[derive(Serialize, Deserialize)]
pub(super) struct Header {
    pub taken: SystemTime,
    /// Random.
    pub tag: u32,
    /// Of the key that took it.
    pub proof: KeyProof,
    pub layout: Blob,
}

/// The file under another name, until it is whole. Dropping this removes it.
pub(super) struct Draft {
    path: PathBuf,
    file: File,
}

impl Draft {
    pub(super) fn beside(target: &Path) -> miette::Result<Self> {
        if target.exists() {
            ensure!(target.is_file(), "it is not a plain file");
            let mut start = Vec::new();
            File::open(target)
                .and_then(|it| it.take(TITLE.len() as u64).read_to_end(&mut start))
                .into_diagnostic()?;
            ensure!(TITLE.as_bytes().starts_with(&start), "it exists, and is not an earlier backup");
        }
        let path = target.with_added_extension("partial");
        let file = File::options().create(true).write(true).truncate(false).mode(0o600).open(&path);
        let file = file.into_diagnostic()?;
        ensure!(file.try_lock().is_ok(), "another backup is writing to it");
        Ok(Self { path, file })
    }

    /// Begins anew.
    pub(super) fn writer(&self, header: &Header) -> io::Result<Writer<'_>> {
        let mut file = &self.file;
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
        self.file.sync_all()?;
        fs::rename(&self.path, target)?;
        File::open(std::path::absolute(target)?.with_file_name("."))?.sync_all()?;
        Ok(self.file.metadata()?.len())
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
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

/// A file that has been read to its end, and is whole.
pub(super) struct Contents {
    pub header: Header,
    pub version: Version,
    /// Those in service. A state that was not wanted is empty.
    pub shards: Vec<(ShardCut, Rope)>,
}

impl Contents {
    pub(super) fn read(path: &Path, is_wanted: impl Fn(&Version, &ShardCut) -> bool) -> miette::Result<Self> {
        let read = || {
            let (mut file, mut line) = (BufReader::new(File::open(path).into_diagnostic()?), Vec::new());
            file.by_ref().take(64).read_until(b'\n', &mut line).into_diagnostic()?;
            ensure!(line.starts_with(TITLE.as_bytes()), "it is not a file that `backup` wrote");
            ensure!(line == first_line().as_bytes(), "it is damaged, or from a later release");
            Self::read_frame(file, is_wanted).map_err(|why| match why.kind() {
                io::ErrorKind::UnexpectedEof => miette!("it is cut off or damaged"),
                _ => miette!("it is damaged: {why}"),
            })
        };
        read().wrap_err_with(|| format!("cannot use {}", path.display()))
    }

    fn read_frame(file: impl BufRead, is_wanted: impl Fn(&Version, &ShardCut) -> bool) -> io::Result<Self> {
        let mut frame = zstd::Decoder::with_buffer(file)?;
        let header: Header = read_record(&mut frame)?;
        let unsound = || io::Error::other("its parts do not fit together");
        let version = Version::from_bytes(&header.layout).ok_or_else(unsound)?;
        let mut found = BTreeMap::<ShardId, (ShardCut, u64, Option<Vec<u8>>)>::new();
        loop {
            match read_record(&mut frame)? {
                Piece::Shard(cut) => {
                    _ = found.insert(cut.shard, (cut, 0, is_wanted(&version, &cut).then(Vec::new)))
                }
                Piece::Part(shard, bytes) => {
                    let (_, length, state) = found.get_mut(&shard).ok_or_else(unsound)?;
                    *length += bytes.len() as u64;
                    state.iter_mut().for_each(|state| state.extend_from_slice(&bytes));
                }
                Piece::End => break,
            }
        }
        let cluster = version.cluster().ok_or_else(unsound)?;
        let all = cluster.shards_in_service().map(|(shard, _)| shard);
        // The checksum is compared only at the frame's end.
        let is_whole = frame.read(&mut [0])? == 0
            && found.keys().copied().eq(all)
            && found.values().all(|(cut, length, _)| cut.bytes == *length);
        let shards =
            found.into_values().map(|(cut, _, state)| (cut, state.unwrap_or_default().into())).collect();
        is_whole.then_some(Self { header, version, shards }).ok_or_else(unsound)
    }

    pub(super) fn state_bytes(&self) -> u64 {
        self.shards.iter().map(|(cut, _)| cut.bytes).sum()
    }
}

fn read_record<T: DeserializeOwned>(frame: &mut impl Read) -> io::Result<T> {
    let (mut length, mut bytes) = ([0; 4], Vec::new());
    frame.read_exact(&mut length)?;
    frame.take(u32::from_le_bytes(length).into()).read_to_end(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}

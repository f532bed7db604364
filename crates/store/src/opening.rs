//! Opening a node's directory, in two steps: all is locked and read, and only then is anything written. So a
//! start that is refused, here or by whoever looks at what was read, changes no file.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use tidegate_base::{Pool, StoredShard};

use crate::{
    Event, Identity, OpenError, Record, Store, Unread,
    checkpoint::STRETCH_BYTES_MAX,
    continuity::{Anchor, Continuity},
    disk::{Directories, Directory, Disk},
    error::Context,
    files::Save,
    identity::{self, Vintage},
    last_stop::LastStop,
    lock::FileLock,
    log::Log,
    pinned::PinnedDisk,
    recovery::{self, Recovered},
    segments::SEGMENT_BYTES,
    store::{POOLS, create_directory, name_of},
    topic_files::{self, TopicFiles},
    writer::Writer,
};

/// Reading a larger planning shard would keep equipment waiting.
const READ_AT_ONCE_BYTES_MAX: u64 = 4 << 20;

/// A directory that is locked and has been read. Dropping this leaves it as it was.
pub struct Opening {
    path: PathBuf,
    disk: Arc<dyn Disk>,
    pinned: Arc<PinnedDisk>,
    lock: FileLock,
    identity: Identity,
    vintage: Vintage,
    continuity: Continuity,
    lacks_register: bool,
    found: Recovered,
}

impl Opening {
    /// Creates the directory if there is none. Damaged data leaves its shard in an older state or absent.
    pub fn read(
        path: &Path,
        identity: &Identity,
        anchor: Option<Anchor>,
        disk: Option<Arc<dyn Disk>>,
    ) -> Result<Self, OpenError> {
        create_directory(path)?;
        let pinned = Arc::new(PinnedDisk::new(path).cannot("open", path)?);
        let disk = disk.unwrap_or_else(|| pinned.clone());
        let (lock, directories) = (FileLock::of_directory(path)?, Directories::inside(disk.clone(), path));
        if path.join(crate::replacement::UNFINISHED_FILE).exists() {
            return Err(OpenError::HalfRestored(path.into()));
        }
        let vintage =
            identity::check(&Directory::new(disk.clone(), path.into()), &directories, path, identity)?;
        let mut found = recovery::read_checkpoints(&directories)?;
        let continuity =
            Continuity::read(&Directory::new(disk.clone(), path.into()), path, anchor, vintage, &found)?;
        let is_in_doubt = continuity.doubt.is_some();
        if let Some(doubt) = continuity.doubt {
            found.mark_copy(doubt);
        }
        found
            .read_shards(|pool, unread| pool == Pool::Planning && unread.bytes() > READ_AT_ONCE_BYTES_MAX)?;
        let lacks_register = found.register().is_none();
        if lacks_register {
            // Earlier releases wrote the identity first, so that alone may be left of a first start that was killed.
            let was_used = (found.has_data() || found.has_records) && !found.has_segments(Pool::Planning);
            found.add_register(is_in_doubt || vintage.is_current() || was_used || !found.damage.is_empty());
        }
        let identity = identity.clone();
        Ok(Self {
            path: path.into(),
            disk,
            pinned,
            lock,
            identity,
            vintage,
            continuity,
            lacks_register,
            found,
        })
    }

    /// How many shards may have run, if this may not be the directory that its node last ran on.
    pub fn shards_in_doubt(&self) -> Option<usize> {
        self.continuity.doubt.map(|doubt| doubt.shards)
    }

    /// Nothing may be said on the strength of these until the store is open, which makes them durable.
    pub fn take_stored(&mut self) -> Vec<StoredShard> {
        std::mem::take(&mut self.found.stored)
    }

    /// The large planning shards, which are not among those. If one proves damaged, have the store forget it.
    pub fn take_unread(&mut self) -> Vec<Unread> {
        std::mem::take(&mut self.found.unread)
    }

    pub(crate) fn read_all(&mut self) -> Result<(), OpenError> {
        Ok(self.found.read_shards(|_, _| false)?)
    }

    /// An error if it is missing beside data, unless the data is older than state version `since`.
    pub fn record(&self, name: &'static str, since: u32) -> Result<Record, OpenError> {
        match self.read_record(name)? {
            Some(record) => Ok(record),
            None if self.vintage.has(since) && self.found.has_data() => {
                Err(OpenError::DamagedRecord(self.path.join(name)))
            }
            None => Ok(Record::new(name, String::new())),
        }
    }

    fn read_record(&self, name: &'static str) -> Result<Option<Record>, OpenError> {
        Record::read(&self.directory(), &self.path, name, !self.vintage.has(identity::CHECKSUMS_SINCE))
    }

    /// Writes these records, and takes the directory into use.
    pub fn open(
        mut self,
        records: &[Record],
        report: impl Fn(Event) + Send + Sync + 'static,
    ) -> Result<Store, OpenError> {
        let (directory, path) = (self.directory(), &self.path);
        self.pinned.check_path().cannot("use", path)?;
        directory.spares.provide_for_records();
        for record in records {
            if self.read_record(record.name)?.as_ref() != Some(record) {
                record.write(&directory)?;
            }
        }
        POOLS.into_iter().try_for_each(|pool| create_directory(&path.join(name_of(pool))))?;
        create_directory(&path.join(topic_files::DIRECTORY))?;
        let directories = Directories::inside(self.disk, path);
        // Before the identity, so that a directory with that and no register has lost it.
        if let Some(register) = self.found.register().filter(|_| self.lacks_register) {
            Save::of(&mut register.clone(), None, STRETCH_BYTES_MAX).run(directories.of(Pool::Planning))?;
        }
        // After the records, since it says that they have checksums. Before the log, so that an older program
        // refuses what it would misread.
        identity::claim(&directory, &self.identity)?;

        recovery::make_durable(&directories, &mut self.found)?;
        let anchor = self.continuity.anchor();
        // After the shards, which have taken over the word that they are copies.
        let renewal = self.continuity.renew(&directory, &self.pinned.pin(path))?;
        let last_stop = anchor.map(LastStop::start).transpose()?;
        for damage in &self.found.damage {
            tracing::warn!("{}: {damage}", path.display());
        }
        let log = Log::open(&directories, SEGMENT_BYTES, &self.found)?;
        directory.replenish_spares();
        self.pinned.check_path().cannot("use", path)?;
        let homes = self.found.shards.iter().map(|shard| (shard.checkpoint.shard, shard.pool)).collect();
        let lock = Arc::new(self.lock);
        let writer = Writer::start(log, &directories, lock.clone(), last_stop, Box::new(report));
        let topics = directories.of(Pool::Planning).beside(topic_files::DIRECTORY).paced(writer.pace());
        let topics = Arc::new(TopicFiles::open(topics, &lock)?);
        Ok(Store::new(homes, writer, topics, renewal, lock))
    }

    fn directory(&self) -> Directory {
        Directory::new(self.disk.clone(), self.path.clone())
    }
}

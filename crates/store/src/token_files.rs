//! What the two files with a node's [tokens](crate::tokens) say. Each has one number on each line.

use tidegate_base::ShardId;

use crate::{DiskError, checkpoint::random, disk::Directory, frame::Reach};

pub(crate) const INSIDE_FILE: &str = "token.txt";
/// The file outside remembers so many directories that its node has left. An earlier one counts as a copy.
const LEFT_MAX: usize = 4;
const OUTSIDE_LINES: usize = 6 + 4 * LEFT_MAX;
const NONE: &str = "----------------";

/// The directory's file.
pub(crate) struct Inside {
    /// The file outside has one of these. `None` stands for a node that had no token yet.
    pub(crate) tokens: [Option<u64>; 2],
    pub(crate) name: Option<u64>,
}

/// The file outside the directory.
#[derive(Clone)]
pub(crate) struct Outside {
    pub(crate) token: Option<u64>,
    /// The name of the last directory that took an entry.
    pub(crate) home: Option<u64>,
    /// The shards that it has taken entries of.
    pub(crate) held: ShardBits,
    /// No shard with this number or a higher one has run, as far as the node knows.
    pub(crate) shards: usize,
    /// The shards that have a log in the directory with the token, or that were new in its last run.
    pub(crate) logged: ShardBits,
    /// When 0.6.0 had last started on the directory that took the first token, in nanoseconds since 1970.
    pub(crate) upgraded: Option<u64>,
    /// The latest comes first.
    pub(crate) left: Vec<Left>,
}

/// A directory that the node has left for another, as it leaves a volume that is mounted late.
#[derive(Clone, Copy)]
pub(crate) struct Left {
    /// The last that the node gave it.
    token: Option<u64>,
    /// Its shards of which the node has taken no entry since, so that it lacks none of theirs.
    whole: ShardBits,
    /// The [last stop](crate::last_stop) that it took. A snapshot can have the token and lack this.
    stop: Option<Reach>,
}

/// A set of shards, in which those that are 64 apart share a bit.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct ShardBits(pub(crate) u64);

impl ShardBits {
    pub(crate) const ALL: Self = Self(u64::MAX);

    pub(crate) fn bit(shard: ShardId) -> u64 {
        1 << (shard.0 % u64::BITS)
    }

    pub(crate) fn may_have(self, shard: ShardId) -> bool {
        self.0 & Self::bit(shard) != 0
    }
}

impl FromIterator<ShardId> for ShardBits {
    fn from_iter<I: IntoIterator<Item = ShardId>>(shards: I) -> Self {
        Self(shards.into_iter().fold(0, |bits, shard| bits | Self::bit(shard)))
    }
}

impl Inside {
    pub(crate) fn read(directory: &Directory) -> Result<Self, DiskError> {
        Ok(Self::decode(directory.read(INSIDE_FILE)?.as_deref()))
    }

    pub(crate) fn decode(bytes: Option<&[u8]>) -> Self {
        let [new, old, name] = decode(bytes);
        Self { tokens: [new, old], name }
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        encode([self.tokens[0], self.tokens[1], self.name])
    }
}

impl Outside {
    /// The cluster has `shards` now.
    pub(crate) fn decode(bytes: Option<&[u8]>, shards: usize) -> Self {
        let [token, then, home, held, logged, upgraded, left @ ..] = decode::<OUTSIDE_LINES>(bytes);
        let bits = |line: Option<u64>| ShardBits(line.unwrap_or(0));
        let left = left.chunks(4).map(|lines| Left {
            token: lines[0],
            whole: bits(lines[1]),
            stop: lines[2].zip(lines[3]),
        });
        Self {
            token,
            shards: then.map_or(shards, |then| shards.min(then as usize)),
            home,
            held: bits(held),
            logged: bits(logged),
            upgraded,
            left: left.filter(|it| it.whole.0 != 0).collect(),
        }
    }

    /// The node starts on a directory with these tokens, which is not the one that it last ran on. Gives the shards of
    /// which that lacks no entry. `stop` is the last of the directory that it leaves.
    pub(crate) fn change_directory(
        &mut self,
        tokens: &[Option<u64>],
        lacks: impl Fn(Reach) -> bool,
        stop: Option<Reach>,
    ) -> ShardBits {
        let found = self.left.extract_if(.., |it| tokens.contains(&it.token));
        let found = found.filter(|it| !it.stop.is_some_and(&lacks));
        let whole = ShardBits(found.fold(0, |bits, it| bits | it.whole.0));
        if self.logged.0 != 0 {
            self.left.insert(0, Left { token: self.token, whole: self.logged, stop });
            self.left.truncate(LEFT_MAX);
        }
        whole
    }

    /// The shards whose next entry outdates a directory that the node has left.
    pub(crate) fn whole_elsewhere(&self) -> ShardBits {
        ShardBits(self.left.iter().fold(0, |bits, it| bits | it.whole.0))
    }

    pub(crate) fn outdate_elsewhere(&mut self, shard: ShardId) {
        self.left.iter_mut().for_each(|it| it.whole.0 &= !ShardBits::bit(shard));
    }

    /// The directory of this name has taken entries of these shards. True if that is news.
    pub(crate) fn note_entries(&mut self, name: u64, ShardBits(taken): ShardBits) -> bool {
        self.logged.0 |= taken;
        let known = if self.home == Some(name) { self.held.0 } else { 0 };
        let is_news = taken & !known != 0;
        if is_news {
            (self.home, self.held) = (Some(name), ShardBits(known | taken));
        }
        is_news
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let own = [
            self.token,
            Some(self.shards as u64),
            self.home,
            Some(self.held.0),
            Some(self.logged.0),
            self.upgraded,
        ];
        let mut lines = own.into_iter().chain(
            self.left
                .iter()
                .flat_map(|it| [it.token, Some(it.whole.0), it.stop.unzip().0, it.stop.unzip().1]),
        );
        encode::<OUTSIDE_LINES>(std::array::from_fn(|_| lines.next().flatten()))
    }
}

fn encode<const N: usize>(numbers: [Option<u64>; N]) -> Vec<u8> {
    numbers.map(|it| it.map_or_else(|| format!("{NONE}\n"), |it| format!("{it:016x}\n"))).concat().into()
}

/// A damaged file matches no other, and names no directory. Lines after the fourth may be missing.
fn decode<const N: usize>(bytes: Option<&[u8]>) -> [Option<u64>; N] {
    let Some(bytes) = bytes else { return [None; N] };
    let number = |line| if line == NONE { Some(None) } else { u64::from_str_radix(line, 16).ok().map(Some) };
    let text = String::from_utf8_lossy(bytes);
    let numbers: Option<Vec<_>> = text.lines().map(number).collect();
    let damaged = || std::array::from_fn(|line| (line < 2).then(random));
    let numbers = numbers.filter(|it| (N.min(4)..=N).contains(&it.len()));
    numbers.map_or_else(damaged, |it| std::array::from_fn(|line| it.get(line).copied().flatten()))
}

//! Shares the memory for messages, so that no sender or receiver can use up everyone's.
//!
//! A priority and those below it may fill a fixed part. Within that, a message is refused once its sender, its
//! target and the party at the other end hold much more than is still free. So whoever holds the most is refused
//! first, and leaves room for those that hold less.

use rustc_hash::FxHashMap;

use super::{MEMORY_SHARE, Message, Party};
use crate::Priority;

/// Until this much is held, nobody is asked who holds it.
const UNCOUNTED_MAX: usize = 2 << 20;
/// At a sender, nor until this part of its memory is.
const UNCOUNTED_ONE_IN: usize = 32;
/// A message's three owners may together hold this many times what is free. One pair alone gets 8/11 of a share.
const GREED_MAX: usize = 8;
/// However small they are, a shard holds no more accepted messages. Its tables would take too long to grow.
const ACCEPTED_MAX: usize = 1 << 18;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Owner {
    Party(Party),
    /// An actor, endpoint or sender of that party.
    Far(Party, u32),
    Near(u32),
}

/// What one message takes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Share {
    priority: Priority,
    party: Party,
    far: u32,
    near: u32,
    bytes: usize,
}

impl Share {
    pub(crate) fn sent(to: Party, priority: Priority, message: &Message) -> Self {
        Self { priority, party: to, far: message.target, near: message.sender, bytes: message.bytes() }
    }

    pub(crate) fn received(from: Party, priority: Priority, message: &Message) -> Self {
        Self { priority, party: from, far: message.sender, near: message.target, bytes: message.bytes() }
    }

    /// What it adds to each priority together with those below it.
    fn by_level(self) -> [usize; 4] {
        std::array::from_fn(|level| if level <= self.priority as usize { self.bytes } else { 0 })
    }

    fn owners(self) -> [(Priority, Owner); 3] {
        let owners = [Owner::Party(self.party), Owner::Far(self.party, self.far), Owner::Near(self.near)];
        owners.map(|owner| (self.priority, owner))
    }
}

/// What each priority holds together with those below it, if none of those is counted past its own limit. What was
/// accepted under a larger setting thus takes nothing from the higher priorities.
#[inline]
pub(crate) fn within_limits(mut held: [usize; 4], limit: impl Fn(usize) -> usize) -> [usize; 4] {
    for level in (1..held.len()).rev() {
        let excess = held[level].saturating_sub(limit(level));
        held[..level].iter_mut().for_each(|held| *held -= excess);
    }
    held
}

fn uncounted_at_sender(memory: usize) -> usize {
    UNCOUNTED_MAX.max(memory / UNCOUNTED_ONE_IN)
}

#[derive(Debug, Default)]
pub(crate) struct Room {
    /// By each priority together with those below it.
    held: [usize; 4],
    owners: FxHashMap<(Priority, Owner), usize>,
    /// No message counts for less.
    least_bytes: usize,
}

impl Room {
    pub(crate) fn for_accepted(memory: usize) -> Self {
        Self { least_bytes: memory / ACCEPTED_MAX, ..Self::default() }
    }

    fn counted(&self, share: Share) -> Share {
        Share { bytes: share.bytes.max(self.least_bytes), ..share }
    }

    pub(crate) fn held(&self) -> usize {
        self.held[0]
    }

    #[inline]
    pub(crate) fn admits(&self, memory: usize, share: Share) -> bool {
        let share = self.counted(share);
        self.admits_any(memory, share.bytes) || self.admits_fairly(memory, share)
    }

    /// Whether so much fits, whoever's it is.
    #[inline]
    pub(crate) fn admits_any(&self, memory: usize, bytes: usize) -> bool {
        self.owners.is_empty() && self.held() + bytes <= memory / 16 * MEMORY_SHARE[Priority::Bulk as usize]
    }

    fn admits_fairly(&self, memory: usize, share: Share) -> bool {
        let limit = |level: usize| memory / 16 * MEMORY_SHARE[level];
        let held = within_limits(self.held, limit);
        let left = |level: usize| limit(level).saturating_sub(held[level]);
        let free = (0..=share.priority as usize).map(left).min().unwrap_or(0);
        let owned = || share.owners().iter().filter_map(|owner| self.owners.get(owner)).sum::<usize>();
        share.bytes <= free && (self.owners.is_empty() || owned() / GREED_MAX <= free - share.bytes)
    }

    /// Says whether its owners were charged, which [`give_back`](Self::give_back) must be told.
    pub(crate) fn take(&mut self, share: Share) -> bool {
        self.take_beyond(UNCOUNTED_MAX, share)
    }

    /// Likewise at a sender, whose busy streams hold several megabytes for a few milliseconds each.
    #[inline]
    pub(crate) fn take_sent(&mut self, memory: usize, share: Share) -> bool {
        self.take_beyond(uncounted_at_sender(memory), share)
    }

    /// Takes this much at a sender, unless its owners would have to be charged.
    #[inline]
    pub(crate) fn take_uncharged(&mut self, memory: usize, priority: Priority, bytes: usize) -> bool {
        let fits = self.held() + bytes <= uncounted_at_sender(memory);
        if fits {
            self.held[..=priority as usize].iter_mut().for_each(|held| *held += bytes);
        }
        fits
    }

    pub(crate) fn give_back_uncharged(&mut self, priority: Priority, bytes: usize) {
        self.held[..=priority as usize].iter_mut().for_each(|held| *held -= bytes);
    }

    #[inline]
    fn take_beyond(&mut self, uncounted: usize, share: Share) -> bool {
        let share = self.counted(share);
        self.held.iter_mut().zip(share.by_level()).for_each(|(held, bytes)| *held += bytes);
        let charged = self.held() > uncounted;
        if charged {
            self.charge(share);
        }
        charged
    }

    fn charge(&mut self, share: Share) {
        share.owners().into_iter().for_each(|owner| *self.owners.entry(owner).or_default() += share.bytes);
    }

    #[inline]
    pub(crate) fn give_back(&mut self, share: Share, charged: bool) {
        let share = self.counted(share);
        self.held.iter_mut().zip(share.by_level()).for_each(|(held, bytes)| *held -= bytes);
        if charged {
            self.discharge(share);
        }
    }

    fn discharge(&mut self, share: Share) {
        for owner in share.owners() {
            let owned = self.owners.get_mut(&owner).expect("it was charged");
            *owned -= share.bytes;
            if *owned == 0 {
                self.owners.remove(&owner);
            }
        }
        if self.owners.is_empty() {
            self.owners.shrink_to(64);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ShardId;

    const MEMORY: usize = 64 << 20;

    fn share(priority: Priority, shard: u32, far: u32) -> Share {
        Share { priority, party: Party::Shard(ShardId(shard)), far, near: 0, bytes: 4000 }
    }

    #[test]
    fn receivers_that_have_stalled_leave_room_for_another_at_every_priority() {
        for (stalled, shards, actors) in
            Priority::ALL.into_iter().flat_map(|it| [(it, 1, 1), (it, 1, 30), (it, 40, 5)])
        {
            let (mut room, mut taken) = (Room::default(), Vec::new());
            for n in 0..40_000 {
                let share = share(stalled, n % shards, n / shards % actors);
                if room.admits(MEMORY, share) {
                    taken.push((share, room.take(share)));
                }
            }
            let allowed = MEMORY / 16 * MEMORY_SHARE[stalled as usize];
            assert!((allowed * 7 / 10..allowed).contains(&room.held()), "{} of {allowed}", room.held());
            for priority in Priority::ALL {
                assert!(
                    room.admits(MEMORY, share(priority, 99, 0))
                        && room.admits(MEMORY, share(priority, 0, 99))
                );
            }
            taken.into_iter().for_each(|(share, charged)| room.give_back(share, charged));
            assert!(room.held() == 0 && room.owners.is_empty());
        }
    }
}

//! Backups and restores, as the commands make them.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use tidegate_proto::{
    Client, ClientId, Grant, Instant, Peer, ShardId, Span,
    backup::{Piece, Setback, ShardCut},
};

use crate::{DiskImage, World};

const PAUSE_AFTER_SETBACK: Span = Span::millis(100);

/// No simulated client tries to work a proof out. Each is as long as a real one.
pub(crate) struct PlainNotary;

impl tidegate_proto::Notary for PlainNotary {
    fn prove(&self, cut: u32) -> u64 {
        !u64::from(cut)
    }
}

/// What a client has taken so far.
#[derive(Clone, Debug, Default)]
pub struct Backup {
    pub shards: BTreeMap<ShardId, (ShardCut, Vec<u8>)>,
    pub topic_files: crate::topic_disk::TopicFiles,
    pub is_whole: bool,
    /// Of the earlier tries.
    pub setbacks: Vec<Setback>,
}

impl World {
    /// Starts a client that tries to take a backup until it has one.
    pub fn begin_backup(&mut self, grant: Grant) -> (ClientId, Rc<RefCell<Backup>>) {
        let (taken, mut begin_at) = (Rc::<RefCell<Backup>>::default(), Instant::LONG_AGO);
        let own = taken.clone();
        let drive = move |client: &mut Client, now: Instant| {
            let mut backup = own.borrow_mut();
            if begin_at <= now {
                begin_at = Instant::NEVER;
                backup.shards.clear();
                backup.topic_files.clear();
                client.begin_backup(now);
            }
            while let Some(next) = client.poll_backup() {
                match next {
                    Ok(Piece::Shard(cut)) => {
                        backup.topic_files.retain(|(shard, _), _| *shard != cut.shard);
                        backup.shards.insert(cut.shard, (cut, Vec::new()));
                    }
                    Ok(Piece::Part(shard, bytes)) => backup
                        .shards
                        .get_mut(&shard)
                        .expect("a shard comes before its parts")
                        .1
                        .extend(&bytes[..]),
                    Ok(Piece::File(shard, file, rows)) => _ = backup.topic_files.insert((shard, file), rows),
                    Ok(Piece::Cut { .. } | Piece::RotatedOut(_)) => {}
                    Ok(Piece::End) => backup.is_whole = true,
                    Err((_, setback)) => {
                        backup.setbacks.push(setback);
                        begin_at = now + PAUSE_AFTER_SETBACK;
                    }
                }
            }
            begin_at
        };
        (self.add_driven_client(grant, drive), taken)
    }

    /// Kills every process, clients too, and gives each node the disk that a restore would. It starts none.
    pub fn restore(&mut self, backup: &Backup) {
        assert!(backup.is_whole, "only a whole backup can be restored");
        let peers: Vec<Peer> = self.machines.iter().map(|machine| machine.peer).collect();
        peers.into_iter().for_each(|peer| self.kill(peer));
        self.nodes().for_each(|node| self.restore_node(node, backup));
    }

    /// Gives one node that has stopped the disk that a restore would.
    pub fn restore_node(&mut self, node: tidegate_proto::NodeId, backup: &Backup) {
        let stored = backup.shards.iter().filter_map(|(&shard, (cut, state))| {
            Some((shard, cut.stored_on(node, self.cluster(), &state.clone().into())?))
        });
        let mut topic_files = backup.topic_files.clone();
        topic_files.retain(|(shard, _), _| backup.shards[shard].0.is_member(node));
        let image = DiskImage { shards: stored.collect(), topic_files, ..DiskImage::default() };
        self.replace_disk(node, image.restored());
    }
}

//! What only the node may do to its [`Host`]. A shard is lent the host alone.

use std::{
    collections::VecDeque,
    ops::{Deref, DerefMut},
    sync::Arc,
};

use super::Host;
use crate::{
    Boot, Cluster, Counters, FormerFiles, Instant, NodeId, Output, Peer, Program,
    disk_watch::DiskWatch,
    net::{Net, download::Pacer},
    observe::Observer,
    permits::Permits,
    register::Register,
    room::Room,
    rules::Rules,
    writes::Writes,
};

pub(crate) struct OwnedHost(Host);

impl Deref for OwnedHost {
    type Target = Host;

    fn deref(&self) -> &Host {
        &self.0
    }
}

impl DerefMut for OwnedHost {
    fn deref_mut(&mut self) -> &mut Host {
        &mut self.0
    }
}

impl OwnedHost {
    pub(crate) fn new(
        now: Instant,
        id: NodeId,
        cluster: Arc<Cluster>,
        rules: Arc<Rules>,
        program: Arc<dyn Program>,
        register: Register,
    ) -> Self {
        Self(Host {
            next_cut: 1,
            id,
            net: Net::new(now, Peer::Node(id), cluster),
            rules,
            program,
            jobs: VecDeque::new(),
            writes: Writes::default(),
            disk: DiskWatch::new(now),
            room: Room::default(),
            pacer: Pacer::default(),
            register,
            topic_disk: None,
            former: None,
            boot: None,
            counters: Counters::default(),
            observer: Observer::new(now),
            permits: Permits::default(),
            handlers: Default::default(),
            blocked: Default::default(),
            restarting: Default::default(),
            steadiness: Default::default(),
            second_copies: Vec::new(),
            resigned: false,
        })
    }

    pub(crate) fn permits_mut(&mut self) -> &mut Permits {
        &mut self.0.permits
    }

    pub(crate) fn disk_mut(&mut self) -> &mut DiskWatch {
        &mut self.0.disk
    }

    pub(crate) fn register_mut(&mut self) -> &mut Register {
        &mut self.0.register
    }

    /// Gives the one before.
    pub(crate) fn set_boot(&mut self, boot: Boot) -> Option<Boot> {
        self.0.boot.replace(boot)
    }

    pub(crate) fn set_rules(&mut self, rules: Arc<Rules>) {
        self.0.rules = rules;
    }

    pub(crate) fn set_program(&mut self, program: Arc<dyn Program>) {
        self.0.program = program;
    }

    pub(crate) fn set_former(&mut self, former: FormerFiles) {
        self.0.former = Some(former);
    }

    pub(crate) fn set_topic_disk(&mut self, disk: Arc<dyn crate::topics::TopicDisk>) {
        self.0.topic_disk = Some(disk);
    }

    pub(crate) fn resign(&mut self) {
        self.0.resigned = true;
    }

    /// The next write or job.
    pub(crate) fn poll_work(&mut self) -> Option<Output> {
        let Host { net, writes, disk, jobs, .. } = &mut self.0;
        let write = writes.poll(net.now()).inspect(|write| disk.handle_output(net.now(), write));
        write.or_else(|| jobs.pop_front().map(Output::Job))
    }
}

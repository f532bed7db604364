//! What a script can do to a world. Nothing is undone unless the script undoes it.

use tidegate_proto::{Boot, DiskRoom, Instant, Node, NodeId, Peer, Span, observe::Observation};

use crate::{
    Conditions, DiskImage, Ends, Impairment, World,
    network::damage_between,
    process::{Core, Machine},
    up_to,
    worker::Trap,
};

impl World {
    fn machine(&mut self, node: NodeId) -> &mut Machine {
        &mut self.machines[node.0 as usize]
    }

    /// Ends the process. Its clock runs on, and some of its unsynced writes survive.
    pub fn kill(&mut self, peer: Peer) {
        let index = self.index(peer);
        self.note_last_wait(index);
        let machine = &mut self.machines[index];
        (machine.process, machine.trap) = (None, None);
        machine.disk.keep_some_unsynced(&mut self.rng);
    }

    /// Ends the process. Its unsynced writes are lost, and its clock starts anew.
    pub fn cut_power(&mut self, node: NodeId) {
        self.machine(node).disk.drop_unsynced();
        self.kill(Peer::Node(node));
        let (now, uptime) = (self.now(), up_to(&mut self.rng, Span::secs(7200)));
        self.machine(node).oscillator.set(now, Instant(uptime.0));
        self.machine(node).boots += 1;
        self.machine(node).lose_client_list();
    }

    /// Starts the node from its disk, unless it is running.
    pub fn restart(&mut self, node: NodeId) {
        self.restart_reading(node, None);
    }

    /// The same, but it never finishes reading this shard, as if that were large.
    pub fn restart_reading(&mut self, node: NodeId, unread: Option<tidegate_proto::ShardId>) {
        if self.is_running(Peer::Node(node)) {
            return;
        }
        let mut stored: Vec<_> = self.copy_disk(node).shards.into_values().collect();
        for it in stored.iter_mut().filter(|it| Some(it.shard) == unread) {
            *it =
                tidegate_proto::StoredShard { shard: it.shard, meta: it.meta.clone(), ..Default::default() };
        }
        let registrar = self.new_registrar(node);
        let (now, setup) = (self.local_now(Peer::Node(node)), &self.setup);
        let cluster = registrar.as_ref().map_or(&setup.cluster, |it| &it.1).clone();
        let program = self.machines[node.0 as usize].program.as_ref().unwrap_or(&setup.program).clone();
        let compiled =
            self.compiler.as_ref().zip(registrar.as_ref()).map(|(compile, it)| compile(it.0.running()));
        let (rules, program) = compiled.unwrap_or((setup.rules.clone(), program));
        let mut core = Node::new(now, node, cluster, rules, program, stored)
            .unwrap_or_else(|error| panic!("{node:?} did not start: {error}"));
        core.set_notary(crate::backups::PlainNotary);
        if setup.audits_steps {
            core.audit_steps();
        }
        setup.rests_after.into_iter().for_each(|idle| core.rest_after(idle));
        core.set_topic_disk(self.machines[node.0 as usize].disk.topics.clone());
        unread.into_iter().for_each(|shard| _ = core.set_aside(shard));
        core.note_appended(setup.appended.iter().filter(|it| it.0 == node).map(|it| it.1).collect());
        let id = u128::from(node.0) << 64 | u128::from(self.machine(node).boots);
        core.handle_boot(now, Boot { id, ahead: Span::ZERO });
        self.start(node.0 as usize, Core::Node(Box::new(core)));
        self.machine(node).process.as_mut().expect("it has started").layouts.registrar = registrar;
    }

    /// `None` unless the node is running.
    pub fn observation(&self, node: NodeId) -> Option<Observation> {
        let Core::Node(core) = &self.machines[node.0 as usize].process.as_ref()?.core else { return None };
        Some(core.observation(&self.status(node)?))
    }

    /// The node runs this program from its next start. It is not examined, as if the node had an empty disk.
    pub fn set_program(&mut self, node: NodeId, program: std::sync::Arc<dyn tidegate_proto::Program>) {
        self.machine(node).program = Some(program);
    }

    /// Nodes that start from now on have these rules.
    pub fn set_rules(&mut self, rules: tidegate_proto::rules::Rules) {
        self.setup.rules = rules.into();
    }

    /// For the processes that start from now on.
    #[doc(hidden)]
    pub fn settings_mut(&mut self) -> &mut tidegate_proto::Settings {
        &mut self.cluster_mut().settings
    }

    /// Likewise.
    #[doc(hidden)]
    pub fn cluster_mut(&mut self) -> &mut tidegate_proto::Cluster {
        std::sync::Arc::make_mut(&mut self.setup.cluster)
    }

    /// Marks a node as retired in every node's cluster file.
    pub fn retire(&mut self, retired: NodeId) {
        std::sync::Arc::make_mut(&mut self.setup.cluster).retired.insert(retired);
        for process in self.machines.iter_mut().filter_map(|machine| machine.process.as_mut()) {
            if let Core::Node(core) = &mut process.core {
                core.set_layout(self.setup.cluster.clone(), Default::default());
            }
        }
    }

    /// The system lets the node have this many threads, until it restarts.
    pub fn limit_threads(&mut self, node: NodeId, limit: usize) {
        if let Some(Core::Node(core)) = self.machine(node).process.as_mut().map(|process| &mut process.core) {
            core.limit_threads(limit);
        }
    }

    /// What the node's store says of its disk, until the node restarts. Writes go on succeeding.
    pub fn report_room(&mut self, node: NodeId, room: DiskRoom) {
        if let Some(Core::Node(core)) = self.machine(node).process.as_mut().map(|process| &mut process.core) {
            core.handle_room(room);
        }
    }

    /// Asks the node to hand over every shard that it leads.
    pub fn resign(&mut self, node: NodeId) {
        let now = self.local_now(Peer::Node(node));
        if let Some(Core::Node(core)) = self.machine(node).process.as_mut().map(|process| &mut process.core) {
            core.resign(now);
            self.wake_by(node.0 as usize, self.now());
        }
    }

    /// As on SIGTERM: the node resigns, and ends once it has handed over.
    pub fn terminate(&mut self, node: NodeId) {
        self.resign(node);
        let run = self.machine(node).run;
        self.at(self.now() + Span::micros(500), move |world| match world.status(node) {
            Some(_) if world.machine(node).run != run => {}
            Some(status) if status.has_handed_over(node) => world.kill(Peer::Node(node)),
            Some(_) => world.terminate(node),
            None => {}
        });
    }

    /// Freezes the process. Packets wait in its sockets until those are full.
    pub fn pause(&mut self, peer: Peer) {
        let index = self.index(peer);
        if let Some(process) = &mut self.machines[index].process {
            process.paused = true;
        }
    }

    pub fn resume(&mut self, peer: Peer) {
        let index = self.index(peer);
        let Some(process) = &mut self.machines[index].process else { return };
        process.paused = false;
        for job in std::mem::take(&mut process.held_jobs) {
            self.start_job(index, job);
        }
        self.wake_by(index, self.now());
    }

    /// Until then, the process is paused and runs by turns, each time for up to `longest`.
    pub fn stutter(&mut self, peer: Peer, longest: Span, until: Span) {
        let pause_at = self.now() + up_to(&mut self.rng, longest);
        let resume_at = until.min(pause_at + up_to(&mut self.rng, longest));
        if pause_at < until {
            self.at(pause_at, move |world| world.pause(peer));
            self.at(resume_at, move |world| {
                world.resume(peer);
                world.stutter(peer, longest, until);
            });
        }
    }

    /// Pauses the node in the middle of a job, for `lasts`, once its workers have taken `steps` more
    /// steps. A step is a clock read or a [`spend`](tidegate_proto::Clock::spend); a read that springs
    /// the pause gives the time before it.
    pub fn pause_in_job(&mut self, node: NodeId, steps: u32, lasts: Span) {
        self.machine(node).trap = Some(Trap { steps, lasts });
    }

    /// Withdraws a pause that has not yet begun.
    /// Tells a node that its thread went this many times 20 ms without sleep, which no simulated thread does.
    pub fn deny_rest(&mut self, node: NodeId, periods: u32) {
        if let Some(Core::Node(node)) = self.machine(node).process.as_mut().map(|process| &mut process.core) {
            (0..periods).for_each(|_| node.handle_rest(Span::ZERO, Span::millis(20)));
        }
    }

    pub fn cancel_pause_in_job(&mut self, node: NodeId) {
        self.machine(node).trap = None;
    }

    /// Handlers take `factor` times as long as they spend. 1 undoes it.
    pub fn slow_handlers(&mut self, node: NodeId, factor: f64) {
        self.machine(node).handler_slowdown = factor;
    }

    /// Adds `extra` to what goes from `from` to `to`, and unless `one_way` to what comes back.
    pub fn impair(&mut self, from: Ends, to: Ends, one_way: bool, extra: Conditions) -> Impairment {
        self.network.impair(damage_between(from, to, one_way, extra))
    }

    /// Adds to each link what `extra` gives for its sender and receiver.
    pub fn impair_each(&mut self, extra: impl Fn(Peer, Peer) -> Conditions + 'static) -> Impairment {
        self.network.impair(Box::new(extra))
    }

    /// Passes every datagram through `queue`, which is given its sender, receiver and size, and says how long it
    /// waits to leave, or `None` if it is lost.
    pub fn queue_sends(&mut self, queue: impl Fn(Peer, Peer, usize) -> Option<Span> + 'static) {
        self.network.send_queue = Some(Box::new(queue));
    }

    /// These processes and the rest cannot reach each other.
    pub fn partition(&mut self, side: impl IntoIterator<Item = Peer>) -> Impairment {
        let side = Ends::only(side);
        self.impair(side.rest(), side, false, Conditions::CUT)
    }

    /// What these processes send to the rest is lost.
    pub fn mute(&mut self, side: impl IntoIterator<Item = Peer>) -> Impairment {
        let side = Ends::only(side);
        self.impair(side.clone(), side.rest(), true, Conditions::CUT)
    }

    /// What is sent to this process on one lane is lost, as behind a filter of that lane's port or traffic class.
    pub fn lose_lane(&mut self, to: Peer, lane: tidegate_proto::Lane) -> Impairment {
        self.network.lose_lane(to, lane)
    }

    /// From now on `tamper` sees each envelope, with its sender and receiver, and may change it. Links are
    /// authenticated, so this stands for a faulty peer, which is outside the fault model.
    pub fn tamper(&mut self, tamper: impl FnMut(Peer, Peer, &mut Vec<u8>) + 'static) {
        self.tampering = Some(Box::new(tamper));
    }

    pub fn heal(&mut self, impairment: Impairment) {
        self.network.damage.remove(&impairment);
        self.network.lost_lanes.remove(&impairment);
    }

    /// Each sync that starts from now on takes this much longer. Zero undoes it.
    pub fn slow_disk(&mut self, node: NodeId, extra: Span) {
        self.machine(node).disk.extra_latency = extra;
    }

    /// No sync finishes for this long.
    pub fn stall_disk(&mut self, node: NodeId, lasts: Span) {
        self.machine(node).disk.stalled_until = self.now() + lasts;
    }

    /// While a disk is full or failing, the next sync stops its node.
    pub fn set_disk_failing(&mut self, node: NodeId, failing: bool) {
        self.machine(node).disk.failing = failing;
    }

    pub fn copy_disk(&self, node: NodeId) -> DiskImage {
        let disk = &self.machines[node.0 as usize].disk;
        DiskImage { topic_files: disk.topics.files().clone(), ..disk.synced.clone() }
    }

    /// The disk has no room for files of topics, and takes all else.
    pub fn refuse_topic_files(&mut self, node: NodeId, refuses: bool) {
        self.machine(node).disk.topics.refuses_writes.store(refuses, std::sync::atomic::Ordering::Relaxed);
    }

    /// The node runs on, and is not told.
    pub fn lose_topic_files(&mut self, node: NodeId) {
        self.machine(node).disk.topics.files().clear();
    }

    /// The file keeps its name, so only a read shows the damage.
    pub fn damage_topic_file(
        &mut self,
        node: NodeId,
        file: (tidegate_proto::ShardId, tidegate_proto::topics::TopicFile),
    ) {
        self.machine(node).disk.topics.files().entry(file).and_modify(|rows| *rows = rows[1..].into());
    }

    /// Kills the node and gives it this disk: an empty one, an older copy or a damaged one.
    pub fn replace_disk(&mut self, node: NodeId, mut image: DiskImage) {
        self.kill(Peer::Node(node));
        let topic_files = std::mem::take(&mut image.topic_files);
        self.machine(node).disk.topics = crate::topic_disk::SimulatedTopicDisk::with(topic_files).into();
        self.machine(node).disk.synced = image;
        self.machine(node).lose_client_list();
    }

    /// The clock runs this many millionths fast; with `None`, at its own rate again.
    pub fn set_drift(&mut self, peer: Peer, ppm: Option<f64>) {
        let index = self.index(peer);
        self.machines[index].wanted_drift = ppm;
        self.apply_drift(index);
    }

    /// A job runs in one piece, so the rate must hold for as long as one has read the clock ahead.
    fn apply_drift(&mut self, index: usize) {
        let (now, machine) = (self.now(), &mut self.machines[index]);
        if now < machine.clock_read_until {
            let until = machine.clock_read_until;
            return self.at(until, move |world| world.apply_drift(index));
        }
        machine.oscillator.set_drift(now, machine.wanted_drift);
        self.wake_by(index, now);
    }

    /// Until the node restarts, its wall clock is this far ahead of true time.
    pub fn set_wall_clock(&mut self, node: NodeId, ahead: Span) {
        let (now, since_1970) = (self.local_now(Peer::Node(node)), self.now() + ahead);
        if let Some(Core::Node(node)) = self.machine(node).process.as_mut().map(|process| &mut process.core) {
            node.handle_wall_clock(now, since_1970);
        }
    }

    /// The monotonic clock jumps ahead, which is outside the fault model.
    pub fn jump_clock(&mut self, peer: Peer, by: Span) {
        let (index, now, reading) = (self.index(peer), self.now(), self.local_now(peer));
        self.machines[index].oscillator.set(now, reading + by.max(Span::ZERO));
        self.wake_by(index, now);
    }
}

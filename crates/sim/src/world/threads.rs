//! The shell's threads where work takes time: they queue for cores, and act only once their work is done.
//!
//! It follows the real shell. An I/O thread reads each lane for a slice, leaves the lazy lane until a timer is due,
//! sends its most urgent lane first, and runs brief jobs itself. It tells its node how late it woke and how long it slept.

use std::ops::Range;

use tidegate_proto::{HostTime, Job, Lane, Output, Peer, Span, Transmit, Write};

use super::{
    World,
    events::{Event, Local},
};
use crate::{
    network::datagrams,
    process::{Core, Input, Machine, Process},
    processor::{Host, Processors, Runnable, SLICE, cost},
    steal::Freezes,
    up_to,
};

const READ_SLICE: Span = Span::micros(700);
/// Waits for a core are a stall once they add up to this much, within this long.
const STALL: Span = Span::millis(1);
const STALL_PERIOD: Span = Span::millis(20);
const IDLE_PERIOD: Span = Span::millis(100);
const RAISED_FOR: Span = Span::millis(3);

pub(super) enum Thread {
    /// Of this machine, in the run with this count.
    Io(usize, u32),
    /// The same, and since when it has wanted a core.
    Worker(usize, u32, Box<Job>, Span),
    /// The rest of a job, which only takes time.
    Spin(Span),
    /// It ends once its host is to have no more loops than its number.
    BusyLoop(u32),
}

impl Thread {
    fn is_raised(&self, machines: &[Machine], now: Span) -> bool {
        let Self::Io(index, _) = *self else { return false };
        machines[index]
            .process
            .as_ref()
            .and_then(|it| it.io.raised_at)
            .is_some_and(|at| now - at < RAISED_FOR)
    }
}

/// A thread's stay on a core.
pub(super) struct Stay {
    host: usize,
    runnable: Runnable<Thread>,
    began: Span,
    /// What had been stolen from its host when its present piece of work began, or was last prolonged for that.
    stolen: Span,
}

/// A time in which a thread of a process waited for a core.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stall {
    pub peer: Peer,
    pub during: Range<Span>,
    /// In all.
    pub waited: Span,
    /// Its host was frozen, and not busy.
    pub is_stolen: bool,
}

#[derive(Default)]
pub(crate) struct IoThread {
    is_awake: bool,
    /// Something has happened that its next step must see.
    is_wanted: bool,
    ran: Span,
    /// The same for the process's workers, which count as one.
    worker_ran: Span,
    /// When its protocol wants a step.
    timer: Span,
    /// Since when it has been off its core, and whether it meant to sleep.
    left: (Span, bool),
    queued_at: Span,
    /// How long it has slept, and waited for a core, and since when.
    slept: (Span, Span),
    waited: (Span, Span),
    /// Its host's idle time and stolen time, when it last looked, and its own processor time by then.
    idle: (Span, Span, Span, Span),
    /// When a safety packet last came.
    pub(crate) raised_at: Option<Span>,
    /// What its present step will have done when it ends.
    outputs: Vec<Output>,
    errands: Vec<Job>,
    errands_took: Span,
    /// The last of those was a stop's.
    has_run_stop: bool,
    /// By lane: its last slice ended before all was read, and its last turn to be read was left out.
    is_behind: [bool; 3],
    was_passed_over: [bool; 3],
    /// Since when it has read slice after slice with no step, and whether a stop has come meanwhile.
    catching_up: Option<(Span, bool)>,
    /// When its last step began, if a lane had more.
    left_unread_at: Option<Span>,
    /// Of all the process's threads.
    pub(crate) processor_time: Span,
}

impl World {
    /// How long the running process has kept cores busy. Zero unless [`Hardware::processors`](crate::Hardware) is set.
    pub fn processor_time_of(&self, peer: Peer) -> Option<Span> {
        Some(self.machines[self.index(peer)].process.as_ref()?.io.processor_time)
    }

    /// Those since the last call.
    pub fn take_stalls(&mut self) -> Vec<Stall> {
        (0..self.hosts.len()).for_each(|host| self.note_freezes(host));
        std::mem::take(&mut self.stalls)
    }

    /// From now on, in a world that was made with processors. Whether they are shared, and what is stolen, cannot change.
    pub fn set_processors(&mut self, new: Processors) {
        let old = self.processors();
        assert_eq!((new.shared, new.steal), (old.shared, old.steal), "processes stay on their hosts");
        self.setup.hardware.processors = Some(new);
        for host in 0..self.hosts.len() {
            self.note_freezes(host);
            self.hosts[host].set_cores(self.now, new.cores);
            self.start_busy_loops(host, old.busy_loops..new.busy_loops);
        }
    }

    fn start_busy_loops(&mut self, host: usize, numbers: Range<u32>) {
        numbers.for_each(|number| self.request(host, Thread::BusyLoop(number), Span::ZERO));
        self.dispatch(host);
    }

    fn processors(&self) -> Processors {
        self.setup.hardware.processors.expect("only a world with processors has threads")
    }

    fn host_of(&mut self, index: usize) -> usize {
        let Processors { cores, shared, busy_loops, steal, .. } = self.processors();
        let host = if shared { 0 } else { index };
        while self.hosts.len() <= host {
            let mut new = Host::new(cores);
            new.freezes = steal.map(|steal| Freezes::new(steal, self.rng.u64(..), self.now));
            self.hosts.push(new);
            self.start_busy_loops(self.hosts.len() - 1, 0..busy_loops);
        }
        self.note_freezes(host);
        host
    }

    /// Brings a host's freezes up to the present.
    fn note_freezes(&mut self, host: usize) {
        while let Some(during) = self.hosts[host].freezes.as_mut().and_then(|it| it.take_ended(self.now)) {
            let waited = during.end - during.start;
            let struck =
                if self.processors().shared { &self.machines[..] } else { &self.machines[host..=host] };
            let stall =
                |it: &Machine| Stall { peer: it.peer, during: during.clone(), waited, is_stolen: true };
            self.stalls.extend(struck.iter().filter(|_| waited >= STALL).map(stall));
        }
    }

    /// Until when stolen time puts an event off. A frozen host takes no packets either, so it dates them late.
    pub(super) fn put_off(&mut self, event: &mut Event) -> Option<Span> {
        self.setup.hardware.processors?.steal?;
        match event {
            Event::Arrive(index, packet) => {
                let [to, from] = [*index, self.index(packet.from)].map(|it| self.host_of(it));
                let [to, from] = [self.hosts[to].freezes.as_ref()?, self.hosts[from].freezes.as_ref()?];
                to.thaws_at(self.now).max(to.link_opens_at(self.now)).max(from.link_opens_at(self.now))
            }
            Event::Local(index, ..) => {
                let host = self.host_of(*index);
                self.hosts[host].freezes.as_ref()?.thaws_at(self.now)
            }
            Event::Worked(stay) => {
                self.note_freezes(stay.host);
                let freezes = self.hosts[stay.host].freezes.as_ref()?;
                let runs_at = freezes.thaws_at(self.now).unwrap_or(self.now);
                let stolen = freezes.stolen(self.now);
                let undone = stolen - std::mem::replace(&mut stay.stolen, freezes.stolen(runs_at));
                Some(runs_at + undone).filter(|&ends| ends > self.now)
            }
            Event::Call(_) => None,
        }
    }

    fn request(&mut self, host: usize, thread: Thread, ran: Span) {
        self.hosts[host].enqueue(thread, ran);
        self.dispatch(host);
    }

    fn dispatch(&mut self, host: usize) {
        self.hosts[host].idle(self.now);
        let (real_time, now) = (self.processors().real_time, self.now);
        while let Some(runnable) =
            self.hosts[host].dispatch(|it| real_time && it.is_raised(&self.machines, now))
        {
            self.go_on(Stay { host, runnable, began: self.now, stolen: Span::ZERO });
        }
    }

    fn is_in_run(&self, index: usize, count: u32) -> bool {
        self.machines[index].process.is_some() && self.machines[index].run.count == count
    }

    /// The I/O thread's sleep is over.
    pub(super) fn rouse(&mut self, index: usize) {
        let now = self.now;
        let io = &mut self.process(index).io;
        io.is_wanted = true;
        if std::mem::replace(&mut io.is_awake, true) {
            return;
        }
        io.queued_at = now;
        match self.processors().spells.filter(|spells| now.0 % spells.every.0 < spells.lasts.0) {
            Some(spells) => {
                let late = spells.late_by + up_to(&mut self.rng, spells.late_by);
                self.schedule(index, now + late, Local::QueueForCore);
            }
            None => self.queue_for_core(index),
        }
    }

    pub(super) fn queue_for_core(&mut self, index: usize) {
        let (host, ran) = (self.host_of(index), self.process(index).io.ran);
        self.request(host, Thread::Io(index, self.machines[index].run.count), ran);
    }

    pub(super) fn place_job(&mut self, index: usize, job: Job) {
        if job.is_background() || job.cost() > Job::BRIEF {
            let (host, count) = (self.host_of(index), self.machines[index].run.count);
            let ran = self.process(index).io.worker_ran;
            self.request(host, Thread::Worker(index, count, Box::new(job), self.now), ran);
        } else {
            self.process(index).io.errands.push(job);
            self.rouse(index);
        }
    }

    /// Does a thread's next piece of work.
    fn go_on(&mut self, mut stay: Stay) {
        let (takes, next) = match stay.runnable.thread {
            Thread::Io(index, count) if self.is_in_run(index, count) => {
                (self.work(index), Thread::Io(index, count))
            }
            Thread::Worker(index, count, job, queued_at) if self.is_in_run(index, count) => {
                // A job runs in one piece, so the share of a core that it will get is judged now.
                let stretch = if job.cost() > SLICE { self.hosts[stay.host].stretch() } else { 1.0 };
                let work = self.charge_job(index, *job, stretch) + self.own_work(index, cost::WAKE_UP);
                let waited = self.now - queued_at + Span((work.0 as f64 * (stretch - 1.0)) as i64);
                self.note_stall(index, queued_at..queued_at + waited + work, waited);
                self.process(index).io.worker_ran = stay.runnable.ran + work;
                (work.min(SLICE), Thread::Spin(work - SLICE))
            }
            Thread::Spin(left) => (left.min(SLICE), Thread::Spin(left - SLICE)),
            busy_loop @ Thread::BusyLoop(_) => (SLICE, busy_loop),
            Thread::Io(..) | Thread::Worker(..) => (Span::ZERO, Thread::Spin(Span::ZERO)),
        };
        stay.runnable = Runnable { thread: next, ran: stay.runnable.ran + takes };
        stay.stolen = self.hosts[stay.host].stolen(self.now);
        self.queue.push(self.now + takes, Event::Worked(stay));
    }

    pub(super) fn finish_work(&mut self, stay: Stay) {
        let has_more = match stay.runnable.thread {
            Thread::Io(index, count) => {
                self.is_in_run(index, count) && self.finish_step(index, stay.runnable.ran)
            }
            Thread::Spin(left) => left > Span::ZERO,
            Thread::BusyLoop(number) => number < self.processors().busy_loops,
            Thread::Worker(..) => unreachable!("a job that has begun only takes time"),
        };
        let is_raised =
            |thread: &Thread| self.processors().real_time && thread.is_raised(&self.machines, self.now);
        let gives_way = !is_raised(&stay.runnable.thread) && self.hosts[stay.host].has_waiting(is_raised);
        if has_more && self.now - stay.began < SLICE && !gives_way {
            return self.go_on(stay);
        }
        self.hosts[stay.host].idle(self.now);
        self.hosts[stay.host].release();
        if has_more {
            self.hosts[stay.host].enqueue(stay.runnable.thread, stay.runnable.ran);
        }
        self.dispatch(stay.host);
    }

    fn own_work(&mut self, index: usize, cost: Span) -> Span {
        let takes = Span((cost.0 as f64 * self.processors().slowdown) as i64);
        self.process(index).io.processor_time += takes;
        takes
    }

    /// Runs a job, and gives the processor time that it needs.
    fn charge_job(&mut self, index: usize, job: Job, stretch: f64) -> Span {
        let work = Span((self.run_job(index, job, stretch).0 as f64 / stretch) as i64);
        self.process(index).io.processor_time += work;
        work + self.own_work(index, cost::JOB)
    }

    /// An errand or a step of the I/O thread. Gives how long it takes.
    fn work(&mut self, index: usize) -> Span {
        let time = self.now;
        self.note_wait(index);
        let real_time = self.processors().real_time;
        let process = self.process(index);
        let io = &mut process.io;
        if process.paused {
            io.is_wanted = false;
            return Span::ZERO;
        }
        let most_urgent = (0..io.errands.len()).min_by_key(|&at| io.errands[at].lane());
        let is_free = io.errands_took < Job::BRIEF && !io.left.1 && io.catching_up.is_none();
        if let Some(at) = most_urgent.filter(|_| is_free) {
            let is_crowded = real_time && matches!(&process.core, Core::Node(node) if node.is_crowded());
            if is_crowded && io.errands[at].lane() != Lane::Safety && io.raised_at.take().is_some() {
                // It comes down first, and so gives way to raised threads.
                return Span::ZERO;
            }
            let job = io.errands.remove(at);
            io.has_run_stop = job.lane() == Lane::Safety;
            let takes = self.charge_job(index, job, 1.0);
            let io = &mut self.process(index).io;
            (io.errands_took, io.is_wanted) = (io.errands_took + takes, true);
            return takes;
        }
        (io.errands_took, io.is_wanted) = (Span::ZERO, false);
        let mut takes = if io.left.1 { cost::WAKE_UP } else { Span::ZERO };
        self.tell_of_sleep(index);
        let has_stop = !self.process(index).inbox.lanes[Lane::Safety as usize].is_empty();
        let stops_take = self.read_lane(index, Lane::Safety, false);
        takes += stops_take;
        // The real shell reads nothing between a stop's job and the step that logs it.
        let has_run_stop = std::mem::take(&mut self.process(index).io.has_run_stop);
        for lane in [Lane::Prompt, Lane::Lazy] {
            let IoThread { is_behind, was_passed_over, .. } = &mut self.process(index).io;
            let gives_way = has_run_stop || stops_take > Span::ZERO && !was_passed_over[lane as usize];
            was_passed_over[lane as usize] = gives_way && is_behind[lane as usize];
            let is_passed_over = was_passed_over[lane as usize];
            takes += self.read_lane(index, lane, is_passed_over);
        }
        if self.reads_on(index, has_stop || has_run_stop) {
            return self.own_work(index, takes);
        }
        takes += cost::STEP;
        let driver_wake = self.advance(index);
        let process = self.process(index);
        let outputs = &mut process.io.outputs;
        outputs.extend(std::iter::from_fn(|| process.core.poll_output()));
        outputs.sort_by_key(|output| match output {
            Output::Transmit(Transmit::Envelope { lane, .. }) => *lane,
            _ => Lane::Lazy,
        });
        let syncs = outputs.iter().any(|output| matches!(output, Output::Write { .. }));
        takes += outputs.iter().map(output_cost).fold(cost::SYNC * i64::from(syncs), |sum, it| sum + it);
        self.process(index).io.timer = self.next_step(index, driver_wake).max(time);
        self.own_work(index, takes)
    }

    /// Whether a node is so far behind that it reads another slice before its next step.
    fn reads_on(&mut self, index: usize, has_stop: bool) -> bool {
        let (time, now) = (self.now, self.local_now(self.machines[index].peer));
        let Process { core, io, .. } = self.process(index);
        let (since, had_stop) = io.catching_up.take().unwrap_or((time, false));
        let (has_stop, is_behind) = (has_stop || had_stop, io.is_behind.contains(&true));
        let behind_for = has_stop.then(|| io.left_unread_at.map_or(Span::ZERO, |at| since - at));
        let reads_on = is_behind
            && matches!(core, Core::Node(node) if time - since < node.catch_up_time(now, behind_for));
        if reads_on {
            io.catching_up = Some((since, has_stop));
        } else {
            io.left_unread_at = is_behind.then_some(time);
        }
        reads_on
    }

    /// A process may be killed while it waits for a core.
    pub(crate) fn note_last_wait(&mut self, index: usize) {
        if self.machines[index].process.as_ref().is_some_and(|it| it.io.is_awake) {
            self.note_wait(index);
        }
    }

    fn note_wait(&mut self, index: usize) {
        let time = self.now;
        let io = &mut self.process(index).io;
        let queued_at = std::mem::replace(&mut io.queued_at, time);
        if io.waited.0 == Span::ZERO || queued_at - io.waited.1 >= STALL_PERIOD {
            io.waited = (Span::ZERO, queued_at);
        }
        io.waited.0 += time - queued_at;
        if io.waited.0 >= STALL {
            let (waited, since) = std::mem::take(&mut io.waited);
            self.note_stall(index, since..time, waited);
        }
    }

    fn note_stall(&mut self, index: usize, during: Range<Span>, waited: Span) {
        if waited >= STALL {
            self.stalls.push(Stall { peer: self.machines[index].peer, during, waited, is_stolen: false });
        }
    }

    fn tell_of_sleep(&mut self, index: usize) {
        let (time, tick) = (self.now, self.cluster().settings.tick);
        let (host, Processors { cores, shared, .. }) = (self.host_of(index), self.processors());
        let nodes_on_host = if shared { self.cluster().nodes.len() } else { 1 };
        let (idle, stolen) = (self.hosts[host].idle(time), self.hosts[host].stolen(time));
        let process = self.process(index);
        let io = &mut process.io;
        let slept = std::mem::take(&mut io.left.1);
        let Core::Node(node) = &mut process.core else { return };
        if slept {
            io.slept.0 += time - io.left.0;
            if time >= io.timer {
                node.handle_wake_up(time - io.timer);
            }
        }
        if time - io.slept.1 >= tick * 2 {
            let (slept, since) = std::mem::replace(&mut io.slept, (Span::ZERO, time));
            node.handle_rest(slept, time - since);
        }
        if time - io.idle.2 >= IDLE_PERIOD {
            let (was_idle, was_stolen, since, had_run) =
                std::mem::replace(&mut io.idle, (idle, stolen, time, io.processor_time));
            let (during, idle, stolen) = (time - since, idle - was_idle, stolen - was_stolen);
            let busy = (during - stolen) * i64::from(cores) - idle;
            let foreign = if shared { Span::ZERO } else { busy - (io.processor_time - had_run) };
            node.handle_idle(HostTime { during, idle, stolen, foreign, cores }, nodes_on_host);
        }
    }

    /// Takes a lane's notices, and as many packets as fit a slice. Gives what that costs.
    fn read_lane(&mut self, index: usize, lane: Lane, is_passed_over: bool) -> Span {
        let (time, tick) = (self.now, self.cluster().settings.tick);
        let slice = Span((READ_SLICE.0 as f64 / self.processors().slowdown) as i64);
        let process = self.process(index);
        let reads = lane != Lane::Lazy
            || time >= process.io.timer
            || time >= process.inbox.lazy_since + process.core.lazy_wait(tick)
            || !matches!(&process.core, Core::Node(node) if !node.lacks_lazy_traffic());
        let mut takes = Span::ZERO;
        let inputs = process.inbox.take(lane, |input| match input {
            Input::Packet(_) if !reads || is_passed_over || takes > slice => false,
            Input::Packet(packet) => {
                takes += cost::packet(datagrams(packet.bytes()), packet.bytes());
                true
            }
            _ => true,
        });
        process.io.is_behind[lane as usize] = reads && !process.inbox.lanes[lane as usize].is_empty();
        if process.io.is_behind[lane as usize] {
            process.io.is_wanted = true;
            process.inbox.lazy_since = process.inbox.lazy_since.min(time - tick);
        }
        inputs.into_iter().for_each(|input| self.feed(index, input));
        takes
    }

    /// Carries out what the step asked for. True unless the thread goes to sleep.
    fn finish_step(&mut self, index: usize, ran: Span) -> bool {
        let (time, tick) = (self.now, self.cluster().settings.tick);
        for output in std::mem::take(&mut self.process(index).io.outputs) {
            self.perform(index, output);
        }
        let process = self.process(index);
        let io = &mut process.io;
        let has_urgent = process.inbox.lanes[..Lane::Lazy as usize].iter().any(|lane| !lane.is_empty());
        io.is_awake =
            !process.paused && (io.is_wanted || has_urgent || !io.errands.is_empty() || io.timer <= time);
        (io.ran, io.left, io.queued_at) = (ran, (time, !io.is_awake), time);
        if io.is_awake || process.paused {
            return io.is_awake;
        }
        let is_unread = !process.inbox.lanes[Lane::Lazy as usize].is_empty();
        let read_at = process.inbox.lazy_since + process.core.lazy_wait(tick);
        let at = if is_unread { io.timer.min(read_at) } else { io.timer };
        let at = at + self.wake_latency();
        self.wake_by(index, at);
        false
    }
}

fn output_cost(output: &Output) -> Span {
    match output {
        Output::Transmit(Transmit::Envelope { bytes, .. }) => {
            cost::packet(datagrams(bytes.len()), bytes.len())
        }
        Output::Write { write: Write::Entry(entry), .. } => cost::write(entry.bytes.len()),
        _ => Span::ZERO,
    }
}

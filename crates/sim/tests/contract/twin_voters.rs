//! A node that has two live processes gives only one vote on the layout.
//!
//! The simulator has one process for each node, so these tests carry the registrars' words themselves.

use std::collections::BTreeMap;

use tidegate_layout::{
    Amendment, Errand, Mail, Origin, Progress, Registrar, Stored, Version, VersionId, Word,
};
use tidegate_proto::*;
use tidegate_sim::{Rng, files_of};

use crate::{lab::*, layouts::seeds};

/// This node has a second process, which is the last in the list.
const TWIN: NodeId = NodeId(1);

struct Process {
    node: NodeId,
    registrar: Registrar,
    disk: Stored,
    /// Whether it was sure when it saved that.
    was_sure: bool,
    saving: Option<(Stored, bool)>,
    /// Which of the two processes it reaches, or which of them it is.
    side: usize,
}

struct Command {
    amendment: Amendment,
    version: VersionId,
    side: usize,
}

/// Commands and processes are numbered apart.
#[derive(Clone, Copy)]
enum End {
    Process(usize),
    Command(u64),
}

struct Site {
    now: Instant,
    rng: Rng,
    files: Version,
    processes: Vec<Process>,
    commands: BTreeMap<u64, Command>,
    /// Whether only those of one side reach each other.
    is_split: bool,
    /// In the words' way: when each arrives, its sender, its receiver and itself.
    in_flight: Vec<(Instant, Peer, End, Word)>,
    delay_max: Span,
    chain: BTreeMap<u32, VersionId>,
}

impl Site {
    /// The nodes have their first version, and all are sure. The second process has yet to start.
    fn new(seed: u64, nodes: u32) -> Self {
        let mut site = Self {
            now: Instant(0),
            rng: Rng::with_seed(seed),
            files: files_of(&Cluster { nodes: cluster(nodes).nodes, ..Cluster::default() }),
            processes: Vec::new(),
            commands: BTreeMap::new(),
            is_split: false,
            in_flight: Vec::new(),
            delay_max: Span::ZERO,
            chain: BTreeMap::new(),
        };
        (0..nodes).for_each(|node| site.add_process(NodeId(node), Stored::default(), 0));
        site.run_for(Span::secs(3));
        assert!(site.processes.iter().all(|it| it.registrar.stance().has_recovered()));
        site
    }

    fn start(&mut self, node: NodeId, disk: Stored, side: usize) -> Process {
        let started = disk.agreed.clone().unwrap_or_else(|| self.files.clone());
        let (run, origin) = (self.rng.u64(..), Origin::Files);
        let registrar = Registrar::new(self.now, node, run, disk.clone(), started, origin);
        Process { node, registrar, disk, was_sure: false, saving: None, side }
    }

    fn add_process(&mut self, node: NodeId, disk: Stored, side: usize) {
        let process = self.start(node, disk, side);
        self.processes.push(process);
    }

    /// Unless its host `has_booted`, it trusts a disk that it was sure of.
    fn restart(&mut self, at: usize, has_booted: bool) {
        let Process { node, ref disk, was_sure, side, .. } = self.processes[at];
        self.processes[at] = self.start(node, disk.clone(), side);
        if was_sure && !has_booted {
            self.processes[at].registrar.trust_disk();
            self.processes[at].was_sure = true;
        }
        self.in_flight.retain(|(_, _, to, _)| !matches!(*to, End::Process(to) if to == at));
    }

    /// All other nodes reach this one of the two.
    fn turn_to(&mut self, side: usize) {
        for process in self.processes.iter_mut().filter(|it| it.node != TWIN && it.side != side) {
            process.side = side;
            process.registrar.take_news(self.now, LayoutNews::OtherRun(TWIN));
        }
    }

    /// A command on that process's side revokes a key.
    fn revoke(&mut self, beside: usize) -> Option<u64> {
        let (parent, side) = (self.processes[beside].disk.agreed.clone()?, self.processes[beside].side);
        let id = self.rng.u64(..);
        let version = parent.revoking(&id.to_string());
        let amendment = Amendment::new(self.now, id, parent, version.clone());
        self.commands.insert(id, Command { amendment, version: version.id(), side });
        Some(id)
    }

    fn is_agreed(&self, command: u64) -> bool {
        matches!(self.commands[&command].amendment.progress(), Progress::Agreed(_))
    }

    fn post(&mut self, from: Peer, side: usize, mail: Mail) {
        for (to, word) in mail {
            let hears =
                |other: usize| other == side || !self.is_split && ![from, to].contains(&Peer::Node(TWIN));
            let end = match to {
                Peer::Node(node) => {
                    self.processes.iter().position(|it| it.node == node && hears(it.side)).map(End::Process)
                }
                Peer::Client(ClientId(id)) => {
                    self.commands.get(&id).filter(|it| hears(it.side)).map(|_| End::Command(id))
                }
            };
            let arrives = self.now + Span(self.rng.i64(0..=self.delay_max.0));
            self.in_flight.extend(end.map(|end| (arrives, from, end, word)));
        }
    }

    fn deliver(&mut self) {
        let now = self.now;
        for (_, from, to, word) in Vec::from_iter(self.in_flight.extract_if(.., |it| it.0 <= now)) {
            match (from, to) {
                (_, End::Process(at)) => {
                    let news = LayoutNews::Word { from, rights: Rights::All, bytes: word.encode() };
                    self.processes[at].registrar.take_news(now, news);
                }
                (Peer::Node(node), End::Command(id)) => {
                    self.commands.get_mut(&id).into_iter().for_each(|it| it.amendment.hear(now, node, &word))
                }
                (Peer::Client(_), End::Command(_)) => unreachable!("commands speak only to nodes"),
            }
        }
    }

    fn run_for(&mut self, span: Span) {
        for _ in 0..span.0 / ms(5).0 {
            self.now += ms(5);
            self.deliver();
            for at in 0..self.processes.len() {
                let it = &mut self.processes[at];
                if let Some(saved) = it.saving.take() {
                    (it.disk, it.was_sure) = saved;
                    it.registrar.handle_saved();
                }
                it.registrar.advance(self.now);
                it.saving = it.registrar.take_unsaved().map(|disk| (disk, it.registrar.stance().is_sure));
                let (from, side, mail) = (Peer::Node(it.node), it.side, it.registrar.take_mail());
                self.post(from, side, mail);
            }
            for id in Vec::from_iter(self.commands.keys().copied()) {
                let (command, mut mail) = (self.commands.get_mut(&id).unwrap(), Mail::new());
                command.amendment.advance(self.now, &mut mail);
                let side = command.side;
                self.post(Peer::Client(ClientId(id)), side, mail);
            }
            let confirmed =
                self.commands.iter().filter(|(id, _)| self.is_agreed(**id)).map(|(_, it)| it.version);
            let known = self.processes.iter().filter_map(|it| it.registrar.stance().agreed);
            for id in Vec::from_iter(known.chain(confirmed)) {
                assert_eq!(*self.chain.entry(id.number).or_insert(id), id, "two versions have one number");
            }
        }
    }
}

#[test]
fn of_two_processes_that_each_have_a_majority_only_the_later_changes_the_layout() {
    for (nodes, is_copy, do_others_restart) in [(3, false, false), (3, true, true), (5, true, false)] {
        let mut site = Site::new(1, nodes);
        let (disk, later) = (site.processes[1].disk.clone(), nodes as usize);
        site.turn_to(1);
        site.add_process(TWIN, if is_copy { disk } else { Stored::default() }, 1);
        site.run_for(Span::secs(3));
        site.is_split = true;
        site.processes.iter_mut().take(later / 2 + 1).for_each(|it| it.side = 0);
        if do_others_restart {
            (0..later).for_each(|at| site.restart(at, false));
        }
        let commands = [1, later].map(|beside| site.revoke(beside).unwrap());
        site.run_for(Span::secs(10));
        assert_eq!(commands.map(|it| site.is_agreed(it)), [false, true]);
    }
}

#[test]
fn the_earlier_process_votes_again_once_it_is_the_only_one() {
    let mut site = Site::new(1, 3);
    site.turn_to(1);
    site.add_process(TWIN, Stored::default(), 1);
    site.run_for(Span::secs(3));
    site.processes.pop();
    site.in_flight.clear();
    site.turn_to(0);
    site.run_for(Span::secs(10));
    (site.is_split, site.processes[2].side) = (true, 1);
    let command = site.revoke(0).unwrap();
    site.run_for(Span::secs(5));
    assert!(site.is_agreed(command));
}

#[test]
fn no_two_versions_have_one_number_whichever_process_each_node_reaches() {
    let mut versions = 0;
    for seed in seeds(100) {
        eprintln!("seed {seed}");
        let mut site = Site::new(seed, [3, 3, 4, 5][seed as usize % 4]);
        site.delay_max = ms([0, 20, 300][site.rng.usize(..3)]);
        site.add_process(TWIN, Stored::default(), 1);
        for _ in 0..60 {
            let (at, is_heads) = (site.rng.usize(..site.processes.len()), site.rng.bool());
            match site.rng.u32(..10) {
                0 => site.is_split = is_heads,
                1 => site.turn_to(is_heads.into()),
                2 | 3 if site.processes[at].node != TWIN => site.processes[at].side = is_heads.into(),
                4 => site.restart(at, is_heads),
                5..8 => _ = site.revoke(at),
                _ => {}
            }
            if site.commands.len() > 3 {
                site.commands.pop_first();
            }
            let span = ms([5, 50, 500, 2_000][site.rng.usize(..4)]);
            site.run_for(span);
        }
        versions += site.chain.len() - 1;
    }
    assert!(versions > seeds(100).count(), "only {versions} changes were agreed");
}

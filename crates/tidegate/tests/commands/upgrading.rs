//! A program is replaced on real processes.

use std::{
    collections::BTreeMap,
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
};

use super::*;
use crate::releases::{CARELESS, FIRST_BAY, Read, Seen, Stop, first, second};

impl Site {
    fn of_cranes() -> Self {
        let (port, _ports) = ports::reserve(12);
        let site = Self { directory: tempfile::tempdir().unwrap(), program: "terminal", port, _ports };
        assert!(site.as_release("first", &format!("init --port {port}")).output().unwrap().status.success());
        site
    }

    fn as_release(&self, release: &str, line: &str) -> Command {
        let mut command = self.command(line);
        command.env(AS_BINARY, release);
        command
    }

    fn node_of(&self, release: &str, number: usize) -> Running {
        let mut command = self.as_release(release, &format!("node node-{number} --log error"));
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        Running { output: BufReader::new(child.stdout.take().unwrap()), child }
    }

    fn nodes_of(&self, release: &str) -> [Running; 3] {
        let mut nodes = [0, 1, 2].map(|number| self.node_of(release, number));
        nodes.iter_mut().for_each(|node| node.says("is ready"));
        nodes
    }

    /// What node 0 says as it refuses to start. No file may change meanwhile.
    #[track_caller]
    fn refusal(&self, release: &str, options: &str) -> String {
        let before = files(&self.path("data/node-0"));
        // One that starts after all ends at once, and well.
        let output =
            self.as_release(release, &format!("node node-0 --until-stdin-closes{options}")).output().unwrap();
        assert!(!output.status.success(), "{release} started");
        assert!(before == files(&self.path("data/node-0")), "{release} changed a file");
        let errors = String::from_utf8(output.stderr).unwrap();
        errors.split_whitespace().filter(|word| *word != "│").collect::<Vec<_>>().join(" ")
    }
}

fn files(directory: &Path) -> BTreeMap<PathBuf, (std::time::SystemTime, Vec<u8>)> {
    let entry = |path: PathBuf| match path.is_dir() {
        true => files(&path),
        false => {
            [(path.clone(), (path.metadata().unwrap().modified().unwrap(), fs::read(path).unwrap()))].into()
        }
    };
    fs::read_dir(directory).unwrap().flat_map(|it| entry(it.unwrap().path())).collect()
}

fn cranes(client: &Client) -> Vec<Addr<first::Crane>> {
    (0..4).map(|number| client.directory().nth(number).unwrap()).collect()
}

fn read(client: &Client, crane: Addr<first::Crane>) -> Seen {
    client.blocking_ask(crane, &Read, Terms::control(secs(30))).unwrap()
}

/// Sends a stop and some moves to each crane but the first, over and over. Gives what each must then have seen,
/// and how long the stops took to be confirmed.
fn load(client: &Client, is_upgraded: &AtomicBool, is_over: &AtomicBool) -> ([Seen; 4], Vec<Duration>) {
    let (mut expected, mut times, mut moves) = ([Seen::default(); 4], Vec::new(), Vec::new());
    // A sender of its own, so that a stop supersedes no move.
    let button = client.new_sender();
    let mut rounds = cranes(client).into_iter().enumerate().skip(1).cycle();
    while !is_over.load(Ordering::Relaxed) {
        let (number, crane) = rounds.next().unwrap();
        for tier in 0..5 {
            let (to, bay, terms) =
                (Addr::<second::Crane>::assume(crane.id()), FIRST_BAY + tier, Terms::control(secs(9)));
            let sent = match is_upgraded.load(Ordering::Relaxed) {
                true => client.send(to, &second::Go { bay, tier }, terms),
                false => client.send(to, &first::Go { bay, tier }, terms),
            };
            moves.push((number, bay, sent.unwrap()));
        }
        let began = Instant::now();
        let stop = button.send(crane, &Stop, Terms::safety(secs(9))).unwrap().blocking_settled();
        assert!(stop.is_delivered(), "{stop:?}");
        times.push(began.elapsed());
        expected[number].stops += 1;
        thread::sleep(millis(2));
    }
    for (number, bay, sent) in moves {
        match sent.blocking_settled().outcome {
            Outcome::Delivered(_) => {
                expected[number].moves += 1;
                expected[number].bays += u64::from(bay);
            }
            Outcome::Refused(Reason::Overloaded { .. }) => {}
            outcome => panic!("a move: {outcome:?}"),
        }
    }
    (expected, times)
}

/// Ends the load even if the test fails.
struct Ending<'a>(&'a AtomicBool);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

pub(crate) fn a_program_is_upgraded_under_load_while_nodes_are_killed(_: &Site) {
    let site = Site::of_cranes();
    let mut nodes = site.nodes_of("first");
    let client = site.client("operator").unwrap();
    let cranes = cranes(&client);
    assert!(client.send(cranes[0], &Stop, Terms::safety(secs(9))).unwrap().blocking_settled().is_delivered());
    let (is_upgraded, is_over) = (AtomicBool::new(false), AtomicBool::new(false));
    let (mut expected, mut times) = thread::scope(|scope| {
        let (load, ending) = (scope.spawn(|| load(&client, &is_upgraded, &is_over)), Ending(&is_over));
        let stops = || read(&client, cranes[1]).stops;
        let carries_on = || {
            let before = stops();
            eventually(|| {
                cranes.iter().all(|&crane| read(&client, crane).version > 0) && stops() > before + 20
            });
        };
        let mut replace = |number: usize, signal, release| {
            nodes[number].signal(signal);
            nodes[number].child.wait().unwrap();
            carries_on();
            nodes[number] = site.node_of(release, number);
            nodes[number].says("is ready");
            eventually(|| site.as_release(release, "status").output().unwrap().status.success());
            carries_on();
        };
        replace(0, Signal::TERM, "second");
        assert!(cranes.iter().all(|&crane| read(&client, crane).version == 1));
        replace(0, Signal::KILL, "second");
        replace(2, Signal::KILL, "first");
        replace(1, Signal::TERM, "second");
        eventually(|| read(&client, cranes[0]).version == 2);
        replace(0, Signal::KILL, "second");
        // The old program can no longer read the data, but a node that ran it can still come back and follow.
        replace(2, Signal::KILL, "first");
        replace(2, Signal::TERM, "second");
        is_upgraded.store(true, Ordering::Relaxed);
        carries_on();
        drop(ending);
        load.join().unwrap()
    });
    expected[0].stops = 1;
    for (&crane, expected) in cranes.iter().zip(expected) {
        let seen = read(&client, crane);
        assert_eq!(seen, Seen { version: 2, is_stopped: true, ticks: seen.ticks, ..expected });
        eventually(|| read(&client, crane).ticks > seen.ticks);
    }
    times.sort();
    let (count, moves) = (times.len(), expected.iter().map(|it| it.moves).sum::<u64>());
    let [median, p99, longest] = [count / 2, count * 99 / 100, count - 1].map(|at| times[at]);
    let late = times.iter().filter(|&&time| time > millis(20)).count();
    println!(
        "{moves} moves, {count} stops: median {median:?}, p99 {p99:?}, longest {longest:?}, {late} over 20 ms"
    );

    nodes[0].ends_well_on(Signal::TERM);
    assert!(site.refusal("first", "").contains("cannot read version 2"));
}

pub(crate) fn a_refused_start_changes_no_file(_: &Site) {
    let site = Site::of_cranes();
    let mut nodes = site.nodes_of("first");
    let client = site.client("operator").unwrap();
    // With node 2 away, node 0 has whatever has counted.
    nodes[2].ends_well_on(Signal::TERM);
    assert!(
        client
            .send(cranes(&client)[0], &Stop, Terms::safety(secs(9)))
            .unwrap()
            .blocking_settled()
            .is_delivered()
    );
    cranes(&client).into_iter().for_each(|crane| _ = read(&client, crane));

    nodes[0].pause();
    assert!(site.refusal("second", "").contains("cannot listen"));
    assert!(site.refusal("second", " --listen 127.0.0.2").contains("in use by another process"));
    drop(nodes);

    for (release, words) in CARELESS {
        let refusal = site.refusal(release, "");
        assert!(refusal.contains(words), "{refusal}");
    }
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    assert!(
        site.refusal("second", &format!(" --metrics {}", taken.local_addr().unwrap()))
            .contains("cannot serve")
    );
    site.nodes_of("first");
}

pub(crate) fn a_flipped_bit_in_a_record_is_called_damage(_: &Site) {
    let site = Site::of_cranes();
    drop(site.nodes_of("first"));
    for name in ["layout.txt", "shapes.txt", "keepers.txt"] {
        let path = site.path("data/node-0").join(name);
        let good = fs::read(&path).unwrap();
        let flipped = |(at, bit): (usize, u8)| [&good[..at], &[good[at] ^ bit], &good[at + 1..]].concat();
        let flips = [(0, 1), (good.len() / 2, 0x80), (good.len() - 12, 2), (good.len() - 2, 1)].map(flipped);
        for bad in flips.into_iter().chain([Vec::new()]) {
            fs::write(&path, bad).unwrap();
            let refusal = site.refusal("first", "");
            assert!(refusal.contains("is damaged") && !refusal.contains("delete"), "{refusal}");
        }
        fs::copy(site.path("data/node-1").join(name), path).unwrap();
    }
    site.nodes_of("first");
}

pub(crate) fn the_program_that_took_a_backup_restores_it_though_it_rejects_a_state(_: &Site) {
    let site = Site::of_cranes();
    let nodes = site.nodes_of("first");
    let client = site.client("operator").unwrap();
    let stop = client.send(cranes(&client)[0], &Stop, Terms::safety(secs(9))).unwrap();
    assert!(stop.blocking_settled().is_delivered());
    let run = |release, line| site.as_release(release, line).output().unwrap();
    assert!(run("first", "backup before").status.success());
    drop((nodes, client));
    // These two have the same types, so either counts as the program that last ran.
    drop(site.nodes_of("second"));
    let nodes = site.nodes_of("failing_migration");
    assert!(run("failing_migration", "backup after").status.success());
    drop(nodes);

    assert!(!run("failing_migration", "restore before").status.success());
    let restored = run("failing_migration", "restore after");
    let remarks = String::from_utf8(restored.stderr).unwrap();
    assert!(restored.status.success() && remarks.contains("crane/0 cannot load"), "{remarks}");
    site.nodes_of("failing_migration");
}

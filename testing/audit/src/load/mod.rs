//! A client that sends the mix, stands for some hoists, and at the end reads every actor's state.

mod gateway;
mod visits;

use crate::clock::{MS, SECOND, Stamp, duration, exchange_beacons, now};
use crate::mix::{FAR, LONGEST_DEADLINE, Mix, SENDERS, Step};
use crate::order::{Droplet, Echoed, Inspect, Party, Post, Verb, given_back};
use crate::record::{Event, FloodTally, Word, record};
use crate::site::{Site, changes_hands};
use crate::stalls;
use async_executor::{LocalExecutor, Task};
use async_io::Timer;
use futures_lite::future::{or, yield_now, zip};
use std::net::SocketAddr;
use std::path::PathBuf;
use tidegate::prelude::*;
use tidegate::{Address, Client, ClientKey, ClusterFile, Grant, NodeKeys, Priority, Report, Sender, Ticket};

/// How long the actors have to answer once the load has ended, and with it the faults.
const PATIENCE: i64 = 40 * SECOND;
/// A gateway asks to be told of a silence this long.
pub(crate) const QUIET: i64 = 300 * MS;

#[derive(clap::Args)]
pub(crate) struct Load {
    #[arg(long)]
    cluster: PathBuf,
    /// This load's number. It stands for every hoist whose number leaves this remainder
    #[arg(long)]
    index: u32,
    /// The number of loads
    #[arg(long)]
    of: u32,
    /// How long ago the audit began, in milliseconds
    #[arg(long)]
    elapsed: i64,
    /// How long after it began the sending ends
    #[arg(long)]
    seconds: i64,
    /// Scripts a second, on average
    #[arg(long)]
    rate: f64,
    /// The most messages in one flood
    #[arg(long)]
    flood: u32,
    /// Send only what no rule holds, and no handler overruns for. A stall of fewer milliseconds excuses no miss
    #[arg(long)]
    orderly: Option<i64>,
    /// Stand for no hoist, and connect and disconnect again and again
    #[arg(long)]
    visitor: bool,
    /// Where each load exchanges clock readings, this one too
    #[arg(long, value_delimiter = ',')]
    beacons: Vec<SocketAddr>,
}

async fn sleep(ns: i64) {
    Timer::after(duration(ns)).await;
}

/// A connection's senders. No two senders of one process have the same number.
struct Senders {
    client: Client,
    senders: Vec<Sender>,
    first: u32,
}

impl Senders {
    fn new(client: Client, connection: u32) -> Senders {
        let senders = (0..SENDERS).map(|_| client.new_sender()).collect();
        Senders { client, senders, first: connection * u32::from(SENDERS) }
    }

    /// Records what actors reply to one sender, until the connection ends.
    async fn listen(&self, sender: u8) {
        while let Ok(reply) = self.senders[usize::from(sender)].next_reply().await {
            let Echoed(id) = reply.message().expect("senders are sent nothing else");
            record(&Event::Echoed { id });
        }
    }
}

impl Load {
    pub(crate) fn run(self) -> anyhow::Result<()> {
        let began = now() - self.elapsed * MS;
        if self.visitor {
            return self.visit(began);
        }
        if let Some(&own) = self.beacons.get(self.index as usize) {
            exchange_beacons(own, self.beacons.iter().copied().filter(|&peer| peer != own).collect())?;
        }
        let client = self.connect(began + self.seconds * SECOND + PATIENCE)?;
        let site = Site::of(client.directory());
        let hoists: Vec<u32> = site.numbers().filter(|n| n % self.of == self.index).collect();
        let shared: Vec<u32> = site.numbers().filter(|&n| changes_hands(n) && !hoists.contains(&n)).collect();
        let parties = hoists.iter().chain(&shared).copied().map(Party::Hoist).collect();
        record(&Event::Began { at: now(), hoists: parties, actors: site.actors() });

        if let Some(ms) = self.orderly {
            record(&Event::Orderly { least_stall: ms * MS });
            let layout = ClusterFile::load(&self.cluster)?.layout;
            for actor in site.actors() {
                let Address::Actor(id) = actor.address(client.directory()) else { continue };
                let nodes = layout.cluster().shards[id.shard.0 as usize].members.map(|node| node.0);
                record(&Event::Placed { actor, nodes });
            }
        }

        let calm = if self.orderly.is_some() { began } else { began + self.seconds * SECOND };
        let senders = Senders::new(client.clone(), 0);
        let (client, senders, tasks) = (&client, &senders, LocalExecutor::new());
        tasks.spawn(stalls::watch()).detach();
        (0..SENDERS).for_each(|sender| tasks.spawn(senders.listen(sender)).detach());
        hoists.into_iter().for_each(|hoist| tasks.spawn(gateway::keep(client, hoist, calm)).detach());
        let mut usurpers: Vec<Option<Task<()>>> = shared.iter().map(|_| None).collect();
        async_io::block_on(tasks.run(async {
            let mut pending = Vec::new();
            while now().ns - began.ns < self.seconds * SECOND {
                let mix = Mix::at(site, ((now().ns - began.ns) / SECOND) as u32);
                let scripts = if fastrand::u8(..40) == 0 { 20 } else { 1 };
                // A visitor sends nothing far, since it waits out the deadlines of what it leaves behind.
                let usual = if fastrand::u8(..25) == 0 { Mix::far_and_near } else { Mix::script };
                let script = if self.orderly.is_some() { Mix::orderly_script } else { usual };
                for step in (0..scripts).flat_map(|_| timetable(script(mix))) {
                    // If the receipt of a far message is lost, its outcome can take until its deadline.
                    let is_far = step.dispatch.deadline >= FAR;
                    let task = tasks.spawn(perform(senders, step));
                    if is_far { task.detach() } else { pending.push(task) }
                }
                if self.flood > 0 && fastrand::f64() < 0.4 / self.rate {
                    pending.push(tasks.spawn(flood(client, mix.actor(), fastrand::u32(1..=self.flood))));
                }
                if fastrand::u8(..10) == 0 {
                    let actor = mix.actor();
                    tasks.spawn(async move { read(client, actor, None).await }).detach();
                }
                for (&hoist, usurper) in shared.iter().zip(&mut usurpers).filter(|_| self.orderly.is_none()) {
                    if usurper.as_ref().is_none_or(Task::is_finished) && fastrand::f64() < 0.25 / self.rate {
                        let stay = Some(fastrand::i64(0..1_500 * MS));
                        *usurper = Some(tasks.spawn(gateway::serve(client, hoist, stay)));
                    }
                }
                pending.retain(|task| !task.is_finished());
                self.pause().await;
            }
            or(close(client, site, &tasks, pending), sleep(PATIENCE)).await;
        }));
        record(&Event::Ended { at: now() });
        Ok(())
    }

    /// The wait between scripts, which allows for the bursts.
    async fn pause(&self) {
        sleep((-(1.0 - fastrand::f64()).ln() * 1.5 / self.rate * SECOND as f64) as i64).await;
    }

    fn key(&self, file: &ClusterFile, grant: Grant) -> anyhow::Result<ClientKey> {
        Ok(NodeKeys::load(&file.keys)?.issue(&format!("load-{}", self.index), grant)?)
    }

    fn connect(&self, until: Stamp) -> anyhow::Result<Client> {
        let file = ClusterFile::load(&self.cluster)?;
        let key = self.key(&file, Grant::everything())?;
        loop {
            match Client::blocking_connect(&file.layout, key.clone()) {
                Err(tidegate::Error::Unreachable(why)) if now().ns < until.ns => eprintln!("{why}"),
                connected => return Ok(connected?),
            }
            std::thread::sleep(millis(100));
        }
    }
}

/// Makes each step's wait count from the start of its script.
fn timetable(script: Vec<Step>) -> impl Iterator<Item = Step> {
    script.into_iter().scan(0, |total, step| {
        *total += step.wait;
        Some(Step { wait: *total, ..step })
    })
}

async fn perform(senders: &Senders, Step { wait, sender, dispatch }: Step) {
    if wait > 0 {
        sleep(wait * MS).await;
    }
    let directory = senders.client.directory();
    let (id, shape, terms, post) =
        (dispatch.id(), dispatch.shape, dispatch.terms(), dispatch.post(directory));
    let tell = |report: &Report| {
        let to = shape.is_broadcast().then(|| Party::at(report.to, directory));
        let at = now();
        record(&Event::Reported {
            at,
            id,
            to,
            word: (&report.outcome).into(),
            given_back: given_back(report),
        });
    };
    let at = now();
    let returned = |ticket: Ticket| record(&Event::Returned { after: now().ns - at.ns, ticket: ticket.0 });
    let halted = dispatch.members.iter().filter(|member| member.1.verb == Verb::Halt);
    let mut halted: Vec<Party> = halted.map(|member| member.0).collect();
    record(&Event::Calling { at, sender: senders.first + u32::from(sender), dispatch });
    let sender = &senders.senders[usize::from(sender)];
    let sent = match post {
        Post::One(to, letter) => sender.send(to, &letter, terms),
        Post::Command(to, command) => sender.send(to, &command, terms),
        Post::Group(group) => sender.send_group(group, terms),
        Post::All(set, letter) => {
            let broadcast = sender.broadcast(set, &letter, terms).expect("a letter encodes");
            returned(broadcast.ticket());
            let brakes = async {
                if !halted.is_empty() {
                    let unsure = broadcast.not_braked().await;
                    halted.retain(|winch| !unsure.contains(&winch.address(directory)));
                    record(&Event::Braked { at: now(), id, winches: halted });
                }
            };
            let reports = async {
                let outcomes = broadcast.outcomes().await;
                outcomes.iter().for_each(tell);
                if !outcomes.iter().all(|report| report.outcome.is_final()) {
                    broadcast.settled().await.iter().for_each(tell);
                }
            };
            zip(brakes, reports).await;
            return;
        }
    };
    let sent = sent.expect("a letter encodes");
    returned(sent.ticket());
    let brake = async {
        if !halted.is_empty() && sent.braked().await {
            record(&Event::Braked { at: now(), id, winches: halted });
        }
    };
    let reports = async {
        if sent.accepted().await.is_ok() {
            record(&Event::Reported { at: now(), id, to: None, word: Word::Accepted, given_back: None });
        }
        let report = sent.outcome().await;
        tell(&report);
        if !report.outcome.is_final() {
            tell(&sent.settled().await);
        }
    };
    zip(brake, reports).await;
}

async fn flood(client: &Client, to: Party, count: u32) {
    record(&Event::Flooding { to, count: count.into() });
    let priority = [Priority::Bulk, Priority::Bulk, Priority::Normal][fastrand::usize(..3)];
    let terms = Terms::new(priority, duration(fastrand::i64(100..LONGEST_DEADLINE) * MS));
    let (sender, address, flood) = (client.new_sender(), to.address(client.directory()), fastrand::u32(..));
    let mut tickets = Vec::new();
    for number in 0..count {
        tickets.push(sender.send(address, &Droplet { flood, number }, terms).expect("a droplet encodes"));
        if number % 256 == 0 {
            yield_now().await;
        }
    }
    let mut tally = FloodTally::default();
    for sent in tickets {
        tally.add(&sent.settled().await.outcome);
    }
    record(&Event::Flooded { to, priority, tally });
}

async fn read(client: &Client, actor: Party, closing: Option<Stamp>) -> bool {
    let answer = client.ask(actor.address(client.directory()), &Inspect, Terms::control(secs(2))).await;
    answer.map(|statement| record(&Event::Read { actor, statement, closing })).is_ok()
}

/// Waits for the last deadline, then reads every actor twice. Between the two, each has been shown to work
/// and has had time to take its last reports.
async fn close<'a>(client: &'a Client, site: Site, tasks: &LocalExecutor<'a>, pending: Vec<Task<()>>) {
    let read_all = async |closing| {
        let insist = |actor| async move {
            while !read(client, actor, closing).await {
                sleep(100 * MS).await;
            }
        };
        for task in site.actors().into_iter().map(|actor| tasks.spawn(insist(actor))).collect::<Vec<_>>() {
            task.await;
        }
    };
    // A relayed message can start its deadline at the end of another's.
    sleep((2 * LONGEST_DEADLINE + 500) * MS).await;
    let closing = now();
    read_all(None).await;
    sleep(2 * SECOND).await;
    read_all(Some(closing)).await;
    for task in pending {
        task.await;
    }
}

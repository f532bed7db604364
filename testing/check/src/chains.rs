//! Finds out which turns counted, and files each record under the sender that it concerns.

use std::ops::Range;

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use tidegate_scenario::Kind;

use crate::{
    Author, Chain, Event, MessageId, Nanos, Packed, Part, Passed, Plan, Record, Run, STALL, Signal,
    Violation,
    delays::Stall,
    equipment::{Heard, Traces, Turn},
    losses::Loss,
    tally::Findings,
};

const RECORDS_PER_TASK: usize = 1 << 18;

/// The records that concern one sender's messages, in pieces as they were gathered.
#[derive(Default)]
pub(crate) struct Dossier {
    /// Its own records that count, its messages' turns that count, and their hand-overs.
    pub(crate) counted: Vec<Vec<Packed>>,
    /// Turns of its messages that do not count.
    pub(crate) undone: Vec<Packed>,
    /// When a group may have held it: from the end of each of its turns in one, whether that counts or not, to
    /// the next turn that counts.
    pub(crate) holds: Vec<Range<Nanos>>,
}

/// An actor's answer at the end.
#[derive(Clone, Copy)]
struct Head {
    at: Nanos,
    chains: [Chain; 2],
}

#[derive(Default)]
pub(crate) struct Evidence {
    pub(crate) by_sender: Vec<Dossier>,
    /// When each twistlock confirmation's turn ran.
    pub(crate) confirmations: FxHashMap<MessageId, Range<Nanos>>,
    /// By actor, its [`Dossier::holds`] with the group of each.
    pub(crate) holds: FxHashMap<u32, Vec<(Range<Nanos>, MessageId)>>,
    pub(crate) long_turns: FxHashMap<u32, Vec<Range<Nanos>>>,
    pub(crate) stalls: Vec<Stall>,
    pub(crate) traces: Traces,
    pub(crate) findings: Findings,
    pub(crate) unanswered_actors: u64,
    heads: Vec<Option<Head>>,
}

/// What one task has sorted out.
#[derive(Default)]
struct Sorted {
    counted: FxHashMap<u32, Vec<Packed>>,
    /// A client's own records all count, so they need no copying.
    of_clients: Vec<(u32, Vec<Packed>)>,
    undone: Vec<(u32, Packed)>,
    holds: Vec<(u32, Range<Nanos>, MessageId)>,
    /// Of the chain in hand: when its turns in groups ended, and when its turns that count began.
    group_turns: Vec<(Nanos, MessageId)>,
    turns: Vec<Nanos>,
    confirmations: Vec<(MessageId, Range<Nanos>)>,
    long_turns: Vec<(u32, Range<Nanos>)>,
    stalls: Vec<Stall>,
    traces: Traces,
    findings: Findings,
}

impl Evidence {
    pub(crate) fn gather(plan: &Plan, run: &Run, records: &[&[Packed]]) -> Self {
        let mut evidence = Self { heads: plan.roster.actors().map(|_| None).collect(), ..Self::default() };
        let authors = by_author(records);
        for (_, pieces) in authors.iter().filter(|(author, _)| matches!(author, Author::Client(_))) {
            pieces.iter().flatten().filter_map(Packed::unpack).for_each(|it| evidence.note_head(plan, it));
        }
        for actor in plan.roster.actors() {
            evidence.note_silence(plan, run, actor, &authors);
        }
        let heads = evidence.heads.clone();
        evidence.sort(plan, authors, |sorted, actor, part, records| {
            sorted.walk(plan, actor, heads[actor as usize].map(|head| head.chains[part as usize]), records);
        })
    }

    /// From records that are known to count, or not to. A failed group has held its actors by turns of the latter sort.
    pub(crate) fn of_sorted(plan: &Plan, counted: &[&[Packed]], undone: &[Packed]) -> Self {
        let undone: FxHashMap<_, _> = by_author(&[undone]).into_iter().collect();
        Self::default().sort(plan, by_author(counted), |sorted, actor, part, records| {
            records.iter().for_each(|record| sorted.file(plan, actor, record, true));
            let undone = undone.get(&Author::Actor(actor, part)).into_iter().flatten().flatten();
            undone.for_each(|record| sorted.file(plan, actor, record, false));
        })
    }

    fn sort(
        mut self,
        plan: &Plan,
        authors: Vec<(Author, Vec<Vec<Packed>>)>,
        of_actor: impl Fn(&mut Sorted, u32, Part, Vec<Packed>) + Sync,
    ) -> Self {
        self.by_sender = plan.senders().map(|_| Dossier::default()).collect();
        let sort = |mut sorted: Sorted, (author, pieces): (Author, Vec<Vec<Packed>>)| {
            match author {
                Author::Actor(actor, part) if plan.roster.actors().contains(&actor) => {
                    of_actor(&mut sorted, actor, part, pieces.concat());
                    sorted.note_holds(actor);
                }
                Author::ClientSender(sender) if plan.senders().contains(&sender) => {
                    sorted.of_clients.extend(pieces.into_iter().map(|piece| (sender, piece)));
                }
                Author::Client(_) => {
                    let records = sorted.without_stalls(pieces);
                    sorted.client(plan, records);
                }
                Author::Node(node) if node < plan.scenario.cluster.nodes => {
                    drop(sorted.without_stalls(pieces))
                }
                Author::Gateway(machine) if machine < plan.scenario.terminal.gateway_count() => {
                    let records = sorted.without_stalls(pieces);
                    sorted.gateway(plan, machine, &records);
                }
                _ => sorted
                    .findings
                    .add(Violation::LostState, || format!("{author:?} is not of this scenario")),
            }
            sorted
        };
        let tasks: Vec<_> = authors.into_par_iter().with_max_len(32).fold(Sorted::default, sort).collect();
        for sorted in tasks {
            for (sender, piece) in sorted.counted.into_iter().chain(sorted.of_clients) {
                self.by_sender[sender as usize].counted.push(piece);
            }
            for (sender, record) in sorted.undone {
                self.by_sender[sender as usize].undone.push(record);
            }
            for (actor, hold, group) in sorted.holds {
                self.holds.entry(actor).or_default().push((hold.clone(), group));
                self.by_sender[actor as usize].holds.push(hold);
            }
            self.confirmations.extend(sorted.confirmations);
            self.stalls.extend(sorted.stalls);
            for (actor, turn) in sorted.long_turns {
                self.long_turns.entry(actor).or_default().push(turn);
            }
            self.traces.add(sorted.traces);
            self.findings.merge(sorted.findings);
        }
        self
    }

    /// When this actor said which of its turns count. If it never did, its last turns are in doubt.
    pub(crate) fn answered_at(&self, actor: u32) -> Option<Nanos> {
        self.heads[actor as usize].map(|head| head.at)
    }

    fn note_head(&mut self, plan: &Plan, record: Record) {
        let Event::Head { actor, body, latch, intact } = record.event else { return };
        let Some(head) = self.heads.get_mut(actor as usize) else { return };
        if head.is_none_or(|head| head.at < record.at) {
            *head = Some(Head { at: record.at, chains: [body, latch] });
        }
        if !intact {
            note_damage(plan, actor, &mut self.findings);
        }
    }

    /// Looks for what walking a chain cannot show: no answer, or an answer and no records.
    fn note_silence(&mut self, plan: &Plan, run: &Run, actor: u32, authors: &[(Author, Vec<Vec<Packed>>)]) {
        let name = || plan.roster.name(actor);
        let Some(head) = self.heads[actor as usize] else {
            self.unanswered_actors += 1;
            return note_no_answer(plan, run, actor, &mut self.findings);
        };
        for (part, chain) in [Part::Body, Part::Latch].into_iter().zip(head.chains) {
            let recorded = authors.binary_search_by_key(&Author::Actor(actor, part), |it| it.0).is_ok();
            if chain.length > 0 && !recorded {
                self.findings.add(Violation::LostState, || never_ran(&name(), chain));
            }
        }
    }
}

pub(crate) fn note_damage(plan: &Plan, actor: u32, findings: &mut Findings) {
    findings
        .add(Violation::LostState, || format!("bytes of {}'s state have changed", plan.roster.name(actor)));
}

pub(crate) fn note_no_answer(plan: &Plan, run: &Run, actor: u32, findings: &mut Findings) {
    if !run.faults.iter().any(|fault| fault.until == Nanos::MAX && fault.is_in(plan, plan.roster.zone(actor)))
    {
        let name = plan.roster.name(actor);
        findings.add(Violation::LostState, || {
            format!("{name} did not answer at the end, with every fault undone")
        });
    }
}

fn never_ran(actor: &str, chain: Chain) -> String {
    format!("the state of {actor} comes from a turn that never ran, at record {}", chain.length)
}

/// Sorted by author. Each author's pieces keep the order of `records`.
pub(crate) fn by_author(records: &[&[Packed]]) -> Vec<(Author, Vec<Vec<Packed>>)> {
    let split = |chunk: &[Packed]| {
        let mut pieces = FxHashMap::<Author, Vec<Packed>>::default();
        for record in chunk.iter().filter(|record| record.0[0] != 0) {
            pieces.entry(record.author()).or_default().push(*record);
        }
        pieces.values_mut().for_each(Vec::shrink_to_fit);
        pieces
    };
    let chunks = records.par_iter().flat_map(|records| records.par_chunks(RECORDS_PER_TASK));
    let mut authors = FxHashMap::<Author, Vec<_>>::default();
    for (author, piece) in chunks.map(split).collect::<Vec<_>>().into_iter().flatten() {
        authors.entry(author).or_default().push(piece);
    }
    let mut authors = Vec::from_iter(authors);
    authors.sort_unstable_by_key(|(author, _)| *author);
    authors
}

impl Sorted {
    /// Takes out what the watch on a process wrote in its name.
    fn without_stalls(&mut self, pieces: Vec<Vec<Packed>>) -> Vec<Packed> {
        let mut records = pieces.concat();
        records.retain(|packed| {
            let Some(Record { author, at, event: Event::Stall { since, lost, is_outside }, .. }) =
                packed.unpack()
            else {
                return true;
            };
            self.stalls.push(Stall { author, loss: Loss { during: since..at, lost }, is_outside });
            false
        });
        records
    }

    /// Walks one chain back from its head, or without one from the latest record.
    fn walk(&mut self, plan: &Plan, actor: u32, head: Option<Chain>, mut records: Vec<Packed>) {
        records.sort_by_key(|record| (record.after().length, record.at()));
        let latest = || records.iter().max_by_key(|record| record.at()).map(Packed::chain);
        let mut wanted = head.or_else(latest).unwrap_or_default();
        let mut is_whole = true;
        for rivals in records.chunk_by(|a, b| a.after().length == b.after().length).rev() {
            let mut counted = None;
            if rivals[0].after().length < wanted.length {
                counted = rivals.iter().rposition(|record| record.chain() == wanted);
                if counted.is_none() && std::mem::take(&mut is_whole) {
                    self.findings.add(Violation::LostState, || never_ran(&plan.roster.name(actor), wanted));
                }
                // Going on from the likeliest record keeps one break from raising thousands of alarms.
                let index = *counted.get_or_insert(rivals.len() - 1);
                wanted = rivals[index].after();
            }
            for (index, record) in rivals.iter().enumerate() {
                self.file(plan, actor, record, counted == Some(index));
            }
        }
        if wanted.length > 0 && is_whole {
            self.findings.add(Violation::LostState, || never_ran(&plan.roster.name(actor), wanted));
        }
    }

    fn note_holds(&mut self, actor: u32) {
        self.turns.sort_unstable();
        for (ended, group) in self.group_turns.drain(..) {
            let next = self.turns.get(self.turns.partition_point(|&began| began <= ended));
            self.holds.push((actor, ended..next.copied().unwrap_or(Nanos::MAX), group));
        }
        self.turns.clear();
    }

    fn file(&mut self, plan: &Plan, actor: u32, packed: &Packed, counts: bool) {
        let Some(Record { at, event, .. }) = packed.unpack() else { return };
        if counts
            && matches!(event, Event::Delivery { .. } | Event::Report { .. } | Event::TicketReport { .. })
        {
            self.turns.push(at);
        }
        let took = match event {
            Event::Delivery { took, .. } => took,
            Event::Sent { .. } if packed.author() == Author::Actor(actor, Part::Body) => {
                plan.timer_work(actor)
            }
            _ => 0,
        };
        if took > STALL {
            self.long_turns.push((actor, at..at + took));
        }
        let sender = match event {
            Event::Delivery { message, took, latch_turns, .. } => {
                if counts && plan.is_passed_to_gateway(message) {
                    let place = packed.after().length + 1;
                    self.traces.of(actor).turns.push(Turn { message, place, start: at, took });
                }
                if message.is_default_stop() {
                    return;
                }
                let Some(sender) = plan.sender(message) else {
                    let example =
                        || format!("{} ran {message:?}, which nobody sent", plan.roster.name(actor));
                    return self.findings.add(Violation::FalseOutcome, example);
                };
                if message.is_replay() {
                    if !counts {
                        return;
                    }
                    let seen = if plan.as_client(sender).is_some() { 0 } else { sender + 1 };
                    if latch_turns != seen || !plan.is_stop(message) {
                        let (actor, name) = (plan.roster.name(actor), plan.message_name(message));
                        let example =
                            || format!("{actor} ran {name}, which is no stop of the sender that it saw");
                        self.findings.add(Violation::FalseOutcome, example);
                    }
                }
                if matches!(plan.traffic(message).kind, Kind::Group { .. } | Kind::Sequence { .. }) {
                    self.group_turns.push((at + took, message));
                }
                if !counts {
                    return self.undone.push((sender, *packed));
                }
                if message.is_confirmation() {
                    self.confirmations.push((message, at..at + took));
                }
                sender
            }
            _ if !counts => return,
            Event::Named { name, message } => return self.traces.names.push((name, message)),
            _ => actor,
        };
        self.counted.entry(sender).or_default().push(*packed);
    }

    fn gateway(&mut self, plan: &Plan, machine: u32, records: &[Packed]) {
        // Each run is a chain. Times cannot order its records, since a host's clock may be stepped.
        let mut firsts: Vec<_> = records.iter().filter(|record| record.after().length == 0).collect();
        firsts.sort_by_key(|record| record.at());
        let next: FxHashMap<_, _> = records.iter().map(|record| (record.after(), record)).collect();
        for first in firsts {
            let run = std::iter::successors(Some(first), |record| next.get(&record.chain()).copied());
            let mut heard = Vec::new();
            for record @ Record { at, event, .. } in run.filter_map(Packed::unpack) {
                if let Event::Signal { signal, doubt_us } = event {
                    heard.push(Heard { signal, at, doubt_us });
                }
                if let Event::Signal { signal: Signal::Command(Passed { message, turn, stamp }), doubt_us } =
                    event
                    && let Some(sender) = plan.sender(message)
                    && matches!(plan.traffic(message).kind, Kind::Lift { .. })
                {
                    let event = Event::HandOver { message, crane: machine, turn, stamp };
                    let hand_over = Record { at: at - Nanos::from(doubt_us) * 1000, event, ..record };
                    self.counted.entry(sender).or_default().push(hand_over.pack());
                }
            }
            self.traces.of(machine).runs.push(heard);
        }
    }

    fn client(&mut self, plan: &Plan, mut records: Vec<Packed>) {
        records.sort_by_key(|record| (record.at(), record.after().length));
        let mut last_turns = FxHashMap::default();
        for packed in records {
            match packed.unpack().map(|record| record.event) {
                Some(Event::Named { name, message }) => self.traces.names.push((name, message)),
                Some(Event::HandOver { message, crane, turn, .. }) => {
                    if last_turns.insert(crane, turn).is_some_and(|last| last > turn) {
                        let name = plan.roster.name(crane);
                        let example = || format!("the endpoint got a command of {name} after a later one");
                        self.findings.add(Violation::Reordered, example);
                    }
                    match plan.sender(message) {
                        Some(sender) => self.counted.entry(sender).or_default().push(packed),
                        None => self.findings.add(Violation::FalseOutcome, || {
                            format!("the endpoint got {message:?}, which nobody sent")
                        }),
                    }
                }
                _ => {}
            }
        }
    }
}

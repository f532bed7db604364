//! A client that sends from its I/O thread through a `Session`, which has a faster way into a busy stream than a `Sender`.

use std::{collections::HashMap, sync::mpsc, thread};

use tidegate::{
    ClientKey, ClusterFile, Event, Outcome, Session, Span, Ticket,
    proto::{self, Instant},
};
use tidegate_node::{ClientSetup, run_client};

use crate::{
    Draws, Mix, secs, tell,
    trace::{Row, fresh, now, write},
    unless_refused, words,
};

/// Its last field has the bounds on the turn, in microseconds before `at`. The report was made after `since`.
fn tell_with_age(id: u64, outcome: &Outcome, since: u64) {
    let Outcome::Delivered(age) = outcome else { return tell(id, outcome) };
    let ([what, why], at) = (words(outcome), now());
    let (least, most) = (age.least.0.max(0) as u64 / 1000, (age.most.0 as u64 + at - since) / 1000 + 1);
    write(fresh(), Row::Told, [id, what, why, at, 0, 0, least << 32 | most]);
}

pub fn client(seed: u64, seconds: u64, mix: Mix) {
    let (layout, key) =
        (ClusterFile::load("cluster.toml").unwrap().layout, ClientKey::load("keys/operator.key".as_ref()));
    let (cluster, network, names) = (layout.cluster().clone(), layout.network(), layout.directory().clone());
    let (mut draws, senders) = (Draws::new(&names, mix, seed), [(); Draws::LANES].map(|()| fresh()));
    let (mut open, (done, wait)) = (HashMap::<Ticket, u64>::new(), mpsc::channel());
    let (mut steps, mut next, end) = ([now(); 3], None, now() + seconds * 1_000_000_000);
    let step = move |client: &mut proto::Client, at: Instant| {
        // The client has read its clock, which gave `at`, between the last two of these.
        steps = [steps[1], steps[2], now()];
        let (mut session, next) =
            (Session::new(client, &names, at), next.get_or_insert(at + Span::millis(200)));
        if *next <= at && now() < end {
            let mut burst = draws.burst();
            for _ in 0..burst.count {
                let draft = draws.message(&mut burst);
                draft.record(senders[burst.lane], steps[1], steps[2]);
                let (id, sender) = (draft.work.id, session.sender(burst.lane as u32));
                let ticket = if burst.tries {
                    unless_refused(id, sender.try_send(draft.to, &draft.work, draft.terms))
                } else {
                    Some(sender.send(draft.to, &draft.work, draft.terms).unwrap())
                };
                assert!(ticket.and_then(|it| open.insert(it, id)).is_none(), "a ticket came twice");
            }
            *next = at + Span::millis(draws.pause_ms() as i64);
        }
        while let Some(event) = session.next_event() {
            let Event::Report(report) = event else { continue };
            tell_with_age(
                *open.get(&report.ticket).expect("a report after the last"),
                &report.outcome,
                steps[0],
            );
            if report.outcome.is_final() {
                open.remove(&report.ticket);
            }
        }
        if now() > end && open.is_empty() {
            _ = done.send(());
        }
        at + Span::millis(1)
    };
    let _client =
        run_client(ClientSetup { cluster, network, key: key.unwrap(), faults: None }, step).unwrap();
    wait.recv_timeout(secs(seconds + 75)).expect("every send settles");
    thread::sleep(secs(1) / 10);
}

//! Stops beside the load: a client of its own stops a machine on each node, and counts those confirmed in time.

use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};
use tidegate::{
    Event, Layout, Session, Span, Ticket,
    prelude::*,
    proto::{self, Instant},
};
use tidegate_node::{ClientSetup, run_client};

const DEADLINE: Span = Span::millis(20);

#[derive(Serialize, Deserialize)]
struct Stop;
messages!(Stop = "stop");

#[derive(Serialize, Deserialize)]
struct Machine;

impl Actor for Machine {
    const NAME: &str = "machine";
    type Latch = u64;
}

impl HandleSafety<Stop> for Machine {
    const BUDGET: Duration = Duration::from_micros(5);

    fn handle(stops: &mut u64, _: Stop, _: &mut SafetyContext) -> Handled {
        *stops += 1;
        Ok(())
    }
}

pub(crate) fn with_machines(app: App) -> App {
    app.actor(ActorDef::new(|_| Machine).handles_safety::<Stop>())
}

/// Stops each machine `rate` times a second, from two seconds on. What it gives ends that, and prints the result.
pub(crate) fn start(layout: &Layout, setup: ClientSetup, rate: u64) -> impl FnOnce() + use<> {
    let times = Arc::new(Mutex::new(Vec::new()));
    let (names, own) = (layout.directory().clone(), times.clone());
    let (mut open, mut next) = (Vec::<(Ticket, Instant)>::new(), None);
    let step = move |client: &mut proto::Client, now: Instant| {
        let (mut session, due) = (Session::new(client, &names, now), next.get_or_insert(now + Span::secs(2)));
        if *due <= now {
            for machine in names.all::<Machine>() {
                let terms = Terms::safety(DEADLINE.to_duration());
                open.push((session.send(machine, &Stop, terms).unwrap(), now));
            }
            *due = now + Span::secs(1) / rate as i64;
        }
        while let Some(event) = session.next_event() {
            if let Event::Report(report) = event
                && report.outcome.is_final()
                && let Some(at) = open.iter().position(|it| it.0 == report.ticket)
            {
                let (sent, is_delivered) =
                    (open.swap_remove(at).1, matches!(report.outcome, Outcome::Delivered(_)));
                own.lock().unwrap().push(if is_delivered { now - sent } else { Span::secs(1) });
            }
        }
        *due
    };
    let client = run_client(setup, step).unwrap();
    move || {
        drop(client);
        let mut times = times.lock().unwrap();
        times.sort_unstable();
        let (in_time, count) = (times.partition_point(|&it| it <= DEADLINE), times.len());
        let (median, slowest) = (times[count / 2], times[count - 1]);
        println!("stops: {in_time} of {count} confirmed in time; median {median:?}, slowest {slowest:?}");
    }
}

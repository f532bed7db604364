//! The gateways that share a process. Each has its own key, sockets, thread and clock.

use std::sync::Arc;

use anyhow::{Result, ensure};
use keelhaven::{Gateway, Terminal};
use tidegate::{Directory, Session};
use tidegate_faults::Faults;
use tidegate_node::{ClientHandle, ClientTask, IoCounters, run_client};
use tidegate_proto::{self as proto, Instant, Lane, Span};
use tidegate_scenario::{InForce, Party, Scenario};

use super::{Player, client, count_io, faults};
use crate::{
    real::orders::Stage,
    report::{Counts, Reading},
};

pub(super) struct Gateways {
    scenario: Scenario,
    party: Party,
    /// Each with its machine.
    running: Vec<(u32, Faults, ClientHandle<Task>)>,
}

struct Task(Gateway, Arc<Directory>);

impl ClientTask for Task {
    fn step(&mut self, client: &mut proto::Client, now: Instant) -> Instant {
        self.0.poll(&mut Session::new(client, &self.1, now))
    }
}

pub(super) fn start(
    stage: &Stage,
    terminal: &Terminal,
    party: Party,
    in_force: &InForce,
) -> Result<Gateways> {
    let scenario = &stage.scenario;
    let start = |machine| {
        let (gateway, clock) = (terminal.gateway(machine), scenario.gateway_clock_error(machine));
        let faults = Faults::new(fastrand::u64(..), Span(clock.offset_ns));
        faults.set_drift(clock.drift_ppm);
        faults::prepare(&faults, stage, party)?;
        faults::spoil_links(&faults, scenario, party, scenario.reception(machine), in_force);
        let key = stage.keys.issue(&gateway.name(), gateway.grant())?;
        let task = Task(gateway, terminal.layout().directory().clone());
        let handle = run_client(client::setup(stage, terminal, key, Some(faults.clone())), task)?;
        Ok((machine, faults, handle))
    };
    let running = scenario.machines_of(party).into_iter().map(start).collect::<Result<_>>()?;
    Ok(Gateways { scenario: scenario.clone(), party, running })
}

impl Player for Gateways {
    fn inject(&self, in_force: &InForce) {
        for (machine, faults, _) in &self.running {
            faults::spoil_links(
                faults,
                &self.scenario,
                self.party,
                self.scenario.reception(*machine),
                in_force,
            );
        }
    }

    fn observe(&self) -> Result<(Reading, Option<String>)> {
        let (mut reading, mut detached) = (Reading::default(), 0);
        for (_, _, handle) in &self.running {
            ensure!(handle.is_running(), "a gateway has stopped");
            let (io, mut counts): (IoCounters, _) = (handle.io(), Counts::default());
            count_io(&mut counts, &io);
            counts.received_datagrams = io.received_datagrams as f64;
            reading.counts.add(&counts, 1.0);
            detached += usize::from(!handle.with(Lane::Lazy, |task, _, _| task.0.is_attached()));
        }
        Ok((reading, (detached > 0).then(|| format!("has {detached} gateways that are not attached"))))
    }
}

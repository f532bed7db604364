//! A zone's client in a drill.

use std::sync::Arc;

use anyhow::{Result, ensure};
use keelhaven::{ClientLoad, Phase, Terminal};
use tidegate::{Directory, Session};
use tidegate_faults::Faults;
use tidegate_node::{ClientHandle, ClientSetup, ClientTask, link::ClientKey, run_client};
use tidegate_proto::{self as proto, Grant, Instant, Lane};
use tidegate_scenario::Party;

use super::{Player, count_io, keep_nodes};
use crate::{
    drains::Drains,
    real::orders::{Directions, Stage},
    report::Reading,
};

pub(super) struct Client {
    handle: ClientHandle<Load>,
    has_begun: bool,
    is_collecting: bool,
}

pub(crate) struct Load(ClientLoad, Arc<Directory>, Option<Drains>);

impl ClientTask for Load {
    fn step(&mut self, client: &mut proto::Client, now: Instant) -> Instant {
        self.2.iter_mut().for_each(|drains| drains.step(client, now));
        self.0.poll(&mut Session::new(client, &self.1, now))
    }
}

pub(super) fn start(stage: &Stage, terminal: &Terminal, zone: u32, faults: Faults) -> Result<Client> {
    let handle =
        run_load(stage, terminal, &Party::Client(zone).to_string(), terminal.client(zone), Some(faults))?;
    let mut drains = Drains::new(terminal.layout().cluster(), stage.scenario.nodes_of(zone));
    if !stage.scenario.faults.is_empty() {
        drains.release_restarts();
    }
    handle.with(Lane::Lazy, |load, _, _| load.2 = Some(drains));
    Ok(Client { handle, has_begun: false, is_collecting: false })
}

pub(crate) fn run_load(
    stage: &Stage,
    terminal: &Terminal,
    name: &str,
    load: ClientLoad,
    faults: Option<Faults>,
) -> Result<ClientHandle<Load>> {
    let setup = setup(stage, terminal, stage.keys.issue(name, Grant::everything())?, faults);
    Ok(run_client(setup, Load(load, terminal.layout().directory().clone(), None))?)
}

pub(super) fn setup(
    stage: &Stage,
    terminal: &Terminal,
    key: ClientKey,
    faults: Option<Faults>,
) -> ClientSetup {
    let layout = terminal.layout();
    let mut setup = ClientSetup {
        cluster: layout.cluster().clone(),
        network: layout.network(),
        key,
        faults: faults.map(|faults| faults.hooks()),
    };
    keep_nodes(stage.scenario.founders(), &mut setup.cluster, &mut setup.network);
    setup
}

impl Player for Client {
    fn direct(&mut self, directions: &Directions) {
        self.handle.with(Lane::Lazy, |load, _, _| {
            load.2.iter_mut().for_each(|drains| drains.follow(&directions.faults))
        });
        if let Some(epoch) = directions.epoch.filter(|_| !self.has_begun) {
            self.has_begun = true;
            self.handle.with(Lane::Prompt, |load, _, _| load.0.begin(epoch));
        }
        if directions.collect && !self.is_collecting {
            self.is_collecting = true;
            self.handle.with(Lane::Prompt, |load, _, _| load.0.collect());
        }
    }

    fn observe(&self) -> Result<(Reading, Option<String>)> {
        ensure!(self.handle.is_running(), "the client has stopped");
        let mut reading = Reading::default();
        count_io(&mut reading.counts, &self.handle.io());
        let obeyed = self.handle.with(Lane::Lazy, |load, _, _| load.2.as_ref().map_or(0, Drains::obeyed));
        reading.counts.others.extend([("orders_carried_out".into(), obeyed as f64)]);
        let waiting_for = self.handle.with(Lane::Lazy, |Load(load, ..), client, _| {
            let (nodes, absent) = (client.nodes_connected(), load.absent_actors());
            matches!(load.phase(), Phase::Connecting | Phase::Collecting)
                .then(|| format!("reaches {nodes} nodes, and has no answer from {absent} actors"))
        });
        Ok((reading, waiting_for))
    }
}
